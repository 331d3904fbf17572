//go:build tworounds

package simulation_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// These lies and faults strike a run that is held, to have it voided or thinned once it can be read.

// The leader is only curious: it asks every relay for the key, and its own code hears the false one first.
func TestAFalseKeyVoidsNoRun(t *testing.T) {
	t.Parallel()
	p := newPlot(t)
	l, lied := lyingLeader(p.Simulation), false
	l.on(protocol.TopicReveal, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		l.toRelays(d.Topic, d.Run, d.Body)
		return true
	})
	l.on(protocol.TopicKey, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		if !lied {
			lied, d.Body[0] = true, ^d.Body[0]
		}
		return true
	})
	p.expectCounted(t)
}

// The leader gets the key, and then shows the other relays a cover whose wraps it has spoilt.
func TestADamagedSpareVoidsNoRun(t *testing.T) {
	t.Parallel()
	p := newPlot(t)
	l := lyingLeader(p.Simulation)
	var reveal *protocol.Reveal
	l.on(protocol.TopicReveal, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		reveal = cmp.Or(reveal, must.Get(protocol.ParseReveal(d.Body)))
		return true
	})
	lied := false
	l.on(protocol.TopicKey, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		if lied {
			return true
		}
		cover := reveal.Cover.Append(nil)
		clear(cover[len(cover)-len(relaysOf(p.Simulation))*(len(sig.Cipher{})+sig.SealOverhead):])
		l.toRelays(protocol.TopicReveal, d.Run, federation.AppendSignatures(cover, reveal.Signatures))
		lied = true
		return false
	})
	p.expectCounted(t)
}

// Two colluders use one token, each with its own choice. A third repeats an envelope, and a fourth sends junk.
func TestAColludersSecondEnvelopeVoidsNoRun(t *testing.T) {
	t.Parallel()
	p := newPlot(t)
	var first shuffle.Envelope
	for i := range 4 {
		colluder := newColluder(p.Simulation, i, func(run shuffle.RunID, referendum int) (sig.PublicKey, shuffle.Envelope) {
			ballot := record.Encrypt(p.Keys(leaf).Key(referendum), run, referendum, elgamal.Secret{1}, i%2)
			p.Expect(ballot, i%2)
			envelope := ballot.Envelope(p.Manifest, leaf, sig.NewSealer(p.NewRand(), p.Manifest.Offices[leaf].Gateway))
			if first == nil {
				first = envelope
			}
			return ballot.Token, []shuffle.Envelope{envelope, envelope, first, make(shuffle.Envelope, len(first))}[i]
		})
		p.After(townLastCall-time.Second, func() { colluder.dial() })
	}
	p.expectCounted(t)
	expectSeal(t, p.Simulation, 0, len(p.Voters)+1, 0)
}

func TestACrashAfterTheRevealVoidsNoRun(t *testing.T) {
	t.Parallel()
	for name, fault := range outages {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t)
			awaitEvent(t, p.Simulation, func(e world.Event) bool {
				return e.Kind == world.Received && dispatchIn(e.Message, e.Body).Topic == protocol.TopicKey
			})
			p.After(10*time.Second, fault(p.Leader(leaf)))
			p.expectCounted(t)
		})
	}
}

// The leader has the key, and acts as if no relay answered until one of the run's two questions has closed.
func TestALaneThatClosesVoidsNoRun(t *testing.T) {
	t.Parallel()
	s := townWith(t, 1, 200, hours{0, time.Hour}, hours{0, townCloses})
	l, r := lyingLeader(s), newReader(s)
	voters := addHonest(s, 40, time.Second, 2*time.Second)
	l.on(protocol.TopicKey, func(federation.ReplicaID, *protocol.Dispatch) bool { return s.Seal(leaf, 1) != nil })
	awaitDispatch(t, s, protocol.TopicKey)
	voters[0].Returns = time.Hour
	voters[0].Vanish()
	if s.Run(time.Hour - s.Now()); r.learns(voters[0]) {
		t.Fatal(lieWorks)
	}
	finishVote(t, s)
	expectSeal(t, s, 0, len(voters), 0)
	expectSeal(t, s, 1, 0, len(voters))
}

// The floor want the second question, and one of them drops out. The rest get it in the next batch.
func TestALaneBelowTheFloorIsNotRead(t *testing.T) {
	t.Parallel()
	s := townWith(t, 1, 1000, hours{0, townCloses}, hours{0, townCloses})
	r, first := newReader(s), addHonest(s, 100, time.Second, 1200*time.Millisecond)
	for _, v := range first[townMixing.Floor:] {
		delete(v.Choices, 1)
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v == first[0] && v.Wallet == nil {
			return vectorless(session)
		}
		return session
	}
	addFinalBatch(s)
	s.Run(townCloses)
	if slices.ContainsFunc(r.read(1), func(batch reading) bool { return len(batch.voters) < townMixing.Floor }) {
		t.Fatal(lieWorks)
	}
	if batches := r.read(0); len(batches) != 2 || len(batches[0].voters) != len(first)-1 {
		t.Errorf("the first question had %d batches, or the dropout was in the first", len(batches))
	}
	expectSaved(t, s, s.Voters)
}

// The issue gives each envelope's cipher, to save the followers work. The leader spoils one.
func TestLeaderCannotLeaveOutABallot(t *testing.T) {
	t.Parallel()
	p := newPlot(t)
	spoilt := 0
	lyingLeader(p.Simulation).onEntry(func(_ int, entry []byte) []byte {
		if len(p.spares) > 0 && bytes.HasPrefix(entry, ballotbox.IssueHead(p.spares[0].Run)) {
			entry[len(entry)-1]++
			spoilt++
		}
		return entry
	})
	p.Run(time.Minute)
	p.Offices[leaf][0].Kill()
	if p.Run(time.Minute); p.Seal(leaf, 0).Ballots() < uint64(len(p.Voters)) {
		t.Fatal(lieWorks)
	}
	if p.expectCounted(t); spoilt == 0 {
		t.Error("no entry was spoilt")
	}
}

// A door that has read the batch spoils one ballot's leaf in everybody's receipts, and sees who comes back.
func TestADoorCannotSeeWhoMissesALeaf(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	l, voters, lied := lyingLeader(s), addFinalBatch(s), time.Duration(0)
	l.replies = append(l.replies, func(_ host.Conn, frame []byte) []byte {
		kind, body := protocol.Split(frame)
		if kind != protocol.KindMixed || lied != 0 && lied != s.Now() {
			return frame
		}
		x := must.Get(protocol.ParseMixed(body))
		lied, x.Receipts.Leaves = s.Now(), x.Receipts.Leaves[1:]
		return x.Frame()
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
