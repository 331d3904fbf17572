package unlinkability

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/sig"
	"referendum/voter"
)

const (
	trialSize = 40
	verySlow  = 1500 * time.Millisecond
)

// An outage strikes the relay at one place in a run's order, at a time from the
// run's first invitation.
type outage struct {
	place    int
	at, down time.Duration
	strike   fault
}

// A fault arranges for a machine to be out after a time, and for how long.
type fault func(v *vote, m *world.Machine, after, down time.Duration)

func stopping(stop func(*world.Machine) (resume func())) fault {
	return func(v *vote, m *world.Machine, after, down time.Duration) {
		v.After(after, func() { v.After(down, stop(m)) })
	}
}

func cutting(in, out bool) fault {
	return func(v *vote, m *world.Machine, after, down time.Duration) {
		v.Gaps = append(v.Gaps, world.Gap{Machine: m, From: v.Now() + after, Until: v.Now() + after + down, In: in, Out: out})
	}
}

var (
	kill  = stopping(func(m *world.Machine) func() { m.Kill(); return m.Start })
	dark  = stopping(func(m *world.Machine) func() { m.CutPower(); return m.Start })
	pause = stopping((*world.Machine).Pause)

	cut, cutIn, cutOut = cutting(true, true), cutting(true, false), cutting(false, true)
)

func cutFromOffice(v *vote, m *world.Machine, after, down time.Duration) {
	for _, replica := range v.Offices[office] {
		v.After(after, func() {
			v.After(down, v.Cut(m, replica))
			v.After(down, v.Cut(replica, m))
		})
	}
}

// A trial is a vote of one batch.
type trial struct {
	slowest time.Duration // the round trip of one member; the others' are evenly spread
	outages []outage
	left    time.Duration // from the arrival of most members to the close, if that is near
	// prepare, if set, sees the vote before it starts.
	prepare func(*vote)
	client  wrapper // a control's
	memo    *sig.Memo
	// away says how long each of some members is gone after its vector, by place.
	away map[int]time.Duration
	// company has as many voters again come, and as many stay at home. The office then
	// keeps a final batch in reserve, which takes whoever is left out of the first.
	company bool
}

// run returns the vote, and the time from its first invitation to its batch's last receipt.
func (c trial) run() (v *vote, took time.Duration) {
	s := setting{voters: trialSize, steady: true, wrapVoter: c.client, memo: c.memo}
	if c.company {
		s.voters = 3 * trialSize
	}
	if v = newVote(s); c.prepare != nil {
		c.prepare(v)
	}
	arrives := 10 * time.Second
	if c.left > 0 {
		arrives = v.Manifest.Referenda[0].Closes.Sub(v.Wall()) - c.left
	}
	var invited time.Duration
	for place := range min(s.voters, 2*trialSize) {
		truth := v.observe(c.away[place] > 0)
		plan := simulation.Plan{
			Office: office, Place: place, Choices: voter.Choices{0: 0},
			Arrives: arrives + time.Duration(place/trialSize)*time.Second, Returns: c.away[place],
			RoundTrip: fastest + (slowest-fastest)*time.Duration(place%trialSize)/trialSize,
		}
		if place == 0 {
			plan.RoundTrip, plan.Arrives = c.slowest, arrives-9*time.Second // a slow voter waits longer for a batch
		}
		plan.Watch = func(who *simulation.Voter, p voter.Progress) {
			truth(who, p)
			if p.Stage == voter.Receipted && place < trialSize {
				took = v.Now() - invited
			}
			if p.Stage != voter.Invited || invited != 0 {
				return
			}
			invited = v.Now()
			for _, o := range c.outages {
				o.strike(v, v.Offices[relayOffice][v.Manifest.RelayOrder(office, p.Run)[o.place].Replica], o.at, o.down)
			}
		}
		v.AddVoter(plan)
	}
	_ = v.Finish(time.Minute + slices.Max(append(slices.Collect(maps.Values(c.away)), 0))) // v.Err keeps it
	return v, took
}

// expectOneBatch fails unless every voter's ballot came in one batch, and that whole.
func expectOneBatch(t *testing.T, v *vote) {
	t.Helper()
	if err := v.Err(); err != nil {
		t.Fatal(err)
	}
	o := v.officeView()
	if len(o.batches) != 1 || len(o.batches[0].members) != len(v.Voters) {
		t.Error("the voters were not all in one batch")
	}
	if o.strays > 0 || slices.ContainsFunc(o.batches, (*batch).split) {
		t.Error("a token came apart from its batch")
	}
}

