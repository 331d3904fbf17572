package shuffle

import (
	"bytes"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// A Mix is the relay's side of one run: a request that it has checked.
type Mix struct {
	table
	padKeys []sig.ExchangeKey
}

// Run returns the id of the run that is to be mixed.
func (x *Mix) Run() RunID { return x.run }

// RequestedKey returns the key that a request is for, and checks nothing.
func RequestedKey(request []byte) (RunKey, error) {
	r := wire.NewReader(request)
	header, err := InvitationHeader(r.Bytes(r.Len()))
	return header.Key, err
}

// NewMix checks that the members of an office's request are distinct voters on its
// roll and a crowd, and that each signed its deposit for this roster. An office can
// therefore not hide one voter among deposits of its own making, nor among the letters
// of its reserve: one of those is a voter only with the order that issued it. Nor can it
// fill a lane's floor with credentials whose class or place has no vote there.
func NewMix(m *federation.Manifest, office int, request []byte) (*Mix, error) {
	r := wire.NewReader(request)
	roster, err := readRoster(m, r)
	if err != nil {
		return nil, err
	}
	if roster.Office() != office {
		return nil, invalid("the roster is from another office")
	}
	x := &Mix{table: newTable(m, roster), padKeys: roster.Pads}
	o := &m.Offices[office]
	var voters []merkle.Leaf
	reserve := map[sig.PublicKey]federation.Replacement{}
	var usurped federation.Lanes
	x.readParts(r, func(_ int, p *part) {
		r.Fill(p.vectorHash[:])
		r.Fill(p.contents[:])
		index := r.U32()
		if voters = append(voters, merkle.Leaf{Index: index, Hash: merkle.LeafHash(p.credential[:])}); o.IsSpare(index) {
			reserve[p.credential] = federation.ReadReplacement(r)
		}
		usurped |= p.lanes &^ o.LanesAt(index)
		p.deposit = r.Take(depositSize(m, office, p.lanes))
		p.hash(x.run)
	})
	rollRoot := merkle.ReadMultiproof(r, int(o.RollSize()), voters) // which refuses a voter twice
	switch err := r.Done(); {
	case err != nil:
		return nil, fmt.Errorf("reading a request to mix: %w", err)
	case rollRoot != o.RollRoot:
		return nil, invalid("a member is not on the roll")
	case usurped != 0:
		return nil, invalid("a member has no right to one of its lanes")
	case x.forged().Len() > 0:
		return nil, invalid("a member's signature is false")
	case !x.replaces(reserve):
		return nil, invalid("a member is of the reserve, and no order has put it in another's place")
	}
	return x, x.checkCrowd()
}

// replaces reports whether officials have issued each member of the reserve, in place of
// a credential that is no member and that no other member replaces.
func (x *Mix) replaces(reserve map[sig.PublicKey]federation.Replacement) bool {
	lost := map[sig.PublicKey]bool{}
	for credential, r := range reserve {
		if lost[r.Lost] = true; !r.Issues(x.manifest, x.office, credential) {
			return false
		}
	}
	return len(lost) == len(reserve) && !slices.ContainsFunc(slices.Collect(x.members.All()), func(i int) bool { return lost[x.parts[i].credential] })
}

// A Reply is what a relay makes of a request. One of its fields is set.
type Reply struct {
	// Spoilt holds the members whose deposit is not what they signed for. It is for
	// [Run.Shed], and the secret then serves only requests that add no member.
	Spoilt Positions
	// Pads is for [Run.Unpad]. The secret then serves no request, and
	// gives [RunSecret.Envelopes] or [RunSecret.Openings].
	Pads []byte
}

// Reply opens the deposits, and gives the office what it lacks to check the run's sum.
func (x *Mix) Reply(secret *RunSecret) (Reply, error) {
	if x.Key.Mix != secret.mix.Public {
		return Reply{}, invalid("the roster has another key")
	}
	if secret.members.size > 0 && (x.run != secret.run || !x.members.within(secret.members)) {
		return Reply{}, invalid("a second request has other members than the first")
	}
	keys, envelopes, spoilt := x.openDeposits(&secret.mix)
	if spoilt.Len() > 0 {
		secret.run, secret.members = x.run, x.members
		return Reply{Spoilt: spoilt}, nil
	}
	*secret = RunSecret{run: x.run, office: x.office, members: x.members, openings: x.openings()}
	unpadding, issued := x.unpadding(keys), x.issued()
	var pads []byte
	for i, lane := range slices.Collect(x.Lanes.All()) {
		if issued.Has(lane) {
			pads = sumChecksums(x.manifest, envelopes[lane]).append(wholes(unpadding.slip(i)).append(pads))
			// Each starts with a fresh key, so their sorted order says nothing of their senders.
			slices.SortFunc(envelopes[lane], bytes.Compare)
			secret.envelopes = append(secret.envelopes, slices.Concat(envelopes[lane]...)...)
		}
	}
	return Reply{Pads: pads}, nil
}

// Envelopes returns the answer for [Run.Mixed], to an office whose sums have that hash.
// It erases the secret: with the openings too, an office could tie each ballot to its voter.
func (s *RunSecret) Envelopes(signer *federation.Signer, sums sig.Digest) ([]byte, error) {
	held, err := s.spend()
	if err != nil {
		return nil, err
	}
	signature := SignAsRelay(signer, held.office, purposeMixed, mixedBody(held.run, held.members, sums)).Signature
	return slices.Concat(signature[:], held.envelopes), nil
}

// Openings returns the answer for [Run.Jammed], and erases the secret.
func (s *RunSecret) Openings() ([]byte, error) {
	held, err := s.spend()
	return held.openings, err
}

func (s *RunSecret) spend() (held RunSecret, err error) {
	if s.openings == nil {
		return held, ErrOutOfTurn
	}
	held, *s = *s, RunSecret{}
	return held, nil
}

// openDeposits returns the members' pad keys, and their envelopes by lane.
func (x *Mix) openDeposits(key *sig.Exchange) (pads keyring, envelopes [federation.MaxLanes][]Envelope, spoilt Positions) {
	positions := slices.Collect(x.members.All())
	sealed := make([][]byte, len(positions))
	for i, position := range positions {
		sealed[i] = x.parts[position].deposit
	}
	spoilt.size = x.Size
	for i, cipher := range key.CiphersOf(sealed) {
		position, p := positions[i], &x.parts[positions[i]]
		plain, ok := cipher.Open(depositContext(x.run, position), p.deposit)
		if !ok {
			spoilt.add(position)
			continue
		}
		d := parseDeposit(x.manifest, x.office, p.lanes, plain)
		if p.opening = d.opening; d.contents(x.run) != p.contents {
			spoilt.add(position)
		}
		for i, lane := range slices.Collect(p.lanes.All()) {
			envelopes[lane] = append(envelopes[lane], d.envelopes[i])
		}
	}
	pads = newKeyring(x.padKeys)
	for position := range pads.openAll(x.members.without(spoilt), x.parts).All() {
		spoilt.add(position)
	}
	return pads, envelopes, spoilt
}

// unpadding returns what cancels the pads that members share with other positions.
func (x *Mix) unpadding(keys keyring) *vector {
	total := newVector(x.manifest, x.Lanes)
	for gone := range x.members.others().All() {
		keys.agreeWithUnopened(gone)
		for _, member := range x.members.near(gone) {
			agreed, _ := keys.agreement(member, gone)
			total.removePad(x.run, member, gone, agreed)
		}
	}
	return total
}

func (x *Mix) openings() (b []byte) {
	for position := range x.members.All() {
		b = x.parts[position].opening.append(b)
	}
	return b
}

// sumChecksums returns the sum of the checksums of some envelopes.
func sumChecksums(m *federation.Manifest, envelopes []Envelope) wholes {
	hashes := make([]sig.Digest, len(envelopes))
	for i, envelope := range envelopes {
		hashes[i] = envelopeHash(m, envelope)
	}
	return exactChecksum(hashes...)
}
