// Package history defines history.jsonl: what the clients of a rehearsal sent
// and got back. The report is computed from these records, and another program
// can check the promises from them. The JSON of these types is the format.
//
// Offices, referenda and options are given by their places in the manifest.
// Times are seconds from the opening, and bytes are in base64.
package history

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"referendum/internal/lab/rehearsal/scenario"
	"referendum/sig"
)

// Version is the version of the format.
const Version = 3

// maxLine bounds a record, with room for the start of the largest federation.
const maxLine = 64 << 20

// A Record is one line. Exactly one of its fields is set.
type Record struct {
	Start  *Start  `json:"start,omitempty"`
	Voter  *Voter  `json:"voter,omitempty"`
	Answer *Answer `json:"answer,omitempty"`
	Seal   *Seal   `json:"seal,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
	Stock  *Stock  `json:"stock,omitempty"` // it is not kept in the file
}

// A Stock says that only a share of a process's voters have made their ballots before the vote.
type Stock struct {
	Share      float64 `json:"share"`
	LackedKeys bool    `json:"lacked_keys"` // some office gave none
}

// Start is the first record.
type Start struct {
	Version   int       `json:"version"`
	Manifest  []byte    `json:"manifest"` // its hash
	Opens     time.Time `json:"opens"`
	Seed      int64     `json:"seed"`
	Machine   int       `json:"machine"`
	Machines  int       `json:"machines"`
	Offices   []string  `json:"offices"`
	Referenda []string  `json:"referenda"`
}

// A Voter is one person's whole visit.
type Voter struct {
	Office      int           `json:"office"`
	Resident    int           `json:"resident"`
	Credential  sig.PublicKey `json:"credential"`
	Kind        scenario.Kind `json:"kind"`
	Arrival     float64       `json:"arrival"` // by the schedule
	Began       float64       `json:"began"`   // when the generator got to it
	Ended       float64       `json:"ended"`
	RoundTripMS float64       `json:"rtt_ms"`
	Browser     bool          `json:"browser,omitempty"`
	Slowdown    float64       `json:"slowdown,omitempty"`
	Choices     map[int]int   `json:"choices"`
	Bytes       int64         `json:"bytes"`              // sent and received, TLS included
	Dials       int64         `json:"dials,omitempty"`    // connections begun, whether or not they were answered
	Uncalled    float64       `json:"uncalled,omitempty"` // when they last showed that they were waiting for their turn
	Events      []Event       `json:"events"`
	Enquiries   []Enquiry     `json:"enquiries,omitempty"`
}

// An Enquiry is the end of one that a browser made at its office.
type Enquiry struct {
	At    float64 `json:"at"`
	Took  float64 `json:"took"`
	Error string  `json:"error,omitempty"`
}

// What names a kind of event.
type What string

// The kinds of event, with the fields that each one sets.
const (
	Joined    What = "joined"    // Server
	Invited   What = "invited"   // Run, Count, Referenda, and the run's relay as Server
	Mixing    What = "mixing"    // Run
	Issued    What = "issued"    // Run, Count, Referenda
	Cast      What = "cast"      // Ballot, which goes in the deposit, and Choice
	Lodging   What = "lodging"   // Token and Choice of the ballot, and one of Referenda
	Held      What = "held"      // Signed, Token, and one of Referenda
	Receipted What = "receipt"   // Signed, and Token if the ballot was lodged
	LeftOut   What = "left_out"  // Run
	Voided    What = "voided"    // Run, Detail "blame" if it was jammed
	Refused   What = "refused"   // Detail, Final, Signed or Standing, Referenda
	Noticed   What = "noticed"   // Referenda, in which a majority has recorded that they were kept out
	Retrying  What = "retrying"  // Server, Detail
	Vanished  What = "vanished"  // Detail
	Returned  What = "returned"  //
	Resumed   What = "resumed"   // Run
	Leaked    What = "leaked"    // Token, which was in a frame, in the clear
	Failed    What = "failed"    // Detail: the client stopped with an error
	Abandoned What = "abandoned" // the rehearsal ended first
)

// The Detail of an impatient voter's Vanished event. They never come back.
const (
	GaveUp   = "gave_up"
	LeftHeld = "left_held"
)

// An Event is something that one of a voter's devices did or learnt.
type Event struct {
	At        float64 `json:"at"`
	What      What    `json:"what"`
	Device    int     `json:"device,omitempty"`
	Server    *Server `json:"server,omitempty"`
	Run       []byte  `json:"run,omitempty"`
	Count     int     `json:"count,omitempty"`
	Referenda []int   `json:"referenda,omitempty"`
	Ballot    []byte  `json:"ballot,omitempty"` // as in a sealed log
	Choice    int     `json:"choice,omitempty"` // in Ballot
	Signed    []byte  `json:"signed,omitempty"` // as the office sent it
	Final     bool    `json:"final,omitempty"`
	Detail    string  `json:"detail,omitempty"`

	Token sig.PublicKey `json:"token,omitzero"` // of a lodged ballot
	// Standing is a majority's word on the lodgement of another device, which stands for a refusal.
	Standing []byte `json:"standing,omitempty"`
}

// A Server is an office and one of its replicas.
type Server [2]int

// An Answer is something that a watched replica served to anyone who asked.
type Answer struct {
	At         float64 `json:"at"`
	Server     Server  `json:"server"`
	Referendum int     `json:"referendum"` // -1 for the status and the metrics
	Name       string  `json:"path"`
	Body       []byte  `json:"body"`
}

// A Seal is a signed seal that a client fetched and verified.
type Seal struct {
	At         float64 `json:"at"`
	Office     int     `json:"office"`
	Referendum int     `json:"referendum"`
	Hash       []byte  `json:"hash"`
	Signed     []byte  `json:"signed,omitempty"` // only with the first sighting of a hash
}

// A Fault is one of the scenario's faults at one office.
type Fault struct {
	Number   int             `json:"number"` // from 0, in the scenario's order
	Do       scenario.Action `json:"do"`
	Office   int             `json:"office"`
	Replicas []int           `json:"replicas"`
	From     float64         `json:"from"`
	To       float64         `json:"to"` // Never, if it is for good
}

// During reports whether the fault was in force at any replica, at some time in a span.
func (f Fault) During(from, to float64) bool {
	return len(f.Replicas) > 0 && f.From <= to && from <= f.To
}

// Never is the end of a fault that is for good.
const Never = 1e9

// A Clock tells the time of a rehearsal.
type Clock struct{ opens time.Time }

// NewClock returns the clock that reads zero at opens. It goes on evenly even
// if the machine's time of day is set afterwards.
func NewClock(opens time.Time) Clock {
	now := time.Now()
	return Clock{now.Add(opens.Round(0).Sub(now))}
}

// Now returns the seconds since the opening, rounded up to a microsecond.
func (c Clock) Now() float64 { return math.Ceil(time.Since(c.opens).Seconds()*1e6) / 1e6 }

// Reads returns what the clock reads at some moment.
func (c Clock) Reads(moment time.Time) float64 { return moment.Sub(c.opens).Seconds() }

// Step returns by how much the machine's time of day has been set forward since NewClock.
func (c Clock) Step() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(c.opens.Round(0)) - now.Sub(c.opens)
}

// At returns the moment at which the clock reads seconds.
func (c Clock) At(seconds float64) time.Time { return c.opens.Add(scenario.Duration(seconds)) }

// Await waits until the clock reads seconds, or reports false if done comes first.
func (c Clock) Await(done <-chan struct{}, seconds float64) bool {
	timer := time.NewTimer(time.Until(c.At(seconds)))
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-done:
		return false
	}
}

// A Writer writes whole records for any number of goroutines.
type Writer struct {
	mu  sync.Mutex
	to  io.Writer
	err error
}

// NewWriter returns a Writer.
func NewWriter(to io.Writer) *Writer { return &Writer{to: to} }

// Write writes a record.
func (w *Writer) Write(r Record) {
	line, _ := json.Marshal(r) // a Record has nothing that JSON cannot hold
	w.WriteLine(line)
}

// WriteLine writes a record that is encoded already.
func (w *Writer) WriteLine(line []byte) {
	line = append(line[:len(line):len(line)], '\n')
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		_, w.err = w.to.Write(line)
	}
}

// Err returns the first error in writing.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Read calls each with every record, and with its line, which it must not keep.
func Read(from io.Reader, each func(r Record, line []byte)) error {
	lines := bufio.NewScanner(from)
	lines.Buffer(make([]byte, 64<<10), maxLine)
	for number := 1; lines.Scan(); number++ {
		var r Record
		if err := json.Unmarshal(lines.Bytes(), &r); err != nil {
			return fmt.Errorf("line %d of the history: %w", number, err)
		}
		if r.Start != nil && r.Start.Version > Version {
			return fmt.Errorf("a history of version %d, but this program reads up to version %d", r.Start.Version, Version)
		}
		each(r, lines.Bytes())
	}
	return lines.Err()
}
