package sig

import (
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// A cheat chooses its own key. Of random bytes, half are on the twist, and most
// of the rest have a part of small order.
func FuzzShortcutsAgreeWithTheLadder(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for range 100 {
		key := Random(random)
		f.Add(key[:], random.Uint64())
	}
	for _, point := range curve.EIGHT_TORSION {
		f.Add(new(curve.MontgomeryPoint).SetEdwards(point)[:], random.Uint64())
	}
	f.Fuzz(func(t *testing.T, key []byte, seed uint64) {
		var peer ExchangeKey
		copy(peer[:], key)
		random := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
		pairs := make([]*Exchange, 1+seed%(16))
		for i := range pairs {
			pairs[i] = new(NewExchange(Random(random)))
		}
		var secrets [][32]byte
		var withFirst [][2]*Exchange
		for _, e := range pairs {
			secrets, withFirst = append(secrets, e.Secret), append(withFirst, [2]*Exchange{e, pairs[0]})
		}
		again, opened := NewExchanges(secrets), AgreeOpened(withFirst)
		for i, got := range AgreeEach(pairs, peer) {
			if again[i] != *pairs[i] {
				t.Fatal("a secret has another public key among many")
			}
			if want, _ := pairs[i].Agree(peer); got != want {
				t.Fatalf("with a peer: got %x, want %x", got, want)
			}
			if want, _ := pairs[i].Agree(pairs[0].Public); opened[i] != want {
				t.Fatal("two opened pairs agree on something else")
			}
		}
	})
}
