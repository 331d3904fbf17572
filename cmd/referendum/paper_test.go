package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/internal/lab/cores"
	"referendum/sig"
)

// TestPaper follows docs/paper.md on real processes. ISLE is lost for good, and other replicas are killed on the way.
func TestPaper(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a referendum to close")
	}
	t.Parallel()
	t.Cleanup(cores.Take())
	const keys = " --key chair.key --key clerk.key"
	v, paper := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}, readGuide(t, "paper.md")
	v.prepare(untilLastCall + lastCall)
	v.open()
	v.registerForPaper("NORTH", "north", 0, 40)
	v.registerForPaper("SOUTH", "hamlet", 1, 4)
	v.registerForPaper("SOUTH", "south", 1+inHamlet*len(towns), 26)
	var online errgroup.Group
	memo, south := sig.NewMemo(1<<16), v.codes("south")
	for _, code := range append(south[4:inHamlet], south[inHamlet+26:]...) {
		online.Go(func() error { return v.neighbour(code, "yes", memo) })
	}
	if err := online.Wait(); err != nil {
		t.Fatal(err)
	}
	first, certify := paper.take(t, "sh", "Make a return"), "referendum certify rail --count yes=43 --count no=24 --count blank=1"+keys
	v.expectFailure(first, "NORTH takes no return yet")
	for i := range 3 {
		v.stop(fmt.Sprint("isle/replica-", i), syscall.SIGKILL)
	}
	time.Sleep(time.Until(v.manifest.Referenda[0].Closes))
	v.await("the failure", func() bool {
		return v.succeeds("referendum declare-failed ISLE --referendum rail --reason Flooded" + keys)
	})
	v.await("the total", func() bool { return v.succeeds("referendum audit --patience 0s") })
	v.expect(v.run("referendum results"), "No outcome until the paper ballots are counted")
	v.expect(v.run("referendum monitor"), "yet to run “referendum return”: NORTH, SOUTH")

	v.stop("north/replica-0", syscall.SIGKILL)
	v.expectFailure(strings.NewReplacer("40", "41", "=12", "=13").Replace(first), "40 residents are registered for paper")
	v.expect(v.run(first), "return number 1 is filed, with 40 ballots from 40 registered")
	for i := range 3 {
		v.stop(fmt.Sprint("lv/replica-", i), syscall.SIGKILL)
	}
	for i := range 3 {
		v.start(fmt.Sprint("referendum serve lv/replica-", i, "\n"))
	}
	v.expect(v.run(first), "return number 1 was filed before", "The district has 1 return")
	v.expectFailure(certify, "paper ballots have yet to be returned")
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
		v.expect(v.run("referendum results"+from), `Passed\. 95`, "have certified", `Hamlet .*Counted with South Town`, `ISLE .* 35 +15 +0 +Recorded as failed`)
	}
	paper.checkAllRan(t)
}

// registerForPaper takes so many residents of a town, from the one with an id on.
func (v *vote) registerForPaper(office, town string, first, residents int) {
	list := "id\n"
	for i := range residents {
		list += fmt.Sprintf("%07d\n", first+i*len(towns))
	}
	v.write("paper.csv", list)
	v.run(fmt.Sprintf("referendum cancel --list paper.csv --office %s --poll-book %s/voters/pollbook.csv --cause paper --key chair.key --key clerk.key", office, town))
}
