package simulation_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/record"
	"referendum/record/recordtest"
)

// Clerks give random orders at two towns, about few enough residents that the orders often cross.
type clerks struct {
	*simulation.Simulation
	towns [2]int
	desks map[int]*recordtest.Desk // by office
	seen  *deskMixture
}

// A deskMixture counts what the replicas of many simulations have confirmed.
type deskMixture struct{ cards, lateCards, votedOnline, reinstated, movedIn atomic.Int64 }

// insist sends an order to every replica until a majority have answered, and then calls done if it is carried out.
func (c clerks) insist(order *record.Order, done func(simulation.Node)) {
	c.Sent(order)
	var confirming []simulation.Node
	refusing, majority := 0, c.Manifest.Offices[order.Office].Majority()
	for _, m := range c.Offices[order.Office] {
		m.Turn(func() {
			node := simulation.NodeOn(m)
			if carriedOut, err := node.Order(order); carriedOut {
				c.note(node, order)
				confirming = append(confirming, node)
			} else if errors.Is(err, record.ErrCannotAmend) {
				refusing++
			}
		})
	}
	if len(confirming) >= majority {
		done(confirming[0])
	} else if refusing < majority {
		c.After(200*time.Millisecond, func() { c.insist(order, done) })
	}
}

func (c clerks) note(node simulation.Node, order *record.Order) {
	c.CarriedOut(order)
	for _, referendum := range c.Manifest.Offices[order.Office].ReferendaOf(order.Dispatch.Open) {
		c.Accepted(order, order.Cancel.Credential, referendum)
	}
	if order.Register == nil {
		return
	}
	cards, _ := node.Cards(order) // the replica has just been ready
	for i, card := range cards {
		for _, referendum := range c.Manifest.Offices[order.Office].Referenda {
			switch card[c.Manifest.Referenda[referendum].ID].Outcome {
			case api.Registered:
				c.Accepted(order, order.Register.Cards[i], referendum)
				c.seen.cards.Add(1)
				if node.Status().Referenda[slices.Index(c.Manifest.Offices[order.Office].Referenda, referendum)].Phase == api.Closed {
					c.seen.lateCards.Add(1)
				}
			case api.VotedOnline:
				c.seen.votedOnline.Add(1)
			}
		}
	}
}

// tryEverything has the holder of a letter vote online, or come to the desk again, or both at once.
func (c clerks) tryEverything(office, place int) func(simulation.Node) {
	return func(simulation.Node) {
		if c.Chance(0.5) && c.Wall().Before(c.Manifest.Referenda[0].Closes) {
			c.AddVoter(honest(c.Simulation, office, place, time.Second))
		}
		if c.Chance(0.3) {
			c.insist(c.desks[office].Registration(place), func(simulation.Node) {})
		}
		if c.Chance(0.8) {
			c.After(c.Between(0, 3*time.Second), func() { c.serve(office, place) })
		}
	}
}

func (c clerks) spare(office int) int {
	roll := c.Federation.Rolls[office]
	return roll.Electorate() + c.Rand.IntN(roll.Reserve())
}

// serve gives one order about a letter.
func (c clerks) serve(office, place int) {
	desk, spare, again := c.desks[office], c.spare(office), c.tryEverything(office, place)
	switch c.Rand.IntN(9) {
	case 0:
		c.insist(desk.Replacement(place, spare), c.tryEverything(office, spare))
	case 1:
		c.insist(desk.Admission(spare, nil), c.tryEverything(office, spare))
	case 2:
		c.insist(desk.Cancellation(place, record.Cancellation{Cause: record.Died}), func(simulation.Node) {
			c.insist(desk.Reinstatement(place, 0), func(node simulation.Node) { c.seen.reinstated.Add(1); again(node) })
		})
	case 3:
		c.move(office, place)
	case 4:
		c.insist(desk.RegistrationFor([]int{world.Pick(c.World, c.Manifest.Offices[office].Referenda)}, place), again)
	case 5, 6:
		order := desk.Cancellation(place, record.Cancellation{Cause: record.Paper})
		order.Dispatch.Open = federation.Lanes(1 + c.Rand.IntN(int(c.Manifest.Offices[office].Lanes())))
		c.insist(order, again)
	default:
		c.insist(desk.Registration(place, spare), again)
	}
}

