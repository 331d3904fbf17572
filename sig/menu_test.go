package sig

import (
	"bytes"
	"testing"
)

func TestAMenuSignsJustOneOption(t *testing.T) {
	m, seed := Menu{1}, [32]byte{2}
	key := m.Public(seed)
	for option := range MenuOptions {
		s := m.Sign(seed, option)
		for other := -1; other <= MenuOptions; other++ {
			if m.Verify(key, other, s) != (other == option) {
				t.Errorf("the signature of %d is misjudged for %d", option, other)
			}
		}
		for other := range MenuOptions {
			if theirs := m.Sign(seed, other); other != option && bytes.Contains(theirs[:], s[:len(node{})]) {
				t.Errorf("the signature of %d shows the secret of %d", other, option)
			}
		}
		if (Menu{3}).Verify(key, option, s) || m.Verify(m.Public([32]byte{3}), option, s) {
			t.Errorf("the signature of %d serves in another scope, or for another key", option)
		}
	}
}

func BenchmarkMenu(b *testing.B) {
	var m Menu
	key, s := m.Public([32]byte{}), m.Sign([32]byte{}, 1)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			m.Sign([32]byte{}, 1)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			m.Verify(key, 1, s)
		}
	})
}
