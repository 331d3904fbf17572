package outbox

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/uplink"
	"referendum/internal/timing"
)

const ms = time.Millisecond

var manifest = federationtest.New(federationtest.Flat(1, 1)).Manifest

// A simulatedHost has a simulated clock, and sends nothing.
type simulatedHost struct {
	host.Host
	world *world.World
}

func (h simulatedHost) Now() time.Duration                         { return h.world.Now() }
func (h simulatedHost) After(d time.Duration, fn func()) func()    { return h.world.After(d, fn) }
func (simulatedHost) Send(federation.ReplicaID, host.Kind, []byte) {}

// A matter notes the time of each round, and is owed until it is acknowledged.
type matter struct {
	*world.World
	outbox       Outbox
	rounds       []time.Duration
	acknowledged bool
}

func newMatter() *matter {
	m := &matter{World: world.New(1, time.Time{})}
	h := simulatedHost{world: m.World}
	m.outbox = Outbox{Host: h, Line: uplink.New(h, manifest, federation.ReplicaID{}), Longest: 2 * time.Second, Round: func() bool {
		m.rounds = append(m.rounds, m.Now())
		return !m.acknowledged
	}}
	return m
}

// runOnAFullLine has a link to another office say all the while that a long message is slow.
func (m *matter) runOnAFullLine(d time.Duration) {
	for end := m.Now() + d; m.Now() < end; m.Run(100 * ms) {
		m.outbox.Line.Slow(federation.ReplicaID{Office: 1})
	}
}

// expect takes the times of all rounds since its last call.
func (m *matter) expect(t *testing.T, rounds ...time.Duration) {
	t.Helper()
	if !slices.Equal(m.rounds, rounds) {
		t.Errorf("the rounds were at %v, and not at %v", m.rounds, rounds)
	}
	m.rounds = nil
}

func TestPausesGrowWithTheWaitUpToTheLongest(t *testing.T) {
	m := newMatter()
	m.outbox.Send()
	m.Run(1600 * ms)
	m.expect(t, 0, 250*ms, 500*ms, 750*ms, 1000*ms, 1250*ms, 1562500*time.Microsecond)
	m.Run(time.Minute)
	m.rounds = nil
	if m.Run(time.Minute); len(m.rounds) != 30 {
		t.Errorf("%d rounds in a minute, with the longest pause at 2 s", len(m.rounds))
	}
}

func TestRoundsEndOnceNothingIsOwedAndNewsStartsThemAgain(t *testing.T) {
	m := newMatter()
	m.outbox.Send()
	m.acknowledged = true
	m.Run(time.Minute)
	m.expect(t, 0, 250*ms)
	m.acknowledged = false
	m.outbox.Send()
	m.Run(300 * ms)
	m.expect(t, time.Minute, time.Minute+250*ms)
}

func TestNewsReplacesTheRoundThatWasPlanned(t *testing.T) {
	m := newMatter()
	m.outbox.Send()
	m.Run(100 * ms)
	m.outbox.Send()
	m.Run(300 * ms)
	m.expect(t, 0, 100*ms, 350*ms)
}

func TestAFullLineHoldsBackRepeatsButNotNews(t *testing.T) {
	m := newMatter()
	m.runOnAFullLine(time.Second)
	m.outbox.Send()
	m.runOnAFullLine(10 * time.Second)
	m.expect(t, time.Second)
	m.Run(5100 * ms) // the line counts as full for 5 s after its last sign, which was at 10.9 s
	m.expect(t, 16*time.Second)
}

func TestAPeerThatPretendsToBeSlowCannotStopTheRepeats(t *testing.T) {
	m := newMatter()
	m.outbox.Send()
	m.runOnAFullLine(45 * time.Second)
	m.expect(t, 0, 20*time.Second, 40*time.Second)
}

func TestALongRoundGetsTheTimeThatTheSlowestLineNeedsForIt(t *testing.T) {
	m := newMatter()
	m.outbox.Bytes = 10 * timing.SlowestLine
	m.outbox.Send()
	m.runOnAFullLine(45 * time.Second)
	m.expect(t, 0, 30*time.Second)
}

func TestNoPlannedRoundOutlivesAStartOrTheLastRound(t *testing.T) {
	m := newMatter()
	m.outbox.Send()
	m.outbox.Start(0, time.Second)
	m.Run(1100 * ms)
	m.acknowledged = true
	m.outbox.Hurry()
	m.Run(time.Minute)
	m.expect(t, 0, time.Second, 1100*ms)
}

func TestAMatterThatIsTakenUpLateStartsWithLongPauses(t *testing.T) {
	m := newMatter()
	m.outbox.Start(3*time.Second, time.Second)
	m.Run(2100 * ms)
	m.outbox.Hurry()
	m.Run(1300 * ms)
	m.expect(t, time.Second, 2*time.Second, 2100*ms, 3375*ms)
}

func TestOnAFullLineOnlyTheReplicaThatDoesNotWaitStarts(t *testing.T) {
	for wait, rounds := range map[time.Duration][]time.Duration{0: {0}, time.Second: nil} {
		m := newMatter()
		m.outbox.Start(0, wait)
		m.expect(t)
		m.runOnAFullLine(10 * time.Second)
		m.expect(t, rounds...)
	}
}

func TestAnOfficeIsToldUntilAMajorityHasAnswered(t *testing.T) {
	answers := map[federation.ReplicaID]bool{{Office: 0, Replica: 1}: true, {Office: 1, Replica: 0}: true, {Office: 1, Replica: 2}: true}
	if got := Missing(manifest, answers, 0, 1); !slices.Equal(got, []federation.ReplicaID{{Replica: 0}, {Replica: 2}}) {
		t.Errorf("it still tells %v", got)
	}
	if HasMajority(manifest, answers, 0) || !HasMajority(manifest, answers, 1) {
		t.Error("two of three replicas are not what makes a majority")
	}
}
