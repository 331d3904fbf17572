package elgamal

import (
	"fmt"
	"math"

	"referendum/internal/base/group"
	"referendum/sig"
)

// A Share is one side's half of a sum's decryption: Dⱼ = xⱼ·R for each choice, and a
// proof that the xⱼ are those of the side's part.
//
// The Dⱼ open whatever has that R, and shares of two sums can be subtracted. So a side
// must give a share of only one sum for each key.
type Share []byte

// ShareSize is the length of a share for so many choices.
func ShareSize(choices int) int { return choices*size + proofSize(choices) }

// Share returns the side's share of a sum. Its proof is true only for that context.
func (p *SecretPart) Share(context sig.Digest, sum Sum) (Share, error) {
	points, err := decodeSum(sum, len(p.secrets))
	if err != nil {
		return nil, err
	}
	var share Share
	for j := range p.secrets {
		share = group.AppendPoints(share, new(point).Mul(points[0], group.Factor(&p.secrets[j])))
	}
	return p.appendProof(share, sharing(p.context, p.points, context, sum, share), points[0]), nil
}

func sharing(part sig.Digest, xs []byte, context sig.Digest, sum Sum, ds []byte) sig.Digest {
	return sig.Hash(part, "key share", context[:], xs, sum, ds)
}

// CheckShare verifies one side's share by itself.
func (k *Key) CheckShare(side Side, context sig.Digest, sum Sum, share Share) error {
	points, err := decodeSum(sum, k.Choices())
	if err == nil {
		_, err = k.checkShare(side, context, sum, points[0], share)
	}
	return err
}

func (k *Key) checkShare(side Side, context sig.Digest, sum Sum, r *point, share Share) ([]*point, error) {
	if part, n := &k.parts[side], k.Choices(); len(share) == ShareSize(n) {
		statement := sharing(part.context, part.encoded, context, sum, share[:n*size])
		if ds, ok := group.DecodePoints(share[:n*size]); ok && proofHolds(share[n*size:], statement, part.points, r, ds) {
			return ds, nil
		}
	}
	return nil, fmt.Errorf("%v share is %w", side, ErrFalse)
}

// unmask checks both shares, and returns each choice's count times G.
func (k *Key) unmask(context sig.Digest, sum Sum, office, holders Share) ([]*point, error) {
	points, err := decodeSum(sum, k.Choices())
	if err != nil {
		return nil, err
	}
	for side, share := range []Share{Office: office, Holders: holders} {
		ds, err := k.checkShare(Side(side), context, sum, points[0], share)
		if err != nil {
			return nil, err
		}
		for j, d := range ds {
			points[1+j].Sub(points[1+j], d)
		}
	}
	return points[1:], nil
}

// MaxBallots is the most ballots in a sum that Decrypt searches.
const MaxBallots = 1 << 25

// Decrypt checks both shares, and returns the count of each choice. They must add
// up to the given number of ballots.
func (k *Key) Decrypt(context sig.Digest, sum Sum, ballots uint64, office, holders Share) ([]uint64, error) {
	plain, err := k.unmask(context, sum, office, holders)
	if err != nil {
		return nil, err
	}
	if ballots <= MaxBallots {
		if counts, ok := logarithms(plain, ballots); ok {
			return counts, nil
		}
	}
	return nil, fmt.Errorf("the encrypted sum is %w: it is not that of %d ballots", ErrFalse, ballots)
}

// CheckCounts verifies that the sum decrypts to the given counts, with no search.
func (k *Key) CheckCounts(context sig.Digest, sum Sum, counts []uint64, office, holders Share) error {
	plain, err := k.unmask(context, sum, office, holders)
	if err != nil {
		return err
	}
	for j, p := range plain {
		if len(counts) != len(plain) || p.Equal(group.TimesBase(group.Small(counts[j]))) != 1 {
			return fmt.Errorf("the count of choice number %d is %w: the sum decrypts to another", j, ErrFalse)
		}
	}
	return nil
}

// logarithms finds the counts that give the points and add up to a total, by baby
// and giant steps. The counts share the giant steps, so all of them take 2·√total.
func logarithms(points []*point, total uint64) (counts []uint64, ok bool) {
	stride := uint64(math.Sqrt(float64(total))) + 1
	babies, giant := make(map[[size]byte]uint64, stride), group.Identity()
	for i := range stride {
		babies[group.Encode(giant)] = i
		giant.Add(giant, group.Base)
	}
	for _, p := range points {
		var count uint64
		baby, found := babies[group.Encode(p)]
		for ; !found && count < total; baby, found = babies[group.Encode(p)] {
			count += stride
			p.Sub(p, giant)
		}
		if count += baby; !found || count > total {
			return nil, false
		}
		counts, total = append(counts, count), total-count
	}
	return counts, total == 0
}
