package timing

import (
	"testing"
	"time"
)

// TestFailoverBudget adds up the way from a machine falling silent to its voters' receipts.
func TestFailoverBudget(t *testing.T) {
	const (
		voterTrip, officeTrip, outsideTrip = 200 * time.Millisecond, 4 * time.Millisecond, 20 * time.Millisecond
		sync                               = 5 * time.Millisecond

		// With a replica missing, the claim of a term and its first entry each wait for the keepers.
		step     = officeTrip + outsideTrip + 2*sync
		election = FirstCampaign + CampaignGap + officeTrip + 2*step
		dial     = 3 * voterTrip
		run      = 2*voterTrip + outsideTrip + step + Slack
		stuck    = StuckWrite + DiskLook
	)
	busy, voterBack := BriskSilence(0)+Excuse+election, Silence(0)+dial
	for _, r := range []struct {
		why           string
		shorter, than time.Duration
	}{
		{"a busy office has a leader before any voter takes its door for silent", busy, Silence(0)},
		{"a voter of a silent door has its receipt within two seconds of the fault", max(busy, voterBack) + run, 2 * time.Second},
		{"an idle office has a leader before a door gives up on the old one", LeaderSilence + Excuse + election, Unheard},
		{"and before the link to it is closed", LeaderSilence + Excuse + election, LinkPatience * LinkPulse},
		{"a door keeps its voters through a split vote", 2*election + (VoteWait+4*CampaignRetry)*3/2, LeaderWait},
		{"a leader with a stuck disk is replaced before its voters take their joins for lost", stuck + election, Forgotten},
		{"a brisk leader outlasts one packet that TCP sends again", BriskBeat + 200*time.Millisecond + officeTrip, BriskSilence(0)},
		{"an idle one outlasts a lost heartbeat", 2 * IdleHeartbeat, LeaderSilence},
		{"lateness never earns more than an idle leader has", BriskSilence(time.Hour) - 1, LeaderSilence},
		{"a leader is given up before it steps down", LeaderSilence, QuorumBeats * Heartbeat},
		{"a leader is brisk only while it is not idle", BriskFor, IdleAfter},
		{"a follower's disk has been reported before a leader judges its own", Heartbeat, SlowWrites * SlowWrite},
		{"a vote is synced before it is given up", 2 * step, VoteWait},
		{"a replica that restarts is dialled before its head start ends", MostRedial, HeadStart},
		{"an idle leader asks twice before it lacks its keepers", 2 * IdleHeartbeat, KeeperSilence},
		{"a successor has two campaigns before the old leader stands again", 2 * VoteWait, HandoverHold},
	} {
		if r.shorter >= r.than {
			t.Errorf("%s: want %v < %v", r.why, r.shorter, r.than)
		}
	}
}
