package simulation_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

const slowLine = 1500 * time.Millisecond

func TestSlowVoterIsServedAtLastCall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		others             int
		from, until        time.Duration // the others come evenly between these
		arrives, roundTrip time.Duration
	}{
		"in a short line":                     {34, 0, 12 * time.Second, time.Second, slowLine},
		"in a steady stream":                  {95, 0, townLastCall, 3 * time.Second, slowLine},
		"ahead of a late crowd":               {80, 14 * time.Second, townLastCall, 15 * time.Second, slowLine},
		"among the last, a little quicker":    {40, 0, townLastCall, 14 * time.Second, 1300 * time.Millisecond},
		"among the last, asking just in time": {40, 0, townLastCall, townLastCall - 8*time.Second, slowLine},
		"among the last of a busy office":     {330, 0, townLastCall, townLastCall - 8*time.Second, slowLine},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, c.others+20, townCloses)
			addHonest(s, c.others, c.from, c.until)
			arriving(s, c.arrives, c.roundTrip)
			expectSaved(t, s, s.Voters)
		})
	}
}

// A dawdler answers some kinds of frame late.
type dawdler struct {
	simulation.Session
	after []protocol.Kind
	wait  time.Duration
	held  []voter.Effect
	due   time.Duration
}

func (d *dawdler) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	effects := d.Session.Frame(now, link, frame)
	if d.held == nil {
		if kind, _ := protocol.Split(frame); !slices.Contains(d.after, kind) {
			return effects
		}
		d.due = now + d.wait
	}
	d.held = append(d.held, effects...)
	return []voter.Effect{{Action: voter.SetTimer, At: d.due}}
}

func (d *dawdler) Timer(now time.Duration) []voter.Effect {
	held := d.held
	d.held = nil
	return append(held, d.Session.Timer(now)...)
}

func TestCheatsCannotRunOutTheClock(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		offence            shuffle.Offence
		cheats             int
		roundTrip, dawdles time.Duration
	}{
		"four false vectors in turn":      {shuffle.WrongVector, 4, 100 * ms, 0},
		"three false commitments in turn": {shuffle.WrongCommitment, 3, 100 * ms, 0},
		"two spoilt deposits in turn":     {cheat.SpoiltDeposit, 2, 100 * ms, 0},
		"three spoilt deposits in turn":   {cheat.SpoiltDeposit, 3, 100 * ms, 0},
		"a dawdler":                       {shuffle.WrongVector, 1, 100 * ms, 900 * ms},
		"a longer dawdler":                {shuffle.WrongVector, 1, 100 * ms, 1600 * ms},
		"a spoilt deposit on a slow line": {cheat.SpoiltDeposit, 1, 1200 * ms, 400 * ms},
		"a dawdling jammer on the same":   {shuffle.WrongVector, 1, 800 * ms, 1700 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBusyTown(t, 1, 200, townCloses)
			voters := addLastCrowd(s)
			keepCrowdComing(s, townLastCall-6*time.Second, townLastCall-3*time.Second)
			for range c.cheats {
				arriving(s, townLastCall-6*time.Second, c.roundTrip).Offence = c.offence
			}
			takeTurns(s, s.Voters[len(voters):], c.dawdles)
			expectSaved(t, s, voters)
		})
	}
}

// takeTurns has each cheat play fair until as many runs have gone as cheats
// stand before it.
func takeTurns(s *simulation.Simulation, cheats []*simulation.Voter, dawdle time.Duration) {
	for turn, v := range cheats {
		v.FairRuns = turn
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if dawdle > 0 && v.Offence != 0 {
			return &dawdler{Session: session, after: []protocol.Kind{protocol.KindInvitation}, wait: dawdle}
		}
		return session
	}
}

// Under overload everybody's answer is late, and a rerun would only add to it.
func TestLateAnswersAfterLastCallVoidNoRun(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	keepCrowdComing(s, townLastCall-6*time.Second, townLastCall-3*time.Second)
	for _, v := range voters {
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Voided {
				t.Error("a run was void")
			}
		}
	}
	dropout := arriving(s, townLastCall-6*time.Second, 20*time.Millisecond)
	dropout.Returns, dropout.Watch = 15*time.Second, func(v *simulation.Voter, p voter.Progress) {
		switch p.Stage {
		case voter.Mixing:
			t.Error("the dropout answered")
		case voter.Invited:
			v.Vanish()
		}
	}
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return &dawdler{Session: session, after: []protocol.Kind{protocol.KindInvitation}, wait: 1200 * time.Millisecond}
	}
	expectSaved(t, s, voters)
}

