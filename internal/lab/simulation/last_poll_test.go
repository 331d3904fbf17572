package simulation_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/wire"
)

// This file has the rule that no count is out before the last poll of the district has closed.

const (
	plannedPaperClose = heldCloses + 10*time.Second
	// laterPaperClose lies beyond the hard stop, and beyond the time at which a running office's seal would be overdue.
	laterPaperClose = plannedPaperClose + 3*overtime
	heldInVillage   = 11
)

// A twoPolls is a vote with paper polls in two provinces. All of the town M votes online,
// and the village V misses its floor. No office of the one is a holder of the other.
type twoPolls struct {
	*simulation.Simulation
	t            *testing.T
	village, top int
	desk         *recordtest.Desk // the village's
	firstShare   time.Duration    // when a holder first gave a share, or zero
}

func newTwoPolls(t *testing.T, seed uint64, paperCloses time.Duration) *twoPolls {
	question := hours{0, heldCloses}.referendum(0)
	question.PaperCloses = federationtest.Opens.Add(paperCloses)
	f := federationtest.New(federationtest.Spec{
		Seed: seed, Replicas: 3, Referenda: []federation.DraftReferendum{question},
		Offices: []federationtest.Office{
			{ID: "M", Parent: "P", Voters: 24}, {ID: "N1", Parent: "P"}, {ID: "N2", Parent: "P"},
			{ID: "V", Parent: "Q", Voters: 40}, {ID: "W1", Parent: "Q"}, {ID: "W2", Parent: "Q"},
			{ID: "P", Parent: "TOP"}, {ID: "Q", Parent: "TOP"}, {ID: "TOP"},
		},
		Mixing: federation.Mixing{Batch: 24, Floor: federation.MinFloor, Patience: 2 * time.Second, LastCall: lastCall, Overtime: overtime},
	})
	v := &twoPolls{Simulation: newSimulation(t, simulation.Config{Seed: seed, Federation: f}), t: t, village: f.Office("V"), top: f.Office("TOP")}
	v.desk = recordtest.NewDesk(f, v.village, 0)
	addHonest(v.Simulation, 24, time.Second, 2*time.Second)
	for place := range heldInVillage {
		plan := honest(v.Simulation, v.village, place, 2*time.Second)
		plan.LeavesHeld = true
		v.AddVoter(plan)
	}
	v.Tap(func(e world.Event) {
		if v.firstShare == 0 && e.Kind == world.Sent && e.Message == host.KindFromHolder && topicOf(e).Topic == holding.Share {
			v.firstShare = e.At
		}
	})
	return v
}

func (v *twoPolls) extension(office int, until time.Duration, paper bool) *record.Order {
	e := record.Extension{Closes: federationtest.Opens.Add(until), Reason: "By order of the court", Paper: paper}
	return recordtest.Signed(v.Federation, must.Get(record.NewExtension(v.Manifest, office, e)))
}

func (v *twoPolls) order(office int, order *record.Order) error {
	v.t.Helper()
	return insist(v.t, v.Simulation, office, func(n simulation.Node) (bool, error) { return n.Order(order) })
}

func (v *twoPolls) must(err error) {
	v.t.Helper()
	if err != nil {
		v.t.Fatal(err)
	}
}

// fileInM hands the return of M to its replicas once, and reports whether any has it.
func (v *twoPolls) fileInM() (filed bool) {
	figures := recordtest.PaperCount(v.Federation, "M", 0, 0, 0)
	each(v.Offices[leaf], func(m *world.Machine) {
		m.Turn(func() {
			done, _ := simulation.NodeOn(m).File(recordtest.Returned(v.Federation, figures))
			filed = filed || done
		})
	})
	return filed
}

