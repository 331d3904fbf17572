package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// line is one record of history.jsonl; see docs/history.md.
type line struct {
	Start   *start    `json:"start,omitempty"`
	Voter   *voter    `json:"voter,omitempty"`
	Outcome *sighting `json:"outcome,omitempty"`
	Seal    *sighting `json:"seal,omitempty"`
	Fault   *fault    `json:"fault,omitempty"`
}

type start struct {
	Version, Machine, Machines int
	Manifest                   []byte
	Opens                      time.Time
}

type voter struct {
	Office, Resident int
	Credential       []byte
	Kind             string
	Began            float64
	RTT              float64 `json:"rtt_ms"`
	Choices          map[int]int
	Events           []event
}

func (v *voter) String() string {
	return fmt.Sprintf("office number %d, resident %d (%s)", v.Office, v.Resident, v.Kind)
}

// first gives the place of a voter's first event of a kind, or -1.
func (v *voter) first(what string) int {
	return slices.IndexFunc(v.Events, func(e event) bool { return e.What == what })
}

type event struct {
	At                  float64
	What, Detail        string
	Device, Count       int
	Final               bool
	Server              server
	Referenda           []int
	Run, Ballot, Signed []byte
}

// sighting is an outcome or a seal that a client got.
type sighting struct {
	At                 float64
	Office, Referendum int
	Hash, Signed       []byte
}

type fault struct {
	Do       string
	Office   int
	Replicas []int
	From, To float64
}

func (f *fault) during(from, to float64) bool { return f.From <= to && f.To >= from }

// history is the records of some machines, by office.
type history struct {
	opens   float64 // seconds since 1970, from which the records' times count
	whole   bool    // every machine's history is here
	offices []officeHistory

	mu       sync.Mutex
	machines map[int]bool
}

type officeHistory struct {
	voters          []*voter
	outcomes, seals []*sighting
	faults          []*fault
}

func readHistories(m *manifest, dirs []fs.FS, f *findings) (*history, error) {
	h := &history{offices: make([]officeHistory, len(m.offices)), machines: map[int]bool{}}
	for i, dir := range dirs {
		err := h.read(m, dir, f)
		if errors.Is(err, fs.ErrNotExist) {
			f.note("directories without a history")
		} else if err != nil {
			return nil, fmt.Errorf("the history in directory %d: %w", i+1, err)
		}
	}
	if len(h.machines) == 0 {
		return nil, errors.New("no directory has a history")
	}
	return h, nil
}

// read takes in one file. A line may be torn only where a machine stopped:
// at the end, or just before it started again.
func (h *history) read(m *manifest, dir fs.FS, f *findings) error {
	var parsers errgroup.Group
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	var previous []byte
	flush := func(mayBeTorn bool) {
		text := previous
		if len(text) > 0 && mayBeTorn && !json.Valid(text) {
			f.note("torn lines where a machine stopped")
		} else if len(text) > 0 {
			parsers.Go(func() error { return h.add(m, text) })
		}
	}
	err := eachLine(dir, "history.jsonl", func(text []byte) {
		if at := bytes.Index(text, []byte(`{"start":`)); at >= 0 {
			if at > 0 {
				flush(false)
				previous, text = text[:at:at], text[at:]
			}
			flush(true)
		} else {
			flush(false)
		}
		previous = text
	})
	flush(true)
	return errors.Join(err, parsers.Wait())
}

func eachLine(dir fs.FS, name string, use func([]byte)) error {
	file, err := dir.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(make([]byte, 1<<20), 64<<20)
	for lines.Scan() {
		use(bytes.Clone(lines.Bytes()))
	}
	return lines.Err()
}

func (h *history) add(m *manifest, text []byte) error {
	var l line
	if err := json.Unmarshal(text, &l); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	known := func(o int) bool { return o >= 0 && o < len(m.offices) }
	switch {
	case l.Start != nil:
		if l.Start.Version != 1 || !bytes.Equal(l.Start.Manifest, m.hash[:]) {
			return errors.New("it is of another version or another manifest")
		}
		h.opens = seconds(l.Start.Opens)
		h.machines[l.Start.Machine] = true
		h.whole = len(h.machines) == l.Start.Machines
	case l.Voter != nil && known(l.Voter.Office) && l.Voter.wellFormed(m):
		h.offices[l.Voter.Office].voters = append(h.offices[l.Voter.Office].voters, l.Voter)
	case l.Outcome != nil && known(l.Outcome.Office):
		h.offices[l.Outcome.Office].outcomes = append(h.offices[l.Outcome.Office].outcomes, l.Outcome)
	case l.Seal != nil && known(l.Seal.Office) && len(l.Seal.Hash) == 32 && slices.Contains(m.held(l.Seal.Office), l.Seal.Referendum):
		h.offices[l.Seal.Office].seals = append(h.offices[l.Seal.Office].seals, l.Seal)
	case l.Fault != nil && known(l.Fault.Office):
		h.offices[l.Fault.Office].faults = append(h.offices[l.Fault.Office].faults, l.Fault)
	default:
		return fmt.Errorf("a record is not as documented: %.200s", text)
	}
	return nil
}

func (v *voter) wellFormed(m *manifest) bool {
	for _, e := range v.Events {
		needsRun := slices.Contains([]string{"invited", "mixing", "issued", "left_out", "voided"}, e.What)
		needsBallot := e.What == "cast" || e.Ballot != nil
		unknown := func(q int) bool { return q < 0 || q >= len(m.referenda) }
		if needsRun && len(e.Run) != 32 || needsBallot && len(e.Ballot) != len(ballot{}) ||
			e.Device != 0 && e.Device != 1 || slices.ContainsFunc(e.Referenda, unknown) {
			return false
		}
	}
	return len(v.Credential) == 32 && m.offices[v.Office].municipal()
}

func seconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// hit lists the replicas of an office that ever had a kind of fault.
func (h *history) hit(o int, do string) (replicas []int) {
	for _, f := range h.offices[o].faults {
		if f.Do == do {
			replicas = append(replicas, f.Replicas...)
		}
	}
	slices.Sort(replicas)
	return slices.Compact(replicas)
}
