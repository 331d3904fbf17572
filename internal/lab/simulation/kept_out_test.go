package simulation_test

// This file has outages of the voters' network in which dials die, as behind a proxy that fails.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/office"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// deafen has voters hear nothing for a while, from now on.
func (e *evening) deafen(lasts time.Duration) {
	e.outages = append(e.outages, outage{from: e.Now(), to: e.Now() + lasts})
	e.cut++
	e.After(lasts, func() { e.cut-- })
}

// fillPoolBy has a floor of other residents lodge in the second before some time. The test fails unless a run follows.
func (e *evening) fillPoolBy(at time.Duration) {
	for _, p := range e.add(e.mixing.Floor, at-sec, at) {
		p.Lodge, p.RoundTrip = true, sec/50
	}
	expectARun(e.t, e.Simulation)
}

func (e *evening) expectNoBreach() {
	e.t.Helper()
	if breaches := e.play(); len(breaches) > 0 {
		e.t.Error(breaches)
	}
}

// Those who begin late in the outage get in at once. The others wait until their dials have run out.
func TestAShortOutageAtLastCallStrandsNobodyWhoseDialsDiedInIt(t *testing.T) {
	t.Parallel()
	for _, doors := range []int{0, 2} {
		for _, inLine := range []int{0, 2} {
			t.Run(fmt.Sprint(doors, " added doors, ", inLine, " in line"), func(t *testing.T) {
				t.Parallel()
				e := newEvening(t, 1, setting{Questions: 1, Day: 20 * sec, Overtime: 2 * time.Minute, Crowd: 70, Spread: 3 * sec, AddedDoors: doors})
				e.add(inLine, 10*sec, 11*sec)
				e.After(e.Day-3*sec, func() { e.deafen(2500*time.Millisecond + time.Duration(doors)*sec/4) })
				e.expectNoBreach()
			})
		}
	}
}

// No punctual voter has a dial left when it ends.
func TestLatecomersShowAnOutageOverLastCall(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 1, setting{Questions: 1, Day: 20 * sec, Overtime: 2 * time.Minute, Crowd: 45, Spread: sec, Ends: 2 * sec, Late: 60, AddedDoors: 2})
	e.After(e.Day-4*sec, func() { e.deafen(10 * sec) })
	e.expectNoBreach()
}

// They have been told to join again, so the leader has no connection of theirs to lose.
func TestAnOutageJustAfterAJamStrandsNobody(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 1, setting{Questions: 1, Day: 20 * sec, Overtime: 2 * time.Minute, AddedDoors: 2})
	people := e.add(45, e.Day-3*sec, e.Day-sec)
	e.fillPoolBy(e.Day - 3*sec)
	people[0].Offence = shuffle.WrongVector
	e.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return e.wrap(v, withoutNextOffers(session))
	}
	jammed := false
	for _, p := range people {
		watch := p.Watch
		p.Watch = func(v *simulation.Voter, progress voter.Progress) {
			if watch(v, progress); progress.Stage == voter.Voided && !jammed {
				jammed = true
				e.deafen(12 * sec)
			}
		}
	}
	if e.expectNoBreach(); !jammed {
		t.Error("there was no jam, and so no outage")
	}
}

// The punctual few need the latecomers for their floor, and the outage begins as those lodge.
func TestABatchOfLatecomersLeavesNoPunctualVoterBehind(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 1, setting{Questions: 1, Day: 20 * sec, Overtime: 2 * time.Minute})
	for _, p := range e.add(5, e.Day-9*sec, e.Day-8*sec) {
		p.RoundTrip = sec
	}
	late, cut := e.add(35, e.Day+2*sec, e.Day+2*sec+sec/100), false
	for _, p := range late {
		p.RoundTrip = sec / 50
	}
	watch := late[0].Watch
	late[0].Watch = func(v *simulation.Voter, progress voter.Progress) {
		if watch(v, progress); progress.Stage == voter.Lodging && !cut {
			cut = true
			e.After(sec/10, func() { e.deafen(4 * sec) })
		}
	}
	if e.expectNoBreach(); !cut {
		t.Error("there was no outage")
	}
}

// Those who have answered keep the floor only with their latecomers, but with those who were cut off they need none.
func TestTheLastRunWaitsPastTheClosingTimeForThoseWhoWereCutOff(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 1, setting{Questions: 1, Day: 20 * sec, Overtime: 2 * time.Minute})
	for i, p := range e.add(38, e.Day-9*sec, e.Day-8*sec) {
		if p.RoundTrip = sec / 50; i < 10 {
			p.RoundTrip = sec / 2
		}
	}
	for _, p := range e.add(5, e.Day+sec/10, e.Day+sec/9) {
		p.RoundTrip = sec / 50
	}
	e.fillPoolBy(e.Day - 9*sec)
	e.After(e.Day+sec/2, func() { e.deafen(10 * sec) })
	e.expectNoBreach()
}

