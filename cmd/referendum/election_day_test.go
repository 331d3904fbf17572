package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/internal/lab/cores"
	"referendum/internal/lab/long"
	"referendum/sig"
)

// extendedBy leaves SOUTH time for a batch and a last call after the manifest's close.
const extendedBy = 15 * time.Second

// TestElectionDay gives each order of docs/guides/election-day.md to running offices.
func TestElectionDay(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v, day := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}, readGuide(t, "election-day.md")
	v.prepare(untilLastCall + lastCall)
	v.open()
	v.expect(v.follow(day, "Watch the vote"), "Voting goes on")
	closes := v.manifest.Referenda[0].Closes
	until := []string{"2031-03-02T22:00:00+01:00", closes.Add(extendedBy).Format(time.RFC3339)}
	v.expect(v.follow(day, "Extend voting", until...), "at 1 of 1 offices")
	replacement := v.cancelInNorth(day)

	// From here on, NORTH's majority needs a replica that has only its disk to go by.
	v.stop("north/replica-0", syscall.SIGKILL)
	v.start("referendum serve north/replica-0\n")
	v.await("the restart", func() bool { return v.succeeds("referendum check --office NORTH") })
	v.stop("north/replica-1", syscall.SIGTERM)

	saved, raced := v.raceInNorth(replacement)
	v.expect(v.follow(day, "See whether a resident has voted"), "rail: has voted", `cancelled, with the cause "lost"`)
	v.expectFailure(cancelCommand(3, "lost --replacement reserve-2"), "the credential has voted|every referendum has closed")

	time.Sleep(time.Until(closes))
	v.await("the seal of ISLE", func() bool { return v.succeeds("referendum audit --office ISLE --patience 0s") })
	v.expectFailure(strings.NewReplacer(append(until, "SOUTH", "ISLE")...).Replace(day.take(t, "sh", "Extend voting")), "ISLE: .*has closed this referendum")
	var late errgroup.Group
	memo := sig.NewMemo(1 << 16)
	for _, code := range v.codes("south") {
		late.Go(func() error { return v.neighbour(code, "no", memo) })
	}
	if err := late.Wait(); err != nil {
		t.Fatal(err)
	}

	v.await("the total", func() bool { return v.succeeds("referendum audit --patience 0s") })
	v.expect(v.run("referendum archive archive\nreferendum audit archive"), fmt.Sprintf(`%d +yes\s+%d +no`, saved, residentsPerTown),
		fmt.Sprintf("NORTH: credentials cancelled: 1 lost and replaced, %d for a vote on paper, 1 for a death", 2+raced), fmt.Sprintf(`%d +vote on paper`, 2+raced),
		`SOUTH: voting was extended until .*District Court`, "PASSED")
	v.expect(v.run("referendum results rail --office SOUTH"), `Voting was extended here until .*District Court`)
	v.expect(v.run("referendum results --archive archive --format record --language it"), `(?s)Proroghe.*\(SOUTH\).*District Court.*Certifichiamo`)
	v.expect(v.run("referendum results --all --format nist"), `"Status":"unofficial-partial"`) // the paper is not returned yet
	v.expect(v.run("referendum monitor --format json"), `"headline":"Voting has closed, and every total is out"`)
	v.expect(v.follow(day, "List residents by name"), fmt.Sprintf("%d of the 60 residents", saved))
	v.expect(v.run("cat voted.csv"), "0000003,Anna Rossi") // who voted with a letter of the reserve
	v.expect(v.run(listCommand("not-voted")+" --archive archive"), "0000009,Anna Rossi", "1 of the 60 residents")
	day.checkAllRan(t)
}

func listCommand(who string) string {
	return "referendum list " + who + " --office NORTH --referendum rail --poll-book north/voters/pollbook.csv"
}

func cancelCommand(resident int, cause string) string {
	return fmt.Sprintf("referendum cancel %07d --office NORTH --poll-book north/voters/pollbook.csv --key chair.key --key clerk.key --cause %s", resident, cause)
}

// cancelInNorth cancels the credentials of NORTH's residents 1 to 3, and returns the
// code that replaces the first.
func (v *vote) cancelInNorth(day *guide) (replacement string) {
	replacement = strings.TrimSpace(v.run("grep reserve-1, north/voters/reserve.csv | cut -d, -f2"))
	refused := func(code, reason string) {
		v.code = code
		v.expectFailure("referendum vote rail=yes --code "+code, reason)
	}
	refused(replacement, "not on the office's roll")
	v.expect(v.follow(day, "See whether a resident has voted"), "rail: has not voted")
	v.expect(v.follow(day, "Replace a lost letter"), "reserve-1 is now good")
	v.write("paper.csv", "id\n0000177\n")
	v.expect(v.follow(day, "A vote on paper"), "0000006.*\n.*paper ballot for rail", "0000177.*\n.*paper ballot for rail")
	v.expect(v.run(listCommand("paper")), "0000006,Anna Rossi\r\n0000177,Anna Rossi", "2 of the 60 residents")
	v.expect(v.follow(day, "A death"), "not sent yet", "has cancelled")
	for _, code := range v.codes("north")[1:4] {
		refused(code, "officials have cancelled")
	}
	v.expectFailure(cancelCommand(3, "lost --replacement reserve-1"), "given reserve-1 earlier")
	v.expectFailure(cancelCommand(6, "paper"), "cancelled earlier")
	v.expectFailure(cancelCommand(12, "died --cause other"), "--cause is given twice")
	v.expectFailure(cancelCommand(12, "lost --replacement reserve-1"), "issued already")
	v.expectFailure(cancelCommand(12, "lost --replacement 0000015"), "not of the roll's reserve")
	v.expectFailure(strings.Replace(cancelCommand(12, "died"), "clerk.key", "organiser.key", 1), "not that of an official of LV")
	return replacement
}

// raceInNorth has everyone left in NORTH vote, while officials send some to the paper
// ballot. Each of those must get exactly one of the two.
func (v *vote) raceInNorth(replacement string) (saved, cancelled int) {
	const racers = 4
	codes := slices.Concat(v.codes("north")[4:residentsPerTown-1], v.codes("north")[:1], []string{replacement})
	votes, onPaper := make([]error, len(codes)), make([]bool, len(codes))
	var all sync.WaitGroup
	memo := sig.NewMemo(1 << 16)
	for i, code := range codes {
		all.Go(func() { votes[i] = v.neighbour(code, "yes", memo) })
	}
	for i := range racers {
		all.Go(func() {
			time.Sleep(time.Duration(i) * 150 * time.Millisecond)
			onPaper[i] = v.succeeds(cancelCommand((4+i)*len(towns), "paper"))
		})
	}
	all.Wait()
	for i, err := range votes {
		if (err != nil) != onPaper[i] {
			v.t.Fatalf("voter %d was sent to the paper ballot: %v, and the vote gave: %v", i, onPaper[i], err)
		} else if err != nil {
			cancelled++
		}
	}
	return len(codes) - cancelled, cancelled
}
