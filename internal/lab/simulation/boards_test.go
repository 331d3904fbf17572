package simulation_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/boards"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
)

// A reshuffle is a vote in which P1 replaces its first official, who signs all that package recordtest makes for its towns.
type reshuffle struct {
	*simulation.Simulation
	t        *testing.T
	province int
	board    *federation.Board
}

// An errand hands something to one replica.
type errand = func(simulation.Node) (done bool, _ error)

func newReshuffle(t *testing.T, spec federationtest.Spec) *reshuffle {
	f := federationtest.New(spec)
	r := &reshuffle{Simulation: newSimulation(t, simulation.Config{Seed: spec.Seed, Federation: f}), t: t, province: f.Office("P1")}
	r.board = federationtest.Succeed(f.Manifest.FirstBoard(r.province), 0, federationtest.Successor(0), f.Officials[r.province][1:]...)
	r.Pass(3 * time.Second)
	return r
}

// ask repeats an errand until a majority have done it, or have refused it.
func (r *reshuffle) ask(office int, e errand) (last error) {
	for range 100 {
		var answers []error
		each(r.Offices[office], func(m *world.Machine) {
			m.Turn(func() {
				done, err := e(simulation.NodeOn(m))
				if last = err; done || err != nil && !errors.Is(err, api.ErrNotReady) {
					answers = append(answers, err)
				}
			})
		})
		if len(answers) >= r.Manifest.Offices[office].Majority() {
			return errors.Join(answers...)
		}
		r.Pass(200 * time.Millisecond)
	}
	return errors.Join(errors.New("no answer"), last)
}

func succeedTo(board *federation.Board) errand {
	return func(n simulation.Node) (bool, error) { return n.Succeed(board) }
}

func ordering(order *record.Order) errand {
	return func(n simulation.Node) (bool, error) { return n.Order(order) }
}

// awaitNews waits until every running replica goes by the new board. Nobody tells them but their neighbours.
func (r *reshuffle) awaitNews() {
	r.t.Helper()
	isBehind := func(n simulation.Node) bool {
		boards, err := n.Boards()
		return err != nil || len(boards) != 1 || !boards[0].Follows(r.board)
	}
	if err := r.Await("the news of the replacement", patience, func() bool {
		return !slices.ContainsFunc(r.board.Audience(), func(office int) bool { return slices.ContainsFunc(r.Running(office), isBehind) })
	}); err != nil {
		r.t.Fatal(err)
	}
}

func (r *reshuffle) replace() {
	must.Do(r.ask(r.province, succeedTo(r.board)))
	r.awaitNews()
}

func (r *reshuffle) signAnew(d *record.Document) {
	recordtest.SignAnew(r.Federation, d, r.board, federationtest.Successor(0), r.Federation.Officials[r.province][1])
}

// takesOnlyAnew hands an office a document that the old key has signed, and then the same by the successor.
func (r *reshuffle) takesOnlyAnew(what string, office int, d *record.Document, e errand) {
	r.t.Helper()
	if err := r.ask(office, e); !errors.Is(err, federation.ErrReplaced) {
		r.t.Fatalf("%s by the old key gives %v", what, err)
	}
	r.signAnew(d)
	if err := r.ask(office, e); err != nil {
		r.t.Fatalf("%s by the successor gives %v", what, err)
	}
}

