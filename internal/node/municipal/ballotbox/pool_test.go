package ballotbox

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

const poolFloor, poolBatch, poolRoll = federation.MinFloor, federation.MinFloor + 5, 100

// poolTown has two referenda in which voters can lodge. The second closes an hour after the first.
var poolTown = sync.OnceValue(func() *federationtest.Federation {
	spec, closes := federationtest.Flat(poolRoll, 40), federationtest.Closes
	spec.Offices[0].Reserve = 2
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor, spec.Mixing.Batch = poolFloor, poolBatch
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "road", Opens: federationtest.Opens, Closes: closes.Add(time.Hour)}}
	return federationtest.New(spec)
})

var poolKeys = sync.OnceValue(func() *record.KeySet { return recordtest.KeySet(poolTown(), 0) })

func newPoolBox() *Box { return boxOf(poolTown(), poolKeys()) }

// lodgementOf returns what one device of a voter of some office lodges at office 0.
func lodgementOf(office, voter, lane, device int) Lodgement {
	seed := elgamal.Secret{byte(voter), byte(lane), byte(device)}
	g, _ := record.Lodge(poolKeys().Lane(lane), new(poolTown().Credentials[office][voter].Key()), seed, 0)
	return Lodgement{lane, g}
}

// firstDevices has a lodgement by lane and voter.
var firstDevices = sync.OnceValue(func() (all [2][poolRoll]Lodgement) {
	for lane := range all {
		for voter := range poolRoll {
			all[lane][voter] = lodgementOf(0, voter, lane, 0)
		}
	}
	return all
})

// lodge logs one entry of the voters from one place up to another.
func (l *log) lodge(lane, from, to int) Event {
	return l.add(LodgeEntry(slices.Clone(new(firstDevices()[lane])[from:to])))
}

// standing returns the log's last word on a voter's lodgement, and false if it has none.
func (l *log) standing(voter, lane int) (record.Standing, bool) {
	docket, index := l.Docket(voter, lane)
	if docket == nil {
		return record.Standing{}, false
	}
	return wholeOf(docket).Receipt(index, 0, nil).Standing, true
}

// paper reports whether the log cancels a credential, for paper ballots in some lanes or in all.
func (l *log) paper(voter int, lanes federation.Lanes) bool {
	f := poolTown()
	order := recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, record.Cancellation{Credential: f.Rolls[0].Key(voter), Cause: record.Paper})))
	order.Dispatch.Open = lanes
	return l.add(OrderEntry(order)).Order != nil
}

func (l *log) closeLane(lane int) Event { return l.add(CloseEntry(lane, l.Closes(lane), nil)) }

func poolRun(from int) *run { return mixed(batchOf(poolTown(), from, poolFloor, 0)) }

func (l *log) issues(r *run) bool {
	l.add(l.IssueEntry(&r.Issue))
	return l.Run(r.id).Stage == Issued
}

func (l *log) expectPool(lane int, want Pool) {
	l.t.Helper()
	if got := l.Pool(lane); got != want {
		l.t.Fatalf("the pool of lane %d is %+v, want %+v", lane, got, want)
	}
}

func TestLodgementsAreHeldUntilAFloorStandTogether(t *testing.T) {
	l := newLogOf(t, newPoolBox)
	held := l.lodge(0, 0, poolFloor-1).Docket
	if s, _ := l.standing(0, 0); !s.Held() || l.Spent(0) != 0 || l.Held(0) != 1 || l.Tokens(0) != 0 {
		t.Fatalf("below the floor a lodgement is at %d, and has spent %b", s.Position, l.Spent(0))
	}
	if !l.paper(0, 0) {
		t.Fatal("a held lodgement bars paper")
	}
	l.lodge(0, poolFloor-1, poolFloor)
	l.expectPool(0, Pool{Held: poolFloor - 1})
	saved := l.lodge(0, poolFloor, poolFloor+1).Docket
	l.expectPool(0, Pool{Saved: poolFloor})
	l.expectPool(1, Pool{})
	for voter := 1; voter <= poolFloor; voter++ {
		docket, _ := l.Docket(voter, 0)
		if s, _ := l.standing(voter, 0); docket != saved || s.Position != voter-1 || l.Spent(voter) != 1 || l.Held(voter) != 0 {
			t.Fatalf("at the floor voter %d is at %d, has spent %b, or is not in the new docket", voter, s.Position, l.Spent(voter))
		}
	}
	if _, stands := l.standing(0, 0); stands || l.Barred(0) != both || l.paper(1, 0) {
		t.Error("the withdrawn lodgement stands, or a saved one does not bar paper")
	}
	if !l.Says(record.PurposeDocket, wholeOf(held).Body()) || !l.Says(record.PurposeDocket, wholeOf(saved).Body()) || newPoolBox().Says(record.PurposeDocket, wholeOf(saved).Body()) {
		t.Error("a replica should sign just the dockets of its own log")
	}
}

