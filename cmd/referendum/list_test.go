package main

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/record"
)

// Nothing is sealed in those hours, and they are the only ones in which a clerk can still offer a paper ballot.
func TestClerksListTheUnservedWhileThePaperPollsAreOpen(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	f, v := livetest.StartVillage(t, withLatePaper()), &vote{shell: newShell(t)}
	openDesk(t, f, v.dir)
	_, vote := commandsOf(t, f, v.dir)
	residents := f.Credentials[livetest.Home]
	vote(exitHeld, residents[100], "ann", "rail=yes")
	vote(exitHeld, residents[101], "bob", "rail=no")
	list := func(who string) string { return "referendum list " + who + " --office M0 --referendum rail" }
	v.expectFailure(list("not-served"), "may still serve everyone")

	f.CloseVote()
	awaitEmbargo(t, f.Manifest, livetest.Home)
	v.expect(v.run(list("not-served")), "100,Ann\r?\n101,Ann", ": 2 of the")
	v.expect(v.run(list("kept-out")), ": 0 of the")
	f.Cancel(residents[100], record.Paper)
	v.expect(v.run(list("not-served")), "101,Ann", ": 1 of the")

	for i, name := range []string{"chair.key", "clerk.key"} {
		seed := f.Officials[f.Manifest.Top][i].Seed()
		v.write(name, "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	until := must.Get(time.Now().Add(50 * time.Hour).MarshalText())
	v.run("referendum extend M0 --paper --referendum rail --reason Court --key chair.key --key clerk.key --until " + string(until))
	f.SetAhead(51 * time.Hour)
	awaitTotals(t, f.Manifest)
	v.expect(v.run(list("not-served")), "101,Ann", ": 1 of the")
	v.run("referendum archive archive")
	for _, source := range []string{"", " --archive archive"} {
		v.expect(v.run("referendum results rail --office M0"+source), "Voting on paper was extended here until .* Court")
	}

	// Ann has taken paper since the close, so only Bob is not served, whoever says it.
	v.expect(v.run("referendum results rail --archive archive"), "Asked in time and not served: 1\\.")
	recounts := []string{"referendum audit archive"}
	if _, err := os.Stat("../../verifier/node_modules"); err == nil {
		recounts = append(recounts, "node "+must.Get(filepath.Abs("../../verifier/recount.js"))+" archive")
	}
	for _, recount := range recounts {
		v.expect(v.run(recount), " 1  asked in time and were not served\n +1  more were not served, and have since")
		v.expect(v.run(recount+" --json"), `"not_served": ?1,`, `"voided": ?1\b`)
	}
}
