package shuffle

import (
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// An Envelope is one ballot that only the office can open. Package record makes and
// opens envelopes. Those of one referendum all have one size.
type Envelope = []byte

// EnvelopeSize returns the size in bytes of a referendum's envelopes.
func EnvelopeSize(m *federation.Manifest, referendum int) int {
	if !m.TakesVoters() {
		return 32 + 1 + 64 + 32 + sig.SealOverhead // a token, a plain choice, a signature and a salt
	}
	return elgamal.BallotSize(len(m.Referenda[referendum].Options)+1) + sig.SealOverhead
}

// envelopeSizes returns that of each of some of an office's lanes.
func envelopeSizes(m *federation.Manifest, office int, lanes federation.Lanes) (sizes []int) {
	for _, referendum := range m.Offices[office].ReferendaOf(lanes) {
		sizes = append(sizes, EnvelopeSize(m, referendum))
	}
	return sizes
}

func envelopeHash(run RunID, lane int, e *Envelope) sig.Digest {
	return sig.Hash(run, "envelope", wire.AppendU8(nil, lane), *e)
}

// An opening is what a relay shows of a deposit when its run is jammed: enough to
// check the member's checksums, and nothing of its ballots.
type opening struct {
	salt   [32]byte     // without it, the office could match the envelopes to the signed hash
	hashes []sig.Digest // of the envelopes, by ascending lane
}

// contents returns the hash that the member signs.
func (o *opening) contents(run RunID) sig.Digest {
	return sig.Hash(run, "contents", o.salt[:], appendBlocks(nil, o.hashes))
}

func (o *opening) append(b []byte) []byte { return appendBlocks(append(b, o.salt[:]...), o.hashes) }

func readOpening(r *wire.Reader, lanes federation.Lanes) (o opening) {
	r.Fill(o.salt[:])
	o.hashes = readBlocks(r, lanes.Len())
	return o
}

// A deposit is a member's envelopes, one for each of its lanes.
type deposit struct {
	opening
	envelopes []Envelope
}

func newDeposit(run RunID, lanes federation.Lanes, salt [32]byte, envelopes []Envelope) *deposit {
	d := &deposit{opening{salt: salt}, envelopes}
	for lane := range lanes.All() {
		d.hashes = append(d.hashes, envelopeHash(run, lane, &envelopes[len(d.hashes)]))
	}
	return d
}

func depositSize(m *federation.Manifest, office int, lanes federation.Lanes) int {
	total := sig.SealOverhead + 32
	for _, size := range envelopeSizes(m, office, lanes) {
		total += size
	}
	return total
}

func depositContext(run RunID, place int) sig.Digest {
	return sig.Hash(run, "deposit", wire.AppendU16(nil, place))
}

func depositHash(run RunID, sealed []byte) sig.Digest { return sig.Hash(run, "deposit hash", sealed) }

func (d *deposit) seal(sealer sig.Sealer, run RunID, place int) []byte {
	return sealer.Seal(depositContext(run, place), appendEnvelopes(slices.Clone(d.salt[:]), d.envelopes))
}

// openDeposit reports false unless a member's deposit holds what it signed for.
func openDeposit(key *sig.Exchange, run RunID, place int, p *part, sizes []int) (*deposit, bool) {
	plain, ok := key.Open(depositContext(run, place), p.deposit)
	if !ok {
		return nil, false
	}
	var envelopes []Envelope
	r := wire.NewReader(plain[32:])
	for _, size := range sizes {
		envelopes = append(envelopes, r.Take(size))
	}
	d := newDeposit(run, p.lanes, [32]byte(plain), envelopes)
	return d, d.contents(run) == p.contents
}

func appendEnvelopes(b []byte, envelopes []Envelope) []byte {
	for i := range envelopes {
		b = append(b, envelopes[i]...)
	}
	return b
}
