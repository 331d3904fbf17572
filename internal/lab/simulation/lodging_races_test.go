package simulation_test

// This file races a lodgement against all else that the log may take first.

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
)

// editLodgements lets edit change each frame of lodgements that some voters send, or lose it.
func editLodgements(s *simulation.Simulation, edit func(*voter.Effect), of ...*simulation.Voter) {
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return edited{session, func(e *voter.Effect) {
			if kind, _ := protocol.Split(e.Data); slices.Contains(of, v) && e.Action == voter.Send && kind == protocol.KindLodgements {
				edit(e)
			}
		}}
	}
}

// slowLog has each sync take long, so that much can happen while an entry is on its way.
func slowLog(s *simulation.Simulation) {
	s.Weather.Work = world.Delay{Min: 40 * time.Millisecond, Max: 40 * time.Millisecond}
}

// Half of a batch also lodge from a second device, from before the run is full until after it has ended.
// Each such device hangs up as soon as it has sent its lodgement.
func TestNoLodgementVoidsARun(t *testing.T) {
	t.Parallel()
	for step := range 8 {
		s := newVillage(t)
		addFirstLodgers(s, villageFloor)
		crowd := addHonest(s, 2*villageMixing.Batch, 3500*time.Millisecond, 3600*time.Millisecond)
		for i, v := range crowd[:villageMixing.Batch/2] {
			twin := v.Plan
			twin.Lodge, twin.Silent, twin.Arrives = true, false, 3*sec+time.Duration(10*step+i)*20*time.Millisecond
			twin.Watch = func(v *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Lodging {
					v.Watch = nil
					s.After(0, v.Vanish)
				}
			}
			s.AddVoter(twin)
		}
		s.After(3*sec, func() { slowLog(s) })
		finishVote(t, s)
		expectSeal(t, s, 0, villageFloor+len(crowd), 0)
		if runs := s.Running(leaf)[0].Status().Runs; runs.Void > 0 || runs.Issued == 0 {
			t.Errorf("step %d: the runs are %+v", step, runs)
		}
	}
}

// The last lodgement that a pool lacks crosses the order for a held voter's paper ballot, or for its own voter's.
func TestOfAFloorAndAPaperBallotOnlyTheFirstCounts(t *testing.T) {
	t.Parallel()
	for _, place := range []int{0, villageFloor - 1} {
		outcomes := map[bool]bool{}
		for lead := time.Duration(0); lead < 120*time.Millisecond; lead += 10 * time.Millisecond {
			s := newVillage(t)
			addFirstLodgers(s, villageFloor-1)
			arriving(s, 5*sec, 20*time.Millisecond)
			s.Pass(5*sec + lead)
			c := record.Cancellation{Credential: s.Federation.Rolls[leaf].Key(place), Cause: record.Paper}
			order := recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, leaf, c)))
			hasPaper := insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }) == nil
			if outcomes[hasPaper] = true; !hasPaper {
				expectSaved(t, s, s.Voters)
				continue
			}
			finishVote(t, s)
			expectSeal(t, s, 0, 0, villageFloor-1)
			expectRefusal(t, s.Voters[place], 0, protocol.Cancelled)
		}
		if len(outcomes) != 2 {
			t.Errorf("with paper for place %d one side always won: %v", place, outcomes)
		}
	}
}

// The voter comes just before last call, and brings the pool to its floor.
func TestTheLeaderFailsAtEachPointOfALodgement(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*simulation.Simulation, *world.Machine){
		"power": func(s *simulation.Simulation, m *world.Machine) { m.CutPower(); s.After(5*sec, m.Start) },
		"pause": func(s *simulation.Simulation, m *world.Machine) { s.After(5*sec, m.Pause()) },
		"cut":   func(s *simulation.Simulation, m *world.Machine) { s.After(5*sec, m.Isolate()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for point, over := 0, false; !over; point++ {
				s := newVillage(t)
				addFirstLodgers(s, villageFloor-1)
				last := arriving(s, townLastCall-sec/10, 20*time.Millisecond)
				s.Pass(last.Arrives)
				awaitEvent(t, s, framed(world.FrameOut, protocol.KindLodge))
				leader := s.Leader(leaf)
				for range point {
					awaitEvent(t, s, func(e world.Event) bool { return e.Machine == leader.ID })
				}
				over = last.Done
				fail(s, leader)
				if expectSaved(t, s, s.Voters); t.Failed() {
					t.Fatal("at point ", point)
				}
			}
		})
	}
}

