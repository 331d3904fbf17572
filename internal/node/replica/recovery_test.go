package replica_test

import (
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"referendum/federation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// Replicas 0 and 2 commit an entry that 1 lacks, and then 2 loses it. Were 2 to
// vote for 1 while 0 is away, the entry would be gone.
func TestLostDiskGetsFromTheKeepersWhatOnlyAMissingPeerHas(t *testing.T) {
	for _, loss := range []string{"wiped", "rewound"} {
		t.Run(loss, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.commit("old")
			g.settle()
			var image world.Image
			if loss == "rewound" {
				image = g.machines[2].Disk.Image()
			}
			mend := g.cutOff(1, 0, 2)
			g.commit("only on 0 and 2")
			back, reach := g.machines[0].Isolate(), g.sever(g.machines, g.keepers)
			g.machines[2].Disk.Restore(image)
			g.machines[2].Start()
			mend()

			g.Run(20 * time.Second)
			if s := g.node(2).Status(); s.Ready || !strings.Contains(s.Waiting, "waiting for an answer from replicas [0]") || g.leader() != replica.NoLeader {
				t.Fatalf("the leader is %d, and replica 2 says %+v", g.leader(), s)
			}
			reach()
			g.expectService(3 * time.Second)
			back()
			g.commit("new")
			g.settle()
		})
	}
}

// headerSize returns that of a message to a peer.
func headerSize(message []byte) int {
	signed := 93 + 16*int(message[92])
	return signed + 1 + 64*bits.OnesCount8(message[signed])
}

// raftMessage returns the message of Raft that an event holds, or nil.
func raftMessage(e world.Event) *pb.Message {
	const kindRaft = 1
	m := new(pb.Message)
	if e.Message != host.KindReplica && e.Message != host.KindLog || e.Body[1] != kindRaft || proto.Unmarshal(e.Body[headerSize(e.Body)+1:], m) != nil {
		return nil
	}
	return m
}

// Replica 2 votes for 1, and both lose their disks while the vote is on its way.
// Nobody remembers that term, so 2 is free to vote in it again.
func TestVoteOfADeadProcessDoesNotCount(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.settle()
	voter, vote := 2, []byte(nil) // only replica 1 may campaign, and only one peer hears it
	g.Drop = func(e world.Event) bool {
		switch m := raftMessage(e); {
		case m.GetType() == pb.MsgVoteResp:
			vote = e.Body
			return true
		case m.GetType() == pb.MsgVote:
			return e.Peer.Replica != voter
		default:
			return m.GetType() == pb.MsgPreVote && e.Machine.Replica != 1
		}
	}
	g.machines[0].Kill()
	g.machines[0].Start()
	g.await("the vote of 2", 10*time.Second, func() bool { return vote != nil })
	late := vote
	voter, vote = 3, nil
	for _, m := range g.machines[1:3] {
		m.Disk.Restore(nil)
		m.Start()
	}
	g.await("the vote of 3", 10*time.Second, func() bool { return vote != nil })
	g.machines[1].Turn(func() {
		g.node(1).Replica.Peer(3, vote)
		g.node(1).Replica.Peer(2, late)
	})
	if s := g.node(1).Status(); s.Term != 2 || s.Leader != replica.NoLeader {
		t.Errorf("replica 1 says %+v", s)
	}
}

// Replica 2 votes for 1, which needs one more vote, and then loses its disk.
func TestRecoveredReplicaDoesNotVoteTwice(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.settle()
	var response *pb.Message
	candidate := replica.NoLeader // only it may campaign, and only replica 2 hears of the new term
	g.Drop = func(e world.Event) bool {
		switch m := raftMessage(e); m.GetType() {
		case pb.MsgVoteResp:
			response = m
		case pb.MsgVote:
			return e.Peer.Replica != 2
		case pb.MsgPreVote:
			return e.Machine.Replica != candidate || e.Peer.Replica < 3
		}
		return false
	}
	g.machines[0].Kill()
	g.machines[0].Start()
	g.await("replica 0", time.Second, func() bool { return g.node(0).Status().Ready })
	candidate = 1
	g.await("the first vote", 10*time.Second, func() bool { return response != nil })
	candidate, response = replica.NoLeader, nil
	g.machines[2].Disk.Restore(nil)
	g.machines[2].Start()
	g.Run(time.Second)
	candidate = 0
	g.await("the second vote", 10*time.Second, func() bool { return response != nil })
	if response.GetTerm() != 2 || !response.GetReject() {
		t.Errorf("replica 2 answers %v", response)
	}
}

// Replicas 0, 3 and 4 hold an entry. All three lose it, never more than two at a
// time, and each is asked by 4 just while it is without.
func TestLossThatMovesAheadOfTheProbes(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.settle()
	g.Run(time.Second)
	rewind := map[int]func(){}
	for i, m := range g.machines {
		image := m.Disk.Image()
		rewind[i] = func() {
			m.Disk.Restore(image)
			m.Start()
		}
	}
	g.Drop = func(e world.Event) bool {
		return raftMessage(e) != nil && (e.Peer.Replica == 1 || e.Peer.Replica == 2)
	}
	g.commit("precious")
	mend := g.Cut(g.machines[0], g.machines[4])
	rewind[3]()
	rewind[4]()
	g.await("replica 3", time.Second, func() bool { return g.node(3).Status().Ready })
	g.Cut(g.machines[3], g.machines[0])
	rewind[0]()
	mend()
	g.await("replica 4", 5*time.Second, func() bool { return g.node(4).Status().Ready })
	if !strings.Contains(string(g.machines[4].Disk.Bytes(disklog.LogFile)), "precious") {
		t.Error("replica 4 has recovered without a committed entry")
	}
}