// They come back like a rush, but nobody is behind them. The slow few are last.
func TestNoRunEmptiesTheLineWhileVotersAreOnTheirWayBack(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 1, setting{Questions: 1, Day: 100 * sec, Overtime: 2 * time.Minute})
	for _, p := range e.add(6, 17*sec, 18*sec) {
		p.RoundTrip = 3 * sec / 2
	}
	for _, p := range e.add(30, 18*sec, 22*sec) {
		p.RoundTrip = sec / 50
	}
	for _, p := range e.add(15, 23*sec, 29*sec) {
		p.RoundTrip = sec / 50
	}
	e.After(22*sec, func() { e.deafen(5 * sec / 2) })
	e.expectNoBreach()
}

func withoutNextOffers(session simulation.Session) simulation.Session {
	return edited{session, func(e *voter.Effect) {
		if kind, body := protocol.Split(e.Data); e.Action == voter.Send && kind == protocol.KindAnswer {
			e.Data = protocol.Answer{Body: must.Get(protocol.ParseAnswer(body)).Body}.Frame()
		}
	}}
}

// Nobody is in line, so the silence of the other offices is the only sign.
func TestNoOtherFaultHidesAnOutageOfTheUplink(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 6*sec, townCloses + 35*sec
	strike := func(s *simulation.Simulation, fault string, from, lasts time.Duration, machines ...*world.Machine) {
		for _, m := range machines {
			s.After(from, func() { s.After(lasts, outages[fault](m)) })
		}
	}
	for name, fault := range map[string]func(*simulation.Simulation){
		"the first to answer has just restarted": func(s *simulation.Simulation) {
			strike(s, "kill", mended-3*sec, 3*sec, s.Offices[parent][0])
			s.Drop = func(e world.Event) bool {
				return e.Machine.Office == parent && e.Machine.Replica > 0 && e.Message == host.KindPresence && s.Now() > mended && s.Now() < mended+2*sec
			}
		},
		"the office pauses in it":     func(s *simulation.Simulation) { strike(s, "pause", mended-20*sec, 4*sec, s.Offices[leaf]...) },
		"it is paused as that begins": func(s *simulation.Simulation) { strike(s, "pause", fails, 13*sec, s.Offices[leaf]...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			addHonest(s, 40, fails, townLastCall)
			cutVoters(s, fails, mended)
			cutUplink(s, fails, mended)
			fault(s)
			s.Pass(mended)
			expectSaved(t, s, s.Voters)
		})
	}
}

func newTownAmongTwo(t *testing.T) *simulation.Simulation { return newTownOf(t, 3, "N", "O") }

// cutApart cuts the links between two sets of machines for a while.
func cutApart(s *simulation.Simulation, these, those []*world.Machine, d time.Duration) {
	for _, near := range these {
		for _, far := range those {
			s.After(d, s.Cut(near, far))
			s.After(d, s.Cut(far, near))
		}
	}
}

// A town and its parent share the line that fails. Or the two other towns are down, and nobody is kept out.
func TestANeighbourBehindTheSameLineHidesNoOutage(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 6*sec, townCloses + 5*sec
	for _, cut := range []bool{true, false} {
		s := newTownAmongTwo(t)
		if cut {
			addHonest(s, 40, fails, townLastCall)
			cutVoters(s, fails, mended)
		}
		s.Pass(fails)
		if others := slices.Concat(s.Offices[2:]...); cut {
			cutApart(s, slices.Concat(s.Offices[:2]...), others, mended-fails)
		} else {
			for _, far := range others {
				s.After(mended-fails, far.Pause())
			}
		}
		s.Pass(mended - fails)
		if expectSaved(t, s, s.Voters); !cut && closedAfter(s, mended) > 2*sec {
			t.Errorf("the office closed %v after the others were back", closedAfter(s, mended))
		}
	}
}