// The last of these entries is a lying leader's, or comes behind others that an honest one could not foresee.
func TestEachLodgementOfAnEntryIsJudgedByItself(t *testing.T) {
	l := newLogOf(t, newPoolBox)
	l.lodge(0, 0, poolFloor)
	l.issues(poolRun(poolFloor))
	l.paper(50, 0)
	l.closeLane(1)
	changed := func(voter int, change func(*Lodgement)) Lodgement {
		g := lodgementOf(0, voter, 0, 0)
		change(&g)
		return g
	}
	good := lodgementOf(0, 60, 0, 0)
	l.add(LodgeEntry([]Lodgement{
		lodgementOf(0, 0, 0, 0),         // a repeat
		lodgementOf(0, 1, 0, 1),         // a second device
		lodgementOf(0, poolFloor, 0, 0), // a member of the run
		lodgementOf(0, 50, 0, 0),        // cancelled
		lodgementOf(1, 0, 0, 0),         // of another roll
		lodgementOf(0, 51, 1, 0),        // of the closed lane
		changed(52, func(g *Lodgement) { g.Signature[0] ^= 1 }),
		changed(53, func(g *Lodgement) { g.Deposit = g.Deposit[1:] }),
		changed(54, func(g *Lodgement) { g.Lodgement = lodgementOf(0, 54, 1, 0).Lodgement }),
		changed(55, func(g *Lodgement) {
			g.Lodgement = poolKeys().Lane(0).Sign(new(poolTown().Credentials[0][55].Key()), good.Deposit)
		}),
		good, lodgementOf(0, 60, 0, 1),
	}))
	l.expectPool(0, Pool{Saved: poolFloor + 1})
	l.expectPool(1, Pool{})
	if s, _ := l.standing(60, 0); s.Stub != good.Deposit.Stub() || s.Position != poolFloor {
		t.Errorf("of two true lodgements the first should stand, not %+v", s)
	}
	if event := l.lodge(0, 0, 1); !event.Lodged || event.Docket != nil {
		t.Error("the leader must hear of an entry that takes nothing, and sign no docket for it")
	}
}

func TestNoRunIsIssuedBelowThePoolsFloor(t *testing.T) {
	for lodged, issued := range map[int]bool{poolFloor - 1: false, poolFloor: true, 51: false} {
		l := newLogOf(t, newPoolBox)
		if l.lodge(0, 0, lodged); l.issues(poolRun(50)) != issued {
			t.Errorf("after %d lodgements, a run from place 50 on is issued: %v", lodged, !issued)
		}
	}
}

func TestCutsKeepAFloorBackAndTheSealWaitsForTheLast(t *testing.T) {
	l := &log{Box: newPoolBox(), t: t, term: 1} // which no replica replays, since this test has no transcripts
	if l.lodge(0, 0, poolBatch+poolFloor-1).Cut != 0 {
		t.Fatal("a cut leaves less than a floor")
	}
	if l.lodge(0, 0, 3*poolBatch+poolFloor-1).Cut != 1 || len(l.Cuts(0, 9)) != 2 {
		t.Fatalf("there are %d cuts before the close, want 2", len(l.Cuts(0, 9)))
	}
	event := l.closeLane(0)
	for i, size := range []int{poolBatch, poolBatch, poolBatch + poolFloor - 1} {
		if cut := l.Cuts(0, 1)[0]; event.Complete != nil || cut.First != i*poolBatch || len(cut.lodgers) != size {
			t.Fatalf("cut %d has %d from position %d on, or the box is complete without it", i, len(cut.lodgers), cut.First)
		}
		event = l.markMixed(0)
	}
	if event.Complete == nil {
		t.Error("the box is not complete after the last mix")
	}
}

func TestALaneBelowItsFloorListsThoseWhoAreHeld(t *testing.T) {
	l := newLogOf(t, newPoolBox)
	l.lodge(0, 0, 5)
	l.paper(4, 0)
	if l.Barred(0) != 0 {
		t.Error("a held voter could be told that the ballot will never count")
	}
	seal := l.closeLane(0).Complete.Seal().Seal()
	if seal.Tokens != 0 || seal.NotServed != 4 || l.Listed(0) != 1 || l.Listed(4) != 0 || l.Barred(0) != 1 {
		t.Errorf("the seal has %d tokens and %d not served, want 0 and 4", seal.Tokens, seal.NotServed)
	}
	l.lodge(0, 5, 50)
	l.expectPool(0, Pool{Held: 4})
}

