package shuffle

import (
	"slices"

	"referendum/federation"
	"referendum/sig"
)

// What follows gives the tests the powers of a voter, an office or a relay that
// has altered its own program.

// Where the parts of a slip begin, in entries, and the size of one in bytes.
const (
	ChecksumAt = blindWidth
	PowersAt   = blindWidth + checksumWidth
	EntrySize  = wholeSize
)

// Without returns s less some positions.
func Without(s Positions, positions ...int) Positions {
	for _, position := range positions {
		s.bits[position/8] &^= 1 << (position % 8)
	}
	return s
}

// PadPair returns the pad key with its secret, which the member forgets with its answer.
func (m *Member) PadPair() sig.Exchange { return m.pad }

// Envelope returns the one that the stake holds.
func (s *Stake) Envelope() Envelope { return s.envelope }

// Forget lets a stake that has been shown answer again.
func (s *Stake) Forget() { s.shown = false }

// AddTags adds the powers of some tags to the stake's slip, and takes away those of others.
func (s *Stake) AddTags(add, remove []Tag) {
	other := make(slip, len(s.slip))
	for _, tag := range add {
		other.fill(elementOf(tag[:]), sig.Digest{})
		s.slip.powers().addBytes(other.powers().append(nil))
	}
	for _, tag := range remove {
		other.fill(elementOf(tag[:]), sig.Digest{})
		for i, a := range other.powers() {
			s.slip.powers()[i] = s.slip.powers()[i].element().sub(a.element()).whole()
		}
	}
}

// AddToEntry adds 17 bytes to one entry of the stake's slip.
func (s *Stake) AddToEntry(at int, b []byte) { s.slip[at] = s.slip[at].add(wholeOf(b)) }

// Recommit makes the stake's commitment that of its slip, whatever that holds.
func (s *Stake) Recommit() {
	s.commitment = s.slip.commitPublic()
}

// SetCommitment replaces the stake's commitment.
func (s *Stake) SetCommitment(c Commitment) { s.commitment = c }

// Solves reports whether the slips of some stakes add up to that many tags, and to which.
func Solves(stakes []*Stake) (Polynomial, bool) {
	total := make(slip, len(stakes[0].slip))
	for _, s := range stakes {
		wholes(total).addBytes(wholes(s.slip).append(nil))
	}
	return total.decode(len(stakes))
}

// WithPad returns the vector of a position with one more pad, as if agreed with other.
func (r *Run) WithPad(data []byte, position, other int) []byte {
	v := newVector(r.manifest, r.Lanes)
	v.addBytes(data)
	v.addPad(r.run, position, other, [32]byte{1})
	return v.encode()
}

// Unmask returns the first tag in the vector of a position, given its pad key.
func (r *Run) Unmask(position int, pad *sig.Exchange, data []byte) Tag {
	v := newVector(r.manifest, r.Lanes)
	v.addBytes(data)
	for _, other := range neighbours(position, r.Size) {
		agreed, _ := pad.Agree(r.roster.Pads[other])
		v.removePad(r.run, position, other, agreed)
	}
	return Tag(v.slip(0).powers()[0].element().append(nil))
}

// Redeposit puts another pad secret and other envelopes in an answer, properly sealed.
func (r *Run) Redeposit(a *Answer, sealer sig.Sealer, pad [32]byte, envelopes []Envelope) {
	d := newDeposit(r.manifest, pad, envelopes)
	a.Contents, a.Deposit = d.contents(r.run), d.seal(sealer, r.run, a.Position)
}

// Clone returns a copy of a run.
func (r *Run) Clone() *Run {
	clone := *r
	clone.parts = slices.Clone(r.parts)
	return &clone
}

// Clone returns a copy of a secret, which outlives the reply.
func (s *RunSecret) Clone() *RunSecret { return new(*s) }

// ForgeRequest returns a request to mix that calls more positions missing, crowd or no crowd.
func (r *Run) ForgeRequest(missing ...int) []byte {
	forged := r.Clone()
	forged.members = Without(r.members, missing...)
	return forged.mixRequest()
}

// Admit makes a position a member with any answer, whatever it promised. With rewrite, the
// office also puts that answer's promise in its position.
func (r *Run) Admit(a *Answer, rewrite bool) {
	p := &r.parts[a.Position]
	p.take(a)
	p.hash(r.run)
	if r.members.add(a.Position); rewrite {
		p.promise = p.commitments.promise(r.manifest, p.credential)
	}
}

// ForgeTranscript returns a transcript of what the members have sent, valid or not. It
// calls some of them missing, and has any signer sign the sums of the others' stakes.
func (r *Run) ForgeTranscript(signer *federation.Signer, stakes []Stakes, missing ...int) []byte {
	forged := r.Clone()
	forged.members = Without(r.members, missing...)
	var o opened
	for lane := range forged.issued().All() {
		total := make(wholes, slipLength(r.manifest))
		for position := range forged.members.All() {
			total.addBytes(wholes(stakes[position][lane].slip).append(nil))
		}
		o.sums = total.append(o.sums)
	}
	o.signature = SignAsRelay(signer, r.office, purposeMixed, mixedBody(r.run, forged.members, r.hashSums(o.sums))).Signature
	return forged.transcript(o)
}

// Exposed returns the members whose tags the office can tell from the rest's, if it
// has the pad keys of some positions, and of all that are not members. It strips every pad
// that it then knows, and looks for a proper group of honest members whose sum decodes.
func (r *Run) Exposed(pads []sig.Exchange, colluders []int) (exposed []int) {
	honest := Without(r.members, colluders...)
	for left := honest; left.Len() > 0; {
		group, total := r.strip(pads, honest, slices.Collect(left.All())[0])
		tags := 0
		for position := range group.All() {
			tags += int(r.parts[position].lanes & 1)
		}
		if _, ok := total.slip(0).decode(tags); !ok {
			panic("a group with no unknown pad does not decode")
		}
		if left = left.without(group); group.Len() <= honest.Len()/2 {
			exposed = slices.AppendSeq(exposed, group.All())
		}
	}
	return exposed
}

// strip returns the honest members tied to start by their pads, and their sum without all others.
func (r *Run) strip(pads []sig.Exchange, honest Positions, start int) (Positions, *vector) {
	group, total := Positions{size: r.Size}, newVector(r.manifest, r.Lanes)
	group.add(start)
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		position := queue[0]
		total.addBytes(r.parts[position].vector)
		for _, other := range neighbours(position, r.Size) {
			if !honest.Has(other) {
				agreed, _ := pads[other].Agree(r.roster.Pads[position])
				total.removePad(r.run, position, other, agreed)
			} else if !group.Has(other) {
				group.add(other)
				queue = append(queue, other)
			}
		}
	}
	return group, total
}

// Evidence returns that of all members of a run that has their openings.
func (r *Run) Evidence() []byte { return r.evidence(r.members) }

// Vector returns what a member has sent.
func (r *Run) Vector(position int) []byte { return r.parts[position].vector }
