package gate

import (
	"math"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/known"
)

// An office is a model, in which voters flow like water. One takes a second while the
// network has room. Beyond that a queue grows, and once it overflows, work is done twice.
type office struct {
	network, processors float64 // the voters a second that each carries
	deep                bool    // the network queues before it drops
	refusal             float64 // what a dial that is dropped takes of the network, as a share of what a voter does
	noise               symptoms
	leads               bool

	window      window
	pace        pace
	share       float64
	lobby, load float64
	wait        time.Duration
}

// run offers some dials a second for a time, and returns how many a second were served and dropped.
func (o *office) run(offered float64, span time.Duration) (served, dropped float64) {
	for range span / tick {
		seen := observation{span: tick, symptoms: o.noise}
		came := offered * tick.Seconds()
		passed := max(min(o.lobby+came*o.share, o.window.size-o.load, o.processors*tick.Seconds()), 0)
		o.lobby, o.load = min(o.lobby+came*o.share-passed, 4*offered), o.load+passed
		if o.wait += tick; passed > 0 || o.lobby == 0 {
			o.wait = min(o.wait, time.Duration(float64(tick)*o.lobby/max(passed, 1)))
		}
		seen.accepted, seen.dropped = int(came*o.share), int(came*(1-o.share))
		seen.State = State{Load: int(math.Ceil(o.load)), Passed: int64(passed), Wait: o.wait, Leads: o.leads}

		network := max(o.network-o.refusal*offered*(1-o.share), 1)
		excess, room := max(o.load/network-1, 0), 0.0
		if o.deep {
			room = 0.2
			seen.queue += time.Duration(min(excess, room) * float64(time.Second))
		}
		loss := max(excess-room, 0) / (1 + excess)
		seen.packets.add(count{200, int(200 * loss)})
		done := min(o.load, network) * (1 - loss) * (1 - loss) * tick.Seconds()
		o.load, served, dropped = o.load-done, served+done, dropped+came*(1-o.share)
		seen.Done, seen.Waiting = int64(done), int(o.lobby)
		o.window.take(seen)
		o.share = o.pace.next(seen)
	}
	return served / span.Seconds(), dropped / span.Seconds()
}

func open(o office) *office {
	o.share, o.window.size = 1, unlimited
	return &o
}

func TestThreeTimesCapacityIsServedNearCapacityAndTheGateOpensAgain(t *testing.T) {
	for name, o := range map[string]*office{
		"a network that queues":         open(office{network: 300, processors: 1e6, deep: true}),
		"a network that only drops":     open(office{network: 300, processors: 1e6}),
		"a large network":               open(office{network: 9000, processors: 1e6, deep: true}),
		"the processors":                open(office{network: 1e6, processors: 3000}),
		"a network, with lossy clients": open(office{network: 300, processors: 1e6, deep: true, noise: symptoms{dials: count{12, 2}}}),
	} {
		capacity := min(o.network, o.processors)
		if _, dropped := o.run(0.6*capacity, 30*time.Second); dropped > 0 {
			t.Errorf("%s: %.0f dials a second were dropped before the surge", name, dropped)
		}
		if served, _ := o.run(3*capacity, 30*time.Second); served < 0.8*capacity {
			t.Errorf("%s: %.0f a second were served in the surge, of %.0f", name, served, capacity)
		}
		if o.run(0.6*capacity, 20*time.Second); o.share != 1 || o.window.size != unlimited || o.pace.limiting {
			t.Errorf("%s: after the surge %.2f of the dials pass, into a window of %.0f", name, o.share, o.window.size)
		}
	}
}

// A dial has crossed the link before it is dropped. By journal/gate.md a refused voter sends 16 packets, and a served one takes 90.
func TestAFloodOfDialsLeavesTheNetworkToThoseWhoAreServed(t *testing.T) {
	known.Bug(t, "dials-fill-the-links", "were served in the flood")
	o := open(office{network: 400, processors: 1e6, deep: true, refusal: 16.0 / 90})
	o.run(200, 30*time.Second)
	if served, _ := o.run(3*o.network, 30*time.Second); served < 0.8*o.network {
		t.Errorf("%.0f a second were served in the flood, of %.0f", served, o.network)
	}
}

