package main

import (
	"errors"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/protocol"
	"referendum/voter"
)

func TestASecondDeviceIsNotToldThatAHeldBallotStands(t *testing.T) {
	config := voter.Config{Manifest: federationtest.New(federationtest.Flat(40, 40)).Manifest}
	printed := printedBy(t, func() {
		printResult(config, voter.Result{Err: errors.Join(protocol.Refusal{Code: protocol.Served}, voter.ErrHeldElsewhere)})
	})
	if strings.Contains(printed, "stands") || !strings.Contains(printed, "tell your office") {
		t.Errorf("it is told: %s", printed)
	}
}
