//go:build js && wasm

package main

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"syscall/js"
	"time"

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

// A walletStore is a voter.Store for a vote that starts at once, from the wallet as it
// was read before Cast. It needs no lock, because WebAssembly runs one goroutine at a time.
type walletStore struct {
	read []byte
	to   *store
	fail func(error)

	unsaved []byte        // the latest, if its write has not begun
	last    chan struct{} // closed when all that was enqueued has ended
	err     error
}

func (s *walletStore) Load() ([]byte, error) { return s.read, nil }

func (s *walletStore) Save(content []byte) error {
	if s.unsaved == nil {
		s.enqueue(func() error {
			content := s.unsaved
			s.unsaved = nil
			return s.to.Save(content)
		})
	}
	s.unsaved = content
	<-s.last
	return s.err
}

// enqueue does some work on the disk after all that came before, unless that has failed.
func (s *walletStore) enqueue(work func() error) {
	before, done := s.last, make(chan struct{})
	s.last = done
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		time.Sleep(time.Millisecond) // what the voter or its batch waits for goes first
		if s.err != nil {
			return
		}
		if s.err = work(); s.err != nil {
			s.fail(s.err)
		}
	}()
}
