package record_test

import (
	"testing"

	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/record/recordtest"
)

// A false page gives thirty voters one ballot, so that 29 tokens have none. The count is 30 to 20.
func TestTokensWithoutABallotCouldHaveChangedTheOutcome(t *testing.T) {
	f := ruled(federationtest.Flat(100))
	for wasted, want := range map[uint64]bool{0: false, 9: false, 10: true, 29: true} {
		all := recordtest.RollUp(f, byMajority, func(office int) (filling record.Filling) {
			if f.Manifest.Offices[office].Municipal() {
				filling = recordtest.SealedTally(f, byMajority, office, record.Tally{Counts: []uint64{30, 20, 0}, NoAnswer: 5})
			}
			return filling
		})
		total := *all[f.Manifest.Top].Seal.Seal
		total.Tokens += wasted
		d := record.Decide(f.Manifest, &total)
		if passed, ground := d.Stated(); d.CouldChange != want || passed == nil || ground != "carried" {
			t.Errorf("with %d tokens that gave no ballot: %+v", wasted, d)
		}
	}
}
