package gate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/known"
	"referendum/internal/timing"
)

// An office is a model, in which voters flow like water. One takes a second while the
// network has room. Beyond that a queue grows, and once it overflows, work is done twice.
type office struct {
	network, processors float64 // the voters a second that each carries
	deep                bool    // the network queues before it drops
	patient             bool    // work is done twice only once voters stay for three seconds
	silent              bool    // it loses packets only where the server does not see that
	refusal             float64 // what a dial that is dropped takes of the network, as a share of what a voter does
	noise               symptoms
	chance              func() count // if set, the packets of a tick
	slowness            float64      // the seconds that a voter takes while there is room, if not one
	leads               bool

	governor
	share       float64
	lobby, load float64
	wait, now   time.Duration
	seats       []seat // of those in hand, who leave in order
}

type seat struct {
	load  int
	since time.Duration
}

// run offers some dials a second for a time, and returns how many a second were served and dropped.
func (o *office) run(offered float64, span time.Duration) (served, dropped float64) {
	for range span / tick {
		seen := observation{span: tick, symptoms: o.noise}
		came := offered * tick.Seconds()
		passed := max(min(o.lobby+came*o.share, o.limit()-o.load, o.processors*tick.Seconds()), 0)
		o.lobby, o.load = min(o.lobby+came*o.share-passed, 4*offered), o.load+passed
		if o.wait += tick; passed > 0 || o.lobby == 0 {
			o.wait = min(o.wait, time.Duration(float64(tick)*o.lobby/max(passed, 1)))
		}
		seen.accepted, seen.dropped = int(came*o.share), int(came*(1-o.share))
		seen.State = State{Load: int(math.Ceil(o.load)), Passed: int64(passed), Wait: o.wait, Waiting: int(o.lobby), Leads: o.leads}

		network := max(o.network-o.refusal*offered*(1-o.share), 1)
		demand := o.load / cmp.Or(o.slowness, 1)
		excess, room := max(demand/network-1, 0), 0.0
		if o.deep {
			room = 0.2
			seen.queue += time.Duration(min(excess, room) * float64(time.Second))
		}
		loss := max(excess-room, 0) / (1 + excess)
		if !o.silent {
			seen.packets.add(count{200, int(200 * loss)})
		}
		if o.chance != nil {
			seen.packets = o.chance()
		}
		useful := 1 - loss
		if o.patient {
			useful = min(3/(1+excess), 1)
		}
		done := min(demand, network) * useful * useful * tick.Seconds()
		o.serve(done)
		served, dropped = served+done, dropped+came*(1-o.share)
		o.share = o.take(seen)
	}
	return served / span.Seconds(), dropped / span.Seconds()
}

// serve seats the newcomers, and lets a tick pass in which some voters are done.
func (o *office) serve(done float64) {
	for len(o.seats) < int(o.load) {
		o.seats = append(o.seats, seat{int(o.load), o.now})
	}
	o.load, o.now = o.load-done, o.now+tick
	for ; len(o.seats) > int(o.load); o.seats = o.seats[1:] {
		o.window.leave(Visit{Load: o.seats[0].load, Stay: o.now - o.seats[0].since, Served: true})
	}
}

func open(o office) *office {
	o.share = 1
	return &o
}

func TestThreeTimesCapacityIsServedNearCapacityAndTheGateOpensAgain(t *testing.T) {
	for name, o := range map[string]*office{
		"a network that queues":            open(office{network: 300, processors: 1e6, deep: true}),
		"a network that only drops":        open(office{network: 300, processors: 1e6}),
		"a large network":                  open(office{network: 9000, processors: 1e6, deep: true}),
		"a patient one that queues":        open(office{network: 300, processors: 1e6, deep: true, patient: true}),
		"a patient one that only drops":    open(office{network: 300, processors: 1e6, patient: true}),
		"a patient and large one":          open(office{network: 9000, processors: 1e6, deep: true, patient: true}),
		"a patient one, and lossy clients": open(office{network: 300, processors: 1e6, deep: true, patient: true, noise: symptoms{dials: count{12, 2}}}),
		"one that shows no loss":           open(office{network: 300, processors: 1e6, deep: true, patient: true, silent: true}),
		"the processors":                   open(office{network: 1e6, processors: 3000}),
		"a network, with lossy clients":    open(office{network: 300, processors: 1e6, deep: true, noise: symptoms{dials: count{12, 2}}}),
	} {
		capacity := min(o.network, o.processors)
		if _, dropped := o.run(0.6*capacity, 30*time.Second); dropped > 0 {
			t.Errorf("%s: %.0f dials a second were dropped before the surge", name, dropped)
		}
		if served, _ := o.run(3*capacity, 30*time.Second); served < 0.8*capacity {
			t.Errorf("%s: %.0f a second were served in the surge, of %.0f", name, served, capacity)
		}
		if o.run(0.6*capacity, 20*time.Second); o.share != 1 || o.limit() != unlimited || o.pace.limiting {
			t.Errorf("%s: after the surge %.2f of the dials pass, into a window of %.0f", name, o.share, o.limit())
		}
	}
}

