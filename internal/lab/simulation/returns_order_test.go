package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/record/recordtest"
)

// The first of them settles the outcome, so the second would fail the audit.
func TestTwoSmallCountsThatCrossAreJudgedInTheOrderOfTheLog(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	f, villages := c.Federation, []string{"M", "N2"}
	for _, town := range villages {
		unopened := recordtest.Uncounted(f, town, 3, "")
		unopened.Registered = 0
		c.file(unopened)
	}
	c.file(c.counted("N1", 1, 22))
	c.expect("P2", 3, 22)
	for _, town := range villages {
		opened := recordtest.Via(recordtest.Revised(recordtest.PaperCount(f, town, 3, 0, 0), 2), c.Manifest.Top)
		opened.Registered = 0
		c.offer(recordtest.Returned(f, opened))
	}
	c.Pass(5 * time.Second)
	c.expect("P2", 4, 25)
}

func TestAReturnThatItsRecountHasOvertakenDoesNotStand(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	c.file(recordtest.Via(c.counted("M", 2, 31), c.Manifest.Top), c.counted("M", 1, 30))
	c.expect("P2", 2, 31)
}

func TestReturnsPassByAnOfficeThatAnswersAndPassesNothingOn(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	for _, from := range c.Offices[c.Federation.Office("P1")] {
		each(c.Offices[c.Manifest.Top], func(to *world.Machine) { c.Cut(from, to) })
	}
	c.file(c.counted("M", 1, 30))
	c.expect("P2", 1, 30)
}
