package boards

import (
	"bytes"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
	"referendum/wire"
)

// The officials tell every office of a board's audience themselves. Offices also tell their neighbours,
// so that one which was down or cut off hears of it without anybody's help.

// longestPause is the most time between two rounds.
const longestPause = 8 * time.Second

// neighboursIn returns those of the office's parent, children and keepers that are in an audience. By them all of it is reached.
func (l *Ledger) neighboursIn(audience []int) []int {
	own := &l.m.Offices[l.self.Office]
	return slices.DeleteFunc(audience, func(office int) bool {
		return office != own.Parent && l.m.Offices[office].Parent != l.self.Office && !slices.Contains(own.Keepers, office)
	})
}

// tell is a round of the outbox.
func (l *Ledger) tell() (again bool) {
	if !l.status.Ready {
		return false
	}
	for _, office := range l.offices() {
		if k := l.boards[office]; !k.isSigned() {
			l.sign(k)
			again = true
		} else if sent := l.send(k); sent {
			again = true
		}
	}
	return again
}

func (l *Ledger) sign(own *known) {
	l.Cosign.Ask(federation.PurposeBoard, own.Encode(), func(signed federation.Statement) {
		if !own.isSigned() {
			own.Statement = signed
			l.send(own)
		}
	})
}

func (l *Ledger) send(k *known) (sent bool) {
	untold := outbox.Missing(l.m, k.told, k.neighbours...)
	for _, id := range untold {
		l.Host.Send(id, host.KindBoards, k.message())
	}
	return len(untold) > 0
}

func (k *known) message() []byte { return k.Statement.Append(head(kindLogged)) }

// Peer takes a message of host.KindBoards.
func (l *Ledger) Peer(from federation.ReplicaID, message []byte) {
	switch kind, body := split(message); kind {
	case kindLogged:
		l.takeBoard(from, body)
	case kindAck:
		l.takeAck(from, wire.NewReader(body))
	case kindEnquiry:
		l.takeEnquiry(from, wire.NewReader(body))
	case kindPoll:
		l.takePoll(from, wire.NewReader(body))
	case kindAnswer:
		l.takeAnswer(from, wire.NewReader(body))
	case kindStampRequest:
		l.takeStampRequest(from, body)
	case kindStamp:
		l.takeStamp(from, wire.NewReader(body))
	case kindReply:
		l.takeReply(from, wire.NewReader(body))
	}
}

func (l *Ledger) takeBoard(from federation.ReplicaID, body []byte) {
	// Many neighbours send the same board, and one that the log has needs no check.
	s := federation.ReadStatement(wire.NewReader(body))
	if k := l.boards[s.Office]; k == nil || !bytes.Equal(k.Statement.Body, s.Body) {
		board, err := l.m.ParseLoggedBoard(body, l.Memo)
		if err != nil {
			l.Host.Log().Warn("refused the replacement of an official", "from", l.m.ReplicaName(from), "error", err)
			return
		}
		if logged, _ := l.Learn(board); !logged { // the sender asks again
			return
		}
	}
	l.Host.Send(from, host.KindBoards, wire.AppendU8(wire.AppendU32(head(kindAck), s.Office), len(l.Of(s.Office).Successions)))
}

func (l *Ledger) takeAck(from federation.ReplicaID, r *wire.Reader) {
	k, successions := l.boards[r.U32()], r.U8()
	if r.Done() == nil && k != nil && successions >= len(k.Successions) {
		k.told[from] = true
	}
}
