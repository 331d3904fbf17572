package boards

import (
	"errors"
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// An order to leave out a keeper is taken by replicas that have not caught up, and whose disks may be older than a
// succession. So they first ask their other keepers, without whom they could not go on anyway.

const (
	// repliesLast is how long after the first question its replies are believed.
	repliesLast = 10 * time.Second
	// repliesDue is how long a keeper office that has not replied is waited for, if another has.
	repliesDue = 2 * time.Second
)

type enquiry struct {
	nonce   uint64
	began   time.Duration
	replies map[federation.ReplicaID]*federation.Board // nil before the first enquiry
	heard   map[int]func()                             // to be called once, by the keeper that an order would leave out
}

// AskKeepers reports whether the keepers besides one that is to be left out have lately said who signs this
// office's orders. If they have not, it asks them all, and calls heard once they have.
func (l *Ledger) AskKeepers(leaving int, heard func()) (haveReplied bool) {
	if now := l.Host.Now(); l.enquiry.replies == nil || now >= l.enquiry.began+repliesLast {
		random := sig.Random(l.Host.Rand())
		l.enquiry = enquiry{nonce: wire.NewReader(random[:]).U64(), began: now, replies: map[federation.ReplicaID]*federation.Board{}, heard: map[int]func(){}}
		l.Host.After(repliesDue, l.endEnquiry)
	}
	if l.othersHaveReplied(leaving) {
		return true
	}
	l.enquiry.heard[leaving] = heard
	for _, id := range l.m.KeeperReplicas(l.self.Office) {
		l.Host.Send(id, host.KindBoards, wire.AppendU64(head(kindEnquiry), l.enquiry.nonce))
	}
	return false
}

// othersHaveReplied does not go by the quickest office. That is often one which has lost its disks
// along with this one, and so knows of no replacement. The keeper that is leaving most likely has.
func (l *Ledger) othersHaveReplied(leaving int) bool {
	replies := map[int]int{}
	for id := range l.enquiry.replies {
		replies[id.Office]++
	}
	replied, silent := 0, 0
	for _, keeper := range l.m.Offices[l.self.Office].Keepers {
		switch {
		case keeper == leaving:
		case replies[keeper] >= l.m.Offices[keeper].Majority():
			replied++
		default:
			silent++
		}
	}
	return silent == 0 || replied > 0 && l.Host.Now() >= l.enquiry.began+repliesDue
}

func (l *Ledger) endEnquiry() {
	for _, leaving := range l.m.Offices[l.self.Office].Keepers {
		if heard := l.enquiry.heard[leaving]; heard != nil && l.othersHaveReplied(leaving) {
			delete(l.enquiry.heard, leaving)
			heard()
		}
	}
}

// CheckByKeepers is [record.Document.CheckSeated] for an order to this office, by its own log and by each keeper that has replied.
// One that knows the signers' board is enough to take the order, and one that knows of their replacement is enough to refuse it.
func (l *Ledger) CheckByKeepers(d *record.Document) error {
	verdict := federation.ErrUnheardOf
	for _, board := range slices.AppendSeq([]*federation.Board{l.latest(d.Signers)}, maps.Values(l.enquiry.replies)) {
		switch err := d.CheckSeated(l.m, board); {
		case errors.Is(err, federation.ErrReplaced):
			return err
		case err == nil:
			verdict = nil
		}
	}
	return verdict
}

// takeEnquiry answers in any state, since after a blackout the keeper may itself be waiting.
func (l *Ledger) takeEnquiry(from federation.ReplicaID, r *wire.Reader) {
	reply := wire.AppendU64(head(kindReply), r.U64())
	if board := l.latest(l.m.OrderSigners(from.Office)); len(board.Successions) > 0 {
		reply = append(reply, board.Encode()...)
	}
	if r.Done() == nil {
		l.Host.Send(from, host.KindBoards, reply)
	}
}

func (l *Ledger) takeReply(from federation.ReplicaID, r *wire.Reader) {
	nonce, encoded, signers := r.U64(), r.Rest(), l.m.OrderSigners(l.self.Office)
	isAwaited := r.Err() == nil && l.enquiry.replies != nil && nonce == l.enquiry.nonce
	if !isAwaited || !slices.Contains(l.m.Offices[l.self.Office].Keepers, from.Office) {
		return
	}
	board := l.m.FirstBoard(signers)
	if len(encoded) > 0 {
		var err error
		if board, err = l.m.OpenBoardOf(signers, encoded); err != nil {
			return
		}
	}
	l.enquiry.replies[from] = board
	l.endEnquiry()
}