// expectNothingOutUntil tries the return of M all the while.
func (v *twoPolls) expectNothingOutUntil(at time.Duration) {
	v.t.Helper()
	for ; v.Now() < at-time.Second; v.Pass(time.Second / 2) {
		if filed := v.fileInM(); filed || v.firstShare != 0 || v.Seal(leaf, 0) != nil || v.Err() != nil {
			v.t.Fatalf("at %v a return is filed (%t), or a share was given (at %v): %v", v.Now(), filed, v.firstShare, v.Err())
		}
	}
}

func (v *twoPolls) expectTotalWithin(limit time.Duration) *record.SignedSeal {
	v.t.Helper()
	v.must(v.Await("the total", limit, func() bool { return v.Seal(v.top, 0) != nil }))
	v.must(insist(v.t, v.Simulation, leaf, func(simulation.Node) (bool, error) { return v.fileInM(), nil }))
	if total := v.Seal(v.top, 0); total.Saved() != 24 {
		v.t.Errorf("the total has %d ballots", total.Saved())
	}
	return v.Seal(v.top, 0)
}

func (v *twoPolls) says(office int) api.ReferendumStatus {
	return v.Running(office)[0].Status().Referenda[0]
}

func TestNoCountIsOutWhileThePaperPollsAreOpen(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	v.expectNothingOutUntil(plannedPaperClose)
	for _, town := range []int{leaf, v.village} {
		if said := v.says(town); said.Phase != api.Closed || !said.Embargoed || said.Holders != nil || !said.PaperCloses.Equal(v.Manifest.Referenda[0].PaperCloses) {
			t.Errorf("a town that waits for its paper polls says %+v", said)
		}
	}
	if total := v.expectTotalWithin(2 * time.Second); total.Dropped != heldInVillage {
		t.Errorf("%d ballots are dropped", total.Dropped)
	}
	finishVote(t, v.Simulation)
}

func TestAVillagesPaperHoursAreExtendedAfterTheOnlineClose(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*twoPolls){
		"with no fault": func(*twoPolls) {},
		"nobody above hears of it": func(v *twoPolls) {
			v.Drop = func(e world.Event) bool {
				above := e.Peer.Office == v.Federation.Office("Q") || e.Peer.Office == v.top
				return above && (e.Message == host.KindExtension || e.Message == host.KindEmbargo && e.Machine.Office == v.village) && v.Now() < laterPaperClose
			}
		},
		"everybody restarts": func(v *twoPolls) {
			v.After(plannedPaperClose+overtime-v.Now(), func() {
				for office := range v.Offices {
					restartOffices(v.Simulation, office)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newTwoPolls(t, 1, plannedPaperClose)
			v.expectNothingOutUntil(heldCloses + 6*time.Second)
			if said := v.says(v.village); said.Phase != api.Closed || said.Pool.Held != heldInVillage {
				t.Fatalf("the village does not show that it has missed its floor: %+v, %+v", said, said.Pool)
			}
			if err := v.order(v.village, v.extension(v.village, laterPaperClose, false)); err == nil || !strings.Contains(err.Error(), "--paper") {
				t.Errorf("an extension of the online polls after their close: %v", err)
			}
			fault(v)
			v.must(v.order(v.village, v.extension(v.village, laterPaperClose, true)))
			v.must(v.order(v.village, v.desk.Delegation()))

			v.expectNothingOutUntil(laterPaperClose - 3*time.Second)
			cards := v.desk.Registration(0, 1, 2, 3, 30) // four whose ballots are held, and one more
			v.must(v.order(v.village, cards))
			v.must(v.order(v.village, v.desk.Registration(0, 1)))
			if said := v.says(v.village); said.Pool.Held != heldInVillage-4 || *said.OnPaper != 5 {
				t.Errorf("the village holds %d ballots, and has %d on paper", said.Pool.Held, *said.OnPaper)
			}
			v.expectNothingOutUntil(laterPaperClose)
			total := v.expectTotalWithin(7 * time.Second)
			if leftOut := (record.Canvass{Certified: true}).Turnout(v.Manifest, total.Seal, v.top); total.Voided != 4 || leftOut.Dropped != heldInVillage-4 || leftOut.NotServed != leftOut.Dropped {
				t.Errorf("the total says %+v, and leaves out %+v", total.Tally, leftOut)
			}
			if err := v.order(v.village, v.desk.Cancellation(5, record.Cancellation{Cause: record.Paper})); err == nil {
				t.Error("a resident votes on paper, although the count is out")
			}
			if err := v.order(v.village, v.extension(v.village, laterPaperClose+time.Hour, true)); err == nil {
				t.Error("the village is extended, although the count is out")
			}
			finishVote(t, v.Simulation)
		})
	}
}

// The plan has both polls close together, and officials act on the monitor's alarm before that.
func TestPaperHoursAreExtendedBeyondACloseThatBothPollsShare(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, heldCloses)
	v.Pass(5 * time.Second)
	v.must(v.order(v.village, v.extension(v.village, plannedPaperClose, true)))
	v.expectNothingOutUntil(plannedPaperClose - 2*time.Second)
	v.must(v.order(v.village, v.desk.Cancellation(0, record.Cancellation{Cause: record.Paper})))
	if said := v.says(v.village); said.Phase != api.Closed {
		t.Errorf("the online polls are %s", said.Phase)
	}
	v.expectNothingOutUntil(plannedPaperClose)
	if total := v.expectTotalWithin(2 * time.Second); total.Dropped != heldInVillage-1 {
		t.Errorf("%d ballots are dropped", total.Dropped)
	}
	finishVote(t, v.Simulation)
}

