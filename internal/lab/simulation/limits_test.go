package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/voter"
)

// These tests show limits that docs/privacy.md states. Each fails once its limit is gone.

// The followers apply the entry without checking its spare, so the entitlements are spent.
func TestLimitAFalseSpareLosesABatchUnderTheFirstManifest(t *testing.T) {
	t.Parallel()
	l := newLiar(t, federation.FirstVersion, true)
	voters := addHonest(l.s, 40, time.Second, 2*time.Second)
	l.skipSpare([]byte("junk"))
	l.s.Run(2 * time.Minute)
	_, err := simulation.NodeOn(l.s.Offices[leaf][1]).Transcript(l.roster.Run)
	if err != nil || len(l.bundles) > 0 || slices.ContainsFunc(voters, func(v *simulation.Voter) bool { return v.Done }) {
		t.Errorf("the limit is gone: %d bundles, and the transcript: %v", len(l.bundles), err)
	}
}

// A junker deposits an envelope that does not open.
type junker struct{ simulation.Session }

func junk(d *protocol.Deposit) { d.Envelopes[0].Body = make([]byte, protocol.EnvelopeSize) }
func (j junker) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return editDeposits(j.Session.Connected(now, link), junk)
}
func (j junker) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return editDeposits(j.Session.Frame(now, link, frame), junk)
}

func TestLimitManyJunkDepositsLoseTheRest(t *testing.T) {
	t.Parallel()
	for honest, want := range map[int]uint64{14: 0, 15: 15} {
		s := newTown(t, 1, 200, time.Minute)
		addHonest(s, 30, time.Second, 2*time.Second)
		s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
			if v.Number >= honest {
				session = junker{session}
			}
			return expectingLies{session}
		}
		if s.Run(70 * time.Second); s.Seal(leaf, 0).Ballots() != want {
			t.Errorf("of %d honest ballots, %d are sealed", honest, s.Seal(leaf, 0).Ballots())
		}
	}
}
