package simulation_test

// This file plays closes in which machines keep standing still, as on a host that is far short of processors.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// A pauser is a server's machine or a voter's device.
type pauser interface{ Pause() (resume func()) }

func TestRandomStallsAtAClose(t *testing.T) {
	t.Parallel()
	closeSeeds.Each(t, stallingClose)
}

func stallingClose(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 9))
	who := oneOf(r, "all-together", "all-together", "servers-together", "voters-alone", "all-apart")
	e := newEvening(t, seed, setting{
		Faults: []string{who}, Village: true, Questions: 1, Day: 20 * sec, Overtime: 150 * sec, Crowd: 40, Spread: oneOf(r, 3*sec, 10*sec), Late: 15,
	})
	devices, from, to := new(world.Device), e.Day-4*sec, e.closes(0)+10*sec
	e.add(15, e.closes(0), to)
	e.After(0, func() { e.putOn(devices) })

	var servers []pauser
	for _, m := range slices.Concat(e.Offices...) {
		servers = append(servers, m)
	}
	longest := oneOf(r, 2*sec, 7*sec, 12*sec)
	var away []outage // when the voters stood still by themselves
	switch who {
	case "all-together":
		e.keepStalling(from, to, longest, append(servers, devices)...)
	case "servers-together":
		e.keepStalling(from, to, longest, servers...)
	case "voters-alone":
		away = e.keepStalling(from, to, longest, devices)
	case "all-apart":
		for _, p := range servers {
			e.keepStalling(from, to, longest, p)
		}
		away = e.keepStalling(from, to, longest, devices)
	}
	e.outages = append(e.outages, outage{from: from, to: to + longest})
	breaches := e.play()
	breaches = slices.DeleteFunc(breaches, func(breach string) bool {
		// Those who are unserved for that reason must still be listed, or leave notices.
		return strings.HasPrefix(breach, "q0:unserved=") && wereAwayAtTheClose(e, away)
	})
	if len(breaches) > 0 {
		t.Errorf("CLOSE seed=%d breaches=%v %s for up to %v", seed, breaches, who, longest)
	}
}

// wereAwayAtTheClose reports whether the voters stood still for most of the last seconds before their office closed.
// No office can tell such a voter from one who has left, or has never come.
func wereAwayAtTheClose(e *evening, away []outage) bool {
	const last = 5 * sec
	closed, still := e.Seal(leaf, 0).Closed.Sub(federationtest.Opens), time.Duration(0)
	for _, o := range away {
		still += max(min(o.to, closed)-max(o.from, closed-last), 0)
	}
	return still > last*3/4
}

// putOn gives all voters one device. A voter who comes while that stands still begins only when it runs.
func (e *evening) putOn(device *world.Device) {
	for _, p := range e.people {
		p.Device = device
	}
	e.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v.Wallet == nil {
			v.Arrives = e.Now()
		}
		return session
	}
}

// keepStalling has some machines stand still together again and again, between two times.
func (e *evening) keepStalling(from, to, longest time.Duration, machines ...pauser) (stalls []outage) {
	for at := from + e.Between(0, 4*sec); at < to; at += e.Between(sec/50, oneOf(e.Rand, sec/5, sec/2, 2*sec)) {
		lasts := e.Between(sec/5, longest)
		e.After(at, func() {
			e.tell("%d stand still for %v", len(machines), lasts)
			for _, m := range machines {
				e.After(lasts, m.Pause())
			}
		})
		stalls = append(stalls, outage{from: at, to: at + lasts})
		at += lasts
	}
	return stalls
}

func TestNoStallMakesALatecomerPunctual(t *testing.T) {
	t.Parallel()
	const roundTrip = sec / 10
	for name, c := range map[string]struct {
		lasts      time.Duration
		withOffice bool
	}{"of its device": {7 * sec, false}, "of its device and its office": {5 * sec, true}, "a long one of both": {10 * sec, true}} {
		for step := range 5 { // of its dial, its handshakes and its two joins
			t.Run(fmt.Sprint(name, " at step ", step), func(t *testing.T) {
				s, late := latecomerInOvertime(t, roundTrip)
				late.Device = new(world.Device)
				s.After(late.Arrives+roundTrip*time.Duration(step)+roundTrip*3/4, func() {
					s.After(c.lasts, late.Device.Pause())
					if c.withOffice {
						each(s.Offices[leaf], func(m *world.Machine) { s.After(c.lasts, m.Pause()) })
					}
				})
				expectLatecomer(t, s, late)
			})
		}
	}
}

// She begins soon after last call, and her stall is no longer than the round trip of a slow line. She leaves with her
// ticket, and is back after the closing time, while the office waits for another voter.
func TestAShortStallGivesALatecomerNoPunctualTicket(t *testing.T) {
	t.Parallel()
	const roundTrip = sec / 10
	for _, lasts := range []time.Duration{1600 * time.Millisecond, 2800 * time.Millisecond} {
		for step := 1; step <= 2; step++ { // before each of its two joins
			t.Run(fmt.Sprint(lasts, " at step ", step), func(t *testing.T) {
				s := townMixedBy(t, 1, 200, villageMixing, hours{0, townCloses})
				s.FillPool(leaf, 0, sec)
				other := arriving(s, townLastCall-sec, roundTrip)
				late := arriving(s, townLastCall+lasts*3/2/time.Duration(step)-roundTrip, roundTrip)
				late.Device, late.Silent = new(world.Device), false
				leaveWithTicket(s, late, townCloses+2*sec)
				s.After(late.Arrives+roundTrip*time.Duration(step)+roundTrip*3/4, func() { s.After(lasts, late.Device.Pause()) })
				s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
					if v == other {
						return withoutLodgements(s, session, 0, townCloses+3*sec)
					}
					return withoutLodgements(s, session, 0, townCloses)
				}
				expectSaved(t, s, []*simulation.Voter{other})
				expectNoneSaved(t, []*simulation.Voter{late})
			})
		}
	}
}

