package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// key is any 32 bytes: a hash, a run id, a token or a credential.
type key = [32]byte

var errMalformed = errors.New("it is not encoded as documented")

// reader decodes the notation of docs/formats.md. After a mistake it gives
// zeros, and end reports the mistake.
type reader struct {
	rest []byte
	bad  bool
}

// take reads n bytes, where n does not come from the input unchecked.
func (r *reader) take(n int) []byte {
	if r.bad || n > len(r.rest) {
		r.bad = true
		return make([]byte, n)
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) u8() int       { return int(r.take(1)[0]) }
func (r *reader) u16() int      { return int(binary.BigEndian.Uint16(r.take(2))) }
func (r *reader) u32() int      { return int(binary.BigEndian.Uint32(r.take(4))) }
func (r *reader) u64() uint64   { return binary.BigEndian.Uint64(r.take(8)) }
func (r *reader) key() key      { return key(r.take(32)) }
func (r *reader) bytes() []byte { return r.take(r.count()) }
func (r *reader) text() string  { return string(r.bytes()) }

// count reads the length of a list, whose items take a byte at least.
func (r *reader) count() int {
	n := r.u32()
	if n > len(r.rest) {
		r.bad = true
		return 0
	}
	return n
}

func (r *reader) expect(want string) {
	if string(r.take(len(want))) != want {
		r.bad = true
	}
}

func (r *reader) path() tlog.RecordProof {
	path := make(tlog.RecordProof, r.u8())
	for i := range path {
		path[i] = r.key()
	}
	return path
}

// places reads a set of places on a ring of at most 200.
func (r *reader) places() []bool {
	n := r.u16()
	if n > 200 {
		r.bad = true
		return nil
	}
	set, packed := make([]bool, n), r.take((n+7)/8)
	for i := range set {
		set[i] = packed[i/8]>>(i%8)&1 == 1
	}
	return set
}

// polynomial reads the coefficients of one, still encoded.
func (r *reader) polynomial() polynomial { return polynomial(r.take(16 * r.u16())) }

func (r *reader) end() error {
	if r.bad || len(r.rest) > 0 {
		return errMalformed
	}
	return nil
}

func be32(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

// labelled is the hash H of docs/formats.md.
func labelled(scope key, purpose string, data ...[]byte) []byte {
	h := sha256.New()
	h.Write([]byte("referendum/1 " + purpose + "\x00"))
	h.Write(scope[:])
	for _, d := range data {
		h.Write(d)
	}
	return h.Sum(nil)
}

// treeRoot is the RFC 6962 root of some entries.
func treeRoot(entries [][]byte) key {
	switch len(entries) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return tlog.RecordHash(entries[0])
	}
	left := 1 << (bits.Len(uint(len(entries)-1)) - 1)
	return tlog.NodeHash(treeRoot(entries[:left]), treeRoot(entries[left:]))
}

// included says whether a path puts an entry at an index of a tree.
func included(entry []byte, index int, path tlog.RecordProof, size int, root key) bool {
	return tlog.CheckRecord(path, int64(size), root, int64(index), tlog.RecordHash(entry)) == nil
}
