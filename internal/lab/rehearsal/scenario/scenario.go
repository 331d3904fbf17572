// Package scenario reads the description of a rehearsal, and draws from its
// seed who comes when, what they choose and which offices a fault hits.
// ../README.md gives the format.
//
// All times are seconds from the moment at which voting opens.
package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"referendum/federation"
)

// maxSeconds bounds every time in a scenario, so that none overflows a Duration.
const maxSeconds = 24 * 60 * 60

// A Scenario is one rehearsal of a vote. It comes from [Source.Load], and is checked.
type Scenario struct {
	Seed        int64          `json:"seed"`
	OfficesFile string         `json:"offices"`
	Replicas    int            `json:"replicas"`
	Doors       map[string]int `json:"doors"` // that each office adds
	Mixing      Mixing         `json:"mixing"`
	Links       Links          `json:"links_ms"`
	Packets     map[string]int `json:"packets_per_s"` // on the link of each of an office's servers
	Room        *Room          `json:"waiting_room"`
	Referenda   []Question     `json:"referenda"`
	Arrivals    [][]float64    `json:"arrivals"`
	Surges      []Surge        `json:"surges"`
	Voters      Behaviour      `json:"voters"`
	Faults      []Fault        `json:"faults"`
	Standstill  []float64      `json:"standstill_s"` // from and until when everything stops, or nil
	Contended   bool           `json:"contended"`    // the voters get no share of the cores to themselves
	Auditors    Auditors       `json:"auditors"`

	Offices []Office `json:"-"` // in the order of the CSV
	index   map[string]int
}

// Mixing is the policy by which offices form batches.
type Mixing struct {
	Batch    int     `json:"batch"`
	Floor    int     `json:"floor"`
	Patience float64 `json:"patience_s"`
	LastCall float64 `json:"last_call_s"`
	Overtime float64 `json:"overtime_s"`
}

// Links are the round trips between replicas, in milliseconds.
type Links struct {
	Office     float64 `json:"office"`
	Federation float64 `json:"federation"`
}

// A Room is the waiting room of all offices.
type Room struct {
	Down []float64 `json:"down_s"` // from and until when it is dead, or nil
	Lies bool      `json:"lies"`   // it takes every sheet, and shows none
}

// A Surge multiplies the arrival rate under one office.
type Surge struct {
	District string  `json:"district"`
	From     float64 `json:"from_s"`
	To       float64 `json:"to_s"`
	Factor   float64 `json:"factor"`
}

// Behaviour says how voters act. A range is its least and its greatest value.
type Behaviour struct {
	RoundTripMS   []float64 `json:"rtt_ms"`
	Browsers      float64   `json:"browsers"`
	Slowdown      []float64 `json:"slowdown"` // nil: a browser computes in no time
	Late          float64   `json:"late"`
	Dropout       float64   `json:"dropout"`
	Silent        float64   `json:"silent"`
	Return        []float64 `json:"return_s"` // nil: dropouts never come back
	Jammers       float64   `json:"jammers"`
	DoubleRequest float64   `json:"double_request"`
	DoubleCast    float64   `json:"double_cast"`
	Ineligible    float64   `json:"ineligible"`
	Impatient     float64   `json:"impatient"`
	Patience      []float64 `json:"patience_s"` // of the impatient
}

// Auditors says how many inclusion proofs are fetched, and by how many clients.
type Auditors struct {
	Proofs      int `json:"proofs"`
	Concurrency int `json:"concurrency"`
}

// A readFile returns the content of a file that a scenario names.
type readFile func(name string) ([]byte, error)

func load(text []byte, read readFile) (*Scenario, error) {
	s := &Scenario{
		Replicas: 3,
		Mixing:   Mixing{Batch: 100, Floor: 30, Patience: 10, LastCall: 8, Overtime: 30},
		Voters:   Behaviour{RoundTripMS: []float64{0, 0}, Silent: 0.5, Return: []float64{2, 10}, Patience: []float64{2, 20}},
		Auditors: Auditors{Concurrency: 1},
	}
	if err := decodeStrictly(text, s); err != nil {
		return nil, err
	}
	if err := s.readOffices(read); err != nil {
		return nil, fmt.Errorf("offices %q: %w", s.OfficesFile, err)
	}
	if len(s.Referenda) == 0 {
		return nil, errors.New("there are no referenda")
	}
	for i := range s.Referenda {
		if err := s.prepareQuestion(i, read); err != nil {
			return nil, fmt.Errorf("referendum %q: %w", s.Referenda[i].ID, err)
		}
	}
	for i := range s.Faults {
		if err := s.checkFault(&s.Faults[i]); err != nil {
			return nil, fmt.Errorf("fault %d (%s): %w", i+1, s.Faults[i].Do, err)
		}
	}
	if err := errors.Join(s.checkSizes(), s.checkDoors(), s.checkPackets(), s.checkArrivals(), s.Voters.check()); err != nil {
		return nil, err
	}
	return s, nil
}