func TestAReplacedOfficialSignsNothingMore(t *testing.T) {
	t.Parallel()
	const residents, closes = 60, 40 * time.Second
	spec := newSpec(1, 3, residents, []int{60, 60}, 2, hours{0, closes})
	spec.Offices[leaf].Reserve = 2
	r := newReshuffle(t, spec)
	f, m, desk := r.Federation, r.Manifest, recordtest.NewDesk(r.Federation, leaf, 0)
	early := desk.Replacement(residents-1, residents)
	must.Do(errors.Join(r.ask(leaf, ordering(early)), r.ask(leaf, ordering(desk.Delegation()))))
	restore := backUpAndLose(r.Simulation, leaf, diskLosses["restored"])
	r.replace()
	restore()
	must.Do(errors.Join(r.ask(leaf, ordering(early)), r.ask(leaf, ordering(desk.Registration(residents-3)))))
	backUpAndLose(r.Simulation, r.province, diskLosses["wiped"])()

	extension := must.Get(record.NewExtension(m, leaf, record.Extension{Closes: federationtest.Opens.Add(closes + 2*time.Second), Reason: "A storm"}))
	recordtest.Signed(f, extension)
	notice := func(n simulation.Node) (bool, error) {
		return n.Notify(record.Announcement{Office: leaf, Order: extension})
	}
	if err := r.ask(m.Holders(leaf)[0], notice); !errors.Is(err, federation.ErrReplaced) {
		t.Fatalf("a notice by the old key gives %v", err)
	}
	for _, order := range []*record.Order{desk.Replacement(residents-2, residents+1), recordtest.NewDesk(f, leaf, 1).Delegation(), extension} {
		r.takesOnlyAnew("an order", leaf, &order.Document, ordering(order))
	}

	// Relays and holders take the letter that the old key issued, and the one that the new key did.
	addHonest(r.Simulation, 40, 0, time.Second)
	r.AddVoter(honest(r.Simulation, leaf, residents, time.Second))
	r.AddVoter(honest(r.Simulation, leaf, residents+1, time.Second))
	r.Pass(closes - time.Second - r.Now())
	lost := f.Office("N2")
	killOffice(r.Simulation, lost)
	r.Pass(10 * time.Second)
	declaration := recordtest.Failed(f, 0, lost, "Flooded").Declaration
	r.takesOnlyAnew("a declaration", r.province, &declaration.Document, r.declaring(declaration))
	expectSaved(t, r.Simulation, r.Voters)

	paper := recordtest.PaperCount(f, "M", 0, 0, 0)
	paper.Registered = 1
	for _, figures := range []record.Figures{paper, recordtest.Via(recordtest.PaperCount(f, "N2", 30, 0, 0), m.Top)} {
		made := recordtest.Returned(f, figures).Return
		r.takesOnlyAnew("a return", figures.HandedTo, &made.Document, func(n simulation.Node) (bool, error) { return n.File(made.Filing()) })
	}
}

func TestAnOfficeThatHasNotHeardOfAReplacementTakesNoOrderOfTheOldKey(t *testing.T) {
	t.Parallel()
	r := replaceUnheard(t, func(office int) bool { return office == leaf })
	_ = r.refuseTheOldKey()
}

func TestATownHearsOfAReplacementFromItsKeepersWhileItsParentIsDown(t *testing.T) {
	t.Parallel()
	r := replaceUnheard(t, func(office int) bool { return office == leaf })
	killOffice(r.Simulation, r.province)
	r.Pass(20 * time.Second) // after which its neighbours tell it only now and then
	r.Drop = nil
	if err := r.refuseTheOldKey(); !errors.Is(err, federation.ErrReplaced) {
		t.Errorf("the town says %v", err)
	}
}

func TestATownTakesNoOrderOfTheOldKeyIfItsParentFailsBeforeAnybodyHasHeard(t *testing.T) {
	t.Parallel()
	known.Bug(t, "replaced-official-has-help", "the town has carried out the old key's order")
	r := replaceUnheard(t, func(int) bool { return true })
	killOffice(r.Simulation, r.province)
	r.Drop = nil
	_ = r.refuseTheOldKey()
}

func TestATownThatHasNotHeardOfAReplacementTakesNoReturnOfTheOldKey(t *testing.T) {
	t.Parallel()
	r := replaceUnheard(t, func(office int) bool { return office == leaf })
	passUntil(r.Simulation, time.Hour+time.Minute)
	made := recordtest.Returned(r.Federation, recordtest.PaperCount(r.Federation, "M", 0, 0, 0)).Return
	filing := func(n simulation.Node) (bool, error) { return n.File(made.Filing()) }
	if r.ask(leaf, filing) == nil {
		t.Fatal("the town has taken the old key's return")
	}
	r.Drop = nil
	r.takesOnlyAnew("a return", leaf, &made.Document, filing)
}

