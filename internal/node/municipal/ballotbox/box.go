// Package ballotbox is the replicated state of a municipal office: who has
// tokens, how each run ended, which ballots are saved, and what has closed.
//
// It is a pure function of the office's log. Judge does an entry's
// cryptography and Apply does its bookkeeping, so that a restart, which has
// the effects on disk, repeats only the second.
//
// Invariants:
//
//   - A run is held at most once, and only by an entry of its own term.
//   - A held run is issued in those of its lanes that are still open, if need be in
//     none. Only proof that its relay lied voids it: no term, timeout or close does.
//   - A voter is in at most one held or issued run of each lane.
//   - A cancelled credential is in no held or issued run of a lane that was open then.
package ballotbox

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Box is one replica's copy of the state.
type Box struct {
	manifest *federation.Manifest
	office   int
	roll     *federation.Roll
	gateway  sig.Exchange
	keys     *record.KeySet

	term     uint64        // of the last entry applied
	lanes    []*record.Box // one for each of the office's referenda
	closed   federation.Lanes
	spent    []federation.Lanes       // by place on the roll; it includes the reserved
	reserved map[int]federation.Lanes // of the members of held runs
	cheats   map[int]bool             // by place on the roll
	ends     [federation.MaxLanes]End
	liars    [federation.MaxRelays]bool
	runs     map[shuffle.RunID]*Run
	holds    []*Hold // in the order of the log
	issued   uint64
	verdicts []record.Outcome

	gathering  time.Time
	clock      Clock
	amendments *record.Amendments
	orders     map[merkle.Hash]bool // those carried out

	trusted map[shuffle.RunID]*finding // what this replica worked out as leader
}

// A Stage is how far the log has taken a run.
type Stage uint8

// The stages.
const (
	Unknown Stage = iota
	Held          // its entitlements are spent, and its spare waits for the key
	Issued        // its ballots are saved
	Void          // no ballot will come of it
	blamed        // only in votes under a manifest of version 1 or 2
)

// A Run is the latest word of the log on a run.
type Run struct {
	Stage Stage
	// Mixed is set if the run has been held, and Bundle if it is issued.
	Mixed  shuffle.Mixed
	Bundle record.Bundle
	// RelayLied is set if the run is void although it was held.
	RelayLied bool

	index uint64 // of the entry with its transcript or evidence, if that is public
}

// New returns the state before the first entry. The secret is that of the office's gateway key.
func New(m *federation.Manifest, office int, roll *federation.Roll, secret [32]byte) *Box {
	b := &Box{
		manifest: m, office: office, roll: roll, gateway: sig.NewExchange(secret),
		spent: make([]federation.Lanes, roll.Len()), reserved: map[int]federation.Lanes{}, cheats: map[int]bool{},
		amendments: record.NewAmendments(m, office, roll), orders: map[merkle.Hash]bool{},
		runs: map[shuffle.RunID]*Run{}, trusted: map[shuffle.RunID]*finding{},
	}
	for _, referendum := range b.own().Referenda {
		b.lanes = append(b.lanes, record.NewBox(m, office, referendum))
	}
	return b
}

func (b *Box) own() *federation.Office { return &b.manifest.Offices[b.office] }

func (b *Box) lane(referendum int) (int, bool) {
	return slices.BinarySearch(b.own().Referenda, referendum)
}

// TakesVoters reports whether the vote's manifest is one under which runs are held.
// An older vote still closes, seals and serves what it has.
func (b *Box) TakesVoters() bool { return b.manifest.Version >= federation.MixVersion }

// An Event is what an entry changed.
type Event struct {
	Runs   []shuffle.RunID // have reached a new stage
	Closed *record.Box     // a referendum has closed, and its box can be sealed
	Order  *record.Order   // has been carried out
}