// The first lane is in overtime when a held voter takes paper for the second.
func TestPaperWithdrawsAHeldLodgementOnlyWhereItStands(t *testing.T) {
	for _, reachesFloor := range []bool{false, true} {
		l := newLogOf(t, newPoolBox)
		l.lodge(0, 0, 1)
		l.lodge(1, 0, 1)
		if !l.paper(0, 2) || l.Held(0) != 1 || l.Barred(0) != 2 {
			t.Fatalf("the voter is held in %b and barred from %b", l.Held(0), l.Barred(0))
		}
		if reachesFloor {
			l.lodge(0, 1, poolFloor)
		}
		extension := record.Extension{Closes: l.Closes(1), Reason: "Snow"}
		l.add(OrderEntry(recordtest.Signed(poolTown(), must.Get(record.NewExtension(poolTown().Manifest, 0, extension)))))
		// After the extension the voter must have one ballot in the first lane, on paper or lodged.
		if _, stands := l.standing(0, 0); stands != reachesFloor || l.Cancellation(0).Dispatch.Open.Has(0) == stands {
			t.Errorf("the lodgement stands: %v, and paper is for %b", stands, l.Cancellation(0).Dispatch.Open)
		}
	}
}

// Any entries in any order, as a lying leader could write them.
func TestAPoolKeepsItsInvariantsInEveryOrder(t *testing.T) {
	runs := []*run{poolRun(50), poolRun(60), poolRun(80)}
	for seed := range uint64(20) {
		l, random, said := newLogOf(t, newPoolBox), rand.New(rand.NewPCG(seed, 0)), map[int]record.Standing{}
		for step := range 30 {
			switch from := random.IntN(60); random.IntN(10) {
			case 0, 1:
				l.paper(from, 0)
			case 2:
				l.issues(runs[from%len(runs)])
			case 3:
				if from < step {
					l.closeLane(0)
				}
			default:
				l.lodge(0, from, from+random.IntN(10))
			}
			l.expectSoundPool(said)
		}
	}
}

// expectSoundPool holds the first lane to its invariants, and to what it has said of saved lodgements before.
func (l *log) expectSoundPool(said map[int]record.Standing) {
	l.t.Helper()
	var counted Pool
	for voter := range poolRoll {
		s, stands := l.standing(voter, 0)
		_, inRun := l.SpentIn(voter, 0)
		saved := stands && !s.Held()
		if before, promised := said[voter]; promised && s != before {
			l.t.Fatalf("voter %d had %+v, and now has %+v", voter, before, s)
		}
		if stands && (inRun || !l.EntitledIn(voter).Has(0)) || l.Spent(voter).Has(0) != (saved || inRun) {
			l.t.Fatalf("voter %d has two votes, or the wrong entitlement", voter)
		}
		if saved {
			said[voter] = s
			counted.Saved++
		} else if stands {
			counted.Held++
		}
	}
	l.expectPool(0, counted)
	uncut := counted.Saved
	for _, cut := range l.Cuts(0, poolRoll) {
		if uncut -= len(cut.lodgers); len(cut.lodgers) < poolFloor {
			l.t.Fatalf("a cut has %d", len(cut.lodgers))
		}
	}
	if counted.Held >= poolFloor || counted.Saved > 0 && (counted.Held > 0 || uncut < poolFloor != (l.Closed() != 0)) {
		l.t.Fatalf("the pool is %+v, with %d in no cut", counted, uncut)
	}
}

// FuzzLodgeEntries gives the box any entry. It must take no lodgement but those that voters made.
func FuzzLodgeEntries(f *testing.F) {
	made := []Lodgement{lodgementOf(0, 0, 0, 0), lodgementOf(0, 0, 1, 0)}
	f.Add(LodgeEntry(made))
	f.Fuzz(func(t *testing.T, data []byte) {
		b, e := newPoolBox(), replica.Entry{Index: 1, Term: 1, Data: data}
		b.Apply(e, b.Judge(e))
		for lane, p := range b.pools {
			if len(p.uncut) > 1 || len(p.uncut) == 1 && p.uncut[0].member(b.roll) != made[lane].Member() {
				t.Fatalf("lane %d has taken %+v", lane, p.uncut)
			}
		}
	})
}
