package main

import (
	"encoding/base64"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
)

// TestPaper follows docs/guides/paper.md on real processes. ISLE is lost for good, and other replicas are killed on the way.
func TestPaper(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const keys = " --key chair.key --key clerk.key"
	v, paper := &vote{shell: newShell(t)}, readGuide(t, "paper.md")
	f := livetest.StartAmong(t, federationtest.Spec{Offices: []federationtest.Office{
		{ID: "SOUTH", Parent: "LV", Voters: 60, Paper: 30, PaperOfPlace: 4, Places: []federation.Place{{ID: "HAMLET", Name: "Hamlet", Voters: 10}}},
		{ID: "NORTH", Parent: "LV", Voters: 60, Paper: 40}, {ID: "ISLE", Parent: "LV", Voters: 60}, {ID: "LV"},
	}}, federation.DraftReferendum{ID: "rail"})
	v.manifest = f.Manifest
	v.write("manifest", string(f.Frozen))
	for i, name := range []string{"chair.key", "clerk.key"} {
		seed := f.Officials[f.Manifest.Top][i].Seed()
		v.write(name, "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	var online errgroup.Group
	for place, credential := range f.Credentials[livetest.Home] {
		if !f.Rolls[livetest.Home].OnPaper(place) {
			online.Go(func() error { return v.neighbour(credential.Code(), "yes", nil) })
		}
	}
	if err := online.Wait(); err != nil {
		t.Fatal(err)
	}
	kill := func(office string, replica int) {
		f.Kill(federation.ReplicaID{Office: f.Office(office), Replica: replica})
	}
	first, certify := paper.take(t, "sh", "Make a return"), "referendum certify rail --count yes=43 --count no=24 --count blank=1"+keys
	v.expectFailure(first, "NORTH takes no return yet")
	for i := range 3 {
		kill("ISLE", i)
	}
	f.CloseVote()
	v.await("the failure", func() bool {
		return v.succeeds("referendum declare-failed ISLE --referendum rail --reason Flooded" + keys)
	})
	v.await("the total", func() bool { return v.succeeds("referendum audit --patience 0s") })
	v.expect(v.run("referendum results"), "No outcome until the paper ballots are counted")
	v.expect(v.run("referendum monitor"), "yet to run “referendum return”: SOUTH, HAMLET, NORTH, ISLE")

	v.expectFailure(strings.Replace(first, "--blank 1", "--blank 5 --count blank=1", 1), "give only one")
	v.expectFailure("referendum return SOUTH --referendum rail --via LV --reason Slow --registered 50 --received 50 --count yes=50 --count no=0 --blank 0"+keys,
		"has 26 residents registered for paper")
	kill("NORTH", 0)
	v.expectFailure(strings.NewReplacer("40", "41", "=12", "=13").Replace(first), "40 residents are registered for paper")
	v.expect(v.run(first), "return number 1 is filed, with 40 ballots from 40 registered")
	kill("LV", 0)
	v.expect(v.run(first), "return number 1 was filed before", "The district has this return")
	v.expectFailure(certify, "paper ballots have yet to be returned")
	v.expectFailure("referendum return HAMLET --referendum rail --registered 6 --received 6 --counted-with SOUTH"+keys, "4 residents registered for paper, and not 6")
	v.expect(v.follow(paper, "A town with few ballots"), "once the return of SOUTH has them")
	v.write("returns.csv", paper.take(t, "csv", "Many towns at once"))
	v.expect(v.follow(paper, "Many towns at once"), "and 4 of HAMLET")
	v.expect(v.follow(paper, "A recount"), "return number 2 is filed")
	v.expectFailure(certify, "the office of ISLE has failed")
	v.follow(paper, "A town whose office has failed")
	v.expectFailure(certify, `give 95 for "yes", and you have stated "43"`)
	v.expect(v.follow(paper, "Certify the result"), `Passed \(provisional\). 95 for “yes” and 52 against`, "is certified: carried")
	v.expect(v.run("referendum monitor"), "counted: 4 of 4", "rail is certified")

	v.expect(v.run("referendum archive archive\nreferendum audit archive"), `30 +yes`, `65 +yes`, "for: 95 of 147", "have certified exactly these", "PASSED")
	for _, from := range []string{"", " --archive archive"} {
		v.expect(v.run("referendum results"+from), `Passed \(certified\)\. 95`, "have certified", `Hamlet .*Counted with Office SOUTH`, `ISLE .* 35 +15 +0 +Recorded as failed`)
	}
	kill("LV", 1)
	kill("LV", 2)
	v.expectFailure("referendum results --office NORTH", "may lack returns of rail")
	paper.checkAllRan(t)
}
