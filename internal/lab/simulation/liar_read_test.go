package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// These lies and faults are to show the office a voter's choice, or whose a ballot is.

// A reader stands for a curious office, whose replicas pool all that relays send them.
type reader struct {
	s     *simulation.Simulation
	mixed []protocol.Dispatch
}

func newReader(s *simulation.Simulation) *reader {
	r := &reader{s: s}
	s.Tap(func(e world.Event) {
		if d := dispatchIn(e.Message, e.Body); e.Kind == world.Received && d.Topic == protocol.TopicMixed {
			r.mixed = append(r.mixed, d)
		}
	})
	return r
}

// A reading is one lane of a mixed run. The office knows who was in it, and has its ballots.
type reading struct {
	voters  []*simulation.Voter
	ballots []record.Ballot
}

// ballotsIn opens the envelopes that end a relay's reply. All envelopes here have one size.
func ballotsIn(s *simulation.Simulation, referendum int, mixed protocol.Dispatch) (ballots []record.Ballot) {
	gateway, size := sig.NewExchange(s.Federation.Secrets[leaf][0].Gateway), shuffle.EnvelopeSize(s.Manifest, referendum)
	for envelope := range slices.Chunk(mixed.Body[len(mixed.Body)%size:], size) {
		if b, ok := record.OpenEnvelope(s.Manifest, leaf, referendum, envelope, gateway.CipherOf(envelope)); ok {
			ballots = append(ballots, record.Ballot{Run: mixed.Run, Referendum: referendum, Token: b.Token(), Encrypted: string(b)})
		}
	}
	return ballots
}

func (r *reader) read(referendum int) (readings []reading) {
	for _, d := range r.mixed {
		batch := reading{ballots: ballotsIn(r.s, referendum, d)}
		for _, v := range r.s.Voters {
			if slices.ContainsFunc(v.Cast, func(b record.Ballot) bool { return slices.Contains(batch.ballots, b) }) {
				batch.voters = append(batch.voters, v)
			}
		}
		if batch.voters != nil {
			readings = append(readings, batch)
		}
	}
	return readings
}

// learns reports whether two batches differ by the victim, and by any who then lodged, and the secrets of
// some sides show their choices in the difference.
func (r *reader) learns(victim *simulation.Voter, sides ...elgamal.Side) bool {
	readings := r.read(0)
	for _, with := range readings {
		for _, without := range readings {
			differ := slices.DeleteFunc(slices.Clone(with.voters), func(v *simulation.Voter) bool { return slices.Contains(without.voters, v) })
			choices := make([]int, record.Choices(r.s.Manifest, 0))
			for _, v := range differ {
				choices[v.Choices[0]]++
			}
			if slices.Contains(differ, victim) && slices.Equal(r.s.Peel(leaf, with.ballots, without.ballots, sides...), choices) {
				return true
			}
		}
	}
	return false
}

// A plot is a last run whose first voter is in no run but the first.
type plot struct {
	*simulation.Simulation
	*reader
	victim *simulation.Voter
	others []*simulation.Voter
}

func newPlot(t *testing.T) *plot {
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	voters[0].Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Mixing {
			v.Quit()
		}
	}
	return &plot{s, newReader(s), voters[0], voters[1:]}
}

// expectSecret ends a vote in which the office has the batch with the victim and without.
// The control is that it reads the choice once it also has a holder's secrets.
func (p *plot) expectSecret(t *testing.T) {
	t.Helper()
	if p.Run(townCloses - p.Now()); p.learns(p.victim, elgamal.Office) {
		t.Fatal(lieWorks, "and the office knows the victim's choice")
	}
	if !p.learns(p.victim, elgamal.Office, elgamal.Holders) {
		t.Fatal("the office has no two batches to subtract")
	}
	expectSaved(t, p.Simulation, p.others)
	if saved := p.Seal(leaf, 0).Saved(); saved != uint64(len(p.others)+len(p.Fillers)) {
		t.Errorf("the seal has %d ballots, want %d", saved, len(p.others)+len(p.Fillers))
	}
}

