// Package rollup carries seals up the tree of offices.
//
// Every office has a [Publisher], which gets a majority's signatures on a seal
// and pushes it to the parent office. Every office with children is a [Parent],
// a replicated state machine with one write-once slot for each referendum and
// child. Both run in host turns.
//
// While nothing fails, each step is set off by the one before. Timers only
// repeat what was lost, and repeating is always harmless.
package rollup

import (
	"bytes"
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

const version = 1

// resendEvery paces whatever has had no answer. It is also the longest that a
// total waits after a cut link has healed.
const resendEvery = 250 * time.Millisecond

// encodeFilling returns a message of host.KindToParent, which is also the entry
// of the parent's log. With an empty filling it only opens the link.
func encodeFilling(f record.Filling) []byte {
	if f.Empty() {
		return f.Append([]byte{version})
	}
	return append(f.Append([]byte{version}), keepsWithdrawals)
}

// keepsWithdrawals ends the entry of a seal or a declaration, and has the parent's seal name the withdrawn towns in its gaps. Releases up
// to 0.11.0 did neither, and their logs must replay to the same seal. So one such entry is enough, wherever the gap was recorded.
const keepsWithdrawals = 1

// isKeepingWithdrawals reports whether the entry of a filling has that end.
func isKeepingWithdrawals(f record.Filling, entry []byte) bool {
	return bytes.Equal(entry, encodeFilling(f))
}

func openFilling(m *federation.Manifest, b []byte, memo *sig.Memo) (record.Filling, error) {
	r := wire.NewReader(b)
	r.Version(version)
	f, err := record.OpenFilling(m, r, memo)
	if err != nil {
		return record.Filling{}, err
	}
	if !f.Empty() && isKeepingWithdrawals(f, b) {
		r.U8()
	}
	return f, r.Done()
}

// An ack is a message of host.KindToChild. It says that the seal's slot is
// full in the parent's applied state, so that pushing can stop. One without a seal says that the slot is empty.
type ack struct {
	referendum int
	seal       merkle.Hash
	counted    bool // the slot holds this very seal
}

func (a ack) encode() []byte {
	return wire.AppendBool(append(wire.AppendU32([]byte{version}, a.referendum), a.seal[:]...), a.counted)
}

func parseAck(b []byte) (a ack, err error) {
	r := wire.NewReader(b)
	r.Version(version)
	a.referendum = r.U32()
	r.Fill(a.seal[:])
	a.counted = r.Bool()
	return a, r.Done()
}