// A dial has crossed the link before it is dropped. By journal/gate.md a refused voter sends 16 packets, and a served one takes 90.
func servedInAFlood() (served, capacity float64) {
	o := open(office{network: 400, processors: 1e6, deep: true, refusal: 16.0 / 90})
	o.run(200, 30*time.Second)
	served, _ = o.run(3*o.network, 30*time.Second)
	return served, o.network
}

func TestAFloodOfDialsLeavesTheNetworkToThoseWhoAreServed(t *testing.T) {
	known.Bug(t, "dials-fill-the-links", "were served in the flood")
	if served, capacity := servedInAFlood(); served < 0.8*capacity {
		t.Errorf("%.0f a second were served in the flood, of %.0f", served, capacity)
	}
}

// A proxy answers every dial, so a refused voter sends her hello too, and turns to the next door at once.
// The model estimates that at 8 packets for each of three doors.
func TestAFloodBehindAProxyLeavesTheOfficeServing(t *testing.T) {
	known.Bug(t, "overload-stops-a-town-behind-a-proxy", "were served behind the proxy")
	o := open(office{network: 400, processors: 1e6, deep: true, refusal: 24.0 / 90})
	o.run(200, 30*time.Second)
	if served, _ := o.run(5*o.network, 30*time.Second); served < 0.5*o.network {
		t.Errorf("%.0f a second were served behind the proxy, of %.0f", served, o.network)
	}
}

// The dials leave room for 227 a second. Release 0.8.0 served 209.
func TestWhatAFloodOfDialsLeavesOfTheNetworkIsUsed(t *testing.T) {
	if served, _ := servedInAFlood(); served < 209 {
		t.Errorf("%.0f a second were served", served)
	}
}

func TestALongOverloadIsServedNearCapacityThroughItsTrials(t *testing.T) {
	for name, link := range map[string]office{"a link": {}, "a patient one": {patient: true}, "one that shows no loss": {patient: true, silent: true}} {
		link.network, link.processors, link.deep = 300, 1e6, true
		for _, rise := range []time.Duration{time.Second, 5 * time.Minute} {
			o := open(link)
			for at := time.Duration(0); at < rise; at += time.Second {
				o.run(o.network*(0.6+float64(at)/float64(rise)), time.Second)
			}
			// Where losses show, the brake holds the load below the window, which then has no trials.
			if served, _ := o.run(2*o.network, 10*time.Minute); served < 0.8*o.network || o.silent && o.window.trials == 0 {
				t.Errorf("%s: after a rise of %v, %.0f a second were served, of %.0f, through %d trials", name, rise, served, o.network, o.window.trials)
			}
		}
	}
}

// failOver has an office serve nobody for a while. Two minutes later it must have let in all whom it kept out.
// TCP holds the losses of a full link at some per cent, so they do not fall with the first cuts.
func failOver(t *testing.T, offered, refusal float64, outage time.Duration) {
	t.Helper()
	o := open(office{network: 1000, processors: 1e6, deep: true, refusal: refusal})
	o.chance = func() count {
		if o.slowness <= 1 && o.load > 1.2*(o.network-refusal*o.pace.offered*(1-o.share)) {
			return count{25, 2}
		}
		return count{25, 0}
	}
	o.run(offered, 30*time.Second)
	o.slowness = 1e6
	o.run(offered, outage)
	o.slowness = 1
	outside := 0.0
	for range 2 * time.Minute / time.Second {
		back := 10 * outside / timing.Quiet.Seconds() // a round is two dials, which the kernel sends five times
		_, dropped := o.run(offered+back, time.Second)
		outside += dropped - back
	}
	if o.share < 1 || outside > 5*offered {
		t.Errorf("two minutes after an outage of %v, %.2f of the dials pass, and %.0f voters are outside", outage, o.share, outside)
	}
}