// stayAt has a window that is full, and shows no symptom, serve some voters a second for a minute.
func stayAt(rate float64, leads bool) (stay time.Duration) {
	w := window{size: rate}
	for range time.Minute / tick {
		w.take(observation{span: tick, State: State{Load: int(w.size), Done: int64(rate * tick.Seconds()), Leads: leads}})
	}
	return time.Duration(w.size / rate * float64(time.Second))
}

func TestAWindowStopsGrowingWhenMoreVotersWouldOnlyWait(t *testing.T) {
	follower, leader := stayAt(200, false), stayAt(200, true)
	if follower < longestStay*9/10 || follower > longestStay*11/10 || leader > follower*2/3 {
		t.Errorf("a voter stays for %v at a follower, and for %v at the leader", follower, leader)
	}
}

func TestNoWindowStaysSmallWhileTheNetworkHasRoom(t *testing.T) {
	for _, leads := range []bool{false, true} {
		w := window{size: leastWindow}
		for range 2 * time.Minute / tick { // in which nobody is served, as if a batch would not fill
			w.take(observation{span: tick, State: State{Load: int(w.size), Leads: leads}})
		}
		if w.size <= federation.MaxBatch {
			t.Errorf("leading: %t; the window is %.0f", leads, w.size)
		}
	}
}

func TestAWindowGrowsOnlyWhileThatServesMore(t *testing.T) {
	const farRelay = 3 * time.Second // the stay of each voter, however many there are
	full, far := window{size: 400}, window{size: 400}
	for range 5 * time.Minute / tick {
		full.take(observation{span: tick, State: State{Load: int(full.size), Done: 20}})
		far.take(observation{span: tick, State: State{Load: int(far.size), Done: int64(far.size) / int64(farRelay/tick)}})
	}
	if full.size > 400*probeStep || far.size < 10_000 {
		t.Errorf("the window is %.0f on a full link, and %.0f with far relays", full.size, far.size)
	}
}

func TestSymptomsWithAnotherCauseAreSoonTakenForUsual(t *testing.T) {
	for name, noise := range map[string]symptoms{
		"a slower link": {queue: 300 * time.Millisecond},
		"a lossy link":  {packets: count{0, 20}},
		"lossy clients": {dials: count{12, 7}},
	} {
		o := open(office{network: 1e6, processors: 1e6})
		o.run(1000, 30*time.Second)
		o.noise = noise
		if served, _ := o.run(1000, 15*time.Second); served < 600 {
			t.Errorf("%s: %.0f a second were served at first", name, served)
		}
		if served, dropped := o.run(1000, 30*time.Second); served < 990 || dropped > 0 {
			t.Errorf("%s: later %.0f a second were served, and %.0f dropped", name, served, dropped)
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

// runInBursts is like run, while some noise comes for one second in every three.
func (o *office) runInBursts(noise symptoms, offered float64, span time.Duration) (served float64) {
	const burst, pause = time.Second, 2 * time.Second
	rounds := span / (burst + pause)
	for range rounds {
		o.noise = noise
		during, _ := o.run(offered, burst)
		o.noise = symptoms{}
		after, _ := o.run(offered, pause)
		served += during*burst.Seconds() + after*pause.Seconds()
	}
	return served / span.Seconds()
}

// The noise is the same at any load, as when others share the link, so turning voters away gains nothing.
func TestSymptomsThatComeAndGoWithAnotherCauseKeepNobodyOutForLong(t *testing.T) {
	known.Bug(t, "noise-shuts-the-gate", "were served amid the noise")
	const offered = 280
	for name, noise := range map[string]symptoms{
		"a shared link": {queue: 300 * time.Millisecond},
		"a lossy link":  {packets: count{0, 20}},
		"lossy clients": {dials: count{12, 7}},
	} {
		for _, leads := range []bool{false, true} {
			o := open(office{network: 1e6, processors: 1e6, leads: leads})
			o.run(offered, 30*time.Second)
			o.runInBursts(noise, offered, time.Minute)
			if served := o.runInBursts(noise, offered, time.Minute); served < 0.95*offered {
				t.Errorf("%s, leading: %t: %.0f a second were served amid the noise, of %d, in a window of %.0f",
					name, leads, served, offered, o.window.size)
			}
		}
	}
}