// Judge returns an entry's effect, which is empty if the entry changes nothing.
// An entry that does not parse changes nothing, at every replica alike.
func (b *Box) Judge(e replica.Entry) []byte {
	f := b.finding(e)
	if isV1(e.Data) {
		return b.judgeV1(e)
	}
	switch kind, run, _ := split(e.Data); kind {
	case kindHold:
		return b.judgeHold(e.Term, run, f)
	case kindIssue:
		return b.judgeIssue(run, f)
	case kindVoid, kindVerdict:
		return b.judgeVoid(run, f)
	case kindUnopened:
		return b.judgeUnopened(e.Data)
	case kindClose:
		return b.judgeClose(f)
	case kindClock:
		return judgeClock(e.Data)
	case kindOrder:
		return b.judgeOrder(f)
	case kindGathering:
		return judgeGathering(e.Data)
	}
	return nil
}

// Apply carries out an effect that Judge returned, here or before a restart.
func (b *Box) Apply(e replica.Entry, effect []byte) Event {
	if e.Term != b.term {
		b.term = e.Term
		clear(b.trusted)
	}
	if isV1(effect) {
		return b.applyV1(e.Index, effect)
	}
	kind, run, r := split(effect)
	event := Event{Runs: []shuffle.RunID{run}}
	switch kind {
	case kindHold:
		b.applyHold(e.Index, r)
	case kindIssue:
		b.applyIssue(run, r)
	case kindVoid:
		b.void(run)
	case kindVerdict:
		b.applyVerdict(e.Index, r)
	case kindUnopened:
		b.liars[b.runs[run].Mixed.By.Relay] = true
		b.void(run)
		b.runs[run].RelayLied = true
	case kindClose:
		event = b.applyClose(r)
	case kindClock:
		event = b.applyClock(r)
	case kindGathering:
		event = b.applyGathering(r)
	case kindOrder:
		event = b.applyOrder(r)
	default:
		return Event{}
	}
	mustRead(r)
	delete(b.trusted, run)
	return event
}

func mustRead(r *wire.Reader) {
	if err := r.Done(); err != nil {
		panic("ballotbox: an effect that Judge cannot have made: " + err.Error())
	}
}

// Run returns what the log says of a run. Once a later term has begun, a run that
// is not held never will be, and is void.
func (b *Box) Run(id shuffle.RunID) Run {
	switch run := b.runs[id]; {
	case run != nil:
		return *run
	case id.Term() < b.term:
		return Run{Stage: Void}
	}
	return Run{}
}

// Entry returns the index of the entry with the transcript of an issued run, or the
// evidence of a void one. [Proof] finds either in it.
func (b *Box) Entry(id shuffle.RunID, stage Stage) (uint64, bool) {
	run := b.Run(id)
	return run.index, run.Stage == stage && run.index != 0
}

// Closed returns the referenda that take no more ballots.
func (b *Box) Closed() federation.Lanes { return b.closed }

// Spent returns the referenda in which a voter is a member of a held or issued run.
func (b *Box) Spent(voter int) federation.Lanes { return b.spent[voter] }

// Reserved returns the part of Spent that is only held, and so may yet come back.
func (b *Box) Reserved(voter int) federation.Lanes { return b.reserved[voter] }

// Cheated reports whether a verdict has named a voter.
func (b *Box) Cheated(voter int) bool { return b.cheats[voter] }

// Lied reports whether the log proves that the relay at a position signed a false spare.
func (b *Box) Lied(relay int) bool { return b.liars[relay] }

// Tokens returns the number of tokens issued in a lane.
func (b *Box) Tokens(lane int) uint64 { return b.lanes[lane].Tokens() }

// Runs counts the runs that the log has issued, and those it has voided.
func (b *Box) Runs() (issued, void uint64) {
	return b.issued, uint64(len(b.runs)-len(b.holds)) - b.issued
}

// Verdicts returns the outcomes of jammed runs, in the order of the log. The slice
// is only ever appended to.
func (b *Box) Verdicts() []record.Outcome { return b.verdicts }
