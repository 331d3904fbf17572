package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
)

// In a held vote, M is beneath P, which is beneath TOP.
const (
	heldParent, heldTop = 3, 4
	extendedCloses      = heldCloses + 20*time.Second
)

func extensionOfM(s *simulation.Simulation) record.Announcement {
	e := record.Extension{Closes: federationtest.Opens.Add(extendedCloses), Reason: "Snow"}
	return record.Announcement{Office: leaf, Order: recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, leaf, e)))}
}

// insist does as the officials' commands do: it asks all of an office's replicas until a majority has an answer.
func insist(t *testing.T, s *simulation.Simulation, office int, ask func(simulation.Node) (bool, error)) error {
	t.Helper()
	for range 50 {
		var answers []error
		for _, m := range s.Offices[office] {
			m.Turn(func() {
				if done, err := ask(simulation.NodeOn(m)); done || errors.Is(err, record.ErrCannotAmend) {
					answers = append(answers, err)
				}
			})
		}
		if s.Pass(100 * time.Millisecond); len(answers) >= s.Manifest.Offices[office].Majority() {
			return answers[0]
		}
	}
	t.Fatalf("office %d gave no answer", office)
	return nil
}

func orderM(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	order := extensionOfM(s).Order
	if err := insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }); err != nil {
		t.Fatal(err)
	}
}

func notify(t *testing.T, s *simulation.Simulation, office int) error {
	t.Helper()
	notice := extensionOfM(s)
	return insist(t, s, office, func(n simulation.Node) (bool, error) { return n.Notify(notice) })
}

func recordedAsFailed(s *simulation.Simulation, parent int) bool {
	return slices.ContainsFunc(s.Running(parent), func(n simulation.Node) bool {
		fillings, _ := n.Fillings(0)
		return len(fillings) > 0 && fillings[0].Declaration != nil
	})
}

func expectWholeTotal(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	if err := s.Await("the total", time.Minute, func() bool { return s.Seal(heldTop, 0) != nil }); err != nil {
		t.Fatal(err)
	}
	if total := s.Seal(heldTop, 0).Saved(); total != uint64(len(s.Voters)) {
		t.Errorf("the total has %d of %d ballots", total, len(s.Voters))
	}
}

func restartOffices(s *simulation.Simulation, offices ...int) {
	for _, office := range offices {
		killOffice(s, office)
		each(s.Offices[office], (*world.Machine).Start)
	}
}

// Nobody but M is told by the officials.
func TestNoOfficeIsRecordedAsFailedDuringAnExtensionAtOrBeneathIt(t *testing.T) {
	t.Parallel()
	for name, extend := range map[string]func(*testing.T, *simulation.Simulation){
		"with no fault": orderM,
		"those above are down at the time": func(t *testing.T, s *simulation.Simulation) {
			killOffice(s, heldParent)
			killOffice(s, heldTop)
			leaveOutEverywhere(t, s, heldParent, heldTop)
			orderM(t, s)
			restartOffices(s, heldParent, heldTop)
		},
		"those above restart, and hear no more": func(t *testing.T, s *simulation.Simulation) {
			orderM(t, s)
			s.Pass(time.Second)
			s.Drop = func(e world.Event) bool { return e.Message == host.KindExtension }
			restartOffices(s, heldParent, heldTop)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newHeldVote(t)
			s.Pass(5 * time.Second)
			extend(t, s)
			for passUntil(s, heldCloses); s.Now() < extendedCloses-time.Second; s.Pass(time.Second / 2) {
				declare(s, leaf)
				declare(s, heldParent)
			}
			if expectWholeTotal(t, s); recordedAsFailed(s, heldParent) || recordedAsFailed(s, heldTop) {
				t.Error("an office that was open was recorded as failed")
			}
		})
	}
}

func TestAnExtendedOfficeCanBeRecordedAsFailedAfterItsNewTime(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	orderM(t, s)
	s.Pass(2 * time.Second)
	s.Tap(func(e world.Event) {
		if e.Message == host.KindExtension && e.At < extendedCloses {
			t.Fatal("a notice is still being sent")
		}
	})
	s.Pass(time.Second)
	killOffice(s, leaf)
	passUntil(s, extendedCloses+100*time.Millisecond)
	declare(s, leaf)
	if s.Pass(time.Second); !recordedAsFailed(s, heldParent) {
		t.Error("the declaration was not recorded")
	}
}

