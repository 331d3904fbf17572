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

func (s store) Save(content []byte) error { return written(s.put(content)) }

// saveMeanwhile is Save without the wait. The Shelf keeps the order of its calls.
func (s store) saveMeanwhile(content []byte, fail func(error)) {
	writing := s.put(content)
	go func() {
		if err := written(writing); err != nil {
			fail(err)
		}
	}()
}

func (s store) put(content []byte) (promise js.Value) {
	return s.shelf.Call("put", s.name, arrayOf(s.aead.Seal(nil, nil, content, nil)))
}

func written(promise js.Value) error {
	if _, err := await(promise); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

// A walletStore is the wallet of a vote that starts at once, from what was read before Cast.
// Its saves wait until this tab holds the wallet, and has found it unchanged.
//
// The vote waits for the disk only when its wallet has a seat, as it has before a vector.
// To lose any other save in a crash loses nothing that the office cannot give again.
type walletStore struct {
	read []byte
	held func() (store, error)
	fail func(error)
}

func (s walletStore) Load() ([]byte, error) { return s.read, nil }

func (s walletStore) Save(content []byte) error {
	held, err := s.held()
	if err != nil {
		return err
	}
	if wallet, err := voter.ParseWallet(content); err != nil || unsettled(wallet) {
		return held.Save(content)
	}
	held.saveMeanwhile(content, s.fail)
	return nil
}

func unsettled(wallet *voter.Wallet) bool {
	_, unsettled := wallet.Unsettled()
	return unsettled
}
