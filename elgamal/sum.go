package elgamal

import (
	"fmt"
	"slices"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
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
	var encoded []bulk.Encoded
	choices := sums[0].Choices()
	for _, sum := range sums {
		if len(sum) != SumSize(choices) {
			return nil, errSum
		}
		encoded = group.AppendEach(encoded, sum)
	}
	list, bad := bulk.Decode(encoded)
	if bad != nil {
		return nil, errSum
	}
	return sumsOf(list, choices, len(sums), func(i int) int { return i * (1 + choices) }), nil
}

// sumsOf adds up n ciphertexts, given where each begins in a list.
func sumsOf(list bulk.List, choices, n int, first func(int) int) Sum {
	sets := make([][]int, 1+choices)
	for j := range sets {
		sets[j] = make([]int, n)
		for i := range n {
			sets[j][i] = first(i) + j
		}
	}
	return group.AppendAll(nil, list.Sums(sets...))
}

var errSum = fmt.Errorf("the encrypted sum is %w", ErrFalse)

func decodeSum(sum Sum, choices int) ([]*point, error) {
	if len(sum) == SumSize(choices) {
		if points, ok := group.DecodePoints(sum); ok {
			return points, nil
		}
	}
	return nil, errSum
}
