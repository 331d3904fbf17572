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
	"referendum/protocol"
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
	// Hours and Closes have each of the office's referenda. They go by the office's
	// clock, and by any extension that its officials have ordered.
	Hours     map[int]Hours
	Closes    map[int]time.Time
	Voted     []int // the referenda in which the credential has its token
	NotOnRoll bool
	// Gathering is the time of the next batch, if the office will not fill one soon.
	Gathering time.Time
}

// An account is what one replica makes of an enquiry.
type account struct {
	Enquiry
	replica, leader int
	err             error
}

// Enquire asks the voter's office, by name, whether there is anything to vote on.
// One replica may say that all is open, but only a majority can turn a voter away.
//
// With an error, the Enquiry is that of [Config.Timetable].
func Enquire(ctx context.Context, config Config, web Web) (Enquiry, error) {
	ctx, cancel := context.WithTimeout(ctx, enquiryLimit)
	defer cancel()
	q := enquirer{&config, web}
	a := q.askOffice(ctx)
	if a.err != nil {
		return config.Timetable(time.Now()), a.err
	}
	// Only the leader knows the queue. A large office's has no time for every voter, nor any need of gatherings.
	leader := federation.ReplicaID{Office: config.Office, Replica: a.leader}
	if a.leader != a.replica && config.Manifest.HasReplica(leader) && !q.large() && slices.Contains(a.hours(), Open) {
		ctx, cancel := context.WithTimeout(ctx, enquiryAlone)
		defer cancel()
		var status api.Status
		_ = q.get(ctx, leader, api.StatusName, &status) // or else the voter hears the time on joining
		a.Gathering = nextGathering(&status)
	}
	return a.Enquiry, nil
}

type enquirer struct {
	*Config
	web Web
}

func (q enquirer) large() bool { return q.office().Electorate >= protocol.LargeOffice }

func (q enquirer) askOffice(ctx context.Context) account {
	replicas, first := replicasOf(q.Manifest, q.Office), 0 // which usually leads
	if q.large() {
		first = rand.IntN(len(replicas))
	}
	accounts, needOthers := make(chan account, len(replicas)), make(chan struct{})
	for _, replica := range replicas {
		go func() {
			if replica.Replica != first {
				select {
				case <-needOthers:
				case <-ctx.Done():
				case <-time.After(enquiryAlone):
				}
			}
			accounts <- q.ask(ctx, replica)
		}()
	}
	var heard []Enquiry
	failure := account{err: errors.New("the office's replicas do not agree")}
	for i := range replicas {
		a := <-accounts
		if a.err != nil {
			failure = a
		} else if heard = append(heard, a.Enquiry); a.allOpen() || a.sharedBy(heard) >= q.office().Majority() {
			return a
		}
		if i == 0 {
			close(needOthers)
		}
	}
	return failure
}

func (e *Enquiry) hours() []Hours { return slices.Collect(maps.Values(e.Hours)) }

func (e *Enquiry) allOpen() bool {
	return !e.NotOnRoll && len(e.Voted) == 0 && !slices.ContainsFunc(e.hours(), func(h Hours) bool { return h != Open })
}

func (e *Enquiry) sharedBy(heard []Enquiry) (count int) {
	for _, other := range heard {
		if other.NotOnRoll == e.NotOnRoll && slices.Equal(other.Voted, e.Voted) && maps.Equal(other.Hours, e.Hours) {
			count++
		}
	}
	return count
}

// Timetable returns what the manifest alone says at some time.
func (c *Config) Timetable(now time.Time) Enquiry { return c.timetable(&api.Status{Clock: now}) }

func (c *Config) timetable(status *api.Status) Enquiry {
	e := Enquiry{Hours: map[int]Hours{}, Closes: map[int]time.Time{}, Gathering: nextGathering(status)}
	for _, referendum := range c.office().Referenda {
		r := &c.Manifest.Referenda[referendum]
		var said api.ReferendumStatus
		if i := slices.IndexFunc(status.Referenda, func(s api.ReferendumStatus) bool { return s.ID == r.ID }); i >= 0 {
			said = status.Referenda[i]
		}
		closes := r.Closes
		if said.Closes.After(closes) {
			closes = said.Closes
		}
		switch e.Closes[referendum] = closes; {
		case status.Clock.Before(r.Opens):
			e.Hours[referendum] = BeforeOpening
		case status.Clock.Before(closes.Add(-c.Manifest.Mixing.LastCall)):
			e.Hours[referendum] = Open
		case status.Clock.Before(closes) || said.Phase == api.Open: // an office serves its line after the closing time
			e.Hours[referendum] = AfterLastCall
		default:
			e.Hours[referendum] = AfterClose
		}
	}
	return e
}

// nextGathering leaves out one that is under way, for which there is no time to give.
func nextGathering(status *api.Status) time.Time {
	if status.Queue.Gathering.After(status.Clock) {
		return status.Queue.Gathering
	}
	return time.Time{}
}

func (q enquirer) ask(ctx context.Context, replica federation.ReplicaID) account {
	// The status comes first: once it says "closed", the list of tokens is final.
	var status api.Status
	if err := q.get(ctx, replica, api.StatusName, &status); err != nil {
		return account{err: err}
	}
	a := account{Enquiry: q.timetable(&status), replica: replica.Replica, leader: status.Leader}
	var voted api.Voted
	err := q.get(ctx, replica, api.VotedName(q.Key.Public()), &voted)
	if a.NotOnRoll = errors.Is(err, api.ErrNotFound); !a.NotOnRoll {
		a.err = err
	}
	for _, referendum := range q.office().Referenda {
		if slices.Contains(voted.Referenda, q.Manifest.Referenda[referendum].ID) {
			a.Voted = append(a.Voted, referendum)
		}
	}
	return a
}

func (q enquirer) get(ctx context.Context, replica federation.ReplicaID, name string, into any) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	status, body, err := q.web.Fetch(ctx, replica, api.Path(q.Manifest, name))
	if err != nil {
		return fmt.Errorf("%w: %w", api.ErrUnreachable, err)
	}
	if status != statusOK {
		return api.ErrorOf(status, string(body))
	}
	return json.Unmarshal(body, into)
}