// She is back just before the closing time. Her lodgement is then lost, or her connection with it.
func TestALaneDoesNotCloseOnAPunctualVoterWhoIsLodging(t *testing.T) {
	t.Parallel()
	for _, hangsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("hangs up: ", hangsUp), func(t *testing.T) {
			s := newVillage(t)
			addFirstLodgers(s, villageFloor)
			v := arriving(s, townLastCall-sec, 20*time.Millisecond)
			v.Silent = false
			leaveWithTicket(s, v, townCloses-sec)
			editLodgements(s, func(e *voter.Effect) {
				if s.Now() > townCloses+sec {
					return
				}
				if e.Action = 0; hangsUp && s.Now() > townLastCall {
					v.Returns = 2500 * time.Millisecond
					s.After(0, v.Vanish)
				}
			}, v)
			expectSaved(t, s, s.Voters)
			if closedAfter(s, townCloses) < sec {
				t.Error("she lodged before the closing time")
			}
		})
	}
}

// She is back just before the closing time, and her connection dies without a word as she is asked to lodge.
func TestALaneWaitsForASilentDropoutOnlyUntilSheCouldHaveDialledAgain(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		for _, changesNetwork := range []bool{false, true} {
			s := newVillage(t)
			addFirstLodgers(s, villageFloor)
			v := arriving(s, townLastCall-sec, roundTrip)
			v.Silent = false
			leaveWithTicket(s, v, townCloses-3*roundTrip)
			editLodgements(s, func(e *voter.Effect) { e.Action = 0 }, v) // in her first visit
			s.Pass(townCloses - sec)
			s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
				return &cutWhenAsked{Session: session}
			}
			if awaitEvent(t, s, framed(world.FrameOut, protocol.KindLodge)); changesNetwork {
				expectSaved(t, s, s.Voters)
				continue
			}
			v.Silent, v.Returns = true, time.Hour
			v.Vanish()
			if s.Pass(1200*time.Millisecond + 7*roundTrip); s.Seal(leaf, 0) == nil {
				t.Errorf("the lane still waits for a voter whose round trip is %v", roundTrip)
			}
		}
	}
}

// cutWhenAsked is a session whose connection passes nothing more, either way, once it has brought the first request to lodge.
type cutWhenAsked struct {
	simulation.Session
	dead voter.Link
}

func (c *cutWhenAsked) alive(effects []voter.Effect) []voter.Effect {
	return slices.DeleteFunc(effects, func(e voter.Effect) bool { return c.dead != 0 && e.Link == c.dead })
}

func (c *cutWhenAsked) Timer(now time.Duration) []voter.Effect { return c.alive(c.Session.Timer(now)) }

func (c *cutWhenAsked) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if link == c.dead {
		return nil
	}
	if kind, _ := protocol.Split(frame); kind == protocol.KindLodge && c.dead == 0 {
		c.dead = link
	}
	return c.alive(c.Session.Frame(now, link, frame))
}

// Each device wants another question. Both are back just before the closing time, and the second displaces the first.
func TestALaneWaitsForADeviceThatHadToGiveWay(t *testing.T) {
	t.Parallel()
	s := newVillage(t, hours{0, townCloses}, hours{0, townCloses})
	addFirstLodgers(s, villageFloor)
	for question := range 2 {
		plan := honest(s, leaf, villageFloor, 0)
		plan.Choices, plan.Arrives, plan.RoundTrip = voter.Choices{question: 0}, time.Duration(15+question)*sec, 200*time.Millisecond
		plan.Watch = func(v *simulation.Voter, _ voter.Progress) {
			v.Watch, v.Returns = nil, townCloses-time.Duration(8-question)*sec/10-s.Now()
			s.After(0, v.Reload)
		}
		s.AddVoter(plan)
	}
	editLodgements(s, func(e *voter.Effect) {
		if s.Now() < townLastCall {
			e.Action = 0
		}
	}, s.Voters[villageFloor:]...)
	expectSaved(t, s, s.Voters)
}

// Nobody waits in line, so the only sign is that the receipts of four lodgers do not arrive.
func TestLodgersWhoMissTheirAnswersShowABlackout(t *testing.T) {
	t.Parallel()
	const fails = townLastCall - 2*sec
	s := newVillage(t)
	addFirstLodgers(s, villageFloor)
	arriving(s, fails-400*time.Millisecond, 20*time.Millisecond) // whose entry has the next one wait
	for range 4 {
		arriving(s, fails-200*time.Millisecond, 20*time.Millisecond)
	}
	addHonest(s, 5, fails, townLastCall)
	cutVoters(s, fails, townCloses+5*sec)
	expectSaved(t, s, s.Voters)
}

