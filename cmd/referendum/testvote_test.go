package main

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

var holdTestVote = flag.Bool("testvote", false, "also hold the test of test-vote.md and then its vote on real processes, which takes two minutes")

type testedVote struct {
	*vote
	guide *guide
}

// ISLE never starts until the vote has opened, so the test is unfinished then.
func TestTheGuideToATestVote(t *testing.T) {
	t.Parallel()
	v := testedVote{&vote{shell: newShell(t), officials: readGuide(t, "officials.md")}, readGuide(t, "test-vote.md")}
	v.setUp()
	v.expectFailure("referendum vote rail=yes --code "+v.typedTestCode(), `"rail" is not one of your referenda, which are test\n`)
	v.expectFailure("referendum vote test=A --code "+strings.ToLower(v.codes("north")[0]), `"test" is not one of your referenda, which are rail\n`)
	v.expectFailure("referendum results test", "no question of the vote")
	v.printLetters()
	if *holdTestVote {
		v.holdTest()
		v.holdVote()
		v.guide.checkAllRan(t)
	}
}

func (v testedVote) testLetter() federation.Credential {
	return must.Get(residents.ReadTestCodes(filepath.Join(v.dir, "north", "voters")))[0]
}

// typedTestCode is in lower case, or the shell would take it for the guide's example.
func (v testedVote) typedTestCode() string { return strings.ToLower(v.testLetter().Code()) }

func (v testedVote) setUp() {
	list := "id,name,office,street\n"
	for i := range 4 * residentsPerTown {
		list += fmt.Sprintf("%07d,Anna Rossi,%s,Quay Street\n", i, []string{"NORTH", "SOUTH", "ISLE", "HAMLET"}[i%4])
	}
	v.write("residents.csv", list)
	v.write("tree.csv", v.officials.take(v.t, "csv", "List the offices"))
	for _, town := range towns {
		v.follow(v.officials, "Make a municipal office's keys", as(town)...)
	}
	v.follow(v.officials, "Make the keys of an office above")
	v.handInRolls()
	now := time.Now().In(must.Get(time.LoadLocation("Europe/Zurich")))
	in := func(seconds int) string { return now.Add(time.Duration(seconds) * time.Second).Format(time.RFC3339) }
	plan := strings.NewReplacer(
		"2031-02-24T08:00:00", in(0), "2031-02-24T16:00:00", in(60), "2031-03-02T08:00:00", in(80), "2031-03-02T20:00:00", in(115),
		`last_call = "12m"`, fmt.Sprintf("last_call = %q", lastCall), `overtime = "10m"`, `overtime = "20s"`, `patience = "10s"`, `patience = "2s"`,
		`accept = ["ISLE"]`, v.officials.take(v.t, "toml", "Count a village with a neighbour")+`accept = ["NORTH", "SOUTH", "ISLE"]`,
	).Replace(v.officials.take(v.t, "toml", "Write the plan") + v.guide.take(v.t, "toml", "Plan the test"))
	v.write("plan.toml", plan)
	printed := v.follow(v.officials, "Freeze the manifest")
	v.expect(printed, `Voters: +240\n`, "with 400 codes that count nowhere", "matches the list")
	v.fingerprint, v.manifest = exampleFingerprint.FindString(printed), must.Get(setup.ReadManifest(filepath.Join(v.dir, "manifest")))
	for office, rolls := range map[string]string{"north": ownRoll, "south": sharedRolls, "isle": "--roll isle/voters/roll", "lv": ""} {
		v.follow(v.officials, "Get the replicas ready", as(office, ownRoll, rolls)...)
	}
	v.write("late.toml", strings.Replace(plan, in(60), in(61), 1))
	v.expectFailure("referendum manifest freeze late.toml --tree tree.csv --entries entries --rolls rolls --key organiser.key --preview", "before rail opens")
}

