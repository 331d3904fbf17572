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

// Each benchmark checks its own receipts, seals and proofs, so a small run of it
// tests an office of real processes from the join to the audit.
func TestSmallBenchmarks(t *testing.T) {
	for command, want := range map[string]string{
		"casting --ballots 200 --referenda 2 --etcd=":               "ballots/s",
		"growth --ballots 10 --referenda 1":                         "offline audit",
		"proofs --ballots 100 --referenda 1 --auditors 2 --for 1ms": "256 a request",
	} {
		t.Run(strings.Fields(command)[0], func(t *testing.T) {
			t.Parallel()
			var out strings.Builder
			if err := run(t.Context(), strings.Fields(command), &out); err != nil || !strings.Contains(out.String(), want) {
				t.Errorf("%v\n%s", err, out.String())
			}
		})
	}
}