func decodeStrictly(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("there is more after the JSON value")
	}
	return nil
}

// checkSizes leaves the limits of the mixing policy to the manifest.
func (s *Scenario) checkSizes() error {
	switch {
	case s.Replicas != 3 && s.Replicas != 5:
		return fmt.Errorf("replicas is %d, and must be 3 or 5", s.Replicas)
	case !isTime(s.Mixing.Patience) || !isTime(s.Mixing.LastCall):
		return errors.New("mixing: patience_s and last_call_s must be from 0 to a day")
	case !isTime(s.Mixing.Overtime) || s.Mixing.Overtime == 0:
		return errors.New("mixing: overtime_s must be above 0, and at most a day")
	case !isTime(s.Links.Office) || !isTime(s.Links.Federation):
		return errors.New("links_ms: office and federation must be from 0 to 86,400")
	case s.Standstill != nil && !isRange(s.Standstill):
		return errors.New("standstill_s must be [from, until]")
	case s.Auditors.Proofs < 0 || s.Auditors.Concurrency < 0 || s.Auditors.Concurrency > 10_000:
		return errors.New("auditors: proofs cannot be negative, and concurrency must be at most 10,000")
	}
	return nil
}

func (s *Scenario) checkDoors() error {
	for id, doors := range s.Doors {
		if office, err := s.OfficeIndex(id); err != nil {
			return fmt.Errorf("doors: %w", err)
		} else if !s.Offices[office].Municipal || doors < 0 || doors > federation.MaxDoors {
			return fmt.Errorf("doors: %s must take votes, and may add 0 to %d", id, federation.MaxDoors)
		}
	}
	return nil
}

func (s *Scenario) checkPackets() error {
	for id, packets := range s.Packets {
		if _, err := s.OfficeIndex(id); err != nil {
			return fmt.Errorf("packets_per_s: %w", err)
		} else if packets < 100 || packets > 10_000_000 {
			return fmt.Errorf("packets_per_s: %s has %d, and may have 100 to 10,000,000", id, packets)
		}
	}
	return nil
}

// Servers returns how many processes an office has: its replicas, and then its added doors.
func (s *Scenario) Servers(office int) int { return s.Replicas + s.Doors[s.Offices[office].ID] }

func (b Behaviour) check() error {
	for _, share := range []float64{b.Browsers, b.Late, b.Dropout, b.Silent, b.Jammers, b.DoubleRequest, b.DoubleCast, b.Ineligible, b.Impatient} {
		if !isShare(share) {
			return fmt.Errorf("voters: the share %v is not from 0 to 1", share)
		}
	}
	switch {
	case b.Jammers+b.DoubleRequest+b.DoubleCast > 1:
		return errors.New("voters: jammers, double_request and double_cast add up to more than 1")
	case !isRange(b.RoundTripMS):
		return errors.New("voters: rtt_ms must be [least, greatest]")
	case b.Slowdown != nil && (!isRange(b.Slowdown) || b.Slowdown[0] == 0):
		return errors.New("voters: slowdown must be [least, greatest], both above 0")
	case !isRange(b.Patience) || b.Patience[0] == 0:
		return errors.New("voters: patience_s must be [least, greatest], both above 0")
	case b.Return != nil && !isRange(b.Return):
		return errors.New("voters: return_s must be [least, greatest] or null")
	}
	return nil
}

func isShare(x float64) bool { return 0 <= x && x <= 1 }

func isTime(x float64) bool { return 0 <= x && x <= maxSeconds }

func isRange(r []float64) bool { return len(r) == 2 && isTime(r[0]) && isTime(r[1]) && r[0] <= r[1] }

// LastEvent is the time of the last arrival, close, fault or heal.
func (s *Scenario) LastEvent() float64 {
	last := max(s.LastClose(), s.lastArrival())
	if s.Standstill != nil {
		last = max(last, s.Standstill[1])
	}
	for _, f := range s.Faults {
		last = max(last, f.At)
		if f.For != nil {
			last = max(last, f.At+*f.For)
		}
	}
	return last
}

// Duration converts a time of a scenario.
func Duration(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

// Each use of the seed has a stream of its own, so that changing one part of a
// scenario leaves the draws of the others as they were.
const (
	streamLink = iota
	streamArrivals
	streamReplay
	streamFault
	streamVoter
	streamDevice
)

func (s *Scenario) stream(use, major, minor int) *rand.Rand {
	// PCG's first outputs are alike for seeds that are alike, so scramble them.
	first := rand.NewPCG(uint64(s.Seed), uint64(use))
	second := rand.NewPCG(first.Uint64()^uint64(major), first.Uint64()^uint64(minor))
	return rand.New(rand.NewPCG(second.Uint64(), second.Uint64()))
}
