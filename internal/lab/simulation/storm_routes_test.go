package simulation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/long"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
)

var routeSeeds = world.Seeds{From: 1, To: long.Pick[uint64](4, 20)}

func init() {
	flag.Var(&routeSeeds, "routes", "the storms of broken routes to run, as FIRST-LAST or one number")
}

// routeCloses leaves the keys and the voters their whole patience before last call.
const routeCloses = 3*patience + 20*time.Second

// A routeStorm takes a vote from its opening to its certificate, while more and more routes break and none is mended.
type routeStorm struct {
	*simulation.Simulation
	routes *world.Routes
	towns  []int
	fury   float64 // the chance that routes break in any one step
}

func newRouteStorm(t *testing.T, seed uint64) *routeStorm {
	r := rand.New(rand.NewPCG(seed, 3))
	others := oneOf(r, nil, []int{3}, []int{3, 3}, []int{24, 3}, []int{3, 3, 3, 3}, []int{3, 3, 3, 3, 3, 3})
	spec := newSpec(seed, oneOf(r, 3, 3, 3, 5), 30, others, oneOf(r, 1, 1, 2), hours{0, routeCloses})
	spec.Referenda[0].PaperCloses = federationtest.Opens.Add(routeCloses + oneOf(r, 0, 10*time.Second))
	s := &routeStorm{Simulation: newSimulation(t, simulation.Config{Seed: seed, Federation: stormFederation(spec)})}
	s.routes, s.fury = s.NewRoutes(s.Offices), oneOf(r, 0.3, 0.6, 1)
	s.Weather.Message.Max = oneOf(r, time.Millisecond, 10*time.Millisecond, 50*time.Millisecond)
	for office := range s.Offices {
		if s.Manifest.Offices[office].Municipal() {
			s.towns = append(s.towns, office)
		}
	}
	return s
}

// step may break routes just before or during a step, and then waits for its end.
func (s *routeStorm) step(what string, done func() bool) {
	if s.Chance(s.fury) {
		for range 1 + s.Rand.IntN(len(s.Offices)) {
			s.After(s.Between(0, world.Pick(s.World, []time.Duration{0, time.Second / 10, 2 * time.Second})), s.routes.Strike)
		}
	}
	_ = s.Await(what, patience, done) // Err has it
}

// insist repeats a request to an office's core, which is all that its officials reach, until that majority has confirmed it.
func (s *routeStorm) insist(what string, office int, ask func(simulation.Node) (bool, error)) {
	waiting := slices.Clone(s.routes.Core(office))
	var try func()
	try = func() {
		waiting = slices.DeleteFunc(waiting, func(m *world.Machine) (done bool) {
			m.Turn(func() { done, _ = ask(simulation.NodeOn(m)) })
			return done
		})
		if len(waiting) > 0 {
			s.After(200*time.Millisecond, try)
		}
	}
	s.After(0, try)
	s.step(fmt.Sprintf("%s at office %d", what, office), func() bool { return len(waiting) == 0 })
}

// mostPass reports whether a majority of an office's replicas pass a test, as a reader demands.
func (s *routeStorm) mostPass(office int, test func(simulation.Node) bool) bool {
	passing := slices.DeleteFunc(s.Running(office), func(n simulation.Node) bool { return !test(n) })
	return len(passing) >= s.Manifest.Offices[office].Majority()
}

// atEveryOffice returns a condition: that most replicas of each office pass a test.
func (s *routeStorm) atEveryOffice(test func(simulation.Node) bool) func() bool {
	return func() bool {
		for office := range s.Offices {
			if !s.mostPass(office, test) {
				return false
			}
		}
		return true
	}
}

// found lets the offices form, as they do before the opening, but keeps them from dealing keys.
// A replica's start needs more than majorities, since it must find out whether its disk is old.
func (s *routeStorm) found() {
	const founding = 3 // entries
	s.Drop = aboutKeys
	_ = s.Await("the founding", patience, func() bool {
		return !slices.ContainsFunc(slices.Concat(s.Offices...), func(m *world.Machine) bool {
			return m.Program() == nil || simulation.NodeOn(m).Replica().Applied < founding
		})
	})
	s.After(s.Between(0, time.Second), func() { s.Drop = nil })
}

