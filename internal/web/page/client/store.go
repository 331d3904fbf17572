//go:build js && wasm

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"syscall/js"

	"referendum/sig"
	"referendum/voter"
)

const purposeWalletKey sig.Purpose = "browser wallet key"

var errStorage = errors.New("the browser cannot keep the wallet")

// A store is a voter.Store on the page's Shelf. It encrypts the wallet under
// the credential, which is never stored, so that the next user of a shared
// device finds nothing to read.
type store struct {
	shelf js.Value
	name  string
	aead  cipher.AEAD
}

func newStore(shelf js.Value, config *voter.Config) (*store, error) {
	seed := config.Key.Seed()
	key := sig.Hash(config.Manifest.Hash, purposeWalletKey, seed[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &store{shelf, fmt.Sprintf("%x", config.WalletID()), aead}, err
}

func (s *store) Load() ([]byte, error) {
	sealed, err := await(s.shelf.Call("get", s.name))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStorage, err)
	}
	if sealed.IsUndefined() {
		return nil, nil
	}
	wallet, err := s.aead.Open(nil, nil, bytesFrom(sealed), nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", voter.ErrWallet, err)
	}
	return wallet, nil
}

func (s *store) Save(wallet []byte) error {
	if _, err := await(s.shelf.Call("put", s.name, arrayOf(s.aead.Seal(nil, nil, wallet, nil)))); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}
