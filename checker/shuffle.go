package main

import (
	"crypto/sha256"
	"encoding/binary"
)

// transcript is who took part in a run that issued tokens; see docs/shuffle.md.
type transcript struct {
	hash, run key
	ring      []bool // the members' places
	members   []key  // their credentials
}

func (m *manifest) parseTranscript(o int, file []byte) (*transcript, error) {
	r := &reader{rest: file}
	r.expect("\x01")
	term, lanes := r.u64(), r.u8()
	r.take(4*lanes + 2)
	n := r.u16()
	r.key()
	header := file[min(1, len(file)) : len(file)-len(r.rest)]
	committed := r.places()
	t := &transcript{hash: sha256.Sum256(file), ring: r.places()}
	if r.bad || len(committed) != n || len(t.ring) != n {
		return nil, errMalformed
	}
	binary.BigEndian.PutUint64(t.run[:], term)
	copy(t.run[8:], labelled(m.hash, "roster", be32(o), header))
	for i := range n {
		if t.ring[i] {
			t.members = append(t.members, r.key())
			r.take(64 + lanes*(n+1)*16 + 32*absentNeighbours(t.ring, i))
		} else if committed[i] {
			r.key()
		}
	}
	return t, r.end()
}

func absentNeighbours(ring []bool, i int) (absent int) {
	for j, member := range ring {
		if apart := max(i-j, j-i); !member && min(apart, len(ring)-apart) <= 12 {
			absent++
		}
	}
	return absent
}

// connected says whether every 12 consecutive places hold 4 members.
func connected(ring []bool) bool {
	for i := range ring {
		members := 0
		for j := range 12 {
			if ring[(i+j)%len(ring)] {
				members++
			}
		}
		if members < 4 {
			return false
		}
	}
	return true
}

// The kinds of outcome.
const (
	issued = iota + 1
	void
	voidForBlame
	verdict
)

type outcome struct {
	run         key
	kind        int
	polynomials map[int]polynomial // by referendum
	cheats      []key
}

func parseOutcome(body []byte) (outcome, error) {
	r := &reader{rest: body}
	r.expect("\x01")
	out := outcome{run: r.key(), kind: r.u8(), polynomials: map[int]polynomial{}}
	switch out.kind {
	case issued:
		r.u32()
		r.places()
		var lanes []int
		for range r.count() {
			lanes = append(lanes, r.u32())
		}
		for _, q := range lanes {
			out.polynomials[q] = r.polynomial()
		}
	case verdict:
		r.key()
		for range r.count() {
			out.cheats = append(out.cheats, r.key())
			r.u8()
		}
	case void, voidForBlame:
	default:
		r.bad = true
	}
	return out, r.end()
}