// The last voters of the day share an entry. Each has its receipt, and a reset overtakes its goodbye.
func TestLodgersWhoHangUpOnTheirReceiptsShowNoBlackout(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor)
	for _, v := range addHonest(s, 10, townLastCall-sec, townLastCall-sec) {
		v.RoundTrip, v.Watch = 200*time.Millisecond, func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodged {
				v.Quit()
			}
		}
	}
	finishVote(t, s)
	if expectSeal(t, s, 0, len(s.Voters), 0); closedAfter(s, townCloses) > sec {
		t.Errorf("the lane closed %v late", closedAfter(s, townCloses))
	}
}

func TestAVoterWhoNeverLodgesKeepsNoLaneOpenUntilTheHardStop(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	honest := addFirstLodgers(s, villageFloor)
	pest := arriving(s, townLastCall-sec, 20*time.Millisecond)
	editLodgements(s, func(e *voter.Effect) { e.Action = 0 }, pest)
	expectSaved(t, s, honest)
	expectSeal(t, s, 0, villageFloor, 1)
	if expectRefusal(t, pest, 0, protocol.Unheard); closedAfter(s, townCloses) > 20*sec {
		t.Errorf("the lane closed %v late", closedAfter(s, townCloses))
	}
}

func TestAFalseLodgementCostsOnlyItsSender(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	voters := addFirstLodgers(s, villageFloor+1)
	var spoilt []byte
	editLodgements(s, func(e *voter.Effect) {
		e.Data[len(e.Data)-40] ^= 1
		spoilt = e.Data[len(e.Data)-64:]
	}, voters[0])
	expectSaved(t, s, voters[1:])
	if hasVoted(voters[0]) || s.Offices[leaf][0].Disk.HasSynced(spoilt) {
		t.Error("the false lodgement counts, or is in the log")
	}
}

// The office is down from before last call until after the hard stop.
func TestNothingIsLodgedAfterTheHardStop(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	early := addFirstLodgers(s, villageFloor)
	keptOut := addHonest(s, 5, townLastCall-2*sec, townLastCall-sec)
	s.After(townLastCall-3*sec, func() { killOffice(s, leaf) })
	s.After(townCloses+villageMixing.Overtime, func() { each(s.Offices[leaf], (*world.Machine).Start) })
	s.Pass(townCloses + villageMixing.Overtime)
	expectSaved(t, s, early)
	expectNoneSaved(t, keptOut)
	if s.Seal(leaf, 0).Uncounted == 0 {
		t.Error("the seal does not say that voters may have been kept out")
	}
}

// The relays are slow enough for a run that starts after the outage to end after the hard stop.
func TestJustBeforeTheHardStopACrowdLodges(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor)
	stop := townCloses + villageMixing.Overtime
	for _, v := range addHonest(s, 2*villageMixing.Batch, stop-2*sec, stop-19*sec/10) {
		v.RoundTrip = 20 * time.Millisecond
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, max(v.Arrives-townLastCall+sec, 0))
	}
	s.After(townLastCall-3*sec, func() { killOffice(s, leaf) })
	s.After(stop-4*sec, func() { each(s.Offices[leaf], (*world.Machine).Start) })
	s.Drop = func(e world.Event) bool { return sent(protocol.TopicPads)(e) && s.Now() < stop }
	s.Pass(stop)
	expectSaved(t, s, s.Voters)
}

func TestAnExtensionLetsAPoolReachItsFloor(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor-1)
	arriving(s, townCloses+10*sec, 20*time.Millisecond)
	s.Pass(townCloses - sec/10)
	e := record.Extension{Closes: federationtest.Opens.Add(2 * townCloses), Reason: "Snow"}
	order := recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, leaf, e)))
	must.Do(insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }))
	expectSaved(t, s, s.Voters)
}

// The leader's own log has the true entry, so it asks the followers to sign a docket that theirs does not give.
func TestALeaderGetsNoReceiptForALodgementThatItsFollowersLack(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func([]byte) []byte{
		"left out": func([]byte) []byte { return ballotbox.LodgeEntry(nil) },
		"altered":  func(entry []byte) []byte { entry[len(entry)-100] ^= 1; return entry },
	} {
		t.Run(name, func(t *testing.T) {
			s := newVillage(t)
			lies := 0
			lyingLeader(s).onEntry(func(_ int, entry []byte) []byte {
				if !bytes.HasPrefix(entry, lodgementsHead) {
					return entry
				}
				lies++
				return lie(entry)
			})
			counts := countStages(addFirstLodgers(s, 1))
			s.RunUntil(15*sec, func() bool { return lies > 0 && s.Leader(leaf) != s.Offices[leaf][0] }) // since the next leader is honest
			if pool := s.Running(leaf)[1].Status().Referenda[0].Pool; lies == 0 || pool.Held > 0 || counts.most(voter.Pooled) > 0 {
				t.Errorf("after %d lies a follower's pool is %+v, and the voter was told %d times that it is held", lies, pool, counts.most(voter.Pooled))
			}
		})
	}
}
