//go:build !js

package bulk

import circl "github.com/cloudflare/circl/dh/x25519"

// Agree is X25519 for one secret and one peer. It reports false if the peer has small order.
func Agree(secret, peer *Encoded) (shared Encoded, ok bool) {
	ok = circl.Shared((*circl.Key)(&shared), (*circl.Key)(secret), (*circl.Key)(peer))
	return shared, ok
}
