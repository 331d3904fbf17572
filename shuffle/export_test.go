package shuffle

import (
	"slices"

	"referendum/federation"
	"referendum/sig"
)

// What follows gives the tests the powers of a voter, an office or a relay that
// has altered its own program.

// ChecksumSize is the size in bytes of a lane's checksum.
const ChecksumSize = checksumWidth * elementSize

// Without returns s less some places.
func Without(s Places, places ...int) Places {
	for _, place := range places {
		s.remove(place)
	}
	return s
}

// PadPair returns the pad key with its secret, which the member forgets with its vector.
func (m *Member) PadPair() sig.Exchange { return m.pad }

// Data returns the vector that the member has committed to and not yet sent.
func (m *Member) Data() []byte { return slices.Clone(m.data) }

// Envelopes returns those that the member has committed to and not yet sent.
func (m *Member) Envelopes() []Envelope { return slices.Clone(m.deposit.envelopes) }

func (r *Roster) sumOf(data ...[]byte) *sum {
	total := newSum(r.shape(r.Run))
	for _, d := range data {
		addBytes(total.elements, d)
	}
	return total
}

// Alter returns a vector's data with the powers of some tags added to its first
// lane, and those of others taken from it.
func (r *Roster) Alter(data []byte, add, remove []Tag) []byte {
	v, less := r.sumOf(data), r.sumOf()
	for _, tag := range add {
		addPowers(v.powers(0), elementOf(tag[:]))
	}
	for _, tag := range remove {
		addPowers(less.powers(0), elementOf(tag[:]))
	}
	subBytes(v.elements, less.encode())
	return v.encode()
}

// WithPad returns the data of a place with one more pad, as if agreed with other.
func (r *Roster) WithPad(data []byte, seed Seed, place, other int) []byte {
	v := r.sumOf(data)
	v.addPad(seed, place, other)
	return v.encode()
}

// Solves reports whether the first lane of some vectors adds up to that many tags, and to which.
func (r *Roster) Solves(members int, data ...[]byte) (Polynomial, bool) {
	return solve(r.sumOf(data...).powers(0), members)
}

// Unmask returns the first tag in the data of a place, given its pad key.
func (r *Roster) Unmask(place int, pad *sig.Exchange, data []byte) (tag Tag) {
	v := r.sumOf(data)
	for _, other := range neighbours(place, r.Size) {
		agreed, _ := pad.Agree(r.Pads[other])
		v.removePad(padSeed(r.Run, place, other, agreed), place, other)
	}
	v.elements[0].append(tag[:0])
	return tag
}

// ForgeList returns a signed list on which some places are absent.
func (r *Roster) ForgeList(signer *federation.Signer, absent ...int) []byte {
	l := list{run: r.Run, committed: Without(AllPlaces(r.Size), absent...)}
	return signer.Statement(purposeList, l.encode()).Append(nil)
}

// Redeposit puts other envelopes in a vector, properly sealed.
func (r *Roster) Redeposit(v *Vector, sealer sig.Sealer, envelopes []Envelope) {
	d := newDeposit(r.Run, v.Lanes, [32]byte{}, envelopes)
	v.Contents, v.Deposit = d.contents(r.Run), d.seal(sealer, r.Run, v.Place)
}

// OpensDeposit reports whether a cipher opens the deposit of a vector.
func (v *Vector) OpensDeposit(cipher sig.Cipher) bool {
	_, ok := cipher.Open(depositContext(v.Run, v.Place), v.Deposit)
	return ok
}

// MixPair returns the mix key with its secret.
func (s *RunSecrets) MixPair() *sig.Exchange { return &s.mix }

// OpenEscrow returns the pad key in an escrow, taken as that of a place and credential.
func (s *RunSecrets) OpenEscrow(r *Roster, e Escrow, place int, credential sig.PublicKey) (*sig.Exchange, bool) {
	return e.open(&s.escrow, r, place, credential)
}

// ForgeRequest returns a request to mix that calls more places missing, crowd or no crowd.
func (r *Run) ForgeRequest(missing ...int) []byte {
	forged := *r
	forged.members = Without(r.members, missing...)
	forged.total = forged.add()
	return forged.mixRequest()
}

// ForgeTranscript returns a transcript of what the members have sent, valid or not. It
// calls some of them missing, whose pad keys it must be given.
func (r *Run) ForgeTranscript(pads []sig.Exchange, missing ...int) []byte {
	forged := r.Clone()
	forged.members = Without(r.members, missing...)
	for _, gone := range missing {
		for _, member := range forged.members.near(gone) {
			agreed, _ := pads[gone].Agree(r.roster.Pads[member])
			forged.parts[member].rebuilt = append(forged.parts[member].rebuilt, padSeed(r.run, gone, member, agreed))
		}
	}
	return forged.transcript()
}

// SealEscrow returns a well-made escrow of any secret.
func (r *Roster) SealEscrow(sealer sig.Sealer, place int, credential sig.PublicKey, secret [32]byte) Escrow {
	return Escrow(sealer.Seal(escrowContext(r.Run, place, credential), secret[:]))
}

// SwapEscrow replaces the escrow that a place committed.
func (r *Run) SwapEscrow(place int, e Escrow) { r.parts[place].escrow = e }

// SwapVector replaces a member's commitment and vector.
func (r *Run) SwapVector(v *Vector) {
	r.parts[v.Place].hash = vectorHash(v.Run, v.Place, v.Data)
	r.parts[v.Place].take(v)
}

// Checksums returns the hash of those in the transcript.
func (r *Result) Checksums() sig.Digest { return r.checksums }

// ChecksumsOf returns the hash of the checksums of some envelopes.
var ChecksumsOf = hashEnvelopes

// Exposed returns the members whose tags the office can tell from the rest's, if it
// has the pad keys of some places, and of all that are not members. It strips every pad
// that it then knows, and looks for a proper group of honest members whose sum decodes.
func (r *Run) Exposed(pads []sig.Exchange, colluders []int) (exposed []int) {
	honest := Without(r.members, colluders...)
	for left := honest; left.Len() > 0; {
		group, total := r.strip(pads, honest, slices.Collect(left.All())[0])
		tags := 0
		for place := range group.All() {
			tags += int(r.parts[place].lanes & 1)
		}
		if _, ok := solve(total.powers(0), tags); !ok {
			panic("a group with no unknown pad does not decode")
		}
		if left = left.without(group); group.Len() <= honest.Len()/2 {
			exposed = slices.AppendSeq(exposed, group.All())
		}
	}
	return exposed
}

// strip returns the honest members tied to start by their pads, and their sum without all others.
func (r *Run) strip(pads []sig.Exchange, honest Places, start int) (Places, *sum) {
	group, total := Places{size: r.Size}, r.roster.sumOf()
	group.add(start)
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		place := queue[0]
		addBytes(total.elements, r.parts[place].data)
		for _, other := range neighbours(place, r.Size) {
			if !honest.Has(other) {
				agreed, _ := pads[other].Agree(r.roster.Pads[place])
				total.removePad(padSeed(r.run, place, other, agreed), place, other)
			} else if !group.Has(other) {
				group.add(other)
				queue = append(queue, other)
			}
		}
	}
	return group, total
}

// Clone returns a copy of a run that waits for the relay's answer.
func (r *Run) Clone() *Run {
	clone := *r
	clone.parts, clone.total = slices.Clone(r.parts), r.add()
	return &clone
}
