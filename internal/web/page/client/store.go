//go:build js && wasm

package main

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"syscall/js"

	"referendum/sig"
	"referendum/voter"
)

const (
	purposeWalletKey   sig.Purpose = "browser wallet key"
	purposeChoicesKey  sig.Purpose = "browser choices key"
	purposeRefusalsKey sig.Purpose = "browser refusals key"
)

var errStorage = errors.New("the browser cannot keep the wallet")

// A store is a voter.Store on the page's Shelf. It encrypts under the voter's
// code, so that the next user of a shared device finds nothing to read.
type store struct {
	shelf js.Value
	name  string
	aead  cipher.AEAD
}

func (s store) Load() ([]byte, error) {
	sealed, err := await(s.shelf.Call("get", s.name))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStorage, err)
	}
	if sealed.IsUndefined() {
		return nil, nil
	}
	content, err := s.aead.Open(nil, nil, bytesFrom(sealed), nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", voter.ErrWallet, err)
	}
	return content, nil
}

func (s store) Save(content []byte) error {
	if _, err := await(s.shelf.Call("put", s.name, arrayOf(s.aead.Seal(nil, nil, content, nil)))); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

// on returns the same store on another Shelf.
func (s store) on(shelf js.Value) store {
	s.shelf = shelf
	return s
}
