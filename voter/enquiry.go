package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
)

const (
	// enquiryLimit is as long as a voter may be kept from the questions.
	enquiryLimit = 5 * time.Second
	// enquiryAlone is how long one replica is asked before the others are too.
	enquiryAlone = time.Second
)

// Hours say where a referendum stands in its opening hours.
type Hours uint8

// The hours, in the order in which they come.
const (
	BeforeOpening Hours = iota
	Open
	AfterLastCall // only those who were in line are still served
	AfterClose
)

// An Enquiry is what an office says to a voter who has yet to join. It is
// unsigned, so it is for telling the voter, and takes no right away.
type Enquiry struct {
	Hours     map[int]Hours // of each of the office's referenda, by the office's clock
	Voted     []int         // the referenda in which the credential has its token
	NotOnRoll bool
	// Gathering is the time of the next batch, if the office will not fill one soon.
	Gathering time.Time
}

// Enquire asks the voter's office, by name, whether there is anything to vote on.
// One replica may say that all is open, but only a majority can turn a voter away.
//
// With an error, the Enquiry holds only the hours by this device's clock.
func Enquire(ctx context.Context, config Config, web Web) (Enquiry, error) {
	ctx, cancel := context.WithTimeout(ctx, enquiryLimit)
	defer cancel()
	type answer struct {
		Enquiry
		err error
	}
	replicas := len(config.office().Replicas)
	answers, needOthers, first := make(chan answer, replicas), make(chan struct{}), rand.IntN(replicas)
	for replica := range replicas {
		go func() {
			if replica != first {
				select {
				case <-needOthers:
				case <-ctx.Done():
				case <-time.After(enquiryAlone):
				}
			}
			e, err := enquireAt(ctx, &config, web, federation.ReplicaID{Office: config.Office, Replica: replica})
			answers <- answer{e, err}
		}()
	}
	var heard []Enquiry
	err := errors.New("the office's replicas do not agree")
	for i := range replicas {
		a := <-answers
		if a.err != nil {
			err = a.err
		} else if heard = append(heard, a.Enquiry); a.allOpen() || a.sharedBy(heard) >= config.office().Majority() {
			return a.Enquiry, nil
		}
		if i == 0 {
			close(needOthers)
		}
	}
	return Enquiry{Hours: config.HoursAt(time.Now())}, err
}

func (e *Enquiry) allOpen() bool {
	return !e.NotOnRoll && len(e.Voted) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(e.Hours)), func(h Hours) bool { return h != Open })
}

func (e *Enquiry) sharedBy(heard []Enquiry) (count int) {
	for _, other := range heard {
		if other.NotOnRoll == e.NotOnRoll && slices.Equal(other.Voted, e.Voted) && maps.Equal(other.Hours, e.Hours) {
			count++
		}
	}
	return count
}

// HoursAt returns the hours that the manifest gives each of the office's referenda.
func (c *Config) HoursAt(now time.Time) map[int]Hours {
	hours := map[int]Hours{}
	for _, referendum := range c.office().Referenda {
		switch r := &c.Manifest.Referenda[referendum]; {
		case now.Before(r.Opens):
			hours[referendum] = BeforeOpening
		case now.Before(r.Closes.Add(-c.Manifest.Mixing.LastCall)):
			hours[referendum] = Open
		case now.Before(r.Closes):
			hours[referendum] = AfterLastCall
		default:
			hours[referendum] = AfterClose
		}
	}
	return hours
}

func enquireAt(ctx context.Context, c *Config, web Web, replica federation.ReplicaID) (e Enquiry, err error) {
	get := func(name string, into any) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		status, body, err := web.Fetch(ctx, replica, api.Path(c.Manifest, name))
		if err != nil {
			return fmt.Errorf("%w: %w", api.ErrUnreachable, err)
		}
		if status != statusOK {
			return api.ErrorOf(status, string(body))
		}
		return json.Unmarshal(body, into)
	}
	// The status comes first: once it says "closed", the list of tokens is final.
	var status api.Status
	if err := get(api.StatusName, &status); err != nil {
		return e, err
	}
	var voted api.Voted
	if err := get(api.VotedName(c.Key.Public()), &voted); errors.Is(err, api.ErrNotFound) {
		e.NotOnRoll = true
	} else if err != nil {
		return e, err
	}
	e.Hours = c.HoursAt(status.Clock)
	for _, referendum := range c.office().Referenda {
		id := c.Manifest.Referenda[referendum].ID
		if slices.Contains(voted.Referenda, id) {
			e.Voted = append(e.Voted, referendum)
		}
		// An office serves its line after the closing time.
		if slices.ContainsFunc(status.Referenda, func(r api.ReferendumStatus) bool { return r.ID == id && r.Phase == api.Open }) {
			e.Hours[referendum] = min(e.Hours[referendum], AfterLastCall)
		}
	}
	return e, nil
}