func TestANeighbourThatIsBackFirstEndsNoOutage(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 6*sec, townCloses + 40*sec
	pause := func(s *simulation.Simulation, office int, after, d time.Duration) {
		for _, m := range s.Offices[office] {
			s.After(after, func() { s.After(d, m.Pause()) })
		}
	}
	for name, fault := range map[string]func(*simulation.Simulation){
		"the line comes back in two steps": func(s *simulation.Simulation) { cutApart(s, s.Offices[0], s.Offices[1], 5*sec) },
		"the parent stops":                 func(s *simulation.Simulation) { pause(s, 1, 8*sec, 4*sec) },
		"its leader changes":               func(s *simulation.Simulation) { s.After(6*sec, func() { s.After(4*sec, s.Leader(leaf).Pause()) }) },
		"the town pauses":                  func(s *simulation.Simulation) { pause(s, 0, sec, 3500*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTownAmongTwo(t)
			addHonest(s, 40, fails, townLastCall)
			cutVoters(s, fails, mended)
			s.Pass(fails)
			cutApart(s, slices.Concat(s.Offices[:2]...), slices.Concat(s.Offices[2:]...), mended-fails)
			fault(s)
			s.Pass(mended - fails)
			expectSaved(t, s, s.Voters)
		})
	}
}

// The new leader's calls fail at once, since the router says that it has no route.
func TestAnUplinkWithoutARouteIsNoHangingUp(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 6*sec, townCloses + 40*sec
	s := newTownAmongTwo(t)
	addHonest(s, 40, fails, townLastCall)
	cutVoters(s, fails, mended)
	s.Pass(fails)
	far := slices.Concat(s.Offices[2:]...)
	cutApart(s, slices.Concat(s.Offices[:2]...), far, mended-fails)
	s.Pass(6 * sec)
	s.After(4*sec, s.Leader(leaf).Pause())
	for ; s.Now() < mended; s.Pass(sec / 2) {
		for _, m := range s.Offices[leaf] {
			m.Turn(func() {
				for _, other := range far {
					m.Program().(*office.Node).NoRoute(other.ID)
					simulation.NodeOn(m).LinkDown(other.ID)
				}
			})
		}
	}
	expectSaved(t, s, s.Voters)
}

// The line is back for a moment, in which only one of the far offices answers.
func TestALineThatFlapsEndsNoOutage(t *testing.T) {
	t.Parallel()
	const fails, flap, mended = townLastCall - 6*sec, 800 * time.Millisecond, townCloses + 40*sec
	s := newTownAmongTwo(t)
	addHonest(s, 40, fails, townLastCall)
	cutVoters(s, fails, mended)
	s.Pass(fails)
	building := slices.Concat(s.Offices[:2]...)
	cutApart(s, building, s.Offices[2], 4*sec)
	cutApart(s, building, s.Offices[3], mended-fails)
	s.Pass(4*sec + flap)
	cutApart(s, building, s.Offices[2], mended-s.Now())
	s.Pass(mended - s.Now())
	expectSaved(t, s, s.Voters)
}

// The ways to the far offices fail one by one, and that of the voters with the last.
func TestALineThatFailsInStepsHidesNoOutage(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 2*sec, townCloses + 40*sec
	s := newTownAmongTwo(t)
	addHonest(s, 40, fails, townLastCall)
	cutVoters(s, fails, mended)
	for i, far := range s.Offices[2:] {
		s.Pass(fails - time.Duration(1-i)*7*sec - s.Now())
		cutApart(s, slices.Concat(s.Offices[:2]...), far, mended-s.Now())
	}
	s.Pass(mended - s.Now())
	expectSaved(t, s, s.Voters)
}

// The two other towns are killed until long after the close, and then the parent pauses. Their calls are refused, which no cut line does.
func TestOfficesThatHaveHungUpHoldNoTown(t *testing.T) {
	t.Parallel()
	for _, failover := range []bool{false, true} {
		s := newTownAmongTwo(t)
		s.Pass(townLastCall - 9*sec)
		for _, far := range slices.Concat(s.Offices[2:]...) {
			s.After(townCloses+40*sec-s.Now(), outages["kill"](far))
		}
		leaveOutEverywhere(t, s, 2, 3)
		s.Pass(4 * sec)
		for _, m := range s.Offices[parent] {
			s.After(5*sec, m.Pause())
		}
		if s.Pass(5 * sec); failover {
			s.After(4*sec, s.Leader(leaf).Pause())
		}
		s.Pass(90 * sec)
		if finishVote(t, s); closedAfter(s, townCloses) >= 40*sec {
			t.Errorf("the office closed %v late", closedAfter(s, townCloses))
		}
	}
}

func TestAShortLastCallHidesNoOutageOfTheUplink(t *testing.T) {
	t.Parallel()
	const fails, mended = townCloses - 2700*time.Millisecond, townCloses + 5*sec
	mixing := townMixing
	mixing.LastCall = sec
	s := townMixedBy(t, 1, 200, mixing, hours{0, townCloses})
	addHonest(s, 40, fails, townCloses-sec)
	cutVoters(s, fails, mended)
	s.Pass(fails)
	cutApart(s, s.Offices[0], s.Offices[1], mended-fails)
	s.Pass(mended - fails)
	expectSaved(t, s, s.Voters)
}