// M has all its own secrets, a true warrant, and its own word that all polls have closed.
func TestALyingTownGetsNoShareWhileAnotherTownVotes(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	f := newForger(v.Simulation)
	passUntil(v.Simulation, heldCloses+4*time.Second)
	v.must(v.order(v.village, v.extension(v.village, laterPaperClose, true)))
	f.keepBegging(must.Get(v.Running(leaf)[0].Closing(0)))
	if passUntil(v.Simulation, plannedPaperClose-api.MaxSkew-time.Second); len(f.records) > 0 {
		t.Fatal(lieWorks, "and a holder has recorded the closing while the paper polls of M are open")
	}
	passUntil(v.Simulation, plannedPaperClose+time.Second)
	for _, signers := range []int{leaf, v.Federation.Office("P"), v.top} {
		message := f.allClear(signers)
		for holder := range holding.Replicas(v.Manifest, leaf, holding.Record) {
			v.Offices[leaf][0].Turn(func() { f.hosts[federation.ReplicaID{Office: leaf}].Send(holder, host.KindEmbargo, message) })
		}
	}
	if passUntil(v.Simulation, laterPaperClose-time.Second); f.shares > 0 || len(f.records) == 0 {
		t.Fatalf("%s: %d shares, on the records of %d replicas", lieWorks, f.shares, len(f.records))
	}
	passUntil(v.Simulation, laterPaperClose)
	v.expectTotalWithin(2 * time.Second)
}

// Every replica of the village tells its parent that it has closed, while it goes on taking cards.
func TestATownThatLiesAboutItsCloseLetsNoCountOut(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	passUntil(v.Simulation, heldCloses+4*time.Second)
	v.must(v.order(v.village, v.extension(v.village, laterPaperClose, true)))
	v.Pass(time.Second)
	const version, topicClosed = 3, 0 // as in package embargo
	signed := v.Federation.Majority(v.village, record.PurposeAllClear, record.AllClearBody(0))
	report := federation.AppendSignatures(wire.AppendU32(wire.AppendU32([]byte{version, topicClosed}, 0), v.village), signed.Signatures)
	for _, from := range v.Offices[v.village] {
		each(v.Offices[v.Federation.Office("Q")], func(m *world.Machine) {
			m.Turn(func() { simulation.NodeOn(m).Peer(from.ID, host.KindEmbargo, report) })
		})
	}
	v.expectNothingOutUntil(laterPaperClose - api.MaxSkew)
	v.expectTotalWithin(5 * time.Second)
}

