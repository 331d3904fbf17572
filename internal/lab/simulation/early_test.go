package simulation_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// relayUse is what the relays and voters of a town have seen.
type relayUse struct {
	dials   int
	bundles map[federation.ReplicaID][]int // their sizes
	waited  int                            // voters who were still dialling at their invitation
	moved   int                            // times that a voter gave up on a server
}

func watchRelays(s *simulation.Simulation) *relayUse {
	s.FullDials = true
	use := &relayUse{bundles: map[federation.ReplicaID][]int{}}
	s.Tap(func(e world.Event) {
		if e.Kind == world.Connected && e.Leg == protocol.Relayed {
			use.dials++
		} else if d, err := protocol.ParseDispatch(e.Body); err == nil && e.Kind == world.Sent && d.Topic == protocol.TopicBundle {
			use.bundles[e.Machine] = append(use.bundles[e.Machine], len(d.Items))
		}
	})
	for _, v := range s.Voters {
		var invited time.Duration
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			switch {
			case p.Stage == voter.Invited:
				invited = s.Now()
			case p.Stage == voter.Watching && s.Now() > invited:
				use.waited++
			case p.Stage == voter.Retrying:
				use.moved++
			}
		}
	}
	return use
}

func (u *relayUse) smallestBundle() int {
	smallest := protocol.MaxBundle
	for _, sizes := range u.bundles {
		smallest = min(smallest, slices.Min(sizes))
	}
	return smallest
}

func TestVotersReachTheRelayBeforeTheirInvitation(t *testing.T) {
	t.Parallel()
	const crowd, rush = 350, 20 * time.Second
	s := newTown(t, 1, 2*crowd, rush+townMixing.LastCall)
	voters := addHonest(s, crowd, time.Second, rush)
	use := watchRelays(s)
	expectSaved(t, s, voters)
	if use.waited > crowd/10 || use.dials != crowd {
		t.Errorf("%d voters made %d dials, and %d were invited before theirs was over", crowd, use.dials, use.waited)
	}
	if len(use.bundles) != federation.MinRelays || use.smallestBundle() < townMixing.Floor {
		t.Errorf("want whole batches from every relay, got %v", use.bundles)
	}
}

func TestRunsAvoidARelayThatIsDown(t *testing.T) {
	t.Parallel()
	const crowd, rush = 250, 20 * time.Second
	for name, stop := range map[string]func(*world.Machine){"killed": (*world.Machine).Kill, "dark": (*world.Machine).CutPower} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 2*crowd, rush+townMixing.LastCall)
			voters := addHonest(s, crowd, time.Second, rush)
			for _, id := range s.Manifest.Offices[leaf].Relays[:2] {
				s.After(2*time.Second, func() { stop(s.Offices[id.Office][id.Replica]) })
				s.After(rush+townMixing.LastCall, s.Offices[id.Office][id.Replica].Start)
			}
			use := watchRelays(s)
			if expectSaved(t, s, voters); use.moved > 0 {
				t.Errorf("voters had to leave a relay %d times", use.moved)
			}
		})
	}
}

// A leader that is far behind reads every answer to its probes too late.
func TestRunsUseEveryRelayWhenNoneSeemsWell(t *testing.T) {
	t.Parallel()
	const crowd, rush = 700, 14 * time.Second
	s := newTown(t, 1, 2*crowd, rush+townMixing.LastCall)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindPresence }
	voters := addHonest(s, crowd, time.Second, rush)
	use := watchRelays(s)
	s.After(rush/3, func() { clear(use.bundles) }) // by when every relay has been probed
	if expectSaved(t, s, voters); len(use.bundles) != federation.MinRelays {
		t.Errorf("the bundles were %v", use.bundles)
	}
}

// The queue keeps expecting the voter who would make a batch, and nobody comes.
func TestALongWaitWastesFewDials(t *testing.T) {
	t.Parallel()
	const crowd, quiet = 34, 3 * time.Minute
	s := newTown(t, 1, 1000, 2*quiet)
	addHonest(s, crowd, time.Second, 10*time.Second)
	addHonest(s, crowd, quiet, quiet+time.Second)
	use := watchRelays(s)
	expectSaved(t, s, s.Voters)
	if use.dials > 4*crowd || use.moved > 0 || use.smallestBundle() < townMixing.Floor {
		t.Errorf("%+v", use)
	}
}

