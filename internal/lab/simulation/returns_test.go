package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
)

const paperCloses = 4 * time.Second

// A canvass is a vote without online voters, in the towns M, N1 and N2 under P1 and P2.
type canvass struct {
	*simulation.Simulation
	t      *testing.T
	totals map[[2]int]string // by office and size: each that a replica has served
}

func newCanvass(t *testing.T, seed uint64) *canvass {
	f := federationtest.New(newSpec(seed, 3, 60, []int{60, 60}, 2, hours{0, paperCloses}))
	return &canvass{newSimulation(t, simulation.Config{Seed: seed, Federation: f}), t, map[[2]int]string{}}
}

// counted has nobody registered, so all of its ballots need the reason that it gets.
func (c *canvass) counted(town string, revision int, yes uint64) record.Figures {
	figures := recordtest.Revised(recordtest.PaperCount(c.Federation, town, yes, 20, 0), revision)
	figures.Registered = 0
	return figures
}

// offer hands a filing to each running replica once, as the command does.
func (c *canvass) offer(f record.Filing) (done, refused int) {
	office, _ := f.Address()
	for _, m := range c.Offices[office] {
		m.Turn(func() {
			if filed, err := simulation.NodeOn(m).File(f); filed {
				done++
			} else if errors.Is(err, record.ErrCannotFile) {
				refused++
			}
		})
	}
	return done, refused
}

// file hands in some returns, each once a majority has the one before.
func (c *canvass) file(all ...record.Figures) {
	if len(all) == 0 {
		return
	}
	f := recordtest.Returned(c.Federation, all[0])
	var try func()
	try = func() {
		if done, _ := c.offer(f); done >= 2 {
			c.file(all[1:]...)
		} else {
			c.After(200*time.Millisecond, try)
		}
	}
	try()
}

// has reports whether each replica of an office serves a total of so many filings. No two totals of one size may ever differ.
func (c *canvass) has(office, filings int) bool {
	serving := 0
	for _, node := range c.Running(office) {
		total, _, err := node.PaperTotal(0)
		if err != nil {
			continue
		}
		at, text := [2]int{office, total.Size}, string(total.Statement.Body)
		if earlier, seen := c.totals[at]; seen && earlier != text {
			c.t.Fatalf("a paper total changed from\n%s to\n%s", earlier, text)
		}
		if c.totals[at] = text; total.Size == filings {
			serving++
		}
	}
	return serving == len(c.Offices[office])
}

// expect waits for an office's book, and checks it as a reader would.
func (c *canvass) expect(id string, filings int, yes uint64) *record.Book {
	c.t.Helper()
	office := c.Federation.Office(id)
	if err := c.Await("the returns at "+id, patience, func() bool { return c.has(office, filings) }); err != nil {
		c.t.Fatal(err)
	}
	total, served, _ := c.Running(office)[0].PaperTotal(0)
	book := record.NewBook(c.Manifest, office, 0)
	for _, f := range served {
		must.Do(book.Add(must.Get(record.OpenFiling(c.Manifest, f.Text))))
	}
	must.Do(book.CheckTotal(must.Get(record.OpenPaperTotal(c.Manifest, total.Statement, nil))))
	if sum := book.Canvass().Sums[office]; sum.Options[0] != yes {
		c.t.Fatalf("the paper total of %s is wrong: %+v, want %d for yes", id, sum, yes)
	}
	return book
}

// expectQuiet lets all pass that is under way, and then allows no message about returns.
func (c *canvass) expectQuiet() {
	c.t.Helper()
	last := c.Now()
	c.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindReturns {
			last = c.Now()
		}
	})
	if err := c.Await("the end of the deliveries", patience, func() bool { return c.Now() > last+5*time.Second }); err != nil {
		c.t.Fatal(err)
	}
}