// vote sends all but the first of each roll. A town's voters all lose the same replicas, or each loses its own.
func (s *routeStorm) vote() {
	for _, town := range s.towns {
		reached, alike := s.Majority(s.Offices[town]), s.Chance(0.5)
		for place := 1; place < len(s.Federation.Credentials[town]); place++ {
			plan := honest(s.Simulation, town, place, 4*time.Second)
			plan.Lodge, plan.LeavesHeld = s.Chance(0.05), true
			v := s.AddVoter(plan)
			if !alike {
				reached = s.Majority(s.Offices[town])
			}
			for _, m := range s.Offices[town] {
				if !slices.Contains(reached, m) && s.Chance(s.fury) {
					s.After(s.Between(0, 2*time.Second), func() { s.CutVoterFrom(v.Number, m) })
				}
			}
		}
	}
	s.step("the voters", func() bool { return !slices.ContainsFunc(s.Voters, func(v *simulation.Voter) bool { return !v.Done }) })
}

// lookUp has each town's clerks ask about a resident, until they are answered from a log that has all the ballots.
func (s *routeStorm) lookUp() {
	for _, town := range s.towns {
		var applied uint64
		for _, n := range s.Running(town) {
			applied = max(applied, n.Replica().Applied)
		}
		s.insist("a look-up", town, func(n simulation.Node) (bool, error) {
			_, err := n.Rights(s.Federation.Rolls[town].Key(0))
			return err == nil && n.Replica().Applied >= applied, err
		})
	}
}

// certify files each town's return, and then the district's certificate.
func (s *routeStorm) certify() {
	f, top := s.Federation, s.Manifest.Top
	for _, town := range s.towns {
		figures := recordtest.PaperCount(f, s.Manifest.Offices[town].ID, 0, 0, 0)
		filing := recordtest.Returned(f, figures)
		s.insist("a return", town, func(n simulation.Node) (bool, error) { return n.File(filing) })
	}
	var filings []record.Filing
	hasFilings := func(n int) func() bool {
		return func() bool {
			return s.mostPass(top, func(node simulation.Node) bool {
				_, served, _ := node.PaperTotal(0)
				if len(served) == n {
					filings = served
				}
				return len(served) == n
			})
		}
	}
	if s.step("the returns at the district", hasFilings(len(s.towns))); s.Err() != nil {
		return
	}
	book := record.NewBook(s.Manifest, top, 0)
	for _, filing := range filings {
		must.Do(book.Add(filing))
	}
	certificate := recordtest.Certified(f, must.Get(book.Certify(s.Seal(top, 0), "")))
	s.insist("the certificate", top, func(n simulation.Node) (bool, error) { return n.File(certificate) })
	s.step("the certified total", hasFilings(len(s.towns)+1))
}

func (s *routeStorm) run() error {
	s.found()
	s.step("the keys", func() bool { return !slices.ContainsFunc(s.towns, func(town int) bool { return s.Keys(town) == nil }) })
	s.vote()
	s.lookUp()
	var orders []*record.Order
	for _, town := range s.towns {
		cancellation := record.Cancellation{Credential: s.Federation.Rolls[town].Key(0), Cause: record.Died}
		orders = append(orders, recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, town, cancellation))))
	}
	for i, order := range orders {
		s.insist("an order", s.towns[i], func(n simulation.Node) (bool, error) { return n.Order(order) })
	}
	passUntil(s.Simulation, routeCloses-s.Between(0, 2*lastCall))
	s.step("the close", func() bool { return s.Now() >= routeCloses })
	s.step("the seals", s.atEveryOffice(func(n simulation.Node) bool {
		_, err := n.Seal(0)
		return err == nil
	}))
	if s.Err() == nil {
		s.certify()
	}
	if s.Pass(2 * time.Second); s.Err() != nil { // the last routes have broken by then
		return fmt.Errorf("%w%v", s.Err(), s.routes)
	}
	s.routes.Mend()
	if err := s.Finish(patience); err != nil {
		return err
	}
	for _, v := range s.Voters {
		if result := v.Results[0]; result.State == voter.NotSaved {
			return fmt.Errorf("voter %d was told: %w", v.Number, result.Err)
		}
	}
	return nil
}

func TestLastingBrokenRoutes(t *testing.T) {
	routeSeeds.Each(t, func(t *testing.T, seed uint64) {
		if err := newRouteStorm(t, seed).run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	})
}