// The final batch cannot wait for a slow voter's dial, so a long wait must leave it one to make early.
func TestASlowVoterWhoIsHeldForTheFinalBatchDialsInTime(t *testing.T) {
	t.Parallel()
	for closes := 30 * time.Second; closes <= 90*time.Second; closes += 3 * time.Second {
		s := newTown(t, 1, 60, closes)
		slow := addHonest(s, 45, time.Second, 2*time.Second)[0]
		slow.RoundTrip = 1500 * time.Millisecond
		use := watchRelays(s)
		if expectSaved(t, s, s.Voters); use.waited > 0 {
			t.Errorf("with the close at %v, %d were still dialling at their invitation", closes, use.waited)
		}
	}
}

// earlierRelease is a client whose join is that of release 0.1.0 or 0.2.0, without a pass.
type earlierRelease struct {
	simulation.Session
	tail []byte
}

func (r earlierRelease) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	effects := r.Session.Frame(now, link, frame)
	for i, e := range effects {
		if kind, _ := protocol.Split(e.Data); e.Action == voter.Send && kind == protocol.KindJoin {
			effects[i].Data = slices.Concat(e.Data[:len(e.Data)-len(protocol.Pass{})], r.tail)
		}
	}
	return effects
}

// Such a client would cast outside its batch's bundle, so it must get no token.
func TestClientsOfEarlierReleasesAreRefusedAndCanVoteAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 60, 30*time.Second)
	earlier := addHonest(s, 2, time.Second, 2*time.Second)
	voters := addHonest(s, 50, time.Second, 5*time.Second)
	for _, v := range earlier {
		plan := v.Plan
		plan.Arrives = 4 * time.Second
		voters = append(slices.Clone(voters), s.AddVoter(plan))
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v.Number < len(earlier) {
			return earlierRelease{session, []byte{1}[:v.Number]}
		}
		return session
	}
	expectSaved(t, s, voters)
	for _, v := range earlier {
		expectRefusal(t, v, 0, protocol.Malformed)
	}
}

// oneBatch returns a town in which one batch comes long before last call.
func oneBatch(t *testing.T) (*simulation.Simulation, []*simulation.Voter) {
	const crowd = 60
	s := newTown(t, 1, 1000, 90*time.Second)
	return s, addHonest(s, crowd, time.Second, 5*time.Second)
}

// secondRun times the gap from the first word that a run is void to the next invitation.
func secondRun(s *simulation.Simulation) (gap func() time.Duration) {
	var voided, invited time.Duration
	for _, v := range s.Voters {
		watch := v.Watch
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if watch(v, p); p.Stage == voter.Voided {
				voided = cmp.Or(voided, s.Now())
			} else if p.Stage == voter.Invited && voided > 0 {
				invited = cmp.Or(invited, s.Now())
			}
		}
	}
	return func() time.Duration { return invited - voided }
}

// The slowest needs four round trips of 200 ms to hear of the jam and join again.
func TestARerunStartsWhenItsSlowestIsBack(t *testing.T) {
	t.Parallel()
	s, voters := oneBatch(t)
	jammer, dropout := voters[0], voters[1]
	use := watchRelays(s)
	jammer.Offence, dropout.RoundTrip, dropout.Returns = shuffle.WrongVector, 20*time.Millisecond, 2*time.Minute
	dropout.Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Mixing {
			v.Done = true
			v.Vanish()
		}
	}
	gap := secondRun(s)
	expectSaved(t, s, voters[2:])
	if gap() > 4*200*time.Millisecond+20*time.Millisecond || use.waited > 0 || use.smallestBundle() != len(voters)-2 {
		t.Errorf("the rerun began after %v: %+v", gap(), use)
	}
}

func TestMembersRejoinPastALeaderThatHasGoneDark(t *testing.T) {
	t.Parallel()
	s, voters := oneBatch(t)
	s.FullDials = true
	var leader *world.Machine
	var elected, voided time.Duration
	for _, v := range voters {
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Voided {
				voided = cmp.Or(voided, s.Now())
			}
		}
	}
	s.Tap(func(e world.Event) {
		switch kind, _ := protocol.Split(e.Body); {
		case e.Kind == world.FrameOut && kind == protocol.KindList && leader == nil:
			leader = s.Leader(leaf)
			s.After(time.Millisecond, leader.CutPower)
			s.After(20*time.Second, leader.Start)
		case leader != nil && elected == 0 && s.Leader(leaf) != nil && s.Leader(leaf) != leader:
			elected = s.Now()
		}
	})
	gap := secondRun(s)
	expectSaved(t, s, voters)
	// The relay waits half a second for the dark replica's pledge.
	if voided-elected > 550*time.Millisecond || gap() > time.Second {
		t.Errorf("the run was void %v after the election, and the next began %v later", voided-elected, gap())
	}
}
