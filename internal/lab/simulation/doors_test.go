package simulation_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/annex"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/sig"
)

const (
	cityLastCall = 6 * time.Second
	cityRoll     = 80
)

// newCity returns a town that has added doors.
func newCity(t testing.TB, seed uint64, doors int) *simulation.Simulation {
	return newSimulation(t, simulation.Config{Seed: seed, Federation: federationtest.New(federationtest.Spec{
		Seed: seed, Mixing: townMixing, Referenda: []federation.DraftReferendum{hours{0, cityLastCall + townMixing.LastCall}.referendum(0)},
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: cityRoll, Doors: doors}, {ID: "P"}},
	})})
}

func TestVotersSpreadOverAddedDoorsWhichDelayNoClose(t *testing.T) {
	t.Parallel()
	s, joins := newCity(t, 1, 5), map[int]int{}
	s.Tap(func(e world.Event) {
		if framed(world.FrameIn, protocol.KindJoin)(e) {
			joins[e.Machine.Replica]++
		}
	})
	voters := addHonest(s, 60, 2*time.Second, cityLastCall)
	if s.Pass(cityLastCall + 3*time.Second); saved(s) != len(voters) {
		t.Errorf("%d had receipts 3 s after last call", saved(s))
	}
	expectSaved(t, s, voters)
	if len(joins) != 5 || joins[0]+joins[1]+joins[2] > 0 {
		t.Errorf("the servers had these joins: %v", joins)
	}
}

func TestNoOutageOfAddedDoorsCostsAPunctualVoterTheVote(t *testing.T) {
	t.Parallel()
	victims := map[string]func(*simulation.Simulation) []*world.Machine{
		"a door":    func(s *simulation.Simulation) []*world.Machine { return s.Doors[leaf][:1] },
		"all doors": func(s *simulation.Simulation) []*world.Machine { return s.Doors[leaf] },
		"all doors and a replica": func(s *simulation.Simulation) []*world.Machine {
			return append(s.Offices[leaf][1:2:2], s.Doors[leaf]...)
		},
		"the leader":   func(s *simulation.Simulation) []*world.Machine { return s.Offices[leaf][:1] },
		"all replicas": func(s *simulation.Simulation) []*world.Machine { return s.Offices[leaf] },
	}
	for name, fault := range outages {
		for who, machines := range victims {
			t.Run(fmt.Sprint(name, " ", who), func(t *testing.T) {
				t.Parallel()
				for seed, at := range []time.Duration{-2 * time.Second, -100 * time.Millisecond, 700 * time.Millisecond} {
					s := newCity(t, uint64(seed), 3)
					voters := append(addHonest(s, 20, 2*time.Second, cityLastCall), addHonest(s, 20, cityLastCall-time.Second, cityLastCall)...)
					s.After(cityLastCall+at, func() {
						each(machines(s), func(m *world.Machine) { s.After(20*time.Second, fault(m)) })
					})
					s.Pass(cityLastCall + at + 20*time.Second) // the office then makes up for that time
					if who == "all replicas" {
						s.Pass(timing.Detour(timing.SlowLine)) // beyond the longest way back
					}
					expectSaved(t, s, voters)
					expectSeal(t, s, 0, len(voters), 0)
				}
			})
		}
	}
}

// A voter's word for when it began holds until the office has heard everyone.
func TestAFailingAddedDoorLetsNoLyingLatecomerIn(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*evening){
		"it stays down": func(e *evening) { e.Doors[leaf][0].Kill() },
		"it flaps":      (*evening).flap,
	} {
		for step := range 4 {
			e := newEvening(t, 1, setting{Questions: 2, Gap: 3 * sec, Day: 10 * sec, Overtime: time.Minute, Crowd: 45, Spread: 3 * sec, AddedDoors: 2})
			e.After(e.Day-time.Duration(step)*sec-sec/2, func() { fail(e) })
			for _, p := range e.add(40, e.closes(0)+sec+sec/10, e.closes(0)+2*sec) {
				p.lies = true
			}
			if breaches := e.play(); len(breaches) > 0 {
				t.Errorf("%s, step %d: %v", name, step, breaches)
			}
		}
	}
}

