package setup_test

import (
	"testing"

	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/internal/room"
)

// Release 0.11.0 has put the waiting room beneath the plan's page, even if that named a file.
func TestLettersTakeThePageOfAPlanThatNamedItsFile(t *testing.T) {
	const folder = "https://vote.example.org/"
	m := &federation.Manifest{Offices: []federation.Office{{WaitingRoom: folder + "index.html/" + room.FileName}}}
	for typed, taken := range map[string]bool{folder + "index.html": true, folder: true, folder + "other/index.html": false} {
		if err := setup.CheckVotingPage(m, typed); (err == nil) != taken {
			t.Errorf("%s gives %v", typed, err)
		}
	}
}