// A voter who may have answered must hear how that run ended before it joins again.
func TestDropoutWhoIsBackByLastCallIsServed(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 1000, townCloses)
	dropout := arriving(s, time.Second, 200*time.Millisecond)
	addHonest(s, 70, 0, 10*time.Second)
	addHonest(s, 50, 15*time.Second, townLastCall-time.Second)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v == dropout && v.Wallet == nil {
			return answerless(session)
		}
		return session
	}
	dropout.Watch = func(v *simulation.Voter, p voter.Progress) {
		if v.Returns = townLastCall - s.Now(); p.Stage == voter.Mixing && v.Returns > 0 {
			v.Vanish()
		}
	}
	expectSaved(t, s, s.Voters)
}

// answerless is a session whose first answer never leaves the device.
func answerless(session simulation.Session) simulation.Session {
	lost := false
	return edited{session, func(e *voter.Effect) {
		if e.Action == voter.Send && e.Data[0] == byte(protocol.KindAnswer) && !lost {
			e.Action, lost = 0, true
		}
	}}
}

func TestAVoterWhoIsCutFromTheLastRunIsServed(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	arriving(s, townLastCall+2*time.Second, 20*time.Millisecond)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v == voters[0] {
			return &dawdler{Session: session, after: []protocol.Kind{protocol.KindInvitation}, wait: 3 * time.Second}
		}
		return session
	}
	expectSaved(t, s, s.Voters)
}

func TestClosedReferendumIsRefusedWhateverElseIsOn(t *testing.T) {
	t.Parallel()
	for name, opens := range map[string]time.Duration{"another is open": 0, "another is yet to open": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			at := federationtest.Opens.Add
			s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
				Seed: 1, Replicas: 3, Mixing: townMixing,
				Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 41}, {ID: "P"}},
				Referenda: []federation.DraftReferendum{
					{ID: "a", Question: "First?", Opens: at(0), Closes: at(10 * time.Second)},
					{ID: "b", Question: "Second?", Opens: at(opens), Closes: at(50 * time.Second)},
				},
			})})
			voters := addHonest(s, 41, 11*time.Second, 12*time.Second)
			delete(voters[0].Choices, 1)
			if err := s.Finish(patience); err != nil {
				t.Fatal(err)
			}
			for _, v := range voters {
				expectRefusal(t, v, 0, protocol.Closed)
			}
			if got := saved(s); got != len(voters)-1 {
				t.Errorf("%d ballots were saved in the second referendum", got)
			}
		})
	}
}

// An ending is what became of some offices' voters around last call.
type ending struct {
	voters   int
	unserved int             // who came, or came back, by last call
	gaveUp   int             // dropouts who came back later, and found no batch
	service  []time.Duration // in the last runs, as a rehearsal reports it
}

// play runs the last seconds of an office of the given rate, with 2% dropout.
func (e *ending) play(b *testing.B, seed uint64, rate float64) {
	const lastCall = 45 * time.Second
	s := newTown(b, seed, int(rate*120), lastCall+townMixing.LastCall)
	came, could := map[*simulation.Voter]time.Duration{}, map[shuffle.RunID]time.Duration{}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		came[v] = s.Now()
		return session
	}
	gap := func() time.Duration { return time.Duration(s.Rand.ExpFloat64() / rate * float64(time.Second)) }
	for at := gap(); at < lastCall; at += gap() {
		v := arriving(s, at, time.Duration(20*math.Pow(10, s.Rand.Float64())*float64(time.Millisecond)))
		v.Dropout, v.Returns = 0.02, s.Between(2*time.Second, 10*time.Second)
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Invited && s.Now() > lastCall {
				could[p.Run] = max(could[p.Run], came[v], lastCall)
			} else if p.Stage == voter.Receipted && could[p.Run] > 0 && came[v] == at {
				e.service = append(e.service, s.Now()-could[p.Run])
			}
		}
	}
	if err := s.Finish(patience); err != nil {
		b.Fatal(err)
	}
	for _, v := range s.Voters {
		switch e.voters++; {
		case v.Results[0].State == voter.Saved:
		case came[v] <= lastCall:
			e.unserved++
		default:
			e.gaveUp++
		}
	}
}

