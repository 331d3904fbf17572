package lodging

import (
	"bytes"
	"testing"

	"referendum/internal/lab/known"
)

// Both secrets follow from backups, and the lodgement is in the office's log. Their holder mixes it all by itself.
func TestTwoBackupsLinkNoLodgerToABallot(t *testing.T) {
	known.Bug(t, "backups-show-lodgers", "they know whose ballot it is")
	lodgements := honest(0, floor)
	mixed(Opened{}, 0, lodgements)
	alone, reply := firstMix(0, lodgements[:1])
	if opened, err := lane.MixEnvelopes(officeSecret, alone, reply, nil); err == nil && bytes.Equal(opened.Ballots()[0], ballotOf(0)) {
		t.Error("they know whose ballot it is")
	}
}