func TestAnOfficeWithRoomRecoversFromThePileUpOfAFailover(t *testing.T) {
	failOver(t, 700, 0, 2*time.Second)
	failOver(t, 700, 0, 3*time.Second)
}

// A dial's packet is a sixtieth of those that a voter takes.
func TestAnOfficeWhoseNetworkWasNearlyFullRecoversFromAFailover(t *testing.T) {
	known.Bug(t, "nearly-full-network-stays-jammed", `and ([1-8]?\d{1,4}|9[0-3]\d{3}) voters are outside`) // under 94,000
	failOver(t, 830, 1.0/60, 5*time.Second)
}

func TestALinkThatLosesHalfItsCapacityInAnOverloadIsStillUsed(t *testing.T) {
	o := open(office{network: 600, processors: 1e6})
	o.run(1800, time.Minute)
	o.network /= 2
	if served, _ := o.run(1800, time.Minute); served < 0.8*o.network {
		t.Errorf("%.0f a second were served, of %.0f", served, o.network)
	}
}

// stayAt returns how long a voter stays in a window that is full.
func stayAt(rate float64, leads bool) time.Duration {
	o := open(office{network: rate, processors: 1e6, deep: true, patient: true, silent: true, leads: leads})
	o.run(3*rate, time.Minute)
	return time.Duration(o.window.limit() / rate * float64(time.Second))
}

func TestAWindowStopsGrowingWhenMoreVotersWouldOnlyWait(t *testing.T) {
	follower, leader := stayAt(200, false), stayAt(200, true)
	if follower < 1800*time.Millisecond || follower > 2200*time.Millisecond || leader > follower*2/3 {
		t.Errorf("a voter stays for %v at a follower, and for %v at the leader", follower, leader)
	}
}

// Where losses show, the brake acts before the window. It must keep within the window's bounds, and still fill the link.
func TestOnALinkThatLosesPacketsVotersWaitNoLongerAndNoFewerAreServed(t *testing.T) {
	const rate = 200
	for name, c := range map[string]struct {
		office
		offered, most float64
		span          time.Duration
	}{
		"a follower":       {office{deep: true}, 3 * rate, 2.2 * rate, time.Minute},
		"the leader":       {office{deep: true, leads: true}, 3 * rate, 2.0 * rate * 2 / 3, time.Minute},
		"in a wide window": {office{governor: governor{window: window{size: 400, inForce: true}}}, 4000, 500, 5 * time.Minute},
	} {
		c.network, c.processors, c.patient = rate, 1e6, true
		o := open(c.office)
		if served, _ := o.run(c.offered, c.span); served < 0.97*rate || o.limit() > c.most {
			t.Errorf("%s: %.0f a second were served, with %.0f in hand", name, served, o.limit())
		}
		o.network *= 2 // which a window finds out by its trials
		if served, _ := o.run(c.offered, time.Minute); served < 0.9*o.network {
			t.Errorf("%s: %.0f a second were served once the link carried %.0f", name, served, o.network)
		}
	}
}

// The test above bounds what each has in hand.
func TestOnALinkThatLosesPacketsTheLeaderTakesLessThanAFollower(t *testing.T) {
	known.Bug(t, "leader-takes-a-full-share", `the leader has 2[0-4]\d in hand`)
	inHand := func(leads bool) float64 {
		o := open(office{network: 200, processors: 1e6, deep: true, patient: true, leads: leads})
		o.run(3*o.network, time.Minute)
		return o.limit()
	}
	if follower, leader := inHand(false), inHand(true); leader > follower*2/3 {
		t.Errorf("the leader has %.0f in hand, and a follower %.0f", leader, follower)
	}
}

func TestNoWindowStaysSmallWhileTheNetworkHasRoom(t *testing.T) {
	for _, leads := range []bool{false, true} {
		w := window{size: leastWindow, inForce: true}
		for range 2 * time.Minute / tick { // in which nobody is served, as if a batch would not fill
			w.take(observation{span: tick, State: State{Load: int(w.limit()), Leads: leads}}, true)
		}
		if w.limit() <= federation.MaxBatch {
			t.Errorf("leading: %t; the window is %.0f", leads, w.limit())
		}
	}
}

