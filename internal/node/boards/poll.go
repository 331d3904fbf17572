package boards

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/merkle"
	"referendum/wire"
)

// A town without officials of its own takes the orders of its parent's, who may have been replaced without its hearing. So before each
// such order its leader polls its keepers, of which the parent is one. A board that they show is proposed first, and the order then fails.

const (
	// signersDue is how long the signers' office is waited for, if another keeper has answered. An order must work while that office is down.
	signersDue = 500 * time.Millisecond
	// pollAgain is how long a poll stands for the copies of its order that come meanwhile.
	pollAgain = time.Second
	// pollLasts is how long answers are taken.
	pollLasts = 30 * time.Second
)

type polls struct {
	nonce   uint64
	open    map[uint64]*poll
	askedAt map[merkle.Hash]time.Duration // of the latest open poll for each order
}

type poll struct {
	subject  merkle.Hash
	began    time.Duration
	answered bool
	signers  []int // the replicas of the signers' office that have answered from a whole log
	then     func()
}

// Poll calls a function once the latest board of those who sign this office's orders is in its log, or proposed.
// It never does if no keeper answers, and then the office could log nothing anyway.
func (l *Ledger) Poll(subject merkle.Hash, then func()) {
	all, now := &l.polls, l.Host.Now()
	if at, found := all.askedAt[subject]; found && now < at+pollAgain {
		return
	}
	if all.open == nil { // no answer to an earlier process may fit
		*all = polls{uint64(l.Host.Wall().UnixNano()), map[uint64]*poll{}, map[merkle.Hash]time.Duration{}}
	}
	maps.DeleteFunc(all.open, func(_ uint64, p *poll) bool { return now >= p.began+pollLasts })
	maps.DeleteFunc(all.askedAt, func(_ merkle.Hash, at time.Duration) bool { return now >= at+pollAgain })
	all.nonce++
	nonce := all.nonce
	all.open[nonce], all.askedAt[subject] = &poll{subject: subject, began: now, then: then}, now
	for _, id := range l.m.Witnesses(l.self.Office) {
		l.Host.Send(id, host.KindBoards, wire.AppendU64(head(kindPoll), nonce))
	}
	l.Host.After(signersDue, func() { l.endPoll(nonce) })
}

func (l *Ledger) endPoll(nonce uint64) {
	p, signers := l.polls.open[nonce], &l.m.Offices[l.m.OrderSigners(l.self.Office)]
	if p != nil && (len(p.signers) >= signers.Majority() || p.answered && l.Host.Now() >= p.began+signersDue) {
		delete(l.polls.open, nonce)
		delete(l.polls.askedAt, p.subject)
		p.then()
	}
}

// takePoll answers in any state, as a keeper stores entries in any.
func (l *Ledger) takePoll(from federation.ReplicaID, r *wire.Reader) {
	k := l.boards[l.m.OrderSigners(from.Office)]
	answer := wire.AppendBool(wire.AppendU64(head(kindAnswer), r.U64()), l.status.Ready && (k == nil || k.isSigned()))
	if k != nil && k.isSigned() {
		answer = k.Statement.Append(answer)
	}
	if r.Done() == nil {
		l.Host.Send(from, host.KindBoards, answer)
	}
}

func (l *Ledger) takeAnswer(from federation.ReplicaID, r *wire.Reader) {
	nonce, isWhole, board := r.U64(), r.Bool(), r.Rest()
	p := l.polls.open[nonce]
	if r.Err() != nil || p == nil || !slices.Contains(l.m.Offices[l.self.Office].Keepers, from.Office) {
		return
	}
	if len(board) > 0 {
		l.takeBoard(from, board)
	}
	if p.answered = true; isWhole && from.Office == l.m.OrderSigners(l.self.Office) && !slices.Contains(p.signers, from.Replica) {
		p.signers = append(p.signers, from.Replica)
	}
	l.endPoll(nonce)
}