func TestATownThatWaitsForAnothersPollsIsNotRecordedAsFailed(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	passUntil(v.Simulation, heldCloses+4*time.Second)
	v.must(v.order(v.village, v.extension(v.village, laterPaperClose, true)))
	for v.Now() < laterPaperClose {
		for _, office := range []int{leaf, v.Federation.Office("P"), v.village} {
			declare(v.Simulation, office)
		}
		v.Pass(time.Second / 2)
	}
	if total := v.expectTotalWithin(2 * time.Second); len(total.Gaps) > 0 {
		t.Errorf("the total leaves out %+v", total.Gaps)
	}
}

// Nobody can tell a dead village from one that is cut off and extended.
func TestCountsWaitForASilentTownUntilItIsRecordedAsFailed(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	passUntil(v.Simulation, heldCloses+4*time.Second)
	killOffice(v.Simulation, v.village)
	v.expectNothingOutUntil(laterPaperClose)
	for ; v.Slot(v.village, 0).Empty() && v.Now() < laterPaperClose+time.Minute; v.Pass(time.Second / 2) {
		declare(v.Simulation, v.village)
	}
	v.expectTotalWithin(2 * time.Second)
}

// Their counts are in no total, but their voters can still check them.
func TestTheTownsBeneathAFailedProvinceSealToo(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	province := v.Federation.Office("P")
	passUntil(v.Simulation, heldCloses+4*time.Second)
	killOffice(v.Simulation, province)
	for passUntil(v.Simulation, plannedPaperClose); v.Seal(v.top, 0) == nil && v.Now() < laterPaperClose; v.Pass(time.Second / 2) {
		declare(v.Simulation, province)
	}
	v.must(v.Await("the seal of M", time.Minute, func() bool { return v.Seal(leaf, 0) != nil }))
}

// The order reaches the village within a moment of its last poll's close, among crashes and cuts.
func TestAnExtensionAndACountExcludeEachOtherInAStorm(t *testing.T) {
	t.Parallel()
	var extended, refused atomic.Int64
	some := world.Seeds{From: seeds.From, To: seeds.From + max((seeds.To-seeds.From)/4, 1)}
	t.Cleanup(func() {
		if t.Logf("%d were extended, and %d refused", extended.Load(), refused.Load()); some.To-some.From > 10 && min(extended.Load(), refused.Load()) == 0 {
			t.Error("there was no race")
		}
	})
	some.Each(t, func(t *testing.T, seed uint64) {
		const until = plannedPaperClose + 2*overtime
		v := newTwoPolls(t, seed, plannedPaperClose)
		order, carriedOut := v.extension(v.village, until, true), false
		var send func()
		send = func() {
			refusals := 0
			for _, m := range v.Offices[v.village] {
				m.Turn(func() {
					done, err := simulation.NodeOn(m).Order(order)
					if carriedOut = carriedOut || done; errors.Is(err, record.ErrCannotAmend) {
						refusals++
					}
				})
			}
			if !carriedOut && refusals < len(v.Offices[v.village]) {
				v.After(100*time.Millisecond, send)
			}
		}
		v.After(plannedPaperClose+v.Between(-time.Second, time.Second/4), send)
		passUntil(v.Simulation, plannedPaperClose-3*time.Second)
		storm := v.StartStorm(world.Pick(v.World, []time.Duration{time.Second / 8, time.Second / 2, 2 * time.Second}))
		storm.Worsen()
		v.Pass(v.Between(4*time.Second, 12*time.Second))
		storm.End()
		storm.Revive()
		passUntil(v.Simulation, until)
		if err := v.Finish(patience); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		inForce := slices.ContainsFunc(v.Running(v.village), func(n simulation.Node) bool { return n.Status().Referenda[0].PaperCloses.Equal(order.Extend.Closes) })
		switch {
		case inForce != carriedOut:
			t.Errorf("seed %d: the extension is in force (%t), and the officials were told otherwise", seed, inForce)
		case inForce && v.firstShare < until:
			t.Errorf("seed %d: the village votes until %v, and a share was given at %v", seed, until, v.firstShare)
		case inForce:
			extended.Add(1)
		default:
			refused.Add(1)
		}
	})
}

