package correction

import (
	"context"
	"testing"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/officials/residents"
	"referendum/record"
	"referendum/sig"
)

var threeTowns = federationtest.New(federationtest.Flat(1, 1, 1))

// towns has the final orders of those that answer.
type towns map[int]*api.FinalOrders

func (towns) Manifest() *federation.Manifest { return threeTowns.Manifest }

func (t towns) FinalOrders(_ context.Context, office int) (*api.FinalOrders, error) {
	if t[office] == nil {
		return nil, api.ErrUnreachable
	}
	return t[office], nil
}

// The resident loses her first letter at each town, and moves on with the second.
func TestAMoversPaperBallotFollowsHerIntoACorrection(t *testing.T) {
	const letter, paper, elsewhere, out = residents.KeepsLetter, residents.OnPaper, residents.PaperElsewhere, residents.LeftOut
	key := func(town, nth int) sig.PublicKey { return sig.PublicKey{1, byte(town), byte(nth)} }
	journey := func(paperAt int) towns {
		all := towns{}
		for town := range 3 {
			f := &api.FinalOrders{Cancellations: []record.Cancellation{{Credential: key(town, 0), Cause: record.Lost, Replacement: key(town, 1)}}}
			if town == paperAt {
				f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: key(town, 1), Cause: record.Paper})
			}
			if town < 2 {
				f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: key(town, 1), Cause: record.Moved, To: town + 1})
			}
			if town > 0 {
				d := &record.Departure{From: town - 1, To: town, Credential: key(town-1, 1), Used: []int{0}}
				f.Admissions = []record.Admission{{Credential: key(town, 0), Departure: d}}
			}
			all[town] = f
		}
		return all
	}
	for paperAt, fates := range map[int][3]residents.Fate{-1: {out, out, letter}, 0: {paper, out, elsewhere}, 1: {out, paper, elsewhere}, 2: {out, out, paper}} {
		tracer := &tracer{journey(paperAt), map[int]*letters{}}
		for town, want := range fates {
			if got, err := tracer.fateOf(t.Context(), town, key(town, 0)); got != want || err != nil {
				t.Errorf("with paper at %d, her fate at %d is %v, %v; want %v", paperAt, town, got, err, want)
			}
		}
	}
	silent := journey(0)
	delete(silent, 0)
	if fate, err := (&tracer{silent, map[int]*letters{}}).fateOf(t.Context(), 2, key(2, 0)); err == nil {
		t.Errorf("her first town is silent, and her fate is %v", fate)
	}
}
