package main

import (
	"strings"
	"testing"

	"referendum/protocol"
	"referendum/voter"
)

func TestAVoterWhoGoesOnAskingIsToldOnceOfHerCancellation(t *testing.T) {
	var said strings.Builder
	tell := narrate(&said, nil)
	for range 3 {
		tell(voter.Progress{Stage: voter.Joined})
		tell(voter.Progress{Stage: voter.Refused, Err: protocol.Refusal{Code: protocol.Cancelled, Undoable: true}})
	}
	if strings.Count(said.String(), "cancelled this code") != 1 {
		t.Errorf("she reads %q", &said)
	}
}
