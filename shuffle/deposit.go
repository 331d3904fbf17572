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
	return elgamal.BallotSize(len(m.Referenda[referendum].Options)+1) + sig.SealOverhead
}

func envelopeHash(m *federation.Manifest, e Envelope) sig.Digest {
	return sig.Hash(m.Hash, "envelope", e)
}

// An opening is what a relay shows of a deposit when its run is jammed: enough to
// strip and check the member's vector, and nothing of its ballots.
type opening struct {
	pad    [32]byte     // the secret of the member's pad key
	hashes []sig.Digest // of the envelopes, by ascending lane
}

// contents returns the hash that the member signs. The pad secret keeps the office
// from matching envelopes to it.
func (o *opening) contents(run RunID) sig.Digest { return sig.Hash(run, "contents", o.append(nil)) }

func (o *opening) append(b []byte) []byte { return appendBlocks(append(b, o.pad[:]...), o.hashes) }

func readOpening(r *wire.Reader, lanes federation.Lanes) (o opening) {
	r.Fill(o.pad[:])
	o.hashes = readBlocks(r, lanes.Len())
	return o
}

// A deposit is a member's pad secret, and an envelope for each of its lanes.
type deposit struct {
	opening
	envelopes []Envelope
}

func newDeposit(m *federation.Manifest, pad [32]byte, envelopes []Envelope) *deposit {
	d := &deposit{opening{pad: pad}, envelopes}
	for _, envelope := range envelopes {
		d.hashes = append(d.hashes, envelopeHash(m, envelope))
	}
	return d
}

// envelopeSizes returns that of each of some of an office's lanes.
func envelopeSizes(m *federation.Manifest, office int, lanes federation.Lanes) (sizes []int) {
	for _, referendum := range m.Offices[office].ReferendaOf(lanes) {
		sizes = append(sizes, EnvelopeSize(m, referendum))
	}
	return sizes
}

func depositSize(m *federation.Manifest, office int, lanes federation.Lanes) int {
	total := sig.SealOverhead + 32
	for _, size := range envelopeSizes(m, office, lanes) {
		total += size
	}
	return total
}

func depositContext(run RunID, position int) sig.Digest {
	return sig.Hash(run, "deposit", wire.AppendU16(nil, position))
}

func (d *deposit) seal(sealer sig.Sealer, run RunID, position int) []byte {
	return sealer.Seal(depositContext(run, position), slices.Concat(append([][]byte{d.pad[:]}, d.envelopes...)...))
}

// parseDeposit takes apart the text of a deposit that has the size of its lanes.
func parseDeposit(m *federation.Manifest, office int, lanes federation.Lanes, plain []byte) *deposit {
	r := wire.NewReader(plain[32:])
	var envelopes []Envelope
	for _, size := range envelopeSizes(m, office, lanes) {
		envelopes = append(envelopes, r.Take(size))
	}
	return newDeposit(m, [32]byte(plain), envelopes)
}
