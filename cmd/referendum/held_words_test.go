package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/voter"
)

func TestASecondDeviceIsNotToldThatAHeldBallotStands(t *testing.T) {
	config := voter.Config{Manifest: federationtest.New(federationtest.Flat(40, 40)).Manifest}
	file := must.Get(os.Create(filepath.Join(t.TempDir(), "printed")))
	defer func(stdout *os.File) { os.Stdout, _ = stdout, file.Close() }(os.Stdout)
	os.Stdout = file
	printResult(config, voter.Result{Err: errors.Join(protocol.Refusal{Code: protocol.Served}, voter.ErrHeldElsewhere)})
	if printed := string(must.Get(os.ReadFile(file.Name()))); strings.Contains(printed, "stands") || !strings.Contains(printed, "tell your office") {
		t.Errorf("it is told: %s", printed)
	}
}
