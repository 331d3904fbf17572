package protocol

import (
	"fmt"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A Code says why an office refused.
type Code uint8

// The codes. The values are part of the format, and of wallets.
const (
	Unavailable Code = 1
	Overloaded  Code = 2
	Reserved    Code = 3
	Backoff     Code = 4
	TimedOut    Code = 5
	NotOpen     Code = 6
	Superseded  Code = 8

	Malformed Code = 9
	NotOnRoll Code = 10
	Served    Code = 11
	Closed    Code = 12
	Stranded  Code = 13
	Blamed    Code = 14
	TokenUsed Code = 16 // only in wallets of version 4 or earlier
	NoRelay   Code = 19
	HardStop  Code = 20
	Cancelled Code = 21
	Unheard   Code = 22
)

var reasons = map[Code]string{
	Unavailable: "the office is choosing a leader or catching up",
	Overloaded:  "the office has more voters than it can take just now",
	Reserved:    "this credential is in a shuffle that has not ended",
	Backoff:     "this credential has left several shuffles unfinished",
	TimedOut:    "an answer did not reach the office in time",
	NotOpen:     "voting has not opened",
	Superseded:  "another device has joined with this credential",
	Malformed:   "the office could not read a message",
	NotOnRoll:   "this credential is not on the office's roll",
	Served:      "this credential has already voted",
	Closed:      "voting has closed",
	Stranded:    "too few voters were waiting to hide a ballot among them",
	Blamed:      "this credential was proven to have jammed a shuffle",
	TokenUsed:   "the token has already cast a different ballot",
	NoRelay:     "none of the other offices that mix this office's ballots could be reached",
	HardStop:    "the office could not serve its whole line before the hard stop",
	Unheard:     "the voter says that it began in time, but got through only after the office had stopped waiting",
	Cancelled:   "officials have cancelled this credential",
}

// Temporary reports whether asking again can succeed.
func (c Code) Temporary() bool { return c < Malformed }

func (c Code) String() string {
	if reason, ok := reasons[c]; ok {
		return reason
	}
	return fmt.Sprintf("refusal %d", uint8(c))
}

// A Refusal is an office's signed no. The office then hangs up, unless the
// refusal names only some of the voter's referenda.
type Refusal struct {
	Code       Code
	RetryAfter time.Duration // for a temporary code
	Subject    sig.PublicKey // the credential refused; zero if none was read
	Referenda  []int         // those that it speaks of; none for all
	// Undoable is set if officials can take a cancellation back. It is told only to a voter whose ballot may have left.
	Undoable bool
	// Seconded is set by CheckRefusal if the refusal is final, and two replicas have signed it.
	Seconded bool
}

func (r Refusal) Error() string { return r.Code.String() }

const (
	purposeRefusal sig.Purpose = "refusal"
	maxReferenda               = 1 << 16
)

// Sign encodes r as a statement of one replica.
func (r Refusal) Sign(signer *federation.Signer) []byte {
	body := append(wire.AppendDuration([]byte{byte(r.Code)}, r.RetryAfter), r.Subject[:]...)
	body = wire.AppendList(body, r.Referenda, wire.AppendU32)
	if r.Undoable {
		body = wire.AppendBool(body, true)
	}
	return signer.Statement(purposeRefusal, body).Append(nil)
}

// Frame signs r for a voter.
func (r Refusal) Frame(signer *federation.Signer) []byte { return Frame(KindRefusal, r.Sign(signer)) }

// CheckRefusal decodes what Sign made, and checks that office signed it.
func CheckRefusal(m *federation.Manifest, office int, signed []byte, memo *sig.Memo) (Refusal, error) {
	r := wire.NewReader(signed)
	statement := federation.ReadStatement(r)
	if statement.Office != office {
		r.Fail("a refusal from another office")
	}
	if err := r.Done(); err != nil {
		return Refusal{}, err
	}
	// An added door can make a voter wait, but never end its ballot.
	passing := len(statement.Body) > 0 && Code(statement.Body[0]).Temporary() && m.SignedByDoor(purposeRefusal, statement, memo)
	if err := m.CheckSigned(purposeRefusal, statement, memo); err != nil && !passing {
		return Refusal{}, err
	}
	refusal, err := parseRefusal(statement.Body)
	refusal.Seconded = len(statement.Signatures) > 1 && !refusal.Code.Temporary()
	return refusal, err
}

// Second returns a refusal's frame with a replica's signature added, if it is final, is another's
// alone, and that replica agrees. It checks no signature, which the voter does.
func Second(signer *federation.Signer, frame []byte, agrees func(Refusal) bool) []byte {
	_, signed := Split(frame)
	r, id := wire.NewReader(signed), signer.ID()
	s := federation.ReadStatement(r)
	if r.Done() != nil || len(s.Signatures) != 1 || s.Signatures[0].Replica == id.Replica {
		return frame
	}
	if refusal, err := parseRefusal(s.Body); err != nil || refusal.Code.Temporary() || !agrees(refusal) {
		return frame
	}
	s.Signatures = append(s.Signatures, federation.ReplicaSignature{Replica: id.Replica, Signature: signer.Sign(purposeRefusal, s.Body)})
	return Frame(KindRefusal, s.Append(nil))
}

func parseRefusal(body []byte) (Refusal, error) {
	r := wire.NewReader(body)
	refusal := Refusal{Code: Code(r.U8()), RetryAfter: r.Duration()}
	r.Fill(refusal.Subject[:])
	refusal.Referenda = wire.ReadList(r, maxReferenda, (*wire.Reader).U32)
	refusal.Undoable = refusal.Code == Cancelled && r.Len() > 0 && r.Bool()
	return refusal, r.Done()
}
