package protocol

import (
	"crypto/sha256"
	"time"

	"referendum/federation"
	"referendum/internal/server/ohttp"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Watch tells the relay which run the connection is about.
type Watch struct {
	Office int
	Run    shuffle.RunID
}

// NewsLimit is how long a relay that is alive may go without word from the office,
// after so many of the run's relays have failed. It grows with each round of them,
// so that no office is too slow to be waited for.
func NewsLimit(failures, relays int) time.Duration {
	return 6 * time.Second * time.Duration(1+min(failures/relays, 100))
}

// Frame encodes w.
func (w Watch) Frame() []byte {
	return append(wire.AppendU32([]byte{byte(KindWatch)}, w.Office), w.Run[:]...)
}

// ParseWatch decodes the body of a frame.
func ParseWatch(body []byte) (w Watch, err error) {
	r := wire.NewReader(body)
	w.Office = r.U32()
	r.Fill(w.Run[:])
	return w, r.Done()
}

// A Pass is a random value that a voter gives the office with its join, and the
// relay with its deposit. It keeps other voters from using up that voter's place.
type Pass [16]byte

// A Deposit leaves a voter's ballots with its run's first relay, before its vector.
// The relay sends them only if the run is issued with that place as a member.
type Deposit struct {
	Place int
	Pass  Pass
	// Since is the time since the invitation. A relay that has started in that time
	// may have lost the others' deposits, and takes none.
	Since     time.Duration
	Envelopes []Parcel // each of EnvelopeSize bytes
}

// Frame encodes d.
func (d Deposit) Frame() []byte {
	b := append(wire.AppendU16([]byte{byte(KindDeposit)}, d.Place), d.Pass[:]...)
	return wire.AppendList(wire.AppendDuration(b, d.Since), d.Envelopes, func(b []byte, p Parcel) []byte { return append(append(b, p.ID), p.Body...) })
}

// ParseDeposit decodes the body of a frame.
func ParseDeposit(body []byte) (d Deposit, err error) {
	r := wire.NewReader(body)
	d.Place = r.U16()
	r.Fill(d.Pass[:])
	d.Since = r.Duration()
	d.Envelopes = wire.ReadList(r, federation.MaxLanes, func(r *wire.Reader) Parcel {
		return Parcel{ID: uint8(r.U8()), Body: r.Take(EnvelopeSize)}
	})
	return d, r.Done()
}

// A Parcel is an Oblivious HTTP message, with a number of the voter's choosing
// that pairs a reply with its envelope. The number stays at the relay. An empty
// reply means that the office could not open the envelope. In a claim, the body
// is the label of an envelope that was deposited, which its Fingerprint may follow.
type Parcel struct {
	ID   uint8
	Body []byte
}

// Frame encodes p as KindEnvelope, KindClaim or KindReply.
func (p Parcel) Frame(kind Kind) []byte { return append([]byte{byte(kind), p.ID}, p.Body...) }

// ParseParcel decodes the body of a frame.
func ParseParcel(body []byte) (p Parcel, err error) {
	r := wire.NewReader(body)
	p.ID, p.Body = uint8(r.U8()), r.Rest()
	return p, r.Done()
}

// A Fingerprint tells an envelope from any that a relay could put in its place.
type Fingerprint [16]byte

// FingerprintOf returns the start of an envelope's SHA-256.
func FingerprintOf(envelope []byte) Fingerprint {
	sum := sha256.Sum256(envelope)
	return Fingerprint(sum[:])
}

// What an envelope may hold: a POST to one of these paths. The reply has status
// StatusDone, or StatusRefused with a signed Refusal whose subject is the token.
const (
	// PathBallot takes a record.Cast, and answers with its record.Receipt.
	PathBallot = "/v1/ballot"
	// PathDeposit is PathBallot for a cast that is to count only among a crowd of its batch.
	PathDeposit = "/v1/deposit"
	// PathBlank stands in a deposit for a ballot that has no choice, so that the relay
	// cannot tell in which referenda a voter chose. It answers nothing. It takes a
	// ProofQuery that names the unused token, which then adds to the crowd.
	PathBlank = "/v1/blank"
	// PathProof takes a ProofQuery, and answers with a record.Proof whose
	// chain holds only the office's own seal.
	PathProof = "/v1/proof"

	StatusDone    = 200
	StatusRefused = 409
)

// Sizes of envelopes and replies, in bytes.
const (
	// RequestPadding is the size of every request before it is encapsulated.
	RequestPadding = 256
	// EnvelopeSize is its size afterwards.
	EnvelopeSize = RequestPadding + ohttp.EnvelopeOverhead
	// ReplyPadding divides the size of every response before it is
	// encapsulated. Each answer to a ballot fits in one such block, and each
	// answer to a proof query is padded to ProofPadding.
	ReplyPadding = 768
	ProofPadding = 4 * ReplyPadding
	// MaxEnvelope is the largest encapsulated request that a relay takes.
	MaxEnvelope = 512
)

// A ProofQuery asks for the proof of one token's ballot.
type ProofQuery struct {
	Referendum int
	Run        shuffle.RunID
	Token      sig.PublicKey
}

// Encode encodes q.
func (q ProofQuery) Encode() []byte {
	return append(append(wire.AppendU32(nil, q.Referendum), q.Run[:]...), q.Token[:]...)
}

// ParseProofQuery decodes what Encode made.
func ParseProofQuery(b []byte) (q ProofQuery, err error) {
	r := wire.NewReader(b)
	q.Referendum = r.U32()
	r.Fill(q.Run[:])
	r.Fill(q.Token[:])
	return q, r.Done()
}
