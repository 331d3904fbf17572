package lodging

import (
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A Lodgement is a deposit that a credential has signed for.
type Lodgement struct {
	Credential sig.PublicKey
	Signature  sig.Signature
	Deposit    Parcel
}

// A Member is what is published of a lodgement.
type Member struct {
	Credential sig.PublicKey
	Stub       Stub
	Signature  sig.Signature
}

// Member returns the public part of the lodgement.
func (g Lodgement) Member() Member { return Member{g.Credential, g.Deposit.Stub(), g.Signature} }

func (m Member) input() input { return input{m.Credential, m.Stub} }

// Lodge wraps and signs a ballot of [Lane.BallotKey] that the voter has shown nowhere.
// The seed is as secret as the ballot's own, and may be the same.
func (l *Lane) Lodge(credential *sig.PrivateKey, ballot elgamal.Ballot, seed [32]byte) Lodgement {
	return l.Sign(credential, l.Deposit(credential.Public(), l.Envelope(ballot, seed), seed))
}

// Envelope is the first step of Lodge: it wraps a ballot for the office.
func (l *Lane) Envelope(ballot elgamal.Ballot, seed [32]byte) Parcel {
	return l.envelope.wrap(seed, sig.PublicKey{}, ballot)
}

// Deposit is the second step of Lodge: it wraps an envelope for the holders.
func (l *Lane) Deposit(credential sig.PublicKey, envelope Parcel, seed [32]byte) Parcel {
	return l.deposit.wrap(seed, credential, envelope)
}

// Sign is the last step of Lodge.
func (l *Lane) Sign(credential *sig.PrivateKey, deposit Parcel) Lodgement {
	g := Lodgement{Credential: credential.Public(), Deposit: deposit}
	g.Signature = credential.Sign(l.signedBy(g.Member()))
	return g
}

// Request returns a member's signature as the request to vote that it is. A sealed
// log lists that if the lane never reached its floor.
func (l *Lane) Request(m Member) federation.Request {
	return federation.Request{
		Credential: m.Credential, Lanes: l.manifest.Offices[l.office].LanesOf(l.referendum),
		Rest: sig.Hash(l.id, "lodgement", m.Stub[:]), Signature: m.Signature,
	}
}

func (l *Lane) signedBy(m Member) sig.Digest { return new(l.Request(m)).Digest(l.manifest, l.office) }

// unsigned returns the indexes of the members whose signatures are false. It is the one test of
// a member: if a holder's were stricter than the office's, one voter could block a batch for good.
func (l *Lane) unsigned(members []Member) []int {
	var signatures sig.Batch
	for _, m := range members {
		signatures.Add(m.Credential, l.signedBy(m), m.Signature)
	}
	return signatures.Verify()
}

// Check verifies a lodgement's size, signature and maker's proof, and opens nothing.
// Whether the credential is entitled is for the caller to check.
//
// A copy of another voter's deposit has a false maker's proof. If the office took
// it, it would be spoilt, which would put that whole deposit in the public record.
func (l *Lane) Check(g Lodgement) error {
	if l.CheckAll([]Lodgement{g}) != nil {
		return invalid("the lodgement is not made and signed by its credential, for this question and these keys")
	}
	return nil
}

// CheckAll is Check for many lodgements, at much less cost for each. It returns the
// indexes of those that fail, in ascending order.
func (l *Lane) CheckAll(lodgements []Lodgement) (bad []int) {
	var indexes []int // of those that have the right size
	var sized Batch
	var deposits []Parcel
	for i, g := range lodgements {
		if l.deposit.sized(g.Deposit) {
			indexes, sized.Members, deposits = append(indexes, i), append(sized.Members, g.Member()), append(deposits, g.Deposit)
		} else {
			bad = append(bad, i)
		}
	}
	failed := l.deposit.forged(sized.inputs(), deposits)
	for _, n := range l.unsigned(sized.Members) {
		failed[n] = true
	}
	for n, i := range indexes {
		if failed[n] {
			bad = append(bad, i)
		}
	}
	slices.Sort(bad)
	return bad
}

// Append appends the lodgement.
func (g Lodgement) Append(b []byte) []byte {
	return wire.AppendBytes(append(append(append(b, version), g.Credential[:]...), g.Signature[:]...), g.Deposit)
}

// ReadLodgement reads what Append wrote, and goes on using those bytes.
func ReadLodgement(r *wire.Reader) (g Lodgement) {
	r.Version(version)
	r.Fill(g.Credential[:])
	r.Fill(g.Signature[:])
	g.Deposit = readParcel(r)
	return g
}

// Append appends the member.
func (m Member) Append(b []byte) []byte {
	return append(append(append(b, m.Credential[:]...), m.Stub[:]...), m.Signature[:]...)
}

// ReadMember reads what Append wrote.
func ReadMember(r *wire.Reader) (m Member) {
	r.Fill(m.Credential[:])
	r.Fill(m.Stub[:])
	r.Fill(m.Signature[:])
	return m
}