func TestAWindowGrowsOnlyWhileThatServesMore(t *testing.T) {
	full := open(office{network: 200, processors: 1e6, patient: true, silent: true, governor: governor{window: window{size: 400, inForce: true}}})
	far := open(office{network: 1e6, processors: 1e6, governor: governor{window: window{size: 400, inForce: true}}, slowness: 3})
	full.run(4000, 5*time.Minute)
	far.run(4000, 5*time.Minute)
	if math.Round(full.window.limit()) > 500 || far.window.limit() < 10_000 {
		t.Errorf("the window is %.0f on a full link, and %.0f with far relays", full.window.limit(), far.window.limit())
	}
}

// noises are the same at any load, as when others share the link, so turning voters away gains nothing.
var noises = map[string]symptoms{
	"a shared link": {queue: 300 * time.Millisecond},
	"a lossy link":  {packets: count{0, 20}},
	"lossy clients": {dials: count{12, 7}},
}

// amidNoise runs a test for each noise, at a follower and a leader that have room, and have been serving some voters a second.
func amidNoise(t *testing.T, offered float64, test func(*testing.T, *office, symptoms)) {
	for name, noise := range noises {
		for role, leads := range map[string]bool{"a follower": false, "the leader": true} {
			t.Run(name+" at "+role, func(t *testing.T) {
				o := open(office{network: 1e6, processors: 1e6, leads: leads})
				o.run(offered, 30*time.Second)
				test(t, o, noise)
			})
		}
	}
}

func TestSymptomsWithAnotherCauseKeepNobodyOut(t *testing.T) {
	amidNoise(t, 1000, func(t *testing.T, o *office, noise symptoms) {
		o.noise = noise
		if served, dropped := o.run(1000, 45*time.Second); served < 990 || dropped > 0 {
			t.Errorf("%.0f a second were served, and %.0f dropped", served, dropped)
		}
	})
	amidNoise(t, 1000, func(t *testing.T, o *office, noise symptoms) {
		o.noise = noise
		for _, offered := range []float64{1000, 2000, 6000} {
			if _, dropped := o.run(offered, 15*time.Second); dropped > 0 {
				t.Errorf("%.0f of %.0f dials a second were dropped", dropped, offered)
			}
		}
	})
}

// A real link sends so few packets in a verdict that a steady loss seems to come and go, and so to follow each cut.
func TestLossesByChanceDoNotHoldBackARush(t *testing.T) {
	for _, loss := range []float64{0.005, 0.01, 0.02, 0.04, 0.08, 0.2} {
		for _, packets := range []int{5, 20, 200} {
			for seed := range uint64(5) {
				random := rand.New(rand.NewPCG(seed, 0))
				o := open(office{network: 1e6, processors: 1e6})
				o.run(200, 30*time.Second)
				o.chance = func() (c count) {
					for ; c.all < packets; c.all++ {
						if random.Float64() < loss {
							c.bad++
						}
					}
					return c
				}
				if served, _ := o.run(600, time.Minute); served < 0.9*600 {
					t.Errorf("losing %v of %d packets a tick, with seed %d, %.0f a second were served", loss, packets, seed, served)
				}
			}
		}
	}
}

func TestAShortStallDropsNobody(t *testing.T) {
	o := open(office{network: 1e6, processors: 3000})
	o.run(1000, 5*time.Second)
	o.processors = 0
	_, during := o.run(1000, 400*time.Millisecond)
	o.processors = 3000
	if _, after := o.run(1000, 5*time.Second); during+after > 0 {
		t.Errorf("%.0f and %.0f dials a second were dropped", during, after)
	}
}

// runInBursts is like run, while some noise and slowness come and go at random, for spans of some mean lengths.
func (o *office) runInBursts(noise symptoms, slowness, offered float64, burst, pause time.Duration) (served, dropped float64) {
	random, began := rand.New(rand.NewPCG(1, 2)), o.now
	spell := func(mean time.Duration) {
		span := tick + time.Duration(random.ExpFloat64()*float64(mean)).Truncate(tick)
		s, d := o.run(offered, span)
		served, dropped = served+s*span.Seconds(), dropped+d*span.Seconds()
	}
	for range 100 {
		o.noise, o.slowness = noise, slowness
		spell(burst)
		o.noise, o.slowness = symptoms{}, 1
		spell(pause)
	}
	return served / (o.now - began).Seconds(), dropped / (o.now - began).Seconds()
}

