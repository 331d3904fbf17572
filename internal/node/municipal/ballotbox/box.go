// Package ballotbox is the replicated state of a municipal office: who has
// tokens, how each run ended, what is lodged, which ballots are saved, and what has closed.
//
// It is a pure function of the office's log. Judge does an entry's
// cryptography and Apply does its bookkeeping, so that a restart, which has
// the effects on disk, repeats only the second. There is no snapshot, so new state
// needs nothing but its effect. That must be small: what is bulky stays in the entry; see stored.go.
//
// Invariants:
//
//   - A run is issued at most once, and only by an entry of its own term.
//   - In each lane a voter has at most one issued run or lodgement, and a token is saved at most once.
//   - A credential has neither in a lane in which it is cancelled or registered for paper.
//   - A lane saves nothing until its pool has a floor, and is sealed only with every saved lodgement mixed.
//     Only after an accepted loss of entries can a lodgement cease to be saved; see loss.go.
package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/replica"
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
	spent    []federation.Lanes            // by place on the roll
	spentIn  [federation.MaxLanes][]uint32 // the same: the run's position in issues, from 1
	cheats   map[int]bool                  // by place on the roll
	listed   map[int]federation.Lanes      // the same
	ends     [federation.MaxLanes]End
	runs     map[shuffle.RunID]*Run
	issues   []*Run // in the order of the log
	holds    []*holdV2
	issued   uint64
	upgraded bool // a run has been issued since release 0.7.0
	verdicts []record.Outcome

	freshFromLoss   bool
	lost            map[int]federation.Lanes           // by place on the roll: spent by a batch that was given up
	lostCredentials map[sig.PublicKey]federation.Lanes // all that such batches spend, also those of other rolls

	pools   []pool                   // one for each lane
	held    map[int]federation.Lanes // by place on the roll
	dockets dockets
	mixed   [federation.MaxLanes][]mixedBatch // in the order of the pool

	clock   Clock
	pulse   Pulse
	waiters waiters
	orders  orders

	trusted           map[shuffle.RunID]*finding // what this replica worked out as leader
	trustedLodgements []byte                     // the entry that it last checked as leader
	genuine           genuineRequests
}

// A Stage is how far the log has taken a run.
type Stage uint8

// The stages.
const (
	Unknown Stage = iota
	Issued        // its ballots are saved
	Void          // no ballot will come of it
	blamed        // only in votes under a manifest of version 1 or 2
	held          // only under version 3
)

// A Run is the latest word of the log on a run.
type Run struct {
	Stage Stage

	bundle  record.Bundle // if it is issued. The lanes have the rest of its leaves
	receipt []byte        // the whole bundle's body, once that has been asked for
	index   uint64        // of the entry with its transcript or evidence, if that is public
}

// New returns the state before the first entry. The secret is that of the office's gateway key.
func New(m *federation.Manifest, office int, roll *federation.Roll, secret [32]byte) *Box {
	b := &Box{
		manifest: m, office: office, roll: roll, gateway: sig.NewExchange(secret),
		spent: make([]federation.Lanes, roll.Len()), cheats: map[int]bool{}, listed: map[int]federation.Lanes{},
		runs: map[shuffle.RunID]*Run{}, trusted: map[shuffle.RunID]*finding{},
		held: map[int]federation.Lanes{}, waiters: waiters{byPlace: map[int][]Waiter{}},
		lost: map[int]federation.Lanes{}, lostCredentials: map[sig.PublicKey]federation.Lanes{},
	}
	for _, referendum := range b.own().Referenda {
		b.lanes = append(b.lanes, record.NewBox(m, office, referendum))
		b.pools = append(b.pools, pool{})
	}
	b.orders = b.newOrders()
	return b
}

func (b *Box) own() *federation.Office { return &b.manifest.Offices[b.office] }

func (b *Box) lane(referendum int) (int, bool) {
	return slices.BinarySearch(b.own().Referenda, referendum)
}

// An Event is what an entry changed.
type Event struct {
	Runs     []shuffle.RunID // have ended
	Closed   *record.Box     // its referendum has closed
	Complete *record.Box     // is closed and has every saved ballot, so it can be sealed
	Lapsed   []*record.Box   // are complete too: they have no ballot, and their paper polls have closed
	Order    *record.Order   // has been carried out

	Lodged bool             // the entry was one of lodgements
	Docket *Docket          // says which of them stand, unless none does. It is in memory, except in a replay
	Cut    federation.Lanes // have new batches to mix
	Mixed  federation.Lanes // has the ballots of its next batch
}

