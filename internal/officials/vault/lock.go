package vault

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"referendum/sig"
)

// A backup's key is sealed once for each pair of officials: to the second, and that to the first.
// With at most 16 officials that takes 15 kB, and needs no sharing of secrets beside HPKE.

// lockSize is that of a key with two layers of HPKE, each of a point and a tag.
const lockSize = 32 + 2*(32+16)

var (
	kem        = hpke.DHKEM(ecdh.X25519())
	lockInfo   = []byte("referendum backup lock 1")
	errAltered = errors.New("this backup has been altered: use another copy")
)

// pairsOf lists the pairs of so many officials, in the order of a backup's locks.
func pairsOf(officials int) (pairs [][2]int) {
	for first := range officials {
		for second := first + 1; second < officials; second++ {
			pairs = append(pairs, [2]int{first, second})
		}
	}
	return pairs
}

func lockForPairs(officials []sig.PublicKey, key sig.Cipher) (locks [][]byte, _ error) {
	for _, pair := range pairsOf(len(officials)) {
		if officials[pair[0]] == officials[pair[1]] {
			return nil, errors.New("one official is named twice, and could open the backup alone")
		}
		lock := key[:]
		for _, official := range slices.Backward(pair[:]) {
			var err error
			if lock, err = sealTo(officials[official], lock); err != nil {
				return nil, fmt.Errorf("the key of official %d of %d is damaged: %w", official+1, len(officials), err)
			}
		}
		locks = append(locks, lock)
	}
	return locks, nil
}

func unlockWithPair(officials []sig.PublicKey, locks [][]byte, keys []sig.PrivateKey) (key sig.Cipher, err error) {
	present := map[int]*sig.PrivateKey{}
	for i := range keys {
		official := slices.Index(officials, keys[i].Public())
		if official < 0 {
			return key, fmt.Errorf("key %d of %d is not one of the %d for which this backup is locked", i+1, len(keys), len(officials))
		}
		present[official] = &keys[i]
	}
	pairs := pairsOf(len(officials))
	at := slices.IndexFunc(pairs, func(pair [2]int) bool { return present[pair[0]] != nil && present[pair[1]] != nil })
	if at < 0 {
		return key, errors.New("it takes two different officials to open a backup: give --key for each")
	}
	lock := locks[at]
	for _, official := range pairs[at] {
		if lock, err = openAs(present[official], lock); err != nil {
			return key, errAltered
		}
	}
	if len(lock) != len(key) {
		return key, errAltered
	}
	return sig.Cipher(lock), nil
}

// sealTo uses the X25519 form of an official's Ed25519 key, so that nobody needs a second key.
// Thormarker proves this joint use safe (ePrint 2021/509).
func sealTo(official sig.PublicKey, plain []byte) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(official[:])
	if err != nil {
		return nil, err
	}
	public, err := kem.NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), lockInfo, plain)
}

func openAs(official *sig.PrivateKey, sealed []byte) ([]byte, error) {
	seed := official.Seed()
	expanded := sha512.Sum512(seed[:]) // whose first half is the scalar of RFC 8032
	private, err := kem.NewPrivateKey(expanded[:32])
	if err != nil {
		return nil, err
	}
	return hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), lockInfo, sealed)
}
