package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const noParent = 0xffff

// cofactored is the rule for signatures in docs/formats.md.
var cofactored = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true}}

type manifest struct {
	version   int // 1 to 3; the first has another kind of token
	hash      key
	floor     int
	lastCall  float64 // seconds before a close
	overtime  float64 // seconds from a close to the hard stop; zero before version 3
	offices   []office
	referenda []referendum

	verified sync.Map // of signatures, since a bundle's receipts share theirs
}

// server is an office's number and a replica's.
type server = [2]int

type office struct {
	id         string
	parent     int
	children   []int
	addresses  []string
	replicas   []key
	officials  []key
	relays     []server
	electorate int
	reserve    int // keys on the roll after the electorate's
	rollRoot   key
}

func (o *office) municipal() bool { return len(o.children) == 0 }
func (o *office) majority() int   { return len(o.replicas)/2 + 1 }

type referendum struct {
	id            string
	district      int
	options       []string
	opens, closes float64 // seconds since 1970
}

func findManifest(dirs []fs.FS) (*manifest, error) {
	for _, dir := range dirs {
		if file, err := fs.ReadFile(dir, "manifest"); err == nil {
			return parseManifest(file)
		}
	}
	return nil, errors.New("no directory has a manifest")
}

func parseManifest(file []byte) (*manifest, error) {
	m, r := &manifest{hash: sha256.Sum256(file)}, &reader{rest: file}
	r.expect("referendum manifest\n")
	m.version = r.u8()
	if !r.bad && (m.version < 1 || m.version > 3) {
		return nil, fmt.Errorf("manifest: version %d is unknown", m.version)
	}
	r.text()
	organiser := r.key()
	r.u16()
	m.floor = r.u16()
	r.u32()
	m.lastCall = float64(r.u32()) / 1000
	if m.version >= 3 {
		m.overtime = float64(r.u32()) / 1000
	}
	for range r.count() {
		m.offices = append(m.offices, readOffice(r, m.version))
	}
	for range r.count() {
		m.referenda = append(m.referenda, readReferendum(r, m.version))
	}
	signature := r.take(64)
	if err := r.end(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	if !m.verify(organiser, labelled(sha256.Sum256(file[:len(file)-64]), "manifest"), signature) {
		return nil, errors.New("manifest: the organiser did not sign it")
	}
	return m, m.link()
}

func readOffice(r *reader, version int) office {
	o := office{id: r.text()}
	r.text()
	o.parent = r.u16()
	for range r.count() {
		o.addresses, o.replicas = append(o.addresses, r.text()), append(o.replicas, r.key())
	}
	for range r.count() {
		o.officials = append(o.officials, r.key())
	}
	for range r.count() {
		o.relays = append(o.relays, server{r.u16(), r.u8()})
	}
	if len(o.relays) > 0 {
		o.electorate, o.rollRoot = r.u32(), r.key()
		r.key()
	}
	if len(o.relays) > 0 && version >= 3 {
		o.reserve = r.u32()
		for range r.count() { // the places that it counts: id, name and voters
			r.text()
			r.text()
			r.u32()
		}
	}
	return o
}

func readReferendum(r *reader, version int) referendum {
	q := referendum{id: r.text()}
	r.text()
	q.district = r.u16()
	for range r.count() {
		q.options = append(q.options, r.text())
	}
	q.opens, q.closes = float64(r.u64())/1000, float64(r.u64())/1000
	r.take(2)
	r.bytes()
	r.u8()
	if version >= 3 {
		r.text()
		for range r.count() { // the translations: language, question and options
			r.text()
			r.text()
			for range r.count() {
				r.text()
			}
		}
	}
	return q
}

// link finds each office's children, and the electorates of the parents.
func (m *manifest) link() error {
	for i, o := range m.offices {
		for above, depth := o.parent, 0; above != noParent; above, depth = m.offices[above].parent, depth+1 {
			if above >= len(m.offices) || depth > 32 {
				return errors.New("manifest: the offices are not a tree")
			}
			if depth == 0 {
				m.offices[above].children = append(m.offices[above].children, i)
			}
			if len(o.relays) > 0 {
				m.offices[above].electorate += o.electorate
			}
		}
	}
	return nil
}

// under says whether an office is the other or lies beneath it.
func (m *manifest) under(o, other int) bool {
	for ; o != noParent; o = m.offices[o].parent {
		if o == other {
			return true
		}
	}
	return false
}

// held lists the referenda that an office takes part in.
func (m *manifest) held(o int) (list []int) {
	for i, q := range m.referenda {
		if m.under(o, q.district) {
			list = append(list, i)
		}
	}
	return list
}

func (m *manifest) verify(signer key, digest, signature []byte) bool {
	id := sha256.Sum256(slices.Concat(signer[:], digest, signature))
	if _, ok := m.verified.Load(id); ok {
		return true
	}
	ok := ed25519.VerifyWithOptions(signer[:], digest, signature, cofactored)
	if ok {
		m.verified.Store(id, true)
	}
	return ok
}

// statement is a body with the signatures of an office's replicas.
type statement struct {
	office     int
	body       []byte
	signatures [][]byte // each a replica's number and 64 bytes
}

func (r *reader) statement() statement {
	s := statement{office: r.u32(), body: r.bytes()}
	for range r.u8() {
		s.signatures = append(s.signatures, r.take(65))
	}
	return s
}

func parseStatement(b []byte) (statement, error) {
	r := &reader{rest: b}
	s := r.statement()
	return s, r.end()
}

// signedBy says whether a statement is an office's, with the true signatures
// of at least so many different replicas, and no false one.
func (m *manifest) signedBy(s statement, purpose string, o, least int) bool {
	replicas, seen := m.offices[o].replicas, map[byte]bool{}
	digest := labelled(m.hash, purpose, be32(o), s.body)
	for _, sig := range s.signatures {
		if int(sig[0]) >= len(replicas) || seen[sig[0]] || !m.verify(replicas[sig[0]], digest, sig[1:]) {
			return false
		}
		seen[sig[0]] = true
	}
	return s.office == o && len(seen) >= least
}

func (m *manifest) signedByMajority(s statement, purpose string, o int) bool {
	return m.signedBy(s, purpose, o, m.offices[o].majority())
}