// She began just before last call, and her door has her join just before the closing time. It must ask for another.
func TestBeingDatedAgainCostsASlowVoterNoVote(t *testing.T) {
	t.Parallel()
	s := townMixedBy(t, 1, 200, villageMixing, hours{0, townCloses})
	s.FillPool(leaf, 0, sec)
	arriving(s, townCloses-slowLine*5/2-sec/2, slowLine)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return edited{session, func(effect *voter.Effect) {
			if kind, body := protocol.Split(effect.Data); kind == protocol.KindJoin && effect.Action != voter.Save {
				join := must.Get(protocol.ParseJoin(body))
				join.Waited += v.Arrives - townLastCall + sec/2
				effect.Data = join.Frame()
			}
		}}
	}
	expectSaved(t, s, s.Voters)
}

// A client asks its run to allow for four times what it took to save its wallet.
func TestADiskThatStallsMakesNoLatecomerPunctual(t *testing.T) {
	t.Parallel()
	s, late := latecomerInOvertime(t, sec/10)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return edited{session, func(effect *voter.Effect) {
			if kind, body := protocol.Split(effect.Data); v == late && kind == protocol.KindJoin && effect.Action != voter.Save {
				join := must.Get(protocol.ParseJoin(body))
				join.Work = 10 * sec
				effect.Data = join.Frame()
			}
		}}
	}
	expectLatecomer(t, s, late)
}

// latecomerInOvertime has a voter begin just after the closing time, at an office that is still making up for a restart.
func latecomerInOvertime(t *testing.T, roundTrip time.Duration) (*simulation.Simulation, *simulation.Voter) {
	s := newTown(t, 1, 200, townCloses)
	addHonest(s, townMixing.Floor, sec, 2*sec)
	s.After(townLastCall-2*sec, func() {
		each(s.Offices[leaf], func(m *world.Machine) { s.After(6*sec, outages["kill"](m)) })
	})
	return s, arriving(s, townCloses+sec/2, roundTrip)
}

func expectLatecomer(t *testing.T, s *simulation.Simulation, late *simulation.Voter) {
	t.Helper()
	finishVote(t, s)
	expectRefusal(t, late, 0, protocol.Closed)
	expectSeal(t, s, 0, townMixing.Floor, 0)
}

// Her line is so congested that its delay is more than a door gives anybody the benefit of.
func TestAVoterWhomNoDoorCanDateLeavesANotice(t *testing.T) {
	t.Parallel()
	mixing := townMixing
	mixing.LastCall = 2 * sec
	s := townMixedBy(t, 1, 200, mixing, hours{0, townLastCall + mixing.LastCall})
	v := arriving(s, townLastCall-sec/10, 4*sec)
	s.Pass(time.Minute)
	expectAccountedFor(t, s, s.Voters)
	expectRefusal(t, v, 0, protocol.Unheard)
}

// All towns begin to mix at the closing time, and a machine that is short of processors then stands still. A town that
// is open only for a voter who has just come back owes that time to her alone. If she stays away, she gets a whole way back.
func TestAStallBehindShutDoorsIsMadeUpOnlyToThoseWhoWereServed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ away, closedBy time.Duration }{
		"she stays": {0, 5 * sec}, "she is back later": {18 * sec, 22 * sec},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			s.FillPool(leaf, 0, sec)
			last := arriving(s, townLastCall-3*sec, 300*time.Millisecond)
			leaveWithTicket(s, last, townCloses-950*time.Millisecond)
			editLodgements(s, func(e *voter.Effect) {
				if s.Now() < townCloses+50*time.Millisecond {
					e.Action = 0
				}
			}, last)
			if passUntil(s, townCloses+50*time.Millisecond); last.Done || s.Seal(leaf, 0) != nil {
				t.Fatal("the town does not wait for her")
			}
			each(s.Offices[leaf], func(m *world.Machine) {
				m.Turn(func() {}) // a leader dates a stall by its last turn, which must lie behind the closing time
				s.After(sec, m.Pause())
			})
			if c.away != 0 {
				last.Returns = c.away
				last.Vanish()
			}
			expectSaved(t, s, s.Voters)
			expectClosedBy(t, s, 0, townCloses+c.closedBy)
			if seal := s.Seal(leaf, 0); !slices.ContainsFunc(seal.Evening.Interruptions, func(i record.Interruption) bool {
				return i.To.Sub(federationtest.Opens) > townCloses
			}) {
				t.Errorf("the seal lists only %v", seal.Evening)
			}
		})
	}
}

// A server has a new key, so the doors are still open for her after the closing time. The office stands still as she dials.
func TestAStallCountsWhileTheDoorsStillExpectASlowVoter(t *testing.T) {
	t.Parallel()
	const learning = 12 * sec
	for _, lasts := range []time.Duration{sec, 3 * sec, 6 * sec, 12 * sec} {
		t.Run(lasts.String(), func(t *testing.T) {
			t.Parallel()
			v := newAmendedTown(t, townMixing.Overtime)
			v.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
				return afterSearching(session, learning)
			}
			arriving(v.Simulation, townLastCall-sec/10+learning, slowLine)
			v.After(townLastCall+learning, func() {
				each(v.Offices[leaf], func(m *world.Machine) { v.After(lasts, m.Pause()) })
				v.After(lasts, v.CutVoters())
			})
			expectSaved(t, v.Simulation, v.Voters)
		})
	}
}
