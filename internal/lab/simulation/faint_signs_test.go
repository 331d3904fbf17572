package simulation_test

// This file has outages of the voters' network that leave only a faint sign. Under every plan the seal must have a mark, and the close be on time.

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

const faintFails = townLastCall - 4*sec

// A schedule is the version of a manifest, and how long after last call its questions close.
type schedule struct {
	version  int
	lastCall time.Duration
}

var schedules = []schedule{
	{federation.Version, defaultLastCall}, {federation.Version, townCloses - townLastCall}, {federation.LineageVersion - 1, defaultLastCall},
}

// town returns one with a full pool, whose last call is at some time.
func (c schedule) town(t *testing.T, lastCall time.Duration) *simulation.Simulation {
	mixing := townMixing
	mixing.LastCall = c.lastCall
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Seed: 1, Version: c.version, Replicas: 3, Mixing: mixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 400}, {ID: "P"}},
		Referenda: []federation.DraftReferendum{hours{0, lastCall + c.lastCall}.referendum(0)},
	})})
	s.FillPool(leaf, 0, sec)
	return s
}

// quietTown has the default times and a full pool, so that each further voter is asked to lodge at once.
// Its last voters come just before faintFails.
func quietTown(t *testing.T, inFlight int) (s *simulation.Simulation, last []*simulation.Voter) {
	s = schedules[0].town(t, townLastCall)
	return s, addLastVoters(s, inFlight)
}

func addLastVoters(s *simulation.Simulation, n int) (last []*simulation.Voter) {
	for range n {
		last = append(last, arriving(s, faintFails-180*time.Millisecond, 100*time.Millisecond))
	}
	return last
}

// dropOut has some voters leave for good when they are asked to lodge.
func dropOut(voters []*simulation.Voter) {
	for _, v := range voters {
		v.Silent, v.Watch = false, func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodging {
				v.Quit()
			}
		}
	}
}

// fallSilent has their lodgements go missing on connections that stay open, as behind a proxy that hangs.
func fallSilent(s *simulation.Simulation, voters []*simulation.Voter) {
	cuts := 0
	for _, v := range voters {
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodging {
				cuts = 1
			}
		}
	}
	s.After(s.Manifest.Referenda[0].Closes.Sub(s.Wall())+3*sec, func() { cuts = 0 })
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return newDeaf(session, &cuts)
	}
}

// cutUntilTheClose fails the voters' network from faintFails until just after the closing time.
func cutUntilTheClose(s *simulation.Simulation) {
	cutVoters(s, faintFails, s.Manifest.Referenda[0].Closes.Sub(s.Wall())+3*sec)
}

func expectMark(t *testing.T, s *simulation.Simulation, want bool) {
	t.Helper()
	closes := s.Manifest.Referenda[0].Closes.Sub(federationtest.Opens)
	s.Pass(closes + 3*sec - s.Now())
	finishVote(t, s)
	if expectClosedBy(t, s, 0, closes+2*sec); (s.Seal(leaf, 0).CutShort > 0) != want {
		t.Errorf("the seal is to have a mark: %v, and it lists %v", want, s.Seal(leaf, 0).Evening)
	}
}

func TestAFaintSignMarksTheSealIfNobodyIsHeardAfterIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		voters int
		sign   func(*simulation.Simulation, []*simulation.Voter)
	}{
		"one is cut off":  {1, func(s *simulation.Simulation, _ []*simulation.Voter) { cutUntilTheClose(s) }},
		"two hang up":     {2, func(_ *simulation.Simulation, last []*simulation.Voter) { dropOut(last) }},
		"two fall silent": {2, fallSilent},
	} {
		for _, times := range schedules {
			// The sign comes just before last call or long before it. The leader lives, or fails soon after it has noticed, or after last call.
			const early = 3 * time.Minute
			for _, at := range []struct{ lastCall, failover time.Duration }{
				{townLastCall, 0}, {townLastCall, townLastCall + time.Minute}, {early, 0}, {early, faintFails + 7*sec}, {early, early - 50*sec},
			} {
				t.Run(fmt.Sprint(name, " ", times, " ", at), func(t *testing.T) {
					t.Parallel()
					s := times.town(t, at.lastCall)
					if c.sign(s, addLastVoters(s, c.voters)); at.failover != 0 {
						failOver(s, at.failover)
					}
					expectMark(t, s, true)
				})
			}
		}
	}
}

