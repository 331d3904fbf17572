package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/lab/known"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/protocol"
)

// These lies still work. journal/limits.md says what stands in the way of stopping each.

// To its followers this leader looks like one to whom nobody comes.
func TestALeaderCannotWithholdService(t *testing.T) {
	known.Bug(t, "leader-withholds-service", "40 of 40 voters have no receipt")
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	l := lyingLeader(s)
	l.takes = append(l.takes, func(host.Conn, []byte) []byte { return nil })
	l.ignoreNotes(func(n door.Note) bool { return n.Kind == door.Joined })
	voters := addLastCrowd(s)
	s.Run(townCloses + time.Minute)
	if left := slices.DeleteFunc(slices.Clone(voters), hasVoted); len(left) > 0 {
		t.Errorf("%d of %d voters have no receipt", len(left), len(voters))
	}
}

func TestAnOfficeAndAHolderReadNoChoice(t *testing.T) {
	known.Bug(t, "two-offices-collude", "they know the victim's choice")
	t.Parallel()
	p := newPlot(t)
	lyingLeader(p.Simulation).on(protocol.TopicMixed, func(_ federation.ReplicaID, d *protocol.Dispatch) bool { return d.Run != p.mixed[0].Run })
	if p.Run(townCloses + time.Minute); p.learns(p.victim, elgamal.Office, elgamal.Holders) {
		t.Error("they know the victim's choice")
	}
}
