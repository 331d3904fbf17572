// Package chain encrypts the entries of an office's log for its keepers, and links them by hashes.
//
// Sealing is deterministic, so each replica works out the same hashes from its own plain log, and a
// leader cannot deposit anything else under them. The hashes are of the sealed entries, so a keeper
// checks what it stores without a key. It learns each entry's term and size.
package chain

import (
	"errors"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/sig"
	"referendum/wire"
)

const (
	saltSize = 24
	tagSize  = 16

	// Overhead is how many bytes longer an entry is once it is sealed.
	Overhead = saltSize + tagSize
)

// ErrNotSealed is the error for bytes that the office did not seal for that place in its log.
var ErrNotSealed = errors.New("the entry was not sealed for this place with this office's secrets")

// A Head names an entry, and by its hash all entries up to it. The zero Head is that of an empty log.
type Head struct {
	disklog.Position
	Hash sig.Digest
}

// Append appends the term, the index and the hash.
func (h Head) Append(b []byte) []byte {
	return append(disklog.AppendPosition(b, h.Position), h.Hash[:]...)
}

// ReadHead is the inverse of [Head.Append].
func ReadHead(in *wire.Reader) Head {
	h := Head{Position: disklog.ReadPosition(in)}
	in.Fill(h.Hash[:])
	return h
}

// Next returns the head of a sealed entry of some term that follows prev.
func Next(prev Head, term uint64, sealed []byte) Head {
	return Head{
		Position: disklog.Position{Term: term, Index: prev.Index + 1},
		Hash:     sig.Hash(placeAfter(prev, term), "chain link", sealed),
	}
}

// placeAfter returns a digest of an entry's position, and of all that comes before it.
func placeAfter(prev Head, term uint64) sig.Digest {
	return sig.Hash(prev.Hash, "chain place", disklog.AppendPosition(nil, disklog.Position{Term: term, Index: prev.Index + 1}))
}

// Keys seal and open the entries of one office under one manifest.
type Keys struct {
	secret sig.Digest
	// Public says that anybody can derive them, so that an entry which opens need not be the office's own.
	Public bool
}

// NewKeys derives the keys from secrets that all the office's replicas have alike.
func NewKeys(m *federation.Manifest, office int, s federation.Secrets) Keys {
	secret := s.Shared
	if secret == [32]byte{} && m.Offices[office].Municipal() {
		// Secrets of version 1 have only the gateway's in common. A parent had nothing, and publishes all that its log holds.
		secret = s.Gateway
	}
	return Keys{secret: sig.Hash(secret, "chain keys", m.Hash[:], wire.AppendU32(nil, office)), Public: secret == [32]byte{}}
}

// Seal encrypts the data of an entry of some term that follows prev.
//
// Each entry has a key of its own, which comes from a salt. The salt is a keyed hash of the data as well
// as the place, because an office on old disks, or one whose leader lies, can put other data in the same place.
func (k Keys) Seal(prev Head, term uint64, data []byte) []byte {
	place := placeAfter(prev, term)
	digest := sig.Hash(k.secret, "chain salt", place[:], data)
	salt := digest[:saltSize]
	return k.cipher(salt).Lock(append(make([]byte, 0, Overhead+len(data)), salt...), place, data)
}

// Open is the inverse of [Keys.Seal].
func (k Keys) Open(prev Head, term uint64, sealed []byte) ([]byte, error) {
	if len(sealed) < Overhead {
		return nil, ErrNotSealed
	}
	data, ok := k.cipher(sealed[:saltSize]).Unlock(placeAfter(prev, term), sealed[saltSize:])
	if !ok {
		return nil, ErrNotSealed
	}
	return data, nil
}

// Extend returns the head of a plain entry of some term that follows prev.
func (k Keys) Extend(prev Head, term uint64, data []byte) Head {
	return Next(prev, term, k.Seal(prev, term, data))
}

func (k Keys) cipher(salt []byte) sig.Cipher {
	return sig.Cipher(sig.Hash(k.secret, "chain cipher", salt))
}
