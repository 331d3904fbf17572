package sig

import "testing"

func TestASigningKeyAndItsPublicKeyGiveOneExchangeKey(t *testing.T) {
	for seed := range byte(20) {
		key := NewKey([32]byte{seed})
		if public, ok := key.Public().Exchange(); !ok || public != key.Exchange().Public {
			t.Errorf("seed %d: the public key gives %x, %v", seed, public, ok)
		}
	}
	if _, ok := (PublicKey{2}).Exchange(); ok {
		t.Error("a key off the curve was converted")
	}
}