func (v testedVote) printLetters() {
	v.expect(v.follow(v.officials, "Print the letters", "--page", "--language de --page"), "60 letters and 20 spares", "5 test letters")
	v.expect(v.run("cat north/letters/test-0001.html"), "TEST: Dies sind keine Stimmunterlagen", v.testLetter().Code(), "Wählen Sie [AB],")
	if v.succeeds("grep -i 'a test' north/letters/letters-* north/letters/reserve-* || grep Küstenbahn north/letters/test-*") {
		v.t.Error("a letter has the question of another kind of letter")
	}
	v.run("mv hamlet/voters/test.csv kept.csv")
	v.expect(v.follow(v.officials, "Print the letters", as("hamlet", "--page", sharedRolls+" --page")...), "60 letters", "no test letters were written")
	v.run("mv kept.csv hamlet/voters/test.csv")
}

func (v testedVote) serve(offices ...string) {
	for _, office := range offices {
		for i := range 3 {
			v.run(fmt.Sprintf("referendum serve %s/replica-%d\n", office, i))
		}
	}
}

func (v testedVote) holdTest() {
	v.serve("lv", "north", "south")
	v.await("the keys", func() bool { return v.succeeds("referendum test cast hamlet/voters --timeout 20s") })
	v.expect(v.follow(v.guide, "Cast the test ballots"), `Saved: \d\d shuffled`)
	v.expect(v.follow(v.guide, "Cast the test ballots"), "Voted before: 95")
	key := v.testLetter().Key()
	answer := "test=" + []string{"A", "B"}[federation.TestAnswer(key.Public())]
	v.expect(v.run("referendum vote --receipts receipts --code "+v.typedTestCode()+" "+answer+"\ncat receipts"), "This is a TEST", answer+": saved", "Note: This is a test")
	v.expectFailure("referendum vote rail=yes --code "+strings.ToLower(v.codes("north")[1]), "not saved")
	v.expect(v.run("referendum cancel 0000000 --cause paper --office NORTH --poll-book north/voters/pollbook.csv"+twoKeys), "paper ballot")
	v.expect(v.run("referendum monitor || true"), "Voting has not opened yet", "saved test ballots: 2 of 3")
	v.expectFailure("referendum test report --patience 1s", `NORTH +NOT SEALED +the test has not closed; 96 ballots`)

	time.Sleep(time.Until(v.manifest.Referenda[1].Closes))
	v.expect(v.follow(v.guide, "Read the report", "--wait", "--office NORTH --wait"), `NORTH +passed +A \d+ and B \d+, as cast`)
	v.expectFailure("referendum test report --patience 1s", `LV +NOT SEALED +it waits for \["ISLE"\]\nISLE +FAILED .*\nNORTH +passed .*\nSOUTH +passed`)
	v.expectFailure("referendum verify receipts", "This is a TEST")
}

func (v testedVote) holdVote() {
	time.Sleep(time.Until(v.manifest.Referenda[0].Opens))
	must.Do(v.voteTogether(append(v.codes("north")[1:41], v.codes("south")[:40]...), func(turn, _ int) int { return turn % 4 / 3 }))
	v.serve("isle")
	must.Do(v.voteTogether(v.codes("isle")[:40], func(_, _ int) int { return 0 }))
	time.Sleep(time.Until(v.manifest.Referenda[0].Closes))
	v.await("the total", func() bool { return v.succeeds("referendum audit --patience 0s") })
	v.expectFailure("referendum test report", `LV +passed .*\nISLE +NOT TESTED`)
	if v.succeeds("for f in text json csv nist; do referendum results --all --format $f; done | grep -iw test") {
		v.t.Error("the results have the test")
	}
	v.expect(v.run("referendum monitor\nreferendum archive archive"), "Nothing needs to be done", "holds 120 ballots and 4 seals")
	v.stop("", syscall.SIGTERM)
	totals := []string{`100 +yes\s+20 +no[^=]*?electorate of 240\n`, "4 seals of it were read, with 191 ballots", "PASSED"}
	v.expect(v.run("referendum audit archive"), totals...)
	v.expect(v.run("node "+must.Get(filepath.Abs("../../verifier/recount.js"))+" archive"), totals...)
}
