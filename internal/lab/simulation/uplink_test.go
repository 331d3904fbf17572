package simulation_test

// This file has an office whose line to the others is the slowest that the manual allows.

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/record"
	"referendum/record/recordtest"
)

// newUplinkTown has so many residents, and batches of 100.
func newUplinkTown(t *testing.T, questions, options, residents int, closes time.Duration) *simulation.Simulation {
	spec := federationtest.Spec{
		Seed: 1, Replicas: 3,
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: residents}, {ID: "N1", Parent: "P"}, {ID: "N2", Parent: "P"}, {ID: "P"}},
		Mixing:  federation.Mixing{Batch: 100, Floor: federation.MinFloor, Patience: 2 * time.Second, LastCall: lastCall, Overtime: overtime},
	}
	for number := range questions {
		q := hours{0, closes}.referendum(number)
		for len(q.Options) < options {
			q.Options = append(q.Options, fmt.Sprint("site ", len(q.Options)))
		}
		spec.Referenda = append(spec.Referenda, q)
	}
	return newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
}

func thinUplink(s *simulation.Simulation) *world.Line {
	return s.Limit(timing.SlowestLine, func(from, to federation.ReplicaID) bool { return from.Office == leaf && to.Office != leaf })
}

// countQuestions counts those to holders by topic, and by replica those about batches that have the key set.
func countQuestions(s *simulation.Simulation) (sent map[holding.Topic]int, keySets map[federation.ReplicaID]int) {
	sent, keySets = map[holding.Topic]int{}, map[federation.ReplicaID]int{}
	s.Tap(func(e world.Event) {
		if q := topicOf(e); e.Kind == world.Sent && e.Message == host.KindToHolder {
			if sent[q.Topic]++; q.Topic >= holding.Batch && len(holding.WithoutKeys(q.Body)) < len(q.Body) {
				keySets[e.Peer]++
			}
		}
	})
	return sent, keySets
}

func TestOnTheSlowestLineACloseSendsEachBatchOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ questions, options, voters int }{
		"full batches":     {3, 3, 100 + federation.MinFloor - 1},
		"the most options": {3, federation.MaxOptions, federation.MinFloor},
		"the most lanes":   {federation.MaxLanes, 3, federation.MinFloor},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const closes = 30 * time.Second
			s := newUplinkTown(t, c.questions, c.options, c.voters, closes)
			addPoolVoters(s, c.voters)
			passUntil(s, closes-time.Second)
			line := thinUplink(s)
			sent, keySets := countQuestions(s)
			for referendum := range c.questions {
				if err := s.Await("the seals", 5*time.Minute, func() bool { return s.Seal(leaf, referendum) != nil }); err != nil {
					t.Fatal(err)
				}
			}
			took, needs := s.Now()-closes, time.Duration(line.Sent)*time.Second/timing.SlowestLine
			t.Logf("%d kB in %v: %v", line.Sent/1000, took, sent)
			if sent[holding.Mix] != c.questions || sent[holding.Batch] > c.questions*federation.MaxHolders {
				t.Errorf("%d batches were shown %d times, and their deposits sent %d times", c.questions, sent[holding.Batch], sent[holding.Mix])
			}
			if asked := sent[holding.Share] + sent[holding.AnotherShare]; asked > 2*c.questions {
				t.Errorf("%d shares were asked for", asked)
			}
			for id, times := range keySets {
				if times > 1 {
					t.Errorf("%v was sent the key set with %d batches", id, times)
				}
			}
			if took > needs*5/4 {
				t.Errorf("the line was idle: it needs %v, and the close took %v", needs, took)
			}
		})
	}
}

func TestOnTheSlowestLineReceiptsGoOnWhileBatchesAreMixed(t *testing.T) {
	t.Parallel()
	const questions, cutAt, later = 4, 100 + federation.MinFloor, 12
	s := newUplinkTown(t, questions, 3, cutAt+later, 10*time.Minute)
	addPoolVoters(s, cutAt-1)
	passUntil(s, 20*time.Second)
	thinUplink(s)
	for range 1 + later {
		addPoolVoters(s, 1)
		if err := s.Await("a receipt", 20*time.Second, func() bool { return saved(s) == questions*len(s.Voters) }); err != nil {
			t.Fatal(err)
		}
	}
	passUntil(s, 4*time.Minute)
	for _, q := range simulation.NodeOn(s.Leader(leaf)).Status().Referenda {
		if q.Pool.Mixed != 100 {
			t.Errorf("%d are mixed in %s", q.Pool.Mixed, q.ID)
		}
	}
}

// A command has 16 orders under way, and repeats each five times a second.
func TestOnTheSlowestLineARepeatedOrderIsProposedOnce(t *testing.T) {
	t.Parallel()
	const atOnce = 16
	s := newUplinkTown(t, 1, 3, 2*federation.MinFloor, 10*time.Minute)
	s.Pass(5 * time.Second)
	thinUplink(s)
	var orders []*record.Order
	for place := range atOnce {
		c := record.Cancellation{Credential: s.Federation.Rolls[leaf].Key(place), Cause: record.Paper}
		orders = append(orders, recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, leaf, c))))
	}
	leader := s.Leader(leaf)
	node := simulation.NodeOn(leader)
	before := node.Replica().Applied
	for range 50 {
		orders = slices.DeleteFunc(orders, func(order *record.Order) (done bool) {
			leader.Turn(func() { done = must.Get(node.Order(order)) })
			return done
		})
		s.Pass(200 * time.Millisecond)
	}
	if s.Pass(time.Minute); len(orders) > 0 || node.Replica().Applied != before+atOnce {
		t.Errorf("%d orders were not carried out after 10 s, and the log has grown by %d entries", len(orders), node.Replica().Applied-before)
	}
}