// move tries to use the departure twice.
func (c clerks) move(office, place int) {
	to := c.towns[0] + c.towns[1] - office
	order := c.desks[office].Cancellation(place, record.Cancellation{Cause: record.Moved, To: to})
	c.insist(order, func(node simulation.Node) {
		departure, err := node.Departure(order.Cancel.Credential)
		for i := 0; i < 2 && err == nil; i++ {
			spare := c.spare(to)
			c.insist(c.desks[to].Admission(spare, departure), func(node simulation.Node) { c.seen.movedIn.Add(1); c.tryEverything(to, spare)(node) })
		}
	})
}

// deskStorm has questions that close at different times, and paper polls that stay open after both.
func deskStorm(t *testing.T, seed uint64, seen *deskMixture) {
	const closes, paperCloses = 16 * time.Second, 30 * time.Second
	spec := newSpec(seed, 3, 30, []int{6, 3}, 1, hours{0, closes}, hours{0, closes + time.Duration(int(seed/3%3)-1)*4*time.Second})
	spec.Offices[leaf].Reserve, spec.Offices[2].Reserve = 40, 40
	for i := range spec.Referenda {
		spec.Referenda[i].PaperCloses = federationtest.Opens.Add(paperCloses)
	}
	s := newSimulation(t, simulation.Config{Seed: seed, Federation: stormFederation(spec)})
	c := clerks{s, [2]int{leaf, 2}, map[int]*recordtest.Desk{}, seen}
	for _, town := range c.towns {
		for place := range s.Federation.Rolls[town].Electorate() {
			plan := honest(s, town, place, closes-lastCall)
			if s.Chance(0.2) {
				delete(plan.Choices, 1)
			}
			if plan.LeavesHeld = s.Chance(0.5); s.Chance(0.85) {
				s.AddVoter(plan)
			}
			if s.Chance(0.4) {
				s.After(world.Pick(s.World, []time.Duration{plan.Arrives, s.Between(0, paperCloses+time.Second)}), func() { c.serve(town, place) })
			}
		}
		c.desks[town] = recordtest.NewDesk(s.Federation, town, 0)
		c.insist(c.desks[town].Delegation(), func(simulation.Node) {})
	}
	s.Pass(s.Between(time.Second, 4*time.Second))
	storm := s.StartStorm(world.Pick(s.World, []time.Duration{time.Second / 3, time.Second, 2 * time.Second}))
	if storm.Worsen(); s.Chance(0.5) {
		storm.Widen()
	}
	s.Pass(s.Between(closes/2, paperCloses))
	storm.End()
	storm.Revive()
	s.Pass(max(paperCloses-s.Now(), 0) + 5*time.Second)
	if err := s.Finish(patience); err != nil {
		t.Errorf("seed %d: %v", seed, err)
	}
}

// TestStormAtTheDesk takes every third seed of a long range, since the other storms cover what it shares with them.
// It takes all of a short one. Only a fifth of the storms have a late card, so a dozen of them may well have none.
func TestStormAtTheDesk(t *testing.T) {
	seen := new(deskMixture)
	t.Cleanup(func() {
		counts := []int64{seen.cards.Load(), seen.lateCards.Load(), seen.votedOnline.Load(), seen.reinstated.Load(), seen.movedIn.Load()}
		t.Logf("cards, late ones, those of online voters, reinstatements and moves: %v", counts)
		if seeds.To-seeds.From > 30 && slices.Contains(counts, 0) {
			t.Error("some of that never happened")
		}
	})
	seeds.Each(t, func(t *testing.T, seed uint64) {
		if seed%3 == 0 || seeds.To-seeds.From > 30 && seeds.To-seeds.From < 120 {
			deskStorm(t, seed, seen)
		}
	})
}
