package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/wire"
)

// This file has the way of a true log to the holder that audits it.

// An auditedTown is at its close, with a log of six pieces.
type auditedTown struct {
	*simulation.Simulation
	// pieces counts those of the log that have arrived, by the replica that got them.
	pieces map[federation.ReplicaID]int
}

const auditedVoters = 1400

func newAuditedTown(t *testing.T, wrap func(federation.ReplicaID, host.Host) host.Host) auditedTown {
	s := auditedTown{newUplinkTown(t, 1, 3, auditedVoters, townCloses), map[federation.ReplicaID]int{}}
	s.WrapHost = wrap
	addHonest(s.Simulation, auditedVoters, time.Second, 5*time.Second)
	s.Tap(func(e world.Event) {
		if e.Kind == world.Received && isLogPiece(e) {
			s.pieces[e.Machine]++
		}
	})
	passUntil(s.Simulation, townCloses-time.Second)
	return s
}

func isLogPiece(e world.Event) bool {
	return e.Message == host.KindToHolder && topicOf(e).Topic == holding.LogPiece
}

func (s auditedTown) await(t *testing.T, what string, done func() bool) {
	t.Helper()
	if err := s.Await(what, 10*time.Minute, done); err != nil {
		t.Fatal(err)
	}
}

// awaitSeal returns the number of the log's pieces.
func (s auditedTown) awaitSeal(t *testing.T) int {
	t.Helper()
	s.await(t, "the seal", func() bool { return s.Seal(leaf, 0) != nil })
	expectSaved(t, s.Simulation, s.Voters)
	return holding.LogPieces(must.Get(simulation.NodeOn(s.Leader(leaf)).Closing(0)))
}

// awaitMidway returns the replica that has had half of the log.
func (s auditedTown) awaitMidway(t *testing.T) (auditor federation.ReplicaID) {
	t.Helper()
	s.await(t, "half of the log", func() bool {
		for id, pieces := range s.pieces {
			auditor = id
			return pieces >= 3
		}
		return false
	})
	return auditor
}

func (s auditedTown) expectSentOnce(t *testing.T, pieces int) {
	t.Helper()
	for _, got := range s.pieces {
		if len(s.pieces) > 1 || got != pieces {
			t.Fatalf("the log has %d pieces, and these have arrived: %v", pieces, s.pieces)
		}
	}
}

func TestOnTheSlowestLineTheLogGoesToOneHolderOnce(t *testing.T) {
	t.Parallel()
	s := newAuditedTown(t, nil)
	thinUplink(s.Simulation)
	s.expectSentOnce(t, s.awaitSeal(t))
}

func TestAnAuditGoesOnAfterTheTownsLeaderDies(t *testing.T) {
	t.Parallel()
	s := newAuditedTown(t, nil)
	thinUplink(s.Simulation)
	s.awaitMidway(t)
	s.Leader(leaf).Kill()
	s.expectSentOnce(t, s.awaitSeal(t))
}

func TestAnotherHolderAuditsIfTheFirstDies(t *testing.T) {
	t.Parallel()
	s := newAuditedTown(t, nil)
	thinUplink(s.Simulation)
	killOffice(s.Simulation, s.awaitMidway(t).Office)
	if s.awaitSeal(t); len(s.pieces) != 2 {
		t.Errorf("these have had pieces: %v", s.pieces)
	}
}

func TestABusyHolderIsLeftToFinishItsAudit(t *testing.T) {
	t.Parallel()
	s := newAuditedTown(t, func(id federation.ReplicaID, h host.Host) host.Host { return slowAuditor{h, id.Office != leaf} })
	s.expectSentOnce(t, s.awaitSeal(t))
}

// A slowAuditor takes over half a second for each job from the close on, so that its audit outlasts the patience of the town's followers.
type slowAuditor struct {
	host.Host
	isHolder bool
}

func (h slowAuditor) Compute(work, done func()) {
	if !h.isHolder || h.Now() < townCloses {
		h.Host.Compute(work, done)
		return
	}
	h.After(600*time.Millisecond, func() { h.Host.Compute(work, done) })
}

// A stallingHost is that of a holder which audits, keeps its share, and says for ever that it is at work.
type stallingHost struct {
	host.Host
	sign func()
}

