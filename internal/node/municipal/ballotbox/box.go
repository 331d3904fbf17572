// Package ballotbox is the replicated state of a municipal office: who has
// tokens, how each run ended, which ballots are saved, and what has closed.
//
// It is a pure function of the office's log. Judge does an entry's
// cryptography and Apply does its bookkeeping, so that a restart, which has
// the effects on disk, repeats only the second.
package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/municipal/queue"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A Box is one replica's copy of the state.
type Box struct {
	manifest *federation.Manifest
	office   int
	roll     *federation.Roll

	term    uint64        // of the last entry applied
	lanes   []*record.Box // one for each of the office's referenda
	closed  queue.Lanes
	spent   []queue.Lanes // by place on the roll
	served  int           // voters who have spent anything
	cheats  map[int]bool  // by place on the roll
	runs    map[shuffle.RunID]*ending
	issued  uint64
	blames  []record.Outcome
	trusted map[shuffle.RunID]*ruling // what this replica worked out as leader

	findings map[uint64]*finding // of entries examined and not yet judged, by index
	wary     int                 // examinations left in which entries are checked apart
}

// An ending is the latest word of the log on a run.
type ending struct {
	record.Outcome
	index uint64 // of the entry that said it
}

// New returns the state before the first entry.
func New(m *federation.Manifest, office int, roll *federation.Roll) *Box {
	b := &Box{
		manifest: m, office: office, roll: roll,
		spent:   make([]queue.Lanes, roll.Len()),
		cheats:  map[int]bool{},
		runs:    map[shuffle.RunID]*ending{},
		trusted: map[shuffle.RunID]*ruling{},

		findings: map[uint64]*finding{},
	}
	for _, referendum := range b.referenda() {
		b.lanes = append(b.lanes, record.NewBox(m, office, referendum))
	}
	return b
}

func (b *Box) referenda() []int { return b.manifest.Offices[b.office].Referenda }

func (b *Box) lane(referendum int) (int, bool) { return slices.BinarySearch(b.referenda(), referendum) }

// An Event is what an entry changed. At most one of its parts is set.
type Event struct {
	Outcome *record.Outcome // a run has a new outcome
	Casting *Casting        // a bundle was dealt with; never set in a replay
	Closed  *record.Box     // a referendum has closed, and its box can be sealed
}

// Judge returns an entry's effect, which is empty if the entry changes nothing.
// An entry that does not parse changes nothing, at every replica alike.
func (b *Box) Judge(e replica.Entry) []byte {
	r, f := wire.NewReader(e.Data), b.finding(e)
	switch readKind(r) {
	case kindRun, kindSeated, kindIssue:
		return b.judgeRun(e, f.ruling)
	case kindBundle:
		return b.judgeBundle(f.ballots)
	case kindClose:
		if lane := r.U8(); r.Done() == nil && lane < len(b.lanes) && !b.closed.Has(lane) {
			return e.Data
		}
	}
	return nil
}

// Apply carries out an effect that Judge returned, here or before a restart.
func (b *Box) Apply(e replica.Entry, effect []byte) Event {
	if e.Term != b.term {
		b.term = e.Term
		clear(b.trusted)
	}
	r := wire.NewReader(effect)
	switch readKind(r) {
	case kindRun:
		return Event{Outcome: b.applyRun(e.Index, r)}
	case kindBundle:
		return Event{Casting: b.applyBundle(e.Data, r)}
	case kindClose:
		lane := r.U8()
		b.closed |= 1 << lane
		return Event{Closed: b.lanes[lane]}
	}
	return Event{}
}

// Closed returns the referenda that take no more ballots.
func (b *Box) Closed() queue.Lanes { return b.closed }

// Spent returns the referenda in which a voter has been issued a token.
func (b *Box) Spent(voter int) queue.Lanes { return b.spent[voter] }

// Unserved returns the number of voters on the roll who have no token at all.
func (b *Box) Unserved() int { return len(b.spent) - b.served }

// Cheated reports whether a verdict has named a voter.
func (b *Box) Cheated(voter int) bool { return b.cheats[voter] }

// Tokens returns the number of tokens issued in a lane.
func (b *Box) Tokens(lane int) uint64 { return b.lanes[lane].Tokens() }

// Runs counts the runs that the log has issued, and those it has voided.
func (b *Box) Runs() (issued, void uint64) { return b.issued, uint64(len(b.runs)) - b.issued }

// Verdicts returns the outcomes that ended a blame, in the order of the log.
// The slice is only ever appended to.
func (b *Box) Verdicts() []record.Outcome { return b.blames }