// Each transcript takes about one and a half key sets.
func TestNoQuestionAddsTheKeySetToTheLogAgain(t *testing.T) {
	t.Parallel()
	const closes, questions = 30 * time.Second, 10
	s := newUplinkTown(t, questions, federation.MaxOptions, federation.MinFloor, closes)
	addPoolVoters(s, federation.MinFloor)
	passUntil(s, closes-time.Second)
	thinUplink(s)
	copied := map[int]int{}
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindCopy && e.Machine.Office == leaf && e.Peer.Office != leaf {
			copied[e.Peer.Office] += len(e.Body)
		}
	})
	for referendum := range questions {
		if err := s.Await("the seals", 5*time.Minute, func() bool { return s.Seal(leaf, referendum) != nil }); err != nil {
			t.Fatal(err)
		}
	}
	keySets := questions * len(recordtest.KeySet(s.Federation, leaf).Body())
	if sizes := slices.Collect(maps.Values(copied)); slices.Max(sizes) > 2*keySets {
		t.Errorf("by the last seal, the keeper offices were sent %v bytes", sizes)
	}
}

// A busy machine stalls like that. The town has no fault, and the stall alone should cost it 2 s.
func TestKeepersThatStallOnceCostAThinLineNoFurtherCopies(t *testing.T) {
	known.Bug(t, "stalled-keepers-fill-a-thin-line", `was sent \d+ kB, where one copy has`)
	const questions, stall, megabit = 12, 2 * time.Second, 125_000
	spec := federationtest.Spec{
		Seed: 1, Replicas: 3,
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 200}, {ID: "N1", Parent: "P"}, {ID: "N2", Parent: "P"}, {ID: "N3", Parent: "P"}, {ID: "P"}},
		Mixing:  federation.Mixing{Batch: 100, Floor: 30, Patience: 2 * time.Second, LastCall: 10 * time.Second, Overtime: 30 * time.Second},
	}
	for number := range questions {
		spec.Referenda = append(spec.Referenda, hours{0, 40 * time.Second}.referendum(number))
	}
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	passUntil(s, 8*time.Second)
	s.Limit(megabit, func(from, to federation.ReplicaID) bool { return from.Office == leaf && to.Office != leaf })
	toKeeper, toOffice := map[federation.ReplicaID]int{}, map[int]int{}
	s.Tap(func(e world.Event) {
		if e.Kind != world.Sent || e.Message != host.KindCopy || e.Machine.Office != leaf || e.Peer.Office == leaf {
			return
		}
		if len(toKeeper) == 0 {
			s.After(0, func() {
				for _, m := range slices.Concat(s.Offices[leaf+1:]...) {
					s.After(stall, m.Pause())
				}
			})
		}
		toKeeper[e.Peer] += len(e.Body)
		toOffice[e.Peer.Office] += len(e.Body)
	})
	for _, v := range slices.Concat(addHonest(s, 1, sec, sec), addHonest(s, 63, 1900*time.Millisecond, 2*sec)) {
		v.Lodge = true
	}
	addHonest(s, 36, 3*sec, 4*sec)
	if err := s.Await("the receipts", time.Minute, func() bool { return saved(s) == questions*len(s.Voters) }); err != nil {
		t.Fatal(err)
	}
	oneCopy := slices.Max(slices.Collect(maps.Values(toKeeper)))
	if most := slices.Max(slices.Collect(maps.Values(toOffice))); most > oneCopy*5/4 {
		t.Errorf("an office was sent %d kB, where one copy has %d kB, and the last voter was saved at %v", most/1000, oneCopy/1000, s.Now())
	}
}

// On a full machine some long message is always slow, although the line has room.
func TestABatchWhoseMixerDiesGoesToAnotherWhileOtherMessagesAreSlow(t *testing.T) {
	s := newUplinkTown(t, 1, 3, 200, 10*time.Minute)
	s.Pass(5 * sec)
	var died time.Duration
	s.Tap(func(e world.Event) {
		if died == 0 && e.Kind == world.Sent && e.Message == host.KindToHolder && topicOf(e).Topic == holding.Mix {
			died = s.Now()
			s.After(0, s.Offices[e.Peer.Office][e.Peer.Replica].Kill)
		}
	})
	addPoolVoters(s, 100+federation.MinFloor)
	leader, other := s.Leader(leaf), federation.ReplicaID{Office: len(s.Offices) - 1, Replica: 1}
	for mixedSoFar(s) == 0 && s.Now() < 2*time.Minute {
		leader.Turn(func() { simulation.NodeOn(leader).Peer(other, host.KindSlow, nil) })
		s.Pass(sec / 2)
	}
	if took := s.Now() - died; took > 3*sec {
		t.Errorf("the batch was mixed %v after its mixer died", took)
	}
}
