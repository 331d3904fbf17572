package transport

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
)

// BrowsersTake knows the keys that every browser can use, which are fewer than Go can.
func BrowsersTake(key crypto.PublicKey) bool {
	const leastRSABits = 2048
	switch key := key.(type) {
	case *ecdsa.PublicKey:
		return key.Curve == elliptic.P256() || key.Curve == elliptic.P384()
	case *rsa.PublicKey:
		return key.N.BitLen() >= leastRSABits
	}
	return false
}