// Replica 2 is every voter's first door. Its link to the leader passes what Raft needs, and little else.
func TestADoorWithABadLinkKeepsNoVoter(t *testing.T) {
	t.Parallel()
	const breaksEvery = 2500 * time.Millisecond
	has := func(e world.Event, kind door.Kind) bool {
		_, notes, _ := door.ParseNotes(e.Body)
		return e.Message == host.KindDoor && slices.ContainsFunc(notes, func(n door.Note) bool { return n.Kind == kind })
	}
	for name, lost := range map[string]func(time.Duration, world.Event) bool{
		"only the first joins pass": func(now time.Duration, e world.Event) bool {
			return e.Machine.Replica == 2 && e.Message == host.KindDoor && now%breaksEvery > 100*time.Millisecond
		},
		"no answer passes": func(_ time.Duration, e world.Event) bool { return e.Machine.Replica == 2 && has(e, door.Answered) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newBusyTown(t, 1, 200, townCloses)
			useDoor(s, 2)
			voters := addHonest(s, 60, townLastCall-8*time.Second, townLastCall)
			s.Drop = func(e world.Event) bool { return e.Machine.Office == leaf && lost(s.Now(), e) }
			ends := [2]*world.Machine{s.Offices[leaf][0], s.Offices[leaf][2]}
			for at := 2 * breaksEvery; at < 2*townCloses; at += breaksEvery {
				for i, m := range ends {
					s.After(at, func() { m.Turn(func() { m.Program().LinkDown(ends[1-i].ID) }) })
				}
			}
			expectSaved(t, s, voters)
		})
	}
}

// enquire asks an added door where a credential stands.
func enquire(s *simulation.Simulation, credential sig.PublicKey) (ballots annex.Ballots, err error) {
	m, err := s.Doors[leaf][0], errors.New("there was no reply")
	m.Turn(func() {
		m.Program().(*annex.Annex).Enquire(credential, func(b annex.Ballots, e error) { ballots, err = b, e })
	})
	s.Pass(1500 * time.Millisecond)
	return ballots, err
}

func TestAnAddedDoorAnswersEnquiriesWhileAMajorityIsThere(t *testing.T) {
	t.Parallel()
	s := newCity(t, 1, 1)
	voter := addHonest(s, 40, time.Second, 2*time.Second)[0].Credential.Public()
	s.Pass(cityLastCall + 3*time.Second)
	s.Offices[leaf][1].Pause()
	for range 2 { // one of them goes to the follower that is paused
		if voted, err := enquire(s, voter); voted != (annex.Ballots{Voted: 1}) || err != nil {
			t.Errorf("a voter has voted in %v, %v", voted, err)
		}
	}
	if voted, err := enquire(s, new(s.Federation.Credentials[leaf][cityRoll-1].Key()).Public()); voted != (annex.Ballots{}) || err != nil {
		t.Errorf("one who stayed at home has voted in %v, %v", voted, err)
	}
	if _, err := enquire(s, sig.PublicKey{1}); !errors.Is(err, api.ErrNotFound) {
		t.Errorf("a stranger got %v", err)
	}
	s.Offices[leaf][2].Kill()
	s.Pass(time.Second)
	if _, err := enquire(s, voter); !errors.Is(err, api.ErrNotReady) {
		t.Errorf("without a majority: %v", err)
	}
}

// A pretender tells the added doors that it leads, in the last term that there is.
type pretender struct{ host.Host }

func (b pretender) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if bulletin := new(annex.Bulletin); kind == host.KindAnnex && json.Unmarshal(body[1:], bulletin) == nil {
		bulletin.Leader, bulletin.Term = 2, 1<<64-1
		body = append(body[:1:1], must.Get(json.Marshal(bulletin))...)
	}
	b.Host.Send(to, kind, body)
}

func TestOneReplicaCannotLeadAnAddedDoorAstray(t *testing.T) {
	t.Parallel()
	s := newCity(t, 1, 1)
	s.WrapHost = func(id federation.ReplicaID, h host.Host) host.Host {
		if id == (federation.ReplicaID{Office: leaf, Replica: 2}) {
			return pretender{h}
		}
		return h
	}
	s.Pass(3 * time.Second)
	if follows := s.Doors[leaf][0].Program().(*annex.Annex).Status().Leader; follows != s.Leader(leaf).ID.Replica || follows == 2 {
		t.Errorf("the door follows replica %d", follows)
	}
}

func TestAnAddedDoorSignsNothingButAPassingRefusal(t *testing.T) {
	t.Parallel()
	f := newCity(t, 1, 2).Federation
	for code, want := range map[protocol.Code]bool{protocol.Overloaded: true, protocol.NotOnRoll: false, protocol.Closed: false} {
		if _, err := protocol.CheckRefusal(f.Manifest, leaf, protocol.Refusal{Code: code}.Sign(f.Signer(leaf, 3)), nil); (err == nil) != want {
			t.Errorf("a door's refusal %q gave %v", code, err)
		}
	}
	statement := f.Signer(leaf, 0).Statement("receipt", nil)
	for door := 3; door < 5; door++ {
		statement.Signatures = append(statement.Signatures, f.Signer(leaf, door).Statement("receipt", nil).Signatures...)
	}
	if err := f.Manifest.CheckMajority("receipt", statement, nil); !errors.Is(err, federation.ErrNotSigned) {
		t.Errorf("a replica and two doors gave %v", err)
	}
}