// Long before last call the voters' network fails, and the leader or the whole office does before it has missed anybody.
func TestAFaintSignOutlivesALeaderThatHadYetToNoticeIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		voters, door int
		power        bool
	}{"two at its own door": {2, 0, false}, "one at another door": {1, 2, false}, "two in a power cut": {2, 0, true}} {
		for _, times := range schedules {
			for _, after := range []time.Duration{sec / 4, sec, 5 * sec / 2, 4 * sec} {
				t.Run(fmt.Sprint(name, " ", times, " ", after), func(t *testing.T) {
					t.Parallel()
					s := times.town(t, 3*time.Minute)
					useDoor(s, c.door)
					addLastVoters(s, c.voters)
					stops := s.Manifest.Referenda[0].Closes.Sub(s.Wall()) + s.Manifest.Mixing.Overtime
					if cutVoters(s, faintFails, stops+3*sec); c.power {
						for _, m := range s.Offices[leaf] {
							s.After(faintFails+after, m.CutPower)
							s.After(faintFails+after+5*sec, m.Start)
						}
					} else {
						failOver(s, faintFails+after)
					}
					s.Pass(stops + 3*sec)
					if finishVote(t, s); !s.Seal(leaf, 0).IsMarked() {
						t.Errorf("the seal has no mark, and lists %v", s.Seal(leaf, 0).Evening)
					}
				})
			}
		}
	}
}

// This is why one voter at the leader's own door cannot be among those above. A last dropout is no sign.
func TestALeaderThatDiesCannotSayWhetherItsLastVoterWasCutOff(t *testing.T) {
	t.Parallel()
	inputs := func(hangsUp bool) (all []string) {
		s, last := quietTown(t, 1)
		leader := s.Offices[leaf][0]
		s.Tap(func(e world.Event) {
			if e.Machine != leader.ID && (e.Kind == world.FrameIn || e.Kind == world.Disconnected || e.Kind == world.Sent) {
				all = append(all, fmt.Sprint(e.At, e.Kind, e.Machine, e.Peer, string(e.Body)))
			}
		})
		useDoor(s, 0)
		s.Pass(faintFails)
		if last[0].Silent = false; hangsUp {
			last[0].Quit()
		} else {
			s.CutVoters()
		}
		s.Pass(100 * time.Millisecond)
		leader.CutPower()
		s.Pass(defaultCloses)
		return all
	}
	if dropout := inputs(true); len(dropout) == 0 || !slices.Equal(dropout, inputs(false)) {
		t.Error("the other replicas can tell the two apart")
	}
}

func TestOneVoterWhoIsHeardEndsTheDoubtOfAFaintSign(t *testing.T) {
	t.Parallel()
	s, last := quietTown(t, 2)
	dropOut(last)
	arriving(s, townLastCall+5*time.Minute, 20*time.Millisecond)
	expectMark(t, s, false)
}

func TestALastDropoutIsNoSignOfAnOutage(t *testing.T) {
	t.Parallel()
	s, last := quietTown(t, 1)
	dropOut(last)
	expectMark(t, s, false)
}

// The network is back just before the closing time. The only one who gets in by then has waited for a second, or since before the lull.
func TestAnyWordOfALullMarksTheSeal(t *testing.T) {
	t.Parallel()
	for _, times := range schedules {
		closes := townLastCall + times.lastCall
		for _, waited := range []time.Duration{sec, closes - 10*sec} {
			s := times.town(t, townLastCall)
			addLastVoters(s, 1)
			first := arriving(s, closes-2*sec, 20*time.Millisecond)
			s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
				if v == first {
					return edited{session, func(e *voter.Effect) { // a latecomer joins twice
						if kind, body := protocol.Split(e.Data); kind == protocol.KindJoin && e.Action != voter.Save {
							join := must.Get(protocol.ParseJoin(body))
							join.Waited += waited
							e.Data = join.Frame()
						}
					}}
				}
				return session
			}
			expectMark(t, s, true)
		}
	}
}

// The office misses a dropout only some seconds after she has gone. The voter who got through meanwhile is its last news.
func TestAVoterWhoIsHeardBeforeADropoutIsMissedEndsTheDoubt(t *testing.T) {
	t.Parallel()
	t.Run("one is cut off", func(t *testing.T) {
		s, _ := quietTown(t, 1)
		cutVoters(s, faintFails, defaultCloses+3*sec, arriving(s, faintFails+2*sec, 20*time.Millisecond))
		expectMark(t, s, false)
	})
	t.Run("two fall silent", func(t *testing.T) {
		s, last := quietTown(t, 2)
		for _, v := range last {
			v.Silent, v.Returns = true, defaultCloses
			v.Watch = func(v *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Lodging && s.Now() < townLastCall {
					v.Vanish()
				}
			}
		}
		arriving(s, faintFails+sec, 20*time.Millisecond)
		s.Pass(defaultCloses)
		expectMark(t, s, false)
	})
}

