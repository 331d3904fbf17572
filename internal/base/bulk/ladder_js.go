package bulk

import "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

// Agree uses the library that the page's client has anyway. In WebAssembly the other is no quicker.
func Agree(secret, peer *Encoded) (shared Encoded, ok bool) {
	agreed, err := x25519.X25519(secret[:], peer[:])
	copy(shared[:], agreed)
	return shared, err == nil
}