// The office tells nobody, and the officials see that, until it lets two of its holders know.
func TestAllOfAnOfficesSecretsGetNoCountDuringAnExtension(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f := newForger(s)
	s.Drop = func(e world.Event) bool { return hasTopic(e, noticeTopic) }
	s.Pass(5 * time.Second)
	orderM(t, s)
	for _, holder := range heldHolders[:2] {
		if postCopy(s, holder); postCopy(s, holder) {
			t.Fatal("a holder confirms an extension of which it has no word")
		}
		passOn(s, s.Leader(holder))
		if err := notify(t, s, holder); err != nil {
			t.Fatal(err)
		}
	}
	running := f.closingOf(s.Voters)
	for passUntil(s, heldCloses); s.Now() < extendedCloses-3*time.Second; s.Pass(time.Second) {
		f.beg(running, heldHolders...)
	}
	if f.shares > 0 {
		t.Fatal(lieWorks, "and the running count can be read")
	}
	expectWholeTotal(t, s)
}

// Of a notice and what it forbids, whichever is second is refused, however close they come.
func TestANoticeThatCrossesADeclarationOrAClosingHasOneWinner(t *testing.T) {
	t.Parallel()
	outcomes := map[[2]bool]bool{}
	for lead := -4 * time.Millisecond; lead <= 20*time.Millisecond; lead += time.Millisecond {
		s := newHeldVote(t)
		f := newForger(s)
		s.Pass(5 * time.Second)
		running := f.closingOf(s.Voters)
		each(s.Offices[leaf], func(m *world.Machine) { m.Isolate() })
		passUntil(s, heldCloses+time.Second)
		holder := heldHolders[0]
		s.After(5*time.Millisecond+lead, func() {
			for _, office := range []int{holder, heldParent} {
				passOn(s, world.Pick(s.World, s.Offices[office]))
			}
		})
		s.After(5*time.Millisecond, func() {
			declareUnheard(s, leaf)
			m := s.Leader(holder)
			m.Turn(func() {
				m.Program().Peer(s.Offices[leaf][0].ID, host.KindToHolder, holding.Message{Topic: holding.Record, Body: running.Encode()}.Encode())
			})
		})
		s.Pass(time.Second)
		lateAtHolder, lateAtParent := notify(t, s, holder) != nil, notify(t, s, heldParent) != nil
		passUntil(s, extendedCloses+time.Second)
		closing, _ := s.Running(holder)[0].Held(leaf, 0)
		if lateAtHolder != (closing != nil) || lateAtParent != recordedAsFailed(s, heldParent) {
			t.Errorf("at %v the notice was late at the holder: %v, and at the parent: %v", lead, lateAtHolder, lateAtParent)
		}
		outcomes[[2]bool{false, lateAtHolder}], outcomes[[2]bool{true, lateAtParent}] = true, true
	}
	if len(outcomes) != 4 {
		t.Errorf("one side always won: %v", outcomes)
	}
}

func TestAnOfficeItsHoldersAndItsParentShowAnExtension(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	orderM(t, s)
	s.Pass(2 * time.Second)
	for _, at := range [][2]int{{leaf, leaf}, {heldHolders[0], leaf}, {heldParent, leaf}, {heldParent, heldParent}, {heldTop, heldParent}} {
		if order, err := s.Running(at[0])[0].Extension(at[1], 0); err != nil || order.Hash() != extensionOfM(s).Order.Hash() {
			t.Errorf("office %d, of office %d: %v", at[0], at[1], err)
		}
	}
	if order, _ := s.Running(heldParent)[0].Extension(heldHolders[0], 0); order != nil {
		t.Error("a neighbour is shown as extended")
	}
}