// replaceUnheard has P1 replace its official, while some offices get no message about officials.
func replaceUnheard(t *testing.T, isDeaf func(office int) bool) *reshuffle {
	r := newReshuffle(t, newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Hour}))
	r.Drop = func(e world.Event) bool {
		return isDeaf(e.Peer.Office) && bytes.HasPrefix(e.Body, []byte{boards.EntryMark})
	}
	must.Do(r.ask(r.province, succeedTo(r.board)))
	r.Pass(time.Second)
	return r
}

func (r *reshuffle) refuseTheOldKey() error {
	err := r.ask(leaf, ordering(recordtest.NewDesk(r.Federation, leaf, 0).Cancellation(0, record.Cancellation{Cause: record.Died})))
	if err == nil {
		r.t.Error("the town has carried out the old key's order")
	}
	return err
}

func (r *reshuffle) declaring(d *record.Declaration) errand {
	slot, _ := r.Manifest.Offices[r.province].Slot(d.Office)
	return func(n simulation.Node) (bool, error) {
		if fillings, err := n.Fillings(0); err != nil || !fillings[slot].Empty() {
			return err == nil, err
		}
		return false, n.Declare(d.Encode())
	}
}

// Each of these passes the leader's check, and then lands in the log behind the replacement.
func TestNothingOfAnOldKeyTakesEffectBehindItsReplacement(t *testing.T) {
	t.Parallel()
	spec := newSpec(1, 3, 60, []int{60, 60}, 1, hours{0, time.Minute})
	spec.Offices[leaf].Officials = 3
	r := newReshuffle(t, spec)
	f, first := r.Federation, r.Manifest.FirstBoard(leaf)
	seated := federationtest.Succeed(first, 0, federationtest.Successor(0), f.Officials[leaf][1:]...)
	rival := federationtest.Succeed(first, 2, federationtest.Successor(1), f.Officials[leaf][:2]...)
	desk := recordtest.NewDesk(f, leaf, 0)
	stale, premature := desk.Delegation(), desk.Cancellation(0, record.Cancellation{Cause: record.Died})
	recordtest.SignAnew(f, &premature.Document, rival, federationtest.Successor(1), f.Officials[leaf][1])
	leader := r.Leader(leaf)
	leader.Turn(func() {
		n := simulation.NodeOn(leader)
		if _, err := n.Order(premature); !errors.Is(err, federation.ErrUnheardOf) {
			t.Errorf("the order of a successor who was never logged gives %v", err)
		}
		for _, e := range []errand{succeedTo(seated), succeedTo(rival), ordering(stale)} {
			must.Get(e(n))
		}
	})
	r.Pass(time.Second)
	must.Do(r.ask(leaf, succeedTo(seated)))
	for name, e := range map[string]errand{"the rival": succeedTo(rival), "the old key's order": ordering(stale), "the rival's order": ordering(premature)} {
		if err := r.ask(leaf, e); !errors.Is(err, api.ErrRefused) && !errors.Is(err, federation.ErrReplaced) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestOneOfTwoRivalReplacementsHoldsInAStorm(t *testing.T) {
	t.Parallel()
	some := world.Seeds{From: seeds.From, To: seeds.From + (seeds.To-seeds.From)/8}
	some.Each(t, func(t *testing.T, seed uint64) {
		r := newReshuffle(t, newSpec(seed, 3, 60, []int{60, 60}, 2, hours{0, time.Hour}))
		rival := federationtest.Succeed(r.Manifest.FirstBoard(r.province), 2, federationtest.Successor(1), r.Federation.Officials[r.province][:2]...)
		storm := r.StartStorm(time.Second / 3)
		if seed%2 == 0 {
			storm.Widen()
		}
		confirmed := map[*federation.Board]bool{}
		for range 40 {
			each(r.Offices[r.province], func(m *world.Machine) {
				board := world.Pick(r.World, []*federation.Board{r.board, rival})
				m.Turn(func() {
					if done, _ := simulation.NodeOn(m).Succeed(board); done {
						confirmed[board] = true
					}
				})
			})
			r.Pass(200 * time.Millisecond)
		}
		storm.End()
		storm.Revive()
		if r.ask(r.province, succeedTo(r.board)) != nil {
			r.board = rival
		}
		if confirmed[r.board] = true; len(confirmed) > 1 {
			t.Fatal("both were confirmed")
		}
		r.awaitNews()
	})
}

// leaveOut returns an order to the town that the old key has signed.
func (r *reshuffle) leaveOut(keeper int) *record.Order {
	l := record.LeaveOut{Keeper: keeper, Until: federationtest.Opens.Add(time.Hour), AcceptsLoss: true}
	each(r.Offices[leaf], func(m *world.Machine) {
		m.Turn(func() { l.Occasions = append(l.Occasions, simulation.NodeOn(m).Status().Occasion) })
	})
	return recordtest.Signed(r.Federation, must.Get(record.NewLeaveOut(r.Manifest, leaf, l)))
}

// The town comes back from a backup that is older than the replacement, and waits for a keeper that is gone.
func TestAnOldKeyLeavesNoKeeperOutAfterARestore(t *testing.T) {
	t.Parallel()
	r := newReshuffle(t, newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Hour}))
	restore, gone := backUpAndLose(r.Simulation, leaf, diskLosses["restored"]), r.Federation.Office("N2")
	r.replace()
	killOffice(r.Simulation, gone)
	restore()
	order := r.leaveOut(gone)
	if err := r.ask(leaf, ordering(order)); !errors.Is(err, federation.ErrReplaced) {
		t.Fatalf("the old key's order gives %v", err)
	}
	if r.Pass(5 * time.Second); r.Leader(leaf) != nil {
		t.Fatal("the town went on without an order")
	}
	r.signAnew(&order.Document)
	must.Do(r.ask(leaf, func(n simulation.Node) (bool, error) {
		_, err := n.Order(order)
		return n.Replica().Ready, err
	}))
	r.awaitNews()
}

