package replica_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
)

// The liar names a later term in every moment, to each peer or to just one.
func TestOfficeServesBesideAPeerThatRaisesEveryTerm(t *testing.T) {
	for _, c := range []struct {
		size, told int
		lie        pb.MessageType
	}{{3, 2, pb.MsgAppResp}, {3, 1, pb.MsgAppResp}, {3, 2, pb.MsgHeartbeat}, {3, 1, pb.MsgHeartbeat}, {3, 2, pb.MsgVote}, {5, 4, pb.MsgAppResp}} {
		t.Run(fmt.Sprint(c.lie, " to ", c.told, " of ", c.size), func(t *testing.T) {
			t.Parallel()
			l := newForger(t, 1, federations[c.size])
			l.turn()
			const seconds = 900
			served := 0
			for range seconds {
				before := len(l.committed)
				for i := 1; i < c.size; i++ {
					l.propose(i, fmt.Sprint("entry at ", l.Now(), " from ", i))
				}
				if l.raiseTermsFor(time.Second, c.lie, c.told); len(l.committed) > before && len(l.committed[before].Data) > 0 {
					served++
				}
			}
			if served < seconds/2 {
				t.Errorf("the office has served in %d of %d seconds", served, seconds)
			}
		})
	}
}

func (l *forger) raiseTermsFor(d time.Duration, lie pb.MessageType, peers int) {
	for end := l.Now() + d; l.Now() < end; {
		l.term += 2
		l.send(1+l.Rand.IntN(peers), &pb.Message{Type: &lie, Term: new(l.term), LogTerm: new(l.term)})
	}
}

func TestCaughtForkerGetsAVoteOnlyAsALastResort(t *testing.T) {
	l := newForger(t, 1, fourKeeperOffices)
	end := l.turn()
	l.machines[2].Kill()
	l.show(l.write(end, "one"), 1)
	l.show(l.write(end, "other"), 1)
	if first := l.usurp(end, nil, 1); len(l.votes[first.Term]) > 0 {
		t.Error("replica 1 has voted for it at once")
	}
	l.Run(time.Minute)
	if first := l.usurp(end, nil, 1); len(l.votes[first.Term]) == 0 {
		t.Error("replica 1 does not vote for the only peer that it has")
	}
}

// Replica 1 tells its leader that a later process runs in the leader's place.
func TestOneLyingPeerSilencesNobody(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	var lie []byte
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindReplica && e.Machine == g.machines[1].ID && e.Peer == g.machines[0].ID {
			lie = bytes.Clone(e.Body)
		}
	})
	g.Run(time.Second)
	const running, tenureOfFirst = 91, 93 // in the header
	lie[running] |= 1
	lie[tenureOfFirst+2]++
	g.machines[0].Turn(func() { g.node(0).Replica.Peer(1, lie) })
	if g.Run(time.Second); g.node(0).Superseded() {
		t.Errorf("replica 0 says %+v", g.node(0).Status())
	}
}

func TestPeerThatInventsTenuresKeepsNobodyFromStarting(t *testing.T) {
	l := newForger(t, 1, federations[3])
	l.Drop = func(e world.Event) bool {
		if e.Machine != l.signer.ID() || e.Peer.Office != l.office {
			return false
		}
		lie := bytes.Clone(e.Body)
		for replica := 1; replica < 3; replica++ {
			lie[92+16*replica+2]++
		}
		l.After(time.Millisecond, func() { l.deliver(l.machines[e.Peer.Replica], e.Message, lie) })
		return true
	}
	l.machines[2].Kill()
	l.machines[2].Start()
	l.expectRebuild(10 * time.Second)
}

// A follower keeps starting while it cannot reach one peer, and must end the term each time.
func TestHonestReplicaThatOftenEndsTermsIsTakenBackEachTime(t *testing.T) {
	g := newGroup(t, 1, 3)
	for range 8 {
		g.expectService(10 * time.Second)
		restarted := (g.leader() + 1) % 3
		mend := g.cutOff(restarted, (restarted+1)%3)
		g.machines[restarted].Kill()
		g.machines[restarted].Start()
		g.keepBusy(7 * time.Second)
		mend()
		g.settle()
	}
}