// The declaration goes straight to the parent, as it does if the officials reach neither M nor its holders.
func TestATownThatIsCutOffFromItsParentIsNotRecordedAsFailedWhileItIsOpen(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	s.Drop = func(e world.Event) bool { return e.Machine.Office == leaf && e.Peer.Office == heldParent }
	orderM(t, s)
	for passUntil(s, heldCloses); s.Now() < extendedCloses-time.Second; s.Pass(time.Second / 2) {
		declare(s, heldParent)
		declare(s, leaf)
	}
	if recordedAsFailed(s, heldParent) || recordedAsFailed(s, heldTop) {
		t.Error("M was open, and is recorded as failed")
	}
}

// askToExtend gives each of M's replicas the order once.
func askToExtend(s *simulation.Simulation) {
	order := extensionOfM(s).Order
	for _, m := range s.Offices[leaf] {
		m.Turn(func() { _, _ = simulation.NodeOn(m).Order(order) })
	}
}

// newVoteInOvertime restarts M just before its closing time, so that it stays open for a while.
func newVoteInOvertime(t *testing.T) *simulation.Simulation {
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: heldFederation, Memo: heldMemo})
	s.After(heldCloses-lastCall-time.Second, func() { killOffice(s, leaf) })
	s.After(heldCloses-time.Second, func() { restartOffices(s, leaf) })
	return s
}

// M is in its overtime, and hears only two of its holders. Nor does the office that records the failure hear all.
func TestOfAnExtensionAndADeclarationOnlyOneWinsUnderAnyCut(t *testing.T) {
	t.Parallel()
	for _, failed := range []int{leaf, heldParent} {
		for race := range 3 * 3 * 5 {
			awayFromM, awayFromParent := heldHolders[race%3], heldHolders[race/3%3]
			lead := time.Duration([]int{-50, -1, 0, 1, 50}[race/9]) * time.Millisecond
			s := newVoteInOvertime(t)
			parent := s.Manifest.Offices[failed].Parent
			s.Drop = func(e world.Event) bool {
				between := func(a, b int) bool {
					return e.Machine.Office == a && e.Peer.Office == b || e.Machine.Office == b && e.Peer.Office == a
				}
				return e.Message == host.KindExtension && (between(leaf, awayFromM) || between(parent, awayFromParent))
			}
			passUntil(s, heldCloses)
			s.After(100*time.Millisecond+lead, func() { askToExtend(s) })
			s.After(100*time.Millisecond, func() { declareUnheard(s, failed) })
			s.Pass(5 * time.Second)
			order, _ := s.Running(leaf)[0].Extension(leaf, 0)
			extended, recorded := order != nil, recordedAsFailed(s, parent)
			// In a close race the two holders in reach may differ, and then neither side wins.
			if extended && recorded || lead < -time.Millisecond && !extended || lead > time.Millisecond && !recorded {
				t.Errorf("office %d, race %d: M is extended: %v, and the failure is recorded: %v", failed, race, extended, recorded)
			}
		}
	}
}

func TestAnExtensionIsRefusedOnceTheHoldersHaveLetTheTownFail(t *testing.T) {
	t.Parallel()
	s := newVoteInOvertime(t)
	passUntil(s, heldCloses+50*time.Millisecond)
	declareUnheard(s, leaf)
	s.Pass(50 * time.Millisecond)
	order := extensionOfM(s).Order
	if err := insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }); !strings.Contains(fmt.Sprint(err), "its holders have taken M for closed") {
		t.Errorf("the order gives %v", err)
	}
}