func TestWholeOfficeLosesPower(t *testing.T) {
	for _, size := range []int{3, 5} {
		g := newGroup(t, 1, size)
		g.commit("a", "b", "c")
		for _, m := range g.machines {
			m.CutPower()
		}
		for _, m := range g.machines {
			m.Start()
		}
		g.commit("d")
		g.settle()
	}
}

// An effect proves that its entry was committed, even if the keepers were restored too.
func TestRewoundMajorityIsNoticedByEffects(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.settle()
	var images []world.Image
	all := slices.Concat(g.machines, g.keepers)
	for _, m := range all {
		images = append(images, m.Disk.Image())
	}
	g.commit("b")
	g.Run(2 * time.Second)
	images[0][disklog.EffectsFile] = g.machines[0].Disk.Image()[disklog.EffectsFile]
	for i, m := range all {
		m.Disk.Restore(images[i])
		m.Start()
	}
	g.await("replica 0 to stop", time.Second, func() bool { return len(g.errs) > 0 })
	if !strings.Contains(g.errs[0].Error(), "has lost data") {
		t.Fatal(g.errs)
	}
}

// Two trials under one manifest have other entries at the same positions, and their files are mixed up.
func TestEffectsOfAnotherLogAreNotApplied(t *testing.T) {
	var images [2]world.Image
	var g *group
	for trial, last := range []string{"b", "c"} {
		g = newGroup(t, 1, 3)
		g.commit("a", last)
		g.Run(2 * time.Second)
		images[trial] = g.machines[1].Disk.Image()
	}
	images[1][disklog.EffectsFile] = images[0][disklog.EffectsFile]
	g.machines[1].Disk.Restore(images[1])
	for _, want := range []int{1, 0} {
		g.machines[1].Start()
		g.settle()
		if g.Run(2 * time.Second); g.node(1).judged != want {
			t.Errorf("%d entries are judged, want %d", g.node(1).judged, want)
		}
		g.machines[1].Kill()
	}
}

func TestRestartJudgesNothingAgain(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a", "b", "c")
	g.Run(2 * time.Second)
	g.machines[1].Kill()
	g.machines[1].Start()
	g.settle()
	if n := g.node(1); n.judged != 0 || n.applied != founding+3 {
		t.Fatalf("judged %d of %d entries", n.judged, n.applied)
	}
}

func TestWipedReplicaCopiesLargeEntries(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit(strings.Repeat("a", 3<<20), strings.Repeat("b", 3<<20), strings.Repeat("c", replica.MaxEntry), "d")
	g.machines[0].Disk.Restore(nil)
	g.machines[0].Start()
	g.await("replica 0", 10*time.Second, func() bool { return g.node(0).Status().Ready })
	for index, size := range map[uint64]int{founding + 4: 1, founding + 1: 3 << 20, founding + 3: replica.MaxEntry} {
		if data, err := g.node(0).Entry(index)(); err != nil || len(data) != size {
			t.Errorf("entry %d has %d bytes, error %v", index, len(data), err)
		}
	}
}

func TestForeignDiskIsRefused(t *testing.T) {
	g := newGroup(t, 1, 3)
	other := newGroup(t, 1, 5)
	for want, m := range map[string]*world.Machine{"another replica": g.machines[1], "another manifest": other.machines[0]} {
		g.errs = nil
		g.machines[0].Disk.Restore(m.Disk.Image())
		g.machines[0].Start()
		if len(g.errs) != 1 || !strings.Contains(g.errs[0].Error(), want) {
			t.Errorf("the disk of %s gives %v", want, g.errs)
		}
	}
	if replica.Init(g.machines[1].Disk, manifests[3], federation.ReplicaID{Replica: 1}) == nil {
		t.Error("Init overwrites a log")
	}
}

// A dial that loses a packet takes a second more, and one that loses two takes three.
func TestAReplicaWhoseLinkIsSlowToComeUpDeposesNoLeader(t *testing.T) {
	t.Parallel()
	for slow := range 2 {
		g := newGroup(t, 1, 3)
		g.settle()
		g.machines[2].Kill()
		g.commit("without it")
		term := g.node(g.leader()).Status().Term
		g.After(3*time.Second, g.cutOff(2, slow))
		g.machines[2].Start()
		g.settle()
		if now := g.node(g.leader()).Status().Term; now != term {
			t.Errorf("a slow link to replica %d takes the office from term %d to %d", slow, term, now)
		}
	}
}

// After a loss of power, a server may be up long before its network is.
func TestAReplicaThatStartsBeforeItsNetworkDeposesNoLeader(t *testing.T) {
	t.Parallel()
	for slow := range 2 {
		g := newGroup(t, 1, 3)
		g.settle()
		g.machines[2].Kill()
		g.commit("without it")
		term := g.node(g.leader()).Status().Term
		g.After(2*timing.LinkDialLimit, g.cutOff(2, 1-slow))
		g.After(2*timing.LinkDialLimit+3*time.Second, g.cutOff(2, slow))
		g.machines[2].Start()
		g.settle()
		if now := g.node(g.leader()).Status().Term; now != term {
			t.Errorf("a late link to replica %d takes the office from term %d to %d", slow, term, now)
		}
	}
}
