package simulation_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/wire"
)

// earlyClose returns a close that would count in the first term, since the liar has stolen a second key to second it with.
func earlyClose(s *simulation.Simulation) []byte {
	c := &ballotbox.Close{Closes: s.Manifest.Referenda[0].Closes, At: s.Manifest.Referenda[0].Closes}
	second := func(replica int) ballotbox.Second { return c.Motion(1).Second(s.Federation.Signer(leaf, replica), nil) }
	return c.SecondedEntry([]ballotbox.Second{second(0), second(2)})
}

// The leader puts a close in place of the first run's entry, and is then switched off.
func TestLeaderCannotCloseEarly(t *testing.T) {
	t.Parallel()
	const closes = 5 * time.Minute
	s := newTown(t, 1, 400, closes)
	voters := addHonest(s, 100, time.Second, 2*time.Second)
	early := earlyClose(s)
	lyingLeader(s).onEntry(func(_ int, entry []byte) []byte {
		if bytes.HasPrefix(entry, runHead) {
			return early
		}
		return entry
	})
	s.Run(20 * time.Second)
	for _, m := range s.Offices[leaf][1:] {
		if status := simulation.NodeOn(m).Status(); status.Referenda[0].Phase != api.Open {
			t.Fatal(lieWorks, "and the vote is", status.Referenda[0].Phase)
		} else if !strings.Contains(status.Alarm, "replica 0 wants to close") {
			t.Errorf("a follower's alarm is %q", status.Alarm)
		}
	}
	s.Offices[leaf][0].Kill()
	voters = slices.Concat(voters, addHonest(s, 100, time.Minute, time.Minute+time.Second))
	s.Run(closes + time.Minute)
	expectSaved(t, s, voters)
}

// The close needs this follower, which must not take its own clock's word against the leader's.
func TestAFollowerWithASlowClockHoldsUpNoClose(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	s.Run(5 * time.Second)
	s.Offices[leaf][1].Skew = -time.Hour
	s.Offices[leaf][2].Kill()
	s.Run(pastASilentReplica - s.Now() + time.Second)
	if alarm := simulation.NodeOn(s.Offices[leaf][1]).Status().Alarm; s.Seal(leaf, 0) == nil || alarm != "" {
		t.Errorf("1 s after the close the seal is %v, and the alarm %q", s.Seal(leaf, 0), alarm)
	}
	expectSaved(t, s, voters)
}

// A follower that restarts copies what it lacks, and the leader puts the close into that.
func TestLeaderCannotCloseEarlyThroughAFollowersRestart(t *testing.T) {
	t.Parallel()
	withOneKeeperAndTwo(t, 400, 5*time.Minute, closeEarlyThroughARestart)
}

func closeEarlyThroughARestart(t *testing.T, s *simulation.Simulation, needPeer func(int)) {
	const closes, kindEntries = 5 * time.Minute, 7 // as in package replica
	voters, follower, lied := addHonest(s, 100, 2*time.Second, 3*time.Second), s.Offices[leaf][1], false
	early := earlyClose(s)
	l := lyingLeader(s)
	l.sends = append(l.sends, func(_ federation.ReplicaID, kind host.Kind, body []byte) []byte {
		if kind != host.KindLog || body[1] != kindEntries || s.Now() < 10*time.Second {
			return body
		}
		start := headerSize(body) + 16
		entries := wire.ReadList(wire.NewReader(body[start:]), 1000, func(r *wire.Reader) []byte { return r.Bytes(r.Len()) })
		entries[len(entries)-1], lied = early, true
		return wire.AppendList(slices.Clone(body[:start]), entries, wire.AppendBytes)
	})
	s.After(time.Second, follower.Kill)
	s.After(10*time.Second, follower.Start)
	s.Run(20 * time.Second)
	if phase := simulation.NodeOn(follower).Status().Referenda[0].Phase; !lied || phase != api.Open {
		t.Fatalf("%s: it was told (%t), and the vote is %v", lieWorks, lied, phase)
	}
	s.Offices[leaf][0].Kill()
	s.WrapHost, s.WrapNode = nil, nil
	s.After(20*time.Second, func() { needPeer(0) })
	voters = slices.Concat(voters, addHonest(s, 100, time.Minute, time.Minute+time.Second))
	s.Run(closes + time.Minute)
	expectSaved(t, s, voters)
}

// The close is in the log before this follower has heard any keeper.
func TestAFollowerWithASlowClockCopiesTheClose(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	addLastCrowd(s)
	s.Run(townCloses + 10*time.Second)
	follower := s.Offices[leaf][1]
	follower.Disk.Restore(nil)
	follower.Skew = -time.Hour
	follower.Start()
	if s.Run(5 * time.Second); simulation.NodeOn(follower).Status().Referenda[0].Phase != api.Sealed {
		t.Errorf("it says %+v", simulation.NodeOn(follower).Status())
	}
}
