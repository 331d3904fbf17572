package sig

import "testing"

func TestALadderSignsJustOneChoice(t *testing.T) {
	for _, options := range []int{2, 3, 32} {
		l, seed := Ladder{Scope: [32]byte{1}, Options: options}, [32]byte{2}
		key := l.Public(seed)
		for choice := range options {
			s := l.Sign(seed, choice)
			for claimed := -1; claimed <= options; claimed++ {
				if l.Verify(key, claimed, s) != (claimed == choice) {
					t.Errorf("of %d options, the signature of %d is misjudged for %d", options, choice, claimed)
				}
				// The best that can be made of it without a step down.
				var climbed Signature
				for chain, to := range l.rungs(claimed) {
					value := l.climb(Digest(s[32*chain:]), chain, l.rungs(choice)[chain], to)
					copy(climbed[32*chain:], value[:])
				}
				if claimed != choice && l.Verify(key, claimed, climbed) {
					t.Errorf("of %d options, the signature of %d gave that of %d", options, choice, claimed)
				}
			}
			if (Ladder{Scope: [32]byte{3}, Options: options}).Verify(key, choice, s) || l.Verify(l.Public([32]byte{3}), choice, s) {
				t.Errorf("of %d options, the signature of %d serves in another scope, or for another key", options, choice)
			}
		}
	}
}

func BenchmarkLadder(b *testing.B) {
	l := Ladder{Options: 3}
	key, s := l.Public([32]byte{}), l.Sign([32]byte{}, 1)
	for b.Loop() {
		l.Verify(key, 1, s)
	}
}
