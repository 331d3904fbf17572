package protocol

import (
	"time"

	"referendum/internal/wire"
	"referendum/shuffle"
	"referendum/sig"
)

// A Watch tells the relay which run the connection is about. Its times keep
// the members of a run together when a relay fails. A voter who comes back from
// an earlier visit does not know them, and leaves them zero.
type Watch struct {
	Office int
	Run    shuffle.RunID
	// Since is how long ago, at most, the first member may have set out for this
	// relay. A relay that was down in that time may have missed some, and passes
	// the rest on. Zero means that it is to take the voter all the same.
	Since time.Duration
	// Spread is how far behind the slowest member may be, after a failover. It is
	// zero at the run's first relay.
	Spread time.Duration
	// Try counts the relays that the member has tried in this run, with this one.
	// Whoever states it answers KindEcho. Zero is left out of the frame.
	Try int
}

// MaxSpread bounds the Spread that a relay honours in a run with the given hold.
func MaxSpread(hold time.Duration) time.Duration { return 12*hold + 2*RelaySilence }

// LeastSlack is what every step and hold allows for jitter, beyond a round trip and
// a quarter of the slowest member.
const LeastSlack = 100 * time.Millisecond

// MaxDelay bounds what a relay adds to a hold for time in which it was out of reach.
const MaxDelay = 2 * RelaySilence

// NewsLimit is how long a relay that is alive may go without word from the office,
// after so many of the run's relays have failed. It grows with each round of them,
// so that no office is too slow to be waited for.
func NewsLimit(failures, relays int) time.Duration {
	return 8 * time.Second * time.Duration(1+min(failures/relays, 100))
}

// Frame encodes w.
func (w Watch) Frame() []byte {
	b := append(wire.AppendU32([]byte{byte(KindWatch)}, w.Office), w.Run[:]...)
	b = wire.AppendDuration(wire.AppendDuration(b, w.Since), w.Spread)
	if w.Try > 0 {
		b = wire.AppendU32(b, w.Try)
	}
	return b
}

// ParseWatch decodes the body of a frame.
func ParseWatch(body []byte) (w Watch, err error) {
	r := wire.NewReader(body)
	w.Office = r.U32()
	r.Fill(w.Run[:])
	w.Since, w.Spread = r.Duration(), r.Duration()
	if r.Len() > 0 {
		if w.Try = r.U32(); w.Try == 0 {
			r.Fail("a try of zero")
		}
	}
	return w, r.Done()
}

// A Parcel is an Oblivious HTTP message, with a number of the voter's choosing
// that pairs a reply with its envelope. The number stays at the relay. An empty
// reply means that the office could not open the envelope.
type Parcel struct {
	ID   uint8
	Body []byte
}

// Frame encodes p as KindEnvelope or KindReply.
func (p Parcel) Frame(kind Kind) []byte { return append([]byte{byte(kind), p.ID}, p.Body...) }

// ParseParcel decodes the body of a frame.
func ParseParcel(body []byte) (p Parcel, err error) {
	r := wire.NewReader(body)
	p.ID, p.Body = uint8(r.U8()), r.Rest()
	return p, r.Done()
}

// What an envelope may hold: a POST to one of these paths. The reply has status
// StatusDone, or StatusRefused with a signed Refusal whose subject is the token.
const (
	// PathBallot takes a record.Cast, and answers with its record.Receipt.
	PathBallot = "/v1/ballot"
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