func TestSymptomsThatComeAndGoKeepNobodyOut(t *testing.T) {
	const offered = 280
	amidNoise(t, offered, func(t *testing.T, o *office, noise symptoms) {
		for _, burst := range []time.Duration{time.Second, 3 * time.Second} {
			for _, slowness := range []float64{1, 2} {
				if served, dropped := o.runInBursts(noise, slowness, offered, burst, 2*time.Second); served < 0.99*offered || dropped > 0 {
					t.Errorf("in bursts of %v with stays of %.0f s, %.0f a second were served and %.1f dropped", burst, slowness, served, dropped)
				}
			}
		}
	})
}

func TestBurstsThatAllButStopAnOfficeKeepFewOut(t *testing.T) {
	const offered = 280
	amidNoise(t, offered, func(t *testing.T, o *office, noise symptoms) {
		if served, _ := o.runInBursts(noise, 20, offered, time.Second, 2*time.Second); served < 0.8*offered {
			t.Errorf("%.0f of %d a second were served", served, offered)
		}
	})
}

func TestStaysThatBecomeLongAtAnyLoadAreSoonAllowed(t *testing.T) {
	const offered = 1000
	for _, slowness := range []float64{2, 2.5, 3, 4, 6} {
		amidNoise(t, offered, func(t *testing.T, o *office, noise symptoms) {
			o.noise, o.slowness = noise, slowness
			first := 30 * time.Second
			if o.leads { // it may leave some voters to its followers until its next trial
				first += trialEvery
			}
			if _, dropped := o.run(offered, first); dropped > 0.4*offered {
				t.Errorf("with stays of %.1f s, %.0f dials a second were dropped at first", slowness, dropped)
			}
			if _, dropped := o.run(offered, 2*time.Minute); dropped > 0 {
				t.Errorf("with stays of %.1f s, %.0f dials a second were dropped later", slowness, dropped)
			}
		})
	}
}

// The test above bounds how many are dropped, and for how long.
func TestStaysThatSuddenlyBecomeLongKeepNobodyOut(t *testing.T) {
	known.Bug(t, "long-stays-shut-the-gate", `\b[1-3]?\d?\d of 1000 dials a second were dropped`)
	o := open(office{network: 1e6, processors: 1e6})
	o.run(1000, 30*time.Second)
	o.noise, o.slowness = noises["a shared link"], 6
	if _, dropped := o.run(1000, 30*time.Second); dropped > 0 {
		t.Errorf("%.0f of 1000 dials a second were dropped", dropped)
	}
}

// Each run waits for its slowest member, so stays grow as voters on bad lines gather.
func TestStaysThatGrowSlowlyAtAnyLoadKeepNobodyOut(t *testing.T) {
	amidNoise(t, 60, func(t *testing.T, o *office, noise symptoms) {
		o.noise = noise
		for o.slowness = 1; o.slowness < 10; o.slowness += 0.25 {
			if _, dropped := o.run(60, time.Second); dropped > 0 {
				t.Fatalf("dials were dropped at stays of %.1f s", o.slowness)
			}
		}
	})
}

func TestEvenStaysThatBecomeTenTimesAsLongAreAllowedInTheEnd(t *testing.T) {
	const offered = 1000
	amidNoise(t, offered, func(t *testing.T, o *office, noise symptoms) {
		o.noise, o.slowness = noise, 10
		o.run(offered, 3*time.Minute)
		if _, dropped := o.run(offered, time.Minute); dropped > 0 {
			t.Errorf("%.0f dials a second are still dropped", dropped)
		}
	})
}

// holdFor has a full window serve some rounds of voters, as each visit in turn says.
func holdFor(rounds int, visits ...Visit) float64 {
	w := window{size: 400, inForce: true, haste: 1}
	for i := range rounds * 400 {
		v := visits[i%len(visits)]
		v.Load = int(w.limit())
		w.leave(v)
	}
	return w.limit()
}

func TestVotersOnBadLinesDoNotShrinkTheWindowOfTheOthers(t *testing.T) {
	quick, slow := Visit{Stay: time.Second, Served: true}, Visit{Stay: 30 * time.Second, Served: true}
	if size := holdFor(5, quick, slow, Visit{Stay: 15 * time.Second}); size <= 400 {
		t.Errorf("the window is %.0f, though one in three is served at once", size)
	}
}

func TestVotersWhoGiveUpShrinkTheWindowAndThoseWhoAreRefusedDoNot(t *testing.T) {
	gaveUp, refused := holdFor(5, Visit{Stay: time.Second}), holdFor(5, Visit{Stay: time.Millisecond})
	if gaveUp != leastWindow || refused != 400 {
		t.Errorf("the window is %.0f if all give up, and %.0f if all are refused", gaveUp, refused)
	}
}