func TestReturnsInAStorm(t *testing.T) {
	t.Parallel()
	some := world.Seeds{From: seeds.From, To: seeds.From + (seeds.To-seeds.From)/4}
	some.Each(t, func(t *testing.T, seed uint64) {
		c := newCanvass(t, seed)
		c.Pass(paperCloses / 2)
		storm := c.StartStorm(world.Pick(c.World, []time.Duration{time.Second / 10, time.Second / 3, time.Second}))
		if seed%2 == 0 {
			storm.Widen()
		}
		var filings int
		var yes uint64
		for _, town := range []string{"M", "N1", "N2"} {
			var all []record.Figures
			for revision := range 1 + c.Rand.IntN(4) {
				via := c.Federation.Office(world.Pick(c.World, []string{town, town, town, "P1", "P2"}))
				all = append(all, recordtest.Via(c.counted(town, revision+1, c.Rand.Uint64N(40)), via))
			}
			c.After(c.Between(0, 8*time.Second), func() { c.file(all...) })
			filings, yes = filings+len(all), yes+all[len(all)-1].Count.Options[0]
		}
		for range 120 {
			c.Pass(time.Second / 10)
			for office := range c.Offices {
				c.has(office, filings)
			}
		}
		storm.End()
		storm.Revive()
		finishVote(t, c.Simulation)
		c.expect("P2", filings, yes)
		c.expectQuiet()
	})
}

func TestReturnsOutliveTheLossOfAnyOfficesDisks(t *testing.T) {
	for _, victim := range []string{"M", "P1", "P2"} {
		for _, how := range []string{"restored", "wiped"} {
			t.Run(fmt.Sprint(victim, ",", how), func(t *testing.T) {
				t.Parallel()
				c := newCanvass(t, 1)
				finishVote(t, c.Simulation)
				top := c.Manifest.Top
				seal, lose := c.Seal(top, 0), backUpAndLose(c.Simulation, c.Federation.Office(victim), diskLosses[how])
				c.file(c.counted("M", 1, 30), c.counted("N1", 1, 7))
				c.expect("P2", 2, 37)
				lose()
				c.file(c.counted("M", 2, 31))
				certificate := recordtest.Certified(c.Federation, must.Get(c.expect("P2", 3, 38).Certify(seal, "")))
				c.Pass(2 * time.Second)
				c.offer(certificate)
				c.expect("P2", 4, 38)
				lose()
				c.expect("P2", 4, 38)
				c.expect("P1", 3, 38)
				c.expect("M", 2, 31)
				finishVote(t, c.Simulation) // and no seal has changed
			})
		}
	}
}

func TestReturnsPassByAnOfficeThatTookThemAndDied(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	province := c.Federation.Office("P1")
	var mends []func()
	for _, from := range c.Offices[province] {
		each(c.Offices[c.Manifest.Top], func(to *world.Machine) { mends = append(mends, c.Cut(from, to)) })
	}
	c.file(c.counted("M", 1, 30))
	c.expect("P1", 1, 30)
	c.Pass(10 * time.Second)
	killOffice(c.Simulation, province)
	c.expect("P2", 1, 30)

	c.file(c.counted("N1", 1, 5))
	c.expect("P2", 2, 35)
	for _, mend := range mends {
		mend()
	}
	each(c.Offices[province], (*world.Machine).Start)
	c.expect("P1", 2, 35)
	c.expectQuiet()
	c.expect("P2", 2, 35)
}

func TestAnOfficeChecksAReturnAgainstItsLog(t *testing.T) {
	t.Parallel()
	spec := newSpec(1, 3, 60, []int{60, 60}, 2, hours{0, paperCloses})
	spec.Offices[0].Paper, spec.Referenda[0].PaperCloses = 50, federationtest.Opens.Add(time.Minute)
	f := federationtest.New(spec)
	c := &canvass{newSimulation(t, simulation.Config{Seed: 1, Federation: f}), t, map[[2]int]string{}}
	c.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindReturns && c.Now() < time.Minute {
			t.Error("an office without a return has sent a message about one")
		}
	})
	refuses := func(why string, figures record.Figures) {
		if _, refused := c.offer(recordtest.Returned(f, figures)); refused < 2 {
			t.Errorf("a return that %s is not refused", why)
		}
	}
	right, wrong := recordtest.PaperCount(f, "M", 30, 20, 0), recordtest.PaperCount(f, "M", 30, 19, 0)
	c.Pass(30 * time.Second)
	refuses("is early", right)
	refuses("is early above", recordtest.Via(right, f.Manifest.Top))
	c.Pass(time.Minute + time.Second - c.Now())
	c.offer(recordtest.Returned(f, wrong))
	c.Pass(time.Second)
	refuses("has too few registered", wrong)

	// Of two that cross, the log takes one.
	c.offer(recordtest.Returned(f, right))
	c.offer(recordtest.Returned(f, recordtest.PaperCount(f, "M", 20, 30, 0)))
	c.Pass(time.Second)
	c.expect("P2", 1, 30)
}

