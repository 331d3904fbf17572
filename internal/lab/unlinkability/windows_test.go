package unlinkability

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// A window is a moment at which ballots pass from one keeper to the next. It is too
// short for an outage at a random time to find.
type window struct {
	name  string
	opens func(world.Event) bool // at a relay
	times int                    // that it opens in a run
}

var afterOutcome = window{"after the outcome", dispatch(host.KindToRelay, protocol.TopicOutcome), 1}

var windows = []window{
	{"after a deposit", frameOut(protocol.KindHeld), trialSize},
	{"after the spare", dispatch(host.KindToOffice, protocol.TopicPacked), 1},
	afterOutcome,
	{"after the bundle", dispatch(host.KindToOffice, protocol.TopicBundle), 1},
	{"as the replies leave", frameOut(protocol.KindReply), trialSize},
}

func frameOut(kind protocol.Kind) func(world.Event) bool {
	return func(e world.Event) bool { return e.Kind == world.FrameOut && e.Body[0] == byte(kind) }
}

// dispatch matches a message as it is sent, so that an outage can come before it arrives.
func dispatch(kind host.Kind, topic protocol.Topic) func(world.Event) bool {
	return func(e world.Event) bool {
		return e.Kind == world.Sent && e.Message == kind && must.Get(protocol.ParseDispatch(e.Body)).Topic == topic
	}
}

// strike has the relay out at a time from when the window opens, after it has so many times before.
func (w window) strike(before int, o outage) func(*vote) {
	return func(v *vote) {
		v.Tap(func(e world.Event) {
			if !w.opens(e) {
				return
			}
			relay := e.Machine
			if relay.Office == office {
				relay = e.Peer
			}
			if before--; before == -1 {
				o.strike(v, v.Offices[relay.Office][relay.Replica], o.at, o.down)
			}
		})
	}
}

func TestABatchStaysTogetherWhenItsRelayFailsInAWindow(t *testing.T) {
	for _, w := range windows {
		for name, strike := range map[string]fault{"killed": kill, "dark": dark, "paused": pause, "cut": cut} {
			t.Run(fmt.Sprint(name, " ", w.name), func(t *testing.T) {
				t.Parallel()
				v, _ := trial{slowest: slowest, prepare: w.strike(w.times/2, outage{down: long, strike: strike})}.run()
				expectOneBatch(t, v)
			})
		}
	}
}

func TestRandomOutagesInWindows(t *testing.T) {
	for i, w := range windows {
		k := trouble{name: w.name, relays: 1, faults: []fault{kill, dark, pause, cut, cutIn, cutOut, cutFromOffice}, most: long}
		expectWhole(t, k, uint64(10+i), func(random *rand.Rand, trip time.Duration) trial {
			o := k.draw(random, trip).outages[0]
			o.at = time.Duration(random.IntN(4)) * world.Calm.Message.Min
			return trial{slowest: trip, prepare: w.strike(random.IntN(w.times), o)}
		})
	}
}

// onEveryLine has a gap on the voters' lines to the office and to all its relays.
func onEveryLine(gap world.Gap) fault {
	return func(v *vote, _ *world.Machine, after, down time.Duration) {
		gap.From, gap.Until, gap.In, gap.Out = v.Now()+after, v.Now()+after+down, true, true
		for _, gap.Machine = range slices.Concat(v.Offices[office], v.Offices[relayOffice]) {
			v.Gaps = append(v.Gaps, gap)
		}
	}
}

// A voter on a bad line may be left out of its batch, so these trials have a second.
func TestRandomOutagesOfLines(t *testing.T) {
	for i, k := range []struct {
		name string
		draw func(*rand.Rand) fault
	}{
		{"up to a fifth of packets are lost", func(random *rand.Rand) fault {
			return onEveryLine(world.Gap{Passes: 1 - random.Float64()/5})
		}},
		{"up to five voters are cut off", func(random *rand.Rand) fault {
			return onEveryLine(world.Gap{Addresses: random.Perm(trialSize)[:1+random.IntN(5)]})
		}},
		{"a relay lags by up to a second", func(random *rand.Rand) fault {
			lag := time.Duration(random.Int64N(int64(time.Second)))
			return stopping(func(m *world.Machine) func() { m.Lag += lag; return func() { m.Lag -= lag } })
		}},
	} {
		expectWhole(t, trouble{name: k.name}, uint64(20+i), func(random *rand.Rand, trip time.Duration) trial {
			c := trouble{relays: 1, faults: []fault{k.draw(random)}, least: blink, most: 2 * long}.draw(random, trip)
			c.company = true
			return c
		})
	}
}

// A relay forgets a run 30 s after its last watcher, and then needs the spare.
func TestRandomOutagesOfVoters(t *testing.T) {
	k := trouble{name: "some return after 31 to 90 s", relays: 1, faults: []fault{kill, dark, pause, cut}, most: long}
	expectWhole(t, k, 30, func(random *rand.Rand, trip time.Duration) trial {
		// The outage comes once the run is issued, since those who are away would miss a rerun.
		c := trial{slowest: trip, away: map[int]time.Duration{}, prepare: afterOutcome.strike(0, k.draw(random, trip).outages[0])}
		for range 1 + random.IntN(4) {
			c.away[random.IntN(trialSize)] = 31*time.Second + time.Duration(random.IntN(60))*time.Second
		}
		return c
	})
}