func TestABatchStaysTogetherWhenRelaysFail(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	for name, outages := range map[string][]outage{
		"killed in the dial":           {{0, 0, 30 * s, kill}},
		"killed at the vectors":        {{0, 700 * ms, 30 * s, kill}},
		"dark in the dial":             {{0, 0, 30 * s, dark}},
		"dark at the vectors":          {{0, 700 * ms, 30 * s, dark}},
		"dark at a slow vector":        {{0, 4 * s, 2 * s, dark}},
		"back from a kill in the dial": {{0, 0, 100 * ms, kill}},
		"back from dark in the dial":   {{0, 0, 100 * ms, dark}},
		"paused in the dial":           {{0, 200 * ms, 2700 * ms, pause}},
		"paused at the vectors":        {{0, 700 * ms, 2500 * ms, pause}},
		"paused before any watcher":    {{0, 0, 2900 * ms, pause}},
		"paused for a moment":          {{0, 500 * ms, 800 * ms, pause}},
		"paused late":                  {{0, 7614 * ms, 3316 * ms, pause}},
		"cut off for a moment":         {{0, 600 * ms, 400 * ms, cut}},
		"deaf at the vectors":          {{0, 700 * ms, 2 * s, cutIn}},
		"mute in the dial":             {{0, 200 * ms, 2 * s, cutOut}},
		"the fallback is back":         {{0, 300 * ms, 30 * s, dark}, {1, 0, 3100 * ms, kill}},
		"two are dark":                 {{0, 300 * ms, 30 * s, dark}, {1, 0, 30 * s, dark}},
		"each in turn":                 {{0, 300 * ms, s, kill}, {1, 1500 * ms, s, kill}, {2, 2700 * ms, s, kill}},
		"all at once":                  {{0, 300 * ms, 2 * s, kill}, {1, 0, 2100 * ms, kill}, {2, 0, 2200 * ms, kill}},
	} {
		for _, trip := range []time.Duration{slowest, verySlow} {
			t.Run(fmt.Sprint(name, "/", trip), func(t *testing.T) {
				t.Parallel()
				v, took := trial{slowest: trip, outages: outages}.run()
				t.Log("took", took)
				expectOneBatch(t, v)
				if len(outages) == 1 && trip == slowest && took > 7*s {
					t.Errorf("one outage kept ordinary voters for %v", took)
				}
			})
		}
	}
}

func TestAMemberTooSlowForTheCloseLeavesNoBallotBehind(t *testing.T) {
	t.Parallel()
	v, _ := trial{slowest: verySlow, left: 11 * time.Second, outages: []outage{{0, 5 * time.Second, time.Minute, kill}}}.run()
	if err := v.Err(); err != nil {
		t.Fatal(err)
	}
	for _, who := range v.Voters {
		if result := who.Results[0]; result.State != voter.Saved && (who.RoundTrip != verySlow || result.State != voter.NotSaved) {
			t.Errorf("a voter at %v ended as %v: %v", who.RoundTrip, result.State, result.Err)
		}
	}
	if o := v.officeView(); o.strays > 0 || slices.ContainsFunc(o.batches, (*batch).split) {
		t.Error("a token came apart from its batch")
	}
}

// keptWaiting is a session whose first dial took long, as at a busy door.
type keptWaiting struct{ simulation.Session }

func (s keptWaiting) Start(now time.Duration) []voter.Effect {
	return s.Session.Start(now - 3500*time.Millisecond)
}

func TestAWaitAtTheDoorDoesNotPartAMemberFromItsBatch(t *testing.T) {
	t.Parallel()
	v, _ := trial{slowest: slowest, prepare: func(v *vote) {
		strikeEarly(outage{down: 8 * time.Second, strike: pause})(v)
		v.WrapSession = func(who *simulation.Voter, s simulation.Session) simulation.Session {
			if who.Place == trialSize-1 {
				return keptWaiting{s}
			}
			return s
		}
	}}.run()
	expectOneBatch(t, v)
}

// invitedSooner is a session whose invitation came before the others', as from a quicker door.
type invitedSooner struct{ simulation.Session }

func (s invitedSooner) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if kind, _ := protocol.Split(frame); kind == protocol.KindInvitation {
		now -= 500 * time.Millisecond
	}
	return s.Session.Frame(now, link, frame)
}

// Members give up a relay that has no news, and the news may come when only some have left.
func TestABatchStaysTogetherWhenItsOutcomeComesAsItLeaves(t *testing.T) {
	t.Parallel()
	late := []outage{{at: 100 * time.Millisecond, down: 9300 * time.Millisecond, strike: cutFromOffice}}
	for trip := 290 * time.Millisecond; trip < 350*time.Millisecond; trip += 20 * time.Millisecond { // which sets when they leave
		v, _ := trial{slowest: trip, outages: late, prepare: func(v *vote) {
			v.WrapSession = func(who *simulation.Voter, s simulation.Session) simulation.Session {
				if who.Place%8 == 1 {
					return invitedSooner{s}
				}
				return s
			}
		}}.run()
		expectOneBatch(t, v)
	}
}
