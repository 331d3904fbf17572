package main

import (
	"os"
	"strings"
	"testing"
)

// The benchmarks start this program again as their replicas.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "replica" {
		main()
		return
	}
	os.Exit(m.Run())
}

// The benchmark checks what its voters find, so a small run of it tests real
// processes from the join to the proof, before there is a total and after.
func TestVotersCheckTheirBallotsAtTheirOwnOfficeAlone(t *testing.T) {
	var out strings.Builder
	err := run(t.Context(), strings.Fields("proofs --batches 1 --voters 2 --for 100ms"), &out)
	if err != nil || strings.Count(out.String(), "TOP      0.000 connections") != 2 {
		t.Errorf("%v\n%s", err, out.String())
	}
}

func TestWipedTownOfRealProcessesComesBackWithEveryBallot(t *testing.T) {
	var out strings.Builder
	if err := run(t.Context(), strings.Fields("rebuild --ballots 200"), &out); err != nil || !strings.Contains(out.String(), "a wiped town is back") {
		t.Errorf("%v\n%s", err, out.String())
	}
}