func TestWithoutHoldersADeclarationNeedsTheTownsOwnWordOrSevenDays(t *testing.T) {
	t.Parallel()
	newVote := func(silent ...int) *simulation.Simulation {
		s := newHeldVote(t)
		s.Drop = func(e world.Event) bool {
			return e.Message == host.KindToParent && e.Machine.Office == leaf || e.Message == host.KindExtension && slices.Contains(silent, e.Machine.Office)
		}
		passUntil(s, heldCloses+time.Second)
		return s
	}
	s := newVote(1, 2)
	declareUnheard(s, leaf)
	if s.Pass(time.Second); !recordedAsFailed(s, heldParent) {
		t.Error("a town that says that it has closed cannot be recorded as failed")
	}

	s = newVote(leaf, 1, 2)
	declareUnheard(s, leaf)
	var err error
	leader := s.Leader(heldParent)
	leader.Turn(func() {
		err = simulation.NodeOn(leader).Declare(recordtest.Failed(s.Federation, 0, leaf, "No word").Declaration.Encode())
	})
	if !strings.Contains(fmt.Sprint(err), "M may be open by an extension, and too few of its holders (N1, N2, P)") {
		t.Errorf("the officials are told: %v", err)
	}
	s.Pass(10 * time.Second)
	each(slices.Concat(s.Offices...), func(m *world.Machine) { m.Skew += record.MaxExtension })
	if s.Pass(10 * time.Second); recordedAsFailed(s, heldParent) {
		t.Fatal("a declaration is recorded without the holders, or long after the officials were told to wait")
	}
	declare(s, leaf)
	if s.Pass(time.Second); !recordedAsFailed(s, heldParent) {
		t.Error("no extension can be running, and the declaration still waits")
	}
}

// The order is proposed before the closing time, and counts after it. Another comes too late.
func TestAnOrderForPaperIsNeverRefusedAndThenCarriedOut(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: heldFederation, Memo: heldMemo})
	addHonest(s, 10, time.Second, 2*time.Second) // too few for a batch, so they keep the box open for a while
	paper := func(place int) func(simulation.Node) (bool, error) {
		c := record.Cancellation{Credential: federation.PublicKeys(s.Federation.Credentials[leaf])[place], Cause: record.Paper}
		order := recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, leaf, c)))
		order.Dispatch.Open = s.Manifest.Offices[leaf].Lanes()
		return func(n simulation.Node) (bool, error) { return n.Order(order) }
	}
	last := len(s.Voters) + 1
	passUntil(s, heldCloses-time.Second/2)
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindKeeper && e.Machine.Office == leaf && s.Now() < heldCloses+time.Second
	}
	for _, m := range s.Offices[leaf] {
		m.Turn(func() { _, _ = paper(last)(simulation.NodeOn(m)) })
	}
	passUntil(s, heldCloses+time.Second/10)
	if err := insist(t, s, leaf, paper(last)); err != nil {
		t.Errorf("an order that is in the log is refused: %v", err)
	}
	if insist(t, s, leaf, paper(last-1)) == nil {
		t.Error("a late order is carried out")
	}
}

// The extension of the first question is proposed before its closing time, and counts after it.
// In between, a clerk sends an order for paper that leaves that question out.
func TestAnOrderForPaperDoesNotSlipInBehindAnExtension(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Seed: 1, Mixing: heldFederation.Manifest.Mixing,
		Offices:   []federationtest.Office{{ID: "M", Parent: "P", Voters: 24}, {ID: "N1", Parent: "P"}, {ID: "N2", Parent: "P"}, {ID: "P"}},
		Referenda: []federation.DraftReferendum{hours{0, heldCloses}.referendum(0), hours{0, extendedCloses}.referendum(1)},
	})})
	c := record.Cancellation{Credential: federation.PublicKeys(s.Federation.Credentials[leaf])[0], Cause: record.Paper}
	paper := func(lanes federation.Lanes) func(simulation.Node) (bool, error) {
		order := recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, leaf, c)))
		order.Dispatch.Open = lanes
		return func(n simulation.Node) (bool, error) { return n.Order(order) }
	}
	passUntil(s, heldCloses-time.Second/2)
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindKeeper && e.Machine.Office == leaf && s.Now() < heldCloses+time.Second
	}
	askToExtend(s)
	passUntil(s, heldCloses+time.Second/10)
	if order, _ := simulation.NodeOn(s.Leader(leaf)).Extension(leaf, 0); order != nil {
		t.Fatal("the extension was not held up")
	}
	if insist(t, s, leaf, paper(s.Manifest.Offices[leaf].LanesOf(1))) == nil {
		t.Fatal("the resident has neither a code nor paper for the extended question")
	}
	if err := insist(t, s, leaf, paper(s.Manifest.Offices[leaf].Lanes())); err != nil {
		t.Errorf("paper for both questions is refused: %v", err)
	}
}
