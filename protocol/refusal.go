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

// The codes. The values are part of the format.
const (
	Unavailable Code = 1 + iota
	Overloaded
	Reserved
	Backoff
	TimedOut
	NotOpen
	NotSealed
	Superseded

	Malformed
	NotOnRoll
	Served
	Closed
	Stranded
	Blamed
	BadBallot
	TokenUsed
	NotInLog
	NoCrowd
)

var reasons = map[Code]string{
	Unavailable: "the office is choosing a leader or catching up",
	Overloaded:  "the office has more voters than it can take just now",
	Reserved:    "this credential is in a shuffle that has not ended",
	Backoff:     "this credential has left several shuffles unfinished",
	TimedOut:    "an answer did not reach the office in time",
	NotOpen:     "voting has not opened",
	NotSealed:   "the office has not sealed its log",
	Malformed:   "the office could not read a message",
	NotOnRoll:   "this credential is not on the office's roll",
	Superseded:  "another device has joined with this credential",
	Served:      "this credential already has its tokens",
	Closed:      "voting has closed",
	Stranded:    "too few voters were waiting to hide a ballot among them",
	Blamed:      "this credential was proven to have jammed a shuffle",
	BadBallot:   "the ballot's token, choice or signature is not valid",
	TokenUsed:   "the token has already cast a different ballot",
	NotInLog:    "the sealed log has no ballot of this token",
	NoCrowd:     "the relay sent the ballot without the rest of its batch",
}

// Temporary reports whether asking again can succeed.
func (c Code) Temporary() bool { return c < Malformed }

func (c Code) String() string {
	if reason, ok := reasons[c]; ok {
		return reason
	}
	return fmt.Sprintf("refusal %d", uint8(c))
}

// A Refusal is an office's signed no. On the named leg the office then hangs
// up, unless Stranded or Closed leaves the voter other referenda to wait for.
type Refusal struct {
	Code       Code
	RetryAfter time.Duration // for a temporary code
	Subject    sig.PublicKey // the credential or token refused; zero if none was read
	Referenda  []int         // those that Stranded, Served and Closed speak of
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
	return signer.Statement(purposeRefusal, body).Append(nil)
}

// Frame signs r for the named leg.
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
	if err := m.CheckSigned(purposeRefusal, statement, memo); err != nil {
		return Refusal{}, err
	}
	r = wire.NewReader(statement.Body)
	refusal := Refusal{Code: Code(r.U8()), RetryAfter: r.Duration()}
	r.Fill(refusal.Subject[:])
	refusal.Referenda = wire.ReadList(r, maxReferenda, (*wire.Reader).U32)
	return refusal, r.Done()
}
