package elgamal

import (
	"fmt"
	"slices"
)

// A Sum is the ciphertexts of some ballots, added up: R, and then each Cⱼ.
type Sum []byte

// SumSize is the length of a sum for so many choices.
func SumSize(choices int) int { return (1 + choices) * size }

// EmptySum returns the sum of no ballots.
func EmptySum(choices int) Sum { return make(Sum, SumSize(choices)) }

// Sum returns the sum of this ballot alone. It must have a ballot's length.
func (b Ballot) Sum() Sum { return Sum(slices.Clip(b[:SumSize(ChoicesOf(len(b)))])) }

// Choices undoes SumSize.
func (s Sum) Choices() int { return max(len(s)/size-1, 0) }

// Add adds up one or more sums for the same key.
func Add(sums ...Sum) (Sum, error) {
	t := emptyTotal(sums[0].Choices())
	for _, sum := range sums {
		points, err := decodeSum(sum, len(t)-1)
		if err != nil {
			return nil, err
		}
		t.add(points)
	}
	return t.encode(), nil
}

func decodeSum(sum Sum, choices int) ([]*point, error) {
	if len(sum) == SumSize(choices) {
		if points, ok := decodePoints(sum); ok {
			return points, nil
		}
	}
	return nil, fmt.Errorf("the encrypted sum is %w", ErrFalse)
}

// A total is a Sum that is still being added to.
type total []*point

func emptyTotal(choices int) total {
	t := make(total, 1+choices)
	for i := range t {
		t[i] = identity()
	}
	return t
}

func (t total) add(ciphertext []*point) {
	for i, p := range t {
		p.Add(p, ciphertext[i])
	}
}

func (t total) encode() Sum { return appendPoints(nil, t...) }