// Keepers that have lost their disks along with the town know of no replacement, and they reply first.
func TestAnOldKeyLeavesNoKeeperOutOnTheWordOfEmptyOnes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lost       []string
		othersLate time.Duration
	}{{[]string{"N2"}, 5 * time.Second}, {[]string{"N1", "N2"}, 500 * time.Millisecond}} {
		r := newReshuffle(t, newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Hour}))
		r.replace()
		lost := []int{leaf}
		for _, id := range c.lost {
			lost = append(lost, r.Federation.Office(id))
		}
		for _, office := range lost {
			killOffice(r.Simulation, office)
			backUpAndLose(r.Simulation, office, diskLosses["wiped"])()
		}
		r.Pass(3 * time.Second)
		for _, keeper := range r.Manifest.Offices[leaf].Keepers {
			if !slices.Contains(lost, keeper) {
				each(r.Offices[keeper], func(m *world.Machine) { r.After(c.othersLate, m.Pause()) })
			}
		}
		for _, keeper := range lost[1:] {
			order := r.leaveOut(keeper)
			each(r.Offices[leaf], func(m *world.Machine) { m.Turn(func() { _, _ = simulation.NodeOn(m).Order(order) }) })
			r.Pass(200 * time.Millisecond)
		}
		if r.Pass(15 * time.Second); r.Leader(leaf) != nil {
			t.Errorf("the town went on without %v by the old key's order", c.lost)
		}
	}
}

func TestHoldersTakeAnOldKeysExtensionOnlyFromAMajority(t *testing.T) {
	t.Parallel()
	r := newReshuffle(t, newSpec(1, 3, 60, []int{60, 60}, 1, hours{0, time.Minute}))
	order := must.Get(record.NewExtension(r.Manifest, leaf, record.Extension{Closes: federationtest.Opens.Add(time.Hour), Reason: "None"}))
	const version, topicNotice = 3, 5
	notice, holder := record.Announcement{Office: leaf, Order: recordtest.Signed(r.Federation, order)}.Append([]byte{version, topicNotice}), r.Federation.Office("N1")
	r.replace()
	for sender := range 2 {
		each(r.Offices[holder], func(m *world.Machine) {
			m.Turn(func() {
				simulation.NodeOn(m).Peer(federation.ReplicaID{Office: leaf, Replica: sender}, host.KindExtension, notice)
			})
		})
		r.Pass(time.Second)
		if _, err := r.Running(holder)[0].Extension(leaf, 0); (err == nil) != (sender == 1) {
			t.Errorf("after %d of the town's replicas have sent it, the holder's extension gives %v", sender+1, err)
		}
	}
}
