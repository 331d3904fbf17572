package shuffle

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const purposeStatus sig.Purpose = "status"

// A status closes the vector step when somebody is missing. It holds all that
// a relay needs to rebuild their keys.
type status struct {
	run     RunID
	list    sig.Digest
	gather  time.Duration
	members Places
	missing []dealer // those who committed and sent no vector, by ascending place
}

type dealer struct {
	place      int
	credential sig.PublicKey
	pad        sig.ExchangeKey
	hashes     []byte // of its shares, by slot
}

func (s *status) encode() []byte {
	b := appendHint(slices.Concat(s.run[:], s.list[:]), s.gather)
	b = wire.AppendU8(s.members.Append(b), len(s.missing))
	for _, d := range s.missing {
		b = append(append(append(wire.AppendU16(b, d.place), d.credential[:]...), d.pad[:]...), d.hashes...)
	}
	return b
}

// StatusMembers reads the run and the members of a status, and checks no signature.
func StatusMembers(body []byte) (RunID, Places, error) {
	_, s, err := parseSignedStatus(body)
	return s.run, s.members, err
}

func parseSignedStatus(body []byte) (federation.Statement, *status, error) {
	outer := wire.NewReader(body)
	signed := federation.ReadStatement(outer)
	s, err := parseStatus(signed.Body)
	if err = cmp.Or(outer.Done(), err); err != nil {
		err = fmt.Errorf("reading a status: %w", err)
	}
	return signed, s, err
}

// checkStatus decodes a status that a replica of the office signed.
func checkStatus(m *federation.Manifest, office int, body []byte, memo *sig.Memo) (*status, error) {
	signed, s, err := parseSignedStatus(body)
	if err != nil {
		return nil, err
	}
	if err := checkStatement(m, office, purposeStatus, signed, memo); err != nil {
		return nil, err
	}
	return s, s.members.CheckCrowd(m.Mixing.Floor)
}

func parseStatus(body []byte) (*status, error) {
	r, s := wire.NewReader(body), new(status)
	r.Fill(s.run[:])
	r.Fill(s.list[:])
	s.gather, s.members = readHint(r), ReadPlaces(r)
	s.missing = make([]dealer, r.U8())
	for i := range s.missing {
		d := &s.missing[i]
		d.place = r.U16()
		if d.place >= s.members.size || s.members.Has(d.place) || i > 0 && d.place <= s.missing[i-1].place {
			r.Fail("place %d cannot be missing", d.place)
			break
		}
		r.Fill(d.credential[:])
		r.Fill(d.pad[:])
		d.hashes = r.Take(degree(s.members.size) * elementSize)
	}
	return s, r.Done()
}

// A Recovery is the relay's side of a run. It rebuilds the pad keys of the
// missing, so that the office learns the keys but not who was there to help.
type Recovery struct {
	status *status
	shares [][]share // of each missing member, up to threshold
	keys   [][]byte
	missed []int // for each missing member, shares that missed their hashes
}

// NewRecovery starts a recovery from a status that the office signed.
func NewRecovery(m *federation.Manifest, office int, status []byte) (*Recovery, error) {
	s, err := checkStatus(m, office, status, nil)
	if err != nil {
		return nil, err
	}
	return &Recovery{status: s, shares: make([][]share, len(s.missing)), missed: make([]int, len(s.missing))}, nil
}

// Run returns the run that the status is of.
func (r *Recovery) Run() RunID { return r.status.run }

// Gather returns how long from the status the relay must keep keys back; see [Run].
func (r *Recovery) Gather() time.Duration { return r.status.gather }

// Members returns the places whose vector came.
func (r *Recovery) Members() Places { return r.status.members }

// Concerns reports whether the status asks anything of a place: it is not a
// member, or it holds a share of a missing key.
func (r *Recovery) Concerns(place int) bool {
	return !r.status.members.Has(place) ||
		slices.ContainsFunc(r.status.missing, func(d dealer) bool { return adjacent(place, d.place, r.status.members.size) })
}

// Keys returns all the items for [Run.AddKey] so far.
func (r *Recovery) Keys() [][]byte { return slices.Clone(r.keys) }

// Doubtful reports whether a key is not whole, and a share of it was false. It may
// then never be. Shares that are only slow to come give no such sign.
func (r *Recovery) Doubtful() bool {
	for i, have := range r.shares {
		if r.missed[i] > 0 && len(have) < threshold {
			return true
		}
	}
	return false
}

// AddShares takes what [Member.Shares] returned, and returns the items that it
// completes. Shares are not signed, and need not be: only one that matches its
// dealer's hash counts. Any other is passed over, since the dealer may be to blame.
func (r *Recovery) AddShares(body []byte) (keys [][]byte, err error) {
	in := wire.NewReader(body)
	holder := in.U16()
	size := r.status.members.size
	if holder >= size {
		in.Fail("place %d is outside the ring", holder)
	}
	offered := make(map[int]share)
	for i, d := range r.status.missing {
		if slot := slotOf(holder, d.place, size); slot >= 0 {
			offered[i] = share{slot, readElement(in)}
		}
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("reading shares: %w", err)
	}
	before := len(r.keys)
	for i := range r.status.missing {
		if s, ok := offered[i]; ok {
			r.add(i, s)
		}
	}
	return slices.Clone(r.keys[before:]), nil
}

func (r *Recovery) add(i int, s share) {
	d, have := &r.status.missing[i], r.shares[i]
	at, known := slices.BinarySearchFunc(have, s, func(a, b share) int { return a.slot - b.slot })
	if known || len(have) == threshold {
		return
	}
	if s.hash(r.Run(), d.place) != shareBlock(d.hashes[s.slot*elementSize:]) {
		r.missed[i]++
		return
	}
	have = slices.Insert(have, at, s)
	if r.shares[i] = have; len(have) < threshold {
		return
	}
	item := keyItem{dealer: d.place, spoilt: have}
	if secret, _, ok := rebuild(have, d.credential, d.pad); ok {
		item = keyItem{dealer: d.place, secret: secret}
	}
	r.keys = append(r.keys, item.append(nil))
}
