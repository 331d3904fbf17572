package simulation_test

// This file has voters who must get past dead replicas before the close.

import (
	"fmt"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/voter"
)

func newTownOf(t *testing.T, replicas int, neighbours ...string) *simulation.Simulation {
	spec := federationtest.Spec{
		Seed: 1, Replicas: replicas, Mixing: townMixing, Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0)},
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 200}, {ID: "P"}},
	}
	for _, id := range neighbours {
		spec.Offices = append(spec.Offices, federationtest.Office{ID: id, Parent: "P", Voters: 40})
	}
	return newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
}

func TestASlowVoterWhoTriesDeadReplicasFirstIsServed(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for name, fault := range map[string]func(*world.Machine){"killed": (*world.Machine).Kill, "off": (*world.Machine).CutPower} {
			t.Run(fmt.Sprint(replicas/2, " ", name), func(t *testing.T) {
				s := newTownOf(t, replicas)
				addLastCrowd(s)
				arriving(s, townLastCall-100*time.Millisecond, slowLine)
				s.Pass(sec)
				each(s.Offices[leaf][:replicas/2], fault)
				expectSaved(t, s, s.Voters)
			})
		}
	}
}

// The office is well, and cannot know that this voter's packets to replica 0 are lost.
func TestASlowVoterWhoCannotReachTheFirstReplicaIsServed(t *testing.T) {
	t.Parallel()
	s := newTownOf(t, 3)
	addLastCrowd(s)
	slow := arriving(s, townLastCall-100*time.Millisecond, slowLine)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		lost := map[voter.Link]bool{}
		return edited{session, func(e *voter.Effect) {
			if v == slow && e.Action == voter.Dial && e.To.Replica == 0 || e.Action == voter.Close && lost[e.Link] {
				e.Action, lost[e.Link] = 0, true
			}
		}}
	}
	expectSaved(t, s, s.Voters)
}

// This voter joins at both leaders, and keeps the old one, which answers first and then refuses her.
func TestASlowVoterWhomACutOffLeaderHoldsIsServed(t *testing.T) {
	t.Parallel()
	s := newTownOf(t, 3)
	town := s.Offices[leaf]
	for _, v := range addHonest(s, 40, townLastCall-9*sec, townLastCall-8*sec) {
		v.RoundTrip = sec / 100
	}
	fetchesKeys(s, arriving(s, townLastCall-400*time.Millisecond, slowLine))
	s.After(townLastCall-2*sec, func() {
		for _, peer := range town[1:] {
			s.After(20*sec, s.Cut(town[0], peer))
			s.After(20*sec, s.Cut(peer, town[0]))
		}
	})
	expectSaved(t, s, s.Voters)
}

// Replica 1 of five has long been off. Replica 0 has the line, and goes off when all but two have answered.
func TestAMemberWhoseDoorDiesIsServedPastAnotherDeadOne(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{sec / 4, sec / 3, sec / 2, 2 * sec / 3, sec} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := newTownOf(t, 5, "N", "O") // whose keepers let a replica restart while another is off
			fillPoolFirst(t, s)
			town := s.Offices[leaf]
			for _, v := range addHonest(s, 38, 10*sec, 12*sec) {
				v.RoundTrip = sec / 100
			}
			far, off := arriving(s, 10*sec, roundTrip), false
			arriving(s, 10*sec, roundTrip)
			far.Watch = func(_ *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Invited && !off {
					off = true
					s.After(0, town[0].CutPower)
				}
			}
			s.Pass(sec)
			town[1].CutPower()
			s.After(3*sec, outages["kill"](town[0]))
			expectSaved(t, s, s.Voters)
		})
	}
}

// With one keeper office, a replica that restarts waits for the peer that is off. The other three serve meanwhile.
func TestAReplicaThatWaitsForItsPeerCostsNoVote(t *testing.T) {
	t.Parallel()
	s := newTownOf(t, 5)
	fillPoolFirst(t, s)
	town, voters := s.Offices[leaf], addHonest(s, 40, 10*sec, 12*sec)
	s.Pass(sec)
	town[1].CutPower()
	s.After(3*sec, outages["kill"](town[0]))
	if voteAll(t, s, voters, townCloses); simulation.NodeOn(town[0]).Replica().Ready {
		t.Error("replica 0 trusts its disk on the word of one keeper office")
	}
	town[1].Start()
	expectSaved(t, s, voters)
}

// The door goes on beating, so its voters notice nothing. It has answered all that the leader asked about last call.
func TestMembersWhoseDoorIsCutOffInTheLastRunAreServed(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{sec / 10, sec / 5, sec / 4, sec / 2} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := newTownOf(t, 3)
			fillPoolFirst(t, s)
			town, invitations := s.Offices[leaf], 0
			far := arriving(s, townLastCall-6*sec, roundTrip)
			arriving(s, townLastCall-6*sec, roundTrip)
			for _, v := range addHonest(s, 38, townLastCall-9*sec, townLastCall-8*sec) {
				v.RoundTrip = sec / 100
			}
			arriving(s, townLastCall-sec/2, 1300*time.Millisecond)
			s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
				if v.Number <= far.Number+1 {
					return sideDoor(session, 1)
				}
				return session
			}
			s.Voters[2].Watch = func(_ *simulation.Voter, p voter.Progress) {
				if p.Stage != voter.Invited {
					return
				}
				if invitations++; invitations == 1 {
					for _, peer := range []*world.Machine{town[0], town[2]} {
						s.After(20*sec, s.Cut(town[1], peer))
						s.After(20*sec, s.Cut(peer, town[1]))
					}
				}
			}
			if expectSaved(t, s, s.Voters); invitations == 0 {
				t.Error("the door was not cut off")
			}
		})
	}
}