// The leader keeps the first run's envelopes, and acts as if the relay had lost them.
func TestALeaderThatRunsABatchAgainWithoutOneVoterLearnsNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(relay *world.Machine) (mend func()){
		"with all up":            func(*world.Machine) func() { return func() {} },
		"the relay cut off":      (*world.Machine).Isolate,
		"the relay delayed":      (*world.Machine).Pause,
		"the relay started anew": func(m *world.Machine) func() { m.Kill(); return m.Start },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, lied := newPlot(t), false
			lyingLeader(p.Simulation).on(protocol.TopicMixed, func(from federation.ReplicaID, d *protocol.Dispatch) bool {
				if !lied {
					lied, d.Topic, d.Body = true, protocol.TopicLost, nil
					p.After(0, func() { p.After(5*time.Second, fault(p.Offices[from.Office][from.Replica])) })
				}
				return true
			})
			p.expectSecret(t)
		})
	}
}

// The leader goes with the envelopes in its memory, and no entry in the log.
func TestACrashAfterTheMixShowsNoChoice(t *testing.T) {
	t.Parallel()
	for name, fault := range outages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlot(t)
			awaitEvent(t, p.Simulation, func(world.Event) bool { return p.mixed != nil })
			p.After(10*time.Second, fault(p.Leader(leaf)))
			p.expectSecret(t)
		})
	}
}

// The floor want the second question, and one of them drops out. The rest get it later.
func TestALaneBelowTheFloorIsNotRead(t *testing.T) {
	t.Parallel()
	s := busyTownWith(t, 1, 1000, hours{0, townCloses}, hours{0, townCloses})
	r, first := newReader(s), addHonest(s, 100, time.Second, 1200*time.Millisecond)
	for _, v := range first[townMixing.Floor:] {
		delete(v.Choices, 1)
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v == first[0] && v.Wallet == nil {
			return answerless(session)
		}
		return session
	}
	addLastCrowd(s)
	s.Run(townCloses)
	if slices.ContainsFunc(r.read(1), func(batch reading) bool { return len(batch.voters) < townMixing.Floor }) {
		t.Fatal(lieWorks)
	}
	if batches := r.read(0); batches == nil || len(batches[0].voters) != len(first)-1 {
		t.Errorf("the first question had %d batches, or the dropout was in the first", len(batches))
	}
	expectSaved(t, s, s.Voters)
}

// A door that has read the batch spoils one ballot's leaf in everybody's receipts, and sees who comes back.
func TestADoorCannotSeeWhoMissesALeaf(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	l, voters, lied := lyingLeader(s), addLastCrowd(s), time.Duration(0)
	l.replies = append(l.replies, func(_ host.Conn, frame []byte) []byte {
		kind, body := protocol.Split(frame)
		if kind != protocol.KindReceipts || lied != 0 && lied != s.Now() {
			return frame
		}
		x := must.Get(protocol.ParseReceipts(body))
		lied, x.Leaves = s.Now(), x.Leaves[1:]
		return protocol.ReceiptsFrame(x)
	})
	back := map[int]bool{}
	s.Tap(func(e world.Event) {
		if e.Kind == world.Connected && lied != 0 {
			back[e.Address] = true
		}
	})
	if s.Run(time.Minute); len(back) == 1 {
		t.Fatal(lieWorks)
	}
	if expectSaved(t, s, voters); len(back) != len(voters) {
		t.Errorf("%d of %d voters came back", len(back), len(voters))
	}
}

// A token is saved once, in the first run that the log has. The leader holds back a mixed
// run, while a colluder casts one of its ballots in another.
func TestABallotMovedToAnEarlierRunHasItsReceipt(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 1000, townCloses)
	l, r := lyingLeader(s), newReader(s)
	addHonest(s, 100, time.Second, 1200*time.Millisecond)
	addHonest(s, 99, 4*time.Second, 4200*time.Millisecond)
	l.on(protocol.TopicMixed, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		return d.Run != r.mixed[0].Run || saved(s) > 0
	})
	s.Run(4 * time.Second)
	moved := ballotsIn(s, 0, r.mixed[0])[0]
	newColluder(s, 0, moved.Token, moved.Envelope(s.Manifest, leaf, sig.NewSealer(s.NewRand(), s.Manifest.Offices[leaf].Gateway))).dial()
	s.Run(time.Minute)
	if left := slices.DeleteFunc(slices.Clone(s.Voters), hasVoted); len(left) > 0 {
		t.Fatalf("%s, and %d voters have no receipt", lieWorks, len(left))
	}
	owner := s.Voters[slices.IndexFunc(s.Voters, func(v *simulation.Voter) bool { return slices.Contains(v.Cast, moved) })]
	saved := owner.Results[0].Receipt.Cast.Ballot
	if saved.Run == moved.Run {
		t.Error("the ballot was not moved")
	}
	s.Expect(saved, s.Choice(moved))
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 0, len(s.Voters), 0)
}