func (h *stallingHost) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	m := topicOf(world.Event{Message: kind, Body: body})
	if m.Topic == holding.LogPiece && h.sign == nil {
		m.Body = holding.Want{Closing: [32]byte(m.Body)}.Encode()
		h.sign = func() {
			for replica := range 3 {
				h.Host.Send(federation.ReplicaID{Office: leaf, Replica: replica}, kind, m.Encode())
			}
			h.After(holding.SignEvery/10, h.sign)
		}
		h.sign()
	}
	if m.Topic != holding.Share {
		h.Host.Send(to, kind, body)
	}
}

func TestAHolderThatPretendsToAuditOnlyDelaysTheCount(t *testing.T) {
	t.Parallel()
	for _, liar := range heldHolders {
		s := newHeldVote(t)
		s.WrapHost = func(id federation.ReplicaID, h host.Host) host.Host {
			if id.Office == liar {
				return &stallingHost{Host: h}
			}
			return h
		}
		s.Drop = func(e world.Event) bool { // so that it is the first
			return s.Now() < heldCloses+time.Second && e.Machine.Office != liar && topicOf(e).Topic >= holding.RollPiece && e.Message == host.KindFromHolder
		}
		passUntil(s, heldCloses)
		expectSealWithin(t, s, 30*time.Second)
	}
}

// A spoilingHost is that of a town's replica which changes a byte of each piece.
type spoilingHost struct{ host.Host }

func (h spoilingHost) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if kind == host.KindToHolder && topicOf(world.Event{Message: kind, Body: body}).Topic >= holding.RollPiece {
		body = slices.Clone(body)
		body[len(body)-1]++
	}
	h.Host.Send(to, kind, body)
}

func TestALeadersFalsePiecesSpoilNoAudit(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.WrapHost = func(id federation.ReplicaID, h host.Host) host.Host {
		if id == (federation.ReplicaID{Office: leaf}) {
			return spoilingHost{h}
		}
		return h
	}
	if passUntil(s, heldCloses); s.Leader(leaf).ID.Replica != 0 {
		t.Fatal("the liar does not lead")
	}
	expectSealWithin(t, s, 5*time.Second)
}

// The holder may be the relay of the same runs, so it must get nothing that the public does not.
func TestAHolderIsShownOnlyWhatIsPublished(t *testing.T) {
	t.Parallel()
	s := newAuditedTown(t, nil)
	var shown [][]byte
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && isLogPiece(e) {
			shown = append(shown, topicOf(e).Body)
		}
	})
	pieces, town := s.awaitSeal(t), simulation.NodeOn(s.Leader(leaf))
	log := must.Get(town.Log(0))
	for _, piece := range shown {
		n := wire.NewReader(piece).U32()
		published := must.Get(log.AppendBundle(wire.AppendU32(nil, n), n))
		for _, run := range log.RunsIn(n) {
			published = wire.AppendBytes(published, must.Get(must.Get(town.Transcript(run))()))
		}
		if !bytes.Equal(piece, published) {
			t.Errorf("piece %d is not the log's entries and their transcripts", n)
		}
	}
	if len(shown) != pieces {
		t.Errorf("%d of %d pieces were seen", len(shown), pieces)
	}
}

func TestOnAThinLineTheLogsOfManyQuestionsAreSentAboutOnce(t *testing.T) {
	t.Parallel()
	known.Bug(t, "many-audits-crowd-a-thin-line", `the town sent \d+ kB of logs that have`)
	const questions, voters, line = 12, 300, 32_000
	s, sent, once, seen := newUplinkTown(t, questions, 3, voters, townCloses), 0, 0, map[string]bool{}
	addHonest(s, voters, time.Second, 5*time.Second)
	passUntil(s, townCloses-time.Second)
	s.Limit(line, func(from, to federation.ReplicaID) bool { return from.Office == leaf && to.Office != leaf })
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && isLogPiece(e) {
			if sent += len(e.Body); !seen[string(e.Body)] {
				once, seen[string(e.Body)] = once+len(e.Body), true
			}
		}
	})
	for referendum := range questions {
		auditedTown{Simulation: s}.await(t, "the seals", func() bool { return s.Seal(leaf, referendum) != nil })
	}
	if 2*sent > 3*once {
		t.Errorf("the town sent %d kB of logs that have %d kB, in %v", sent/1000, once/1000, s.Now()-townCloses)
	}
}