// The log has no last voter, since she was heard over a minute before last call.
func TestAFailoverKeepsAFaintSignFromBeforeTheEvening(t *testing.T) {
	t.Parallel()
	const lastCall = 2 * time.Minute
	mixing := townMixing
	mixing.LastCall = defaultLastCall
	s := townMixedBy(t, 1, 400, mixing, hours{0, lastCall + defaultLastCall})
	s.FillPool(leaf, 0, sec)
	arriving(s, faintFails-180*time.Millisecond, 100*time.Millisecond)
	cutVoters(s, faintFails, lastCall+defaultLastCall+3*sec)
	failOver(s, lastCall+time.Minute)
	s.Pass(lastCall + defaultLastCall + 3*sec)
	if finishVote(t, s); s.Seal(leaf, 0).CutShort == 0 {
		t.Errorf("the seal has no mark, and lists %v", s.Seal(leaf, 0).Evening)
	}
}

// Five come each second, and a short patience has each lodge at once. So the outage cuts off only one, and it outlasts the closing time.
func TestABusyTownThatStopsDeadWaitsForItsVoters(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		t.Run(fmt.Sprint(failsOver), func(t *testing.T) {
			t.Parallel()
			mixing := townMixing
			mixing.LastCall, mixing.Patience = defaultLastCall, shortPatience
			s := townMixedBy(t, 1, 400, mixing, hours{0, defaultCloses})
			s.FillPool(leaf, 0, sec)
			for at := 3 * sec; at < townLastCall; at += sec / 5 {
				if at < faintFails-sec || at > faintFails {
					arriving(s, at, 20*time.Millisecond)
				}
			}
			arriving(s, faintFails-180*time.Millisecond, 100*time.Millisecond)
			cutVoters(s, faintFails, defaultCloses+time.Minute)
			if failsOver {
				failOver(s, townLastCall+time.Minute)
			}
			s.Pass(defaultCloses + time.Minute)
			expectSaved(t, s, s.Voters)
		})
	}
}

var lostDials = flag.Float64("lost-dials", 0, "the share of visits in TestCalmRushes whose first dial goes unanswered")

// The voters are those of scenarios/rush.json, with 8 s after last call. Their dropouts must cause neither a mark nor a late close.
func TestCalmRushes(t *testing.T) {
	t.Parallel()
	closeSeeds.Each(t, func(t *testing.T, seed uint64) {
		s, comers := calmRush(t, seed)
		if seal, late := s.Seal(leaf, 0), closedAfter(s, townCloses); seal.IsMarked() || late > 0 {
			t.Errorf("with %d voters the close is %v late, marked: %t, and lists %v", comers, late, seal.IsMarked(), seal.Evening.Since(federationtest.Opens))
		}
	})
}

// calmRush plays the last 15 s before last call, at one of several rates. One voter in fifty drops out, and comes back.
func calmRush(t *testing.T, seed uint64) (s *simulation.Simulation, comers int) {
	mixing := townMixing
	mixing.Overtime, mixing.Patience = 30*sec, shortPatience
	s, comers = townMixedBy(t, seed, 400, mixing, hours{0, townCloses}), []int{5, 15, 45, 150}[seed%4]
	s.FillPool(leaf, 0, sec)
	for _, v := range addHonest(s, comers, townLastCall-15*sec, townLastCall) {
		v.Dropout, v.Returns = 0.02, s.Between(2*sec, 10*sec)
	}
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		if *lostDials == 0 || !s.Chance(*lostDials) {
			return session
		}
		cuts := 1
		s.After(100*time.Millisecond, func() { cuts = 0 })
		return newDeaf(session, &cuts)
	}
	s.Pass(townCloses + mixing.Overtime + 3*sec)
	return s, comers
}

// The only voter who tells of each outage has had one dial go unanswered. The office closes on time, and must say that others may be outside.
func TestOneLostDialAfterALullMarksTheSeal(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3000973, 3001118, 21001349} {
		e := newEvening(t, seed, drawVillage(seed))
		if e.play(); !e.Seal(leaf, 0).IsMarked() {
			t.Errorf("the seal of village %d has no mark: %s", seed, e.sealed())
		}
	}
}