// The province still answers its towns, but has nothing to tell them.
func TestTheTownsOfAProvinceThatIsCutOffFromAboveSealToo(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	province := v.Federation.Office("P")
	passUntil(v.Simulation, heldCloses+4*time.Second)
	v.Drop = func(e world.Event) bool {
		return e.Machine.Office == province && e.Peer.Office == v.top || e.Machine.Office == v.top && e.Peer.Office == province
	}
	for passUntil(v.Simulation, plannedPaperClose); v.Seal(v.top, 0) == nil && v.Now() < laterPaperClose; v.Pass(time.Second / 2) {
		declare(v.Simulation, province)
	}
	if v.Seal(v.top, 0) == nil {
		t.Fatal("the province is not recorded as failed")
	}
	v.must(v.Await("the seal of M", time.Minute, func() bool { return v.Seal(leaf, 0) != nil }))
}

// One dead village must not bring all the towns of a country to its district's door.
func TestATownWhoseParentIsInTouchAsksNobodyAboveIt(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	passUntil(v.Simulation, heldCloses+4*time.Second)
	killOffice(v.Simulation, v.village)
	passedBy := 0
	v.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindEmbargo && e.Peer.Office == v.top && v.Manifest.Offices[e.Machine.Office].Municipal() {
			passedBy++
		}
	})
	if v.expectNothingOutUntil(laterPaperClose); passedBy > 0 {
		t.Errorf("the towns have sent the district %d reports", passedBy)
	}
}

// By then the seal of M would be overdue, so only its own word that it has closed and is waiting can save it.
func TestWhatAParentHasMissedFailsNoTownThatWaits(t *testing.T) {
	t.Parallel()
	const overdue = plannedPaperClose + 2*overtime + time.Second
	cutFromM := func(v *twoPolls, machines ...*world.Machine) {
		v.Drop = func(e world.Event) bool {
			return slices.ContainsFunc(machines, func(m *world.Machine) bool {
				return e.Machine == m.ID && e.Peer.Office == leaf || e.Peer == m.ID && e.Machine.Office == leaf
			})
		}
	}
	for name, strike := range map[string]func(v *twoPolls, parent int){
		"its leader has no route to the town": func(v *twoPolls, parent int) { cutFromM(v, v.Leader(parent)) },
		"it has no route to the town":         func(v *twoPolls, parent int) { cutFromM(v, v.Offices[parent]...) },
		"it restarts, and the town's reports are late": func(v *twoPolls, parent int) {
			passUntil(v.Simulation, overdue-2*time.Second)
			killOffice(v.Simulation, parent)
			restartOffices(v.Simulation, parent)
			v.Drop = func(e world.Event) bool { return e.Message == host.KindEmbargo && e.Machine.Office == leaf }
		},
	} {
		v := newTwoPolls(t, 1, plannedPaperClose)
		parent := v.Federation.Office("P")
		passUntil(v.Simulation, heldCloses+4*time.Second)
		v.must(v.order(v.village, v.extension(v.village, laterPaperClose+time.Minute, true)))
		strike(v, parent)
		for passUntil(v.Simulation, overdue); v.Now() < overdue+15*time.Second; v.Pass(time.Second / 4) {
			for _, m := range v.Offices[parent] {
				_ = declareAt(v.Simulation, m, leaf) // what counts is the record
			}
		}
		if !v.Slot(leaf, 0).Empty() {
			t.Errorf("M is recorded as failed by a parent when %s", name)
		}
	}
}