func TestABookOfSeveralDeliveriesArrivesWhole(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	const revisions = 70
	for revision := range revisions {
		c.offer(recordtest.Returned(c.Federation, c.counted("M", revision+1, uint64(revision%40))))
	}
	c.expect("P2", revisions, 29)
	c.expectQuiet()
}

func TestTheDistrictTakesOnlyWhatItsSealBearsOut(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	f, top := c.Federation, c.Manifest.Top
	unopened := func(town string) record.Figures {
		figures := recordtest.Uncounted(f, town, 3, "")
		figures.Registered = 0
		return figures
	}
	opened := func(town string) record.Figures {
		figures := recordtest.Via(recordtest.Revised(recordtest.PaperCount(f, town, 2, 1, 0), 2), top)
		figures.Registered = 0
		return figures
	}
	c.file(unopened("M"), opened("M"), c.counted("N1", 1, 35), unopened("N2"))
	book, otherSeal := c.expect("P2", 4, 37), *c.Seal(top, 0)
	otherSeal.Hash[0]++
	for _, filing := range []record.Filing{recordtest.Returned(f, opened("N2")), recordtest.Certified(f, must.Get(book.Certify(&otherSeal, "")))} {
		if _, refused := c.offer(filing); refused != 3 {
			t.Errorf("%d replicas refuse\n%s", refused, filing.Text)
		}
	}
}

func TestAWithdrawnVoteTakesNoReturn(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	f := c.Federation
	c.Pass(time.Second)
	order := must.Get(record.NewWithdrawal(c.Manifest, c.Manifest.Top, record.Withdrawal{Reason: "A misprint"}))
	recordtest.Signed(f, order)
	for _, town := range []string{"M", "N1", "N2"} {
		must.Do(insist(t, c.Simulation, f.Office(town), func(n simulation.Node) (bool, error) { return n.Order(order) }))
	}
	finishVote(t, c.Simulation)
	for _, office := range []string{"M", "P1", "P2"} {
		if _, refused := c.offer(recordtest.Returned(f, recordtest.Via(c.counted("M", 1, 30), f.Office(office)))); refused < 2 {
			t.Errorf("%s does not refuse it", office)
		}
	}
}

// restartAlone has the district take a return and a recount, and start again while all other offices are off.
// It returns how many filings each replica then serves as its latest, and how many as those that it has so far.
func restartAlone(t *testing.T, fromBackup bool) (served, soFar []int) {
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	c.file(c.counted("M", 1, 30))
	c.expect("P2", 1, 30)
	c.Pass(10 * time.Second)
	restart := backUpAndLose(c.Simulation, c.Manifest.Top, func(_ *simulation.Simulation, m *world.Machine, backup world.Image) {
		if m.Kill(); fromBackup {
			m.Disk.Restore(backup)
		}
	})
	c.file(c.counted("M", 2, 10))
	c.expect("P2", 2, 10)
	for office := range c.Offices {
		killOffice(c.Simulation, office)
	}
	restart()
	c.Pass(10 * time.Second)
	for _, node := range c.Running(c.Manifest.Top) {
		if total, _, err := node.PaperTotal(0); err == nil {
			served = append(served, total.Size)
		}
		if total, _, err := node.PaperSoFar(0); err == nil {
			soFar = append(soFar, must.Get(record.OpenPaperTotal(c.Manifest, total.Statement, nil)).Size)
		}
	}
	return served, soFar
}

