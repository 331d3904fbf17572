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

// repliesLast is how long after the first question its replies are believed.
const repliesLast = 10 * time.Second

type enquiry struct {
	nonce   uint64
	until   time.Duration
	replies map[federation.ReplicaID]*federation.Board
	heard   func() // to be called once, or nil
}

// AskKeepers reports whether a majority of one keeper office has lately said who signs this office's orders.
// If none has, it asks them all, and calls heard once one has.
func (l *Ledger) AskKeepers(heard func()) (haveReplied bool) {
	if l.Host.Now() >= l.enquiry.until {
		random := sig.Random(l.Host.Rand())
		l.enquiry = enquiry{nonce: wire.NewReader(random[:]).U64(), until: l.Host.Now() + repliesLast, replies: map[federation.ReplicaID]*federation.Board{}}
	}
	if l.keeperHasReplied() {
		return true
	}
	l.enquiry.heard = heard
	for _, id := range l.m.Witnesses(l.self.Office) {
		l.Host.Send(id, host.KindBoards, wire.AppendU64(head(kindEnquiry), l.enquiry.nonce))
	}
	return false
}

func (l *Ledger) keeperHasReplied() bool {
	replied := map[int]int{}
	for id := range l.enquiry.replies {
		if replied[id.Office]++; replied[id.Office] >= l.m.Offices[id.Office].Majority() {
			return true
		}
	}
	return false
}

// CheckByKeepers is [record.Document.CheckSeated] for an order to this office, by its own log and by each keeper that has replied.
// One that knows the signers' board is enough to take the order, and one that knows of their replacement is enough to refuse it.
func (l *Ledger) CheckByKeepers(d *record.Document) error {
	verdict := federation.ErrUnheardOf
	for _, board := range slices.AppendSeq([]*federation.Board{l.Of(d.Signers)}, maps.Values(l.enquiry.replies)) {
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
	if k := l.boards[l.m.OrderSigners(from.Office)]; k != nil {
		reply = append(reply, k.Encode()...)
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
	if heard := l.enquiry.heard; heard != nil && l.keeperHasReplied() {
		l.enquiry.heard = nil
		heard()
	}
}
