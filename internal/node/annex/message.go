package annex

import (
	"encoding/json"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/sig"
	"referendum/wire"
)

// The first byte of a message of host.KindAnnex says what it is.
const (
	// To a replica.
	kindCall     = 1 // send a bulletin; one more byte, which is 1 if the keys are wanted too, and the process's rank
	kindQuestion = 2
	// To an added door.
	kindBulletin = 3
	kindAnswer   = 4
	kindReplaced = 5 // a process of a higher rank is calling as this door; the rank of the one that is to give way
)

// maxAsked is the most credentials in one question.
const maxAsked = 1024

// A Bulletin is a replica's word on how its office stands.
type Bulletin struct {
	Status api.Status
	// Leader and Term are those that the replica's own door follows.
	Leader int
	Term   uint64
	Clock  time.Time // the office's
	Keys   []byte    `json:",omitempty"`
}

func (b *Bulletin) encode() []byte {
	text, _ := json.Marshal(b) // it fails only for a time after the year 9999, and is then not understood
	return append([]byte{kindBulletin}, text...)
}

// A question asks where some credentials stand.
type question struct {
	number      uint64
	credentials []sig.PublicKey
}

func (q *question) encode() []byte {
	return wire.AppendList(wire.AppendU64([]byte{kindQuestion}, q.number), q.credentials, func(b []byte, key sig.PublicKey) []byte {
		return append(b, key[:]...)
	})
}

func readQuestion(r *wire.Reader) question {
	return question{r.U64(), wire.ReadList(r, maxAsked, func(r *wire.Reader) (key sig.PublicKey) {
		r.Fill(key[:])
		return key
	})}
}

// An answer has a standing for each credential of a question, or none from a replica that is not ready.
type answer struct {
	number    uint64
	standings []standing
}

type standing struct {
	onRoll bool
	Ballots
}

// Ballots are the lanes in which a credential has voted, and those in which its lodgement is held.
type Ballots struct {
	Voted, Held federation.Lanes
	Outlook     protocol.Outlook
}

func (a *answer) encode() []byte {
	return wire.AppendList(wire.AppendU64([]byte{kindAnswer}, a.number), a.standings, func(b []byte, s standing) []byte {
		return protocol.AppendOutlook(wire.AppendU32(wire.AppendU32(appendFlag(b, s.onRoll), int(s.Voted)), int(s.Held)), s.Outlook)
	})
}

func readAnswer(r *wire.Reader) answer {
	return answer{r.U64(), wire.ReadList(r, maxAsked, func(r *wire.Reader) standing {
		return standing{r.U8() == 1, Ballots{federation.Lanes(r.U32()), federation.Lanes(r.U32()), protocol.ReadOutlook(r)}}
	})}
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func send(h host.Host, self federation.ReplicaID, to int, body []byte) {
	h.Send(federation.ReplicaID{Office: self.Office, Replica: to}, host.KindAnnex, body)
}
