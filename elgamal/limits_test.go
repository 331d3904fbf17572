package elgamal

import (
	"slices"
	"testing"

	"referendum/internal/base/group"
	"referendum/internal/lab/known"
)

// A buyer names the random number, and then reads the choice in the sealed log. Zero is
// only one such number, and no check can tell the others from chance.
func TestNoVoterCanShowItsChoiceInTheLog(t *testing.T) {
	known.Bug(t, "voter-can-prove-choice", `(?s)the number 0,.*the number 20310302,`, "its buyer reads the choice")
	q := newQuestion(t, testScope, 3)
	for _, named := range []uint64{0, 1, 20310302} {
		r := group.Small(named)
		ciphertext := func(choice int) []byte {
			points := []*point{new(point).Mul(group.Base, group.Factor(r))}
			for _, y := range q.points {
				points = append(points, new(point).Mul(y.Point, group.Factor(r)))
			}
			points[1+choice].Add(points[1+choice], group.Base)
			return group.AppendPoints(nil, points...)
		}
		b := q.prove(ciphertext(2), r, numbers(0, 0, 1), group.Times)
		read := slices.IndexFunc([]int{0, 1, 2}, func(guess int) bool { return slices.Equal(b[:SumSize(3)], ciphertext(guess)) })
		if _, bad := q.Verify([]Ballot{b}); bad == nil && read == 2 {
			t.Errorf("with the number %d, the ballot is true and its buyer reads the choice", named)
		}
	}
}
