package door

import (
	"testing"

	"referendum/internal/node/host"
	"referendum/protocol"
)

func TestAllTheAnswersThatADoorHoldsReachTheLeaderInOrder(t *testing.T) {
	answer := make([]byte, protocol.MaxVoterFrame)
	var notes []Note
	for i := range maxHeld {
		notes = append(notes, Note{Kind: Joined, Stays: []Stay{Stay(i)}, Body: answer})
	}
	var next Stay
	for message := range Bundles(1, notes) {
		_, some, err := ParseNotes(message)
		if err != nil || len(message) > host.MaxMessage {
			t.Fatalf("a message of %d bytes: %v", len(message), err)
		}
		for _, note := range some {
			if note.Stays[0] != next {
				t.Fatalf("note %d came in place of %d", note.Stays[0], next)
			}
			next++
		}
	}
	if next != maxHeld {
		t.Errorf("%d notes came", next)
	}
}