func TestADistrictThatRestartsAloneServesItsReturns(t *testing.T) {
	t.Parallel()
	known.Bug(t, "lone-office-serves-no-returns", `serve \[\]`)
	if served, _ := restartAlone(t, false); !slices.Equal(served, []int{2, 2, 2}) {
		t.Errorf("its replicas serve %v", served)
	}
}

func TestADistrictThatRestartsAloneShowsTheReturnsThatItHas(t *testing.T) {
	t.Parallel()
	if _, soFar := restartAlone(t, false); !slices.Equal(soFar, []int{2, 2, 2}) {
		t.Errorf("its replicas show %v", soFar)
	}
}

func TestARestoredDistrictServesNoSupersededReturn(t *testing.T) {
	t.Parallel()
	if served, _ := restartAlone(t, true); slices.Contains(served, 1) {
		t.Errorf("its replicas serve %v", served)
	}
}

// A hushed replica hears nothing of returns from other offices, and says that all of them have arrived.
type hushed struct {
	simulation.Node
	host host.Host
}

func (h hushed) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if kind == host.KindReturns {
		h.host.Send(from, kind, slices.Concat(body[:1], []byte{3, 0, 0, 0, 0, 0, 0, 0, 1}))
	} else {
		h.Node.Peer(from, kind, body)
	}
}

func TestOneReplicaCannotEndADelivery(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	province := c.Federation.Office("P1")
	c.WrapNode = func(id federation.ReplicaID, h host.Host, n simulation.Node) simulation.Node {
		if id == (federation.ReplicaID{Office: province, Replica: 2}) {
			return hushed{n, h}
		}
		return n
	}
	finishVote(t, c.Simulation)
	for _, from := range c.Offices[leaf] {
		each(c.Offices[province][:2], func(to *world.Machine) { c.Cut(from, to) })
	}
	c.file(c.counted("M", 1, 30))
	c.expect("P2", 1, 30)
}

// The hamlet has four residents on paper from the start, and a desk registers three more and two of the town.
func TestAnOfficeKnowsEachTownsRegistered(t *testing.T) {
	t.Parallel()
	spec := newSpec(1, 3, 60, []int{60, 60}, 2, hours{0, paperCloses})
	spec.Offices[0].Paper, spec.Offices[0].PaperOfPlace, spec.Offices[0].Places = 34, 4, []federation.Place{{ID: "H", Name: "Hamlet", Voters: 10}}
	f := federationtest.New(spec)
	c := &canvass{newSimulation(t, simulation.Config{Seed: 1, Federation: f}), t, map[[2]int]string{}}
	var cards []int
	for place, wanted := 0, []int{2, 3}; place < 60; place++ {
		if town := f.Rolls[0].Town(place); !f.Rolls[0].OnPaper(place) && wanted[town] > 0 {
			cards, wanted[town] = append(cards, place), wanted[town]-1
		}
	}
	desk := recordtest.NewDesk(f, 0, 0)
	for _, order := range []*record.Order{desk.Delegation(), desk.Registration(cards...)} {
		must.Do(insist(t, c.Simulation, 0, func(n simulation.Node) (bool, error) { return n.Order(order) }))
	}
	if _, err := c.Running(0)[0].Split(0); err == nil {
		t.Error("the split is out while cards can still be registered")
	}
	c.Pass(time.Minute)
	split := must.Get(federation.ParseSplit(&f.Manifest.Offices[0], must.Get(c.Running(0)[0].Split(0))))
	must.Do(split.Check(f.Rolls[0].TownCommitments(), func(place int) bool { return f.Rolls[0].OnPaper(place) || slices.Contains(cards, place) }))
	if _, refused := c.offer(recordtest.Returned(f, recordtest.PaperCount(f, "M", 33, 0, 0))); refused != 3 {
		t.Errorf("%d replicas refuse a return with one of the hamlet's residents", refused)
	}
	c.file(recordtest.PaperCount(f, "M", 32, 0, 0), recordtest.Uncounted(f, "H", 7, ""))
	c.expect("P2", 2, 32)
}
