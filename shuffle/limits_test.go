package shuffle_test

import (
	"slices"
	"testing"

	"referendum/internal/lab/known"
)

// These are the shuffle's open bugs. journal/limits.md says what stands in the way of each.

func TestEightColludersCannotCutTheThinnestRing(t *testing.T) {
	known.Bug(t, "many-colluders", "they have cut off")
	b := newBatch(72)
	pads := padsOf(b)
	play(t, b, slices.Concat(span(0, 4), span(38, 4), span(8, 4), span(30, 4)))
	if exposed := b.Run.Exposed(pads, slices.Concat(span(4, 4), span(34, 4))); exposed != nil {
		t.Errorf("they have cut off %d members", len(exposed))
	}
}

// Two officials sign an order for each letter, and show it only to the relay.
func TestOrdersThatNoLogHasMakeNoCompany(t *testing.T) {
	known.Bug(t, "letters-in-one-hand", "one voter's envelope")
	if _, err := aroundOneVoter().Play(); err == nil {
		t.Error("the relay gave the office one voter's envelope among its own")
	}
}
