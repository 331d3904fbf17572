package shuffle

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// mixRequest gives the relay the members' deposits and only the escrows of the
// missing. With a member's escrow and the public transcript, it could strip that
// member's pads.
//
// The relay gets the sum of the vectors and not each one. A false sum harms
// nobody: it earns either the escrow key, or a spare that fits no transcript.
func (r *Run) mixRequest() []byte {
	var indexes []int
	b := wire.AppendBytes(nil, r.roster.Encode())
	b = r.appendParts(b, func(b []byte, place int, p *part) []byte {
		if !r.members.Has(place) {
			return append(append(b, p.credential[:]...), p.escrow[:]...)
		}
		index, _ := r.roll.Index(p.credential)
		indexes = append(indexes, index)
		return append(wire.AppendU32(b, index), p.deposit...)
	})
	return append(r.roll.Tree().AppendMultiproof(b, indexes), r.total.encode()...)
}

// A Mix is the relay's side of one run: a request that it has checked.
type Mix struct {
	table
	roster *Roster
	sum    []byte
}

// Run returns the id of the run that is to be mixed.
func (x *Mix) Run() RunID { return x.roster.Run }

// RequestedKeys returns the keys that a request is for, and checks nothing.
func RequestedKeys(request []byte) (RunKeys, error) {
	r := wire.NewReader(request)
	header, err := InvitationHeader(r.Bytes(r.Len()))
	return header.Keys, err
}

// NewMix checks that the members of an office's request are distinct voters on its
// roll and a crowd, and that each signed its deposit for this roster and one list.
// An office can therefore not hide one voter among deposits of its own making.
func NewMix(m *federation.Manifest, office int, request []byte) (*Mix, error) {
	r := wire.NewReader(request)
	roster, err := ParseRoster(m, r.Bytes(r.Len()), nil)
	if err != nil {
		return nil, err
	}
	if roster.Office() != office {
		return nil, invalid("the roster is from another office")
	}
	x := &Mix{table: newTable(roster), roster: roster}
	var voters []merkle.Leaf
	x.readParts(r, func(place int, p *part) {
		if !x.members.Has(place) {
			r.Fill(p.credential[:])
			r.Fill(p.escrow[:])
			return
		}
		voters = append(voters, merkle.Leaf{Index: r.U32(), Hash: merkle.LeafHash(p.credential[:])})
		if p.deposit = r.Take(depositSize(m, office, p.lanes)); depositHash(x.run, p.deposit) != p.depositHash {
			r.Fail("the deposit of place %d is not the one that it signed", place)
		}
	})
	o := &m.Offices[office]
	rollRoot := merkle.ReadMultiproof(r, int(o.RollSize()), voters) // which refuses a voter twice
	x.sum = r.Take(x.VectorSize())
	switch err := r.Done(); {
	case err != nil:
		return nil, fmt.Errorf("reading a request to mix: %w", err)
	case rollRoot != o.RollRoot:
		return nil, invalid("a member is not on the roll")
	case x.falseVectors(m) != nil:
		return nil, invalid("a member's signature is false")
	}
	return x, x.members.CheckCrowd(m.Mixing.Floor)
}

// An Answer is what a relay makes of a run. One of its fields is set.
type Answer struct {
	// Spoilt holds the members whose deposit is not what they signed for. It is for
	// [Run.Shed], and leaves the run's secrets unused.
	Spoilt Places
	// Mixed is for [Run.Mixed], and Jammed for [Run.Jammed]. After either, the
	// secrets must be erased.
	Mixed, Jammed []byte
}

// Answer mixes the run, if its sum holds the members' tags and their envelopes' checksums.
func (x *Mix) Answer(signer *federation.Signer, secrets *RunSecrets, rand io.Reader) (Answer, error) {
	if x.Keys.Escrow != secrets.escrow.Public || x.Keys.Mix != secrets.mix.Public {
		return Answer{}, invalid("the roster has other keys")
	}
	envelopes, spoilt := x.openDeposits(signer.Manifest(), secrets)
	if spoilt.Len() > 0 {
		return Answer{Spoilt: spoilt}, nil
	}
	s, ok := x.decode(secrets, signer.Manifest().Mixing.Floor)
	var lanes [][]Envelope
	for lane := range s.lanes.All() {
		// Each starts with a fresh key, so their sorted order says nothing of their senders.
		slices.SortFunc(envelopes[lane], bytes.Compare)
		lanes = append(lanes, envelopes[lane])
	}
	checksums := hashChecksums(x.run, s.checksums)
	var answer []byte
	if !ok || checksums != hashEnvelopes(x.run, s.lanes, lanes) {
		answer = append(answer, secrets.escrow.Secret[:]...)
		for place := range x.members.All() {
			answer = x.parts[place].opening.append(answer)
		}
		return Answer{Jammed: answer}, nil
	}
	for place := range x.members.All() {
		answer = appendBlocks(answer, x.parts[place].rebuilt)
	}
	mixed := Mixed{Run: x.run, Members: x.members, Lanes: s.lanes}
	return Answer{Mixed: NewSpare(signer, x.office, mixed, checksums, lanes, rand).Append(answer)}, nil
}

func (x *Mix) openDeposits(m *federation.Manifest, secrets *RunSecrets) (envelopes [federation.MaxLanes][]Envelope, spoilt Places) {
	spoilt.size = x.Size
	for place := range x.members.All() {
		p := &x.parts[place]
		d, ok := openDeposit(&secrets.mix, x.run, place, p, envelopeSizes(m, x.office, p.lanes))
		if !ok {
			spoilt.add(place)
			continue
		}
		p.opening = d.opening
		for i, lane := range slices.Collect(p.lanes.All()) {
			envelopes[lane] = append(envelopes[lane], d.envelopes[i])
		}
	}
	return envelopes, spoilt
}

// decode opens the escrows of the missing, and solves the sum without their pads.
func (x *Mix) decode(secrets *RunSecrets, floor int) (solution, bool) {
	for gone := range x.missing().All() {
		p := &x.parts[gone]
		pad, ok := p.escrow.open(&secrets.escrow, x.roster, gone, p.credential)
		if !ok {
			return solution{}, false
		}
		for _, member := range x.members.near(gone) {
			agreed, _ := pad.Agree(x.roster.Pads[member])
			x.parts[member].rebuilt = append(x.parts[member].rebuilt, padSeed(x.run, gone, member, agreed))
		}
	}
	total := newSum(x.shape(x.run))
	addBytes(total.elements, x.sum)
	s, err := x.solve(total, floor)
	return s, err == nil
}

// hashEnvelopes returns what hashChecksums gives for the vectors of their senders.
func hashEnvelopes(run RunID, lanes federation.Lanes, envelopes [][]Envelope) sig.Digest {
	var checksums [][]element
	for i, lane := range slices.Collect(lanes.All()) {
		hashes := make([]sig.Digest, len(envelopes[i]))
		for j := range hashes {
			hashes[j] = envelopeHash(run, lane, &envelopes[i][j])
		}
		checksums = append(checksums, checksumOf(hashes...))
	}
	return hashChecksums(run, checksums)
}