// BenchmarkLastCall reports who is left out at last call, and how long the final
// batches take in virtual time. Each iteration is one office.
func BenchmarkLastCall(b *testing.B) {
	var e ending
	for seed := range uint64(b.N) {
		e.play(b, seed, []float64{2, 4, 7, 12, 25}[seed%5])
	}
	slices.Sort(e.service)
	b.ReportMetric(float64(e.voters), "voters")
	b.ReportMetric(float64(e.unserved), "unserved")
	b.ReportMetric(float64(e.gaveUp), "dropped-out")
	b.ReportMetric(e.service[len(e.service)/2].Seconds(), "final-p50-s")
	b.ReportMetric(e.service[len(e.service)*3/4].Seconds(), "final-p75-s")
}

// Where voters are known to vanish, a last run waits for a silent member only as long as for
// a lost packet. Elsewhere it waits a few seconds, since that member is more likely on its way.
func TestSilenceDoesNotHoldUpTheLastRun(t *testing.T) {
	t.Parallel()
	for earlier, most := range map[int]time.Duration{100: time.Second, 0: 2500 * time.Millisecond} {
		for _, oneLeaves := range []bool{false, true} {
			s := newBusyTown(t, 1, 1000, 14*time.Second)
			voters := slices.Clone(addHonest(s, 40, 4*time.Second, 5*time.Second))
			addHonest(s, earlier, time.Second, 1200*time.Millisecond)
			var invited, mixed time.Duration
			s.Tap(func(e world.Event) {
				if sent(protocol.TopicMix)(e) {
					mixed = s.Now()
				}
			})
			for i, v := range s.Voters {
				v.Silent, v.Returns = i != 1, time.Hour
				v.Watch = func(v *simulation.Voter, p voter.Progress) {
					if p.Stage == voter.Invited && (i == 0 || i == 1 && oneLeaves || i == len(voters)) {
						invited = s.Now()
						v.Vanish()
					}
				}
			}
			if s.Run(13 * time.Second); saved(s) < earlier+37 || mixed-invited >= most {
				t.Errorf("after %d, one leaves: %v; invited at %v and mixed at %v; %d are saved", earlier, oneLeaves, invited, mixed, saved(s))
			}
		}
	}
}

func TestARunAtTheFloorLosesNoLateMemberThoughOthersHaveLeft(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, 14*time.Second)
	voters := addHonest(s, townMixing.Floor, time.Second, 2*time.Second)
	for range 10 {
		vanishesWhenInvited(arriving(s, time.Second, 20*time.Millisecond))
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v == voters[0] {
			return &dawdler{Session: session, after: []protocol.Kind{protocol.KindInvitation}, wait: time.Second}
		}
		return session
	}
	if s.Run(30 * time.Second); s.Seal(leaf, 0) == nil || saved(s) != len(voters) {
		t.Errorf("%d have voted, or there is no seal", saved(s))
	}
}

func TestARushIsSpreadOverTheRelaysDuringARerun(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 5000, 5*time.Minute)
	jammed := addHonest(s, 100, time.Second, 2*time.Second)
	for _, v := range jammed {
		v.RoundTrip = 450 * time.Millisecond
	}
	voided := false
	jammed[0].Offence, jammed[1].Watch = shuffle.WrongVector, func(_ *simulation.Voter, p voter.Progress) { voided = voided || p.Stage == voter.Voided }
	s.RunUntil(time.Minute, func() bool { return voided })
	for _, v := range addHonest(s, 1100, 400*time.Millisecond, 500*time.Millisecond) {
		v.RoundTrip = 50 * time.Millisecond
	}
	runs, begun := map[int]int{}, map[sig.ExchangeKey]bool{}
	s.Tap(func(e world.Event) {
		if kind, body := protocol.Split(e.Body); e.Kind == world.FrameOut && kind == protocol.KindInvitation {
			if key := must.Get(shuffle.InvitationHeader(body)).Key; !begun[key.Mix] {
				begun[key.Mix] = true
				runs[key.By.Relay]++
			}
		}
	})
	s.Run(time.Second)
	if counts := slices.Sorted(maps.Values(runs)); len(counts) < 2 || counts[len(counts)-1] > 6 {
		t.Errorf("the relays had %v runs", counts)
	}
}