// Judge returns an entry's effect, which is empty if the entry changes nothing.
// An entry that does not parse changes nothing, at every replica alike.
func (b *Box) Judge(e replica.Entry) []byte {
	if e.AcceptsLoss {
		return head(effectLoss, shuffle.RunID{}, 0)
	}
	f := b.finding(e)
	if isV1(e.Data) {
		return b.judgeV1(e)
	}
	switch kind, run, _ := split(e.Data); kind {
	case kindIssue, kindIssueV3:
		if kind == kindIssueV3 && b.manifest.Version >= federation.LodgingVersion {
			return nil // release 0.7.0 has written nothing under such a manifest
		}
		if b.upgraded { // a lying leader cannot go back
			kind = kindIssue
		}
		return b.judgeIssue(kind, e.Term, run, f.issue)
	case kindVoid, kindVerdict:
		return b.judgeVoid(run, f)
	case kindLodge:
		return b.judgeLodged(f.lodged)
	case kindMixed:
		return b.judgeMixed(run, f.mix)
	case kindLostBatch:
		return b.judgeLostBatch(f.lost)
	case kindHoldV2, kindIssueV2, kindUnopenedV2:
		return b.judgeV2(e)
	case kindClose, kindSecondedClose:
		return b.judgeClose(f)
	case kindClock:
		return judgeClock(e.Data)
	case kindPulse:
		return judgePulse(e.Data)
	case kindWaiters:
		return judgeWaiters(e.Data)
	case kindOrder:
		return b.judgeOrder(f)
	case kindWithdrawal:
		return b.judgeWithdrawal(f)
	case kindLapse:
		return b.judgeLapse(e.Data)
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
	case effectIssued:
		b.applyIssued(e, r)
	case kindIssue, kindIssueV3:
		b.upgraded = kind == kindIssue
		b.applyIssuedV4(e, r)
	case kindVoid:
		b.void(run)
	case kindVerdict:
		b.applyVerdict(e.Index, r)
	case kindLodge:
		event = b.applyLodged(e, r)
	case kindMixed:
		event = b.applyMixed(e, run, r)
	case kindHoldV2:
		b.applyHoldV2(e.Index, r)
	case kindIssueV2:
		b.applyIssueV2(run, r)
	case kindUnopenedV2:
		b.releaseV2(b.holdV2(run), b.holdV2(run).lanes)
	case kindClose:
		event = b.applyClose(r)
	case kindClock:
		event = b.applyClock(r)
	case kindPulse:
		event = b.applyPulse(r)
	case kindWaiters:
		event = b.applyWaiters(r)
	case kindOrder, kindWithdrawal:
		event = b.applyOrder(r)
	case kindLapse:
		event = b.applyLapse(r)
	case kindLostBatch:
		event = b.applyLostBatch(r)
	case effectLoss:
		event = b.applyLoss()
	default:
		return Event{}
	}
	mustRead(r)
	if kind == effectIssued || kind == kindIssue || kind == kindLodge {
		b.waiters.latest, b.freshFromLoss = nil, false
	}
	delete(b.trusted, run)
	return event
}

func mustRead(r *wire.Reader) {
	if err := r.Done(); err != nil {
		panic("ballotbox: an effect that Judge cannot have made: " + err.Error())
	}
}

// Run returns what the log says of a run. Once a later term has begun, a run that
// is not issued never will be, and is void.
func (b *Box) Run(id shuffle.RunID) Run {
	switch run := b.runs[id]; {
	case run != nil:
		return *run
	case id.Term() < b.term:
		return Run{Stage: Void}
	}
	return Run{}
}

// Entry returns the index of the entry with the transcript of an issued run or a mixed batch, or the
// evidence of a void run. [Proof] finds either in it.
func (b *Box) Entry(id shuffle.RunID, stage Stage) (uint64, bool) {
	if lane, first, ofPool := b.laneOfPool(id); ofPool && stage == Issued {
		return b.mixedEntry(lane, first)
	}
	run := b.Run(id)
	return run.index, run.Stage == stage && run.index != 0
}

// Closed returns the referenda that take no more ballots.
func (b *Box) Closed() federation.Lanes { return b.closed }

// Spent returns the referenda in which a voter has a token, or a saved lodgement.
func (b *Box) Spent(voter int) federation.Lanes { return b.spent[voter] }

// Settled returns the referenda that take nothing more from a voter: the closed, the spent and the held.
func (b *Box) Settled(voter int) federation.Lanes { return b.closed | b.spent[voter] | b.held[voter] }

// Barred returns the referenda in which a voter has no token, and never will.
func (b *Box) Barred(voter int) federation.Lanes {
	return (b.closed | b.CancelledIn(voter)&^b.Suspended(voter)) &^ b.spent[voter]
}

// Cheated reports whether a verdict has named a voter.
func (b *Box) Cheated(voter int) bool { return b.cheats[voter] }

// Tokens returns the number of tokens issued in a lane. Each saved lodgement is one.
func (b *Box) Tokens(lane int) uint64 {
	return b.lanes[lane].Tokens() + uint64(b.pools[lane].saved-b.pools[lane].mixed)
}

// Runs counts the runs that the log has issued, and those it has voided.
func (b *Box) Runs() (issued, void uint64) {
	return b.issued, uint64(len(b.runs)-len(b.holds)) - b.issued
}

// Verdicts returns the outcomes of jammed runs, in the order of the log. The slice
// is only ever appended to.
func (b *Box) Verdicts() []record.Outcome { return b.verdicts }
