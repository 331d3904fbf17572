package lodging

import (
	"bytes"
	"slices"
	"testing"

	"referendum/internal/base/group"
	"referendum/sig"
)

// One library tests a maker's proof, and another multiplies its E. If the first took an
// encoding that the second refuses, one envelope would crash every replica that mixes it.
func TestNoOddPointInAParcelJamsAMix(t *testing.T) {
	neutral, base := make([]byte, group.Size), group.AppendPoints(nil, group.Base)
	withTopBit := func(point []byte) []byte {
		return append(bytes.Clone(point[:group.Size-1]), point[group.Size-1]|0x80)
	}
	prime := slices.Concat([]byte{0xed}, bytes.Repeat([]byte{0xff}, group.Size-2), []byte{0x7f})
	for _, c := range []struct {
		name      string
		ephemeral []byte
		e         uint64
		isPoint   bool
	}{
		{"the neutral point", neutral, 0, true},
		{"the generator", base, 1, true},
		{"the neutral point with its top bit set", withTopBit(neutral), 0, false},
		{"the generator with its top bit set", withTopBit(base), 1, false},
		{"an unreduced zero", prime, 0, false},
		{"minus one", append([]byte{0xec}, prime[1:]...), 0, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			parcel := func(l *layer, owner sig.PublicKey) Parcel {
				return l.sign(group.Small(c.e), owner, slices.Concat(c.ephemeral, c.ephemeral, make([]byte, l.size)))
			}
			outer := lane.Sign(keyOf(3), parcel(&lane.deposit, keyOf(3).Public()))
			if err := lane.Check(outer); (err == nil) != c.isPoint {
				t.Errorf("the office's check gives %v", err)
			}
			inner := depositing(4, parcel(&lane.envelope, sig.PublicKey{}))
			wantBallots(t, mixed(Opened{}, 0, append(honest(0, 3), outer, inner)), 0, 3)
		})
	}
}
