package boards

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/merkle"
	"referendum/wire"
)

// A town without officials of its own takes the orders of its parent's, who may have been replaced without its hearing. So before each
// such order its leader polls its keepers, of which the parent is one. A board that they show is proposed first, and the order then fails.
// From manifest 6 on, the request for a stamp takes the place of the poll.

const (
	// signersDue is how long the signers' office is waited for, if another keeper has answered. An order must work while that office is down.
	signersDue = 500 * time.Millisecond
	// pollAgain is the least time before a poll that nobody has answered is sent again.
	pollAgain = time.Second
	// askLasts is how long an order waits for a poll, once its sender has stopped asking.
	askLasts = 30 * time.Second
)

// polls go one at a time, so that no number of orders fills a thin line with them.
type polls struct {
	nonce   uint64 // of the latest
	open    *poll
	waiting []asker
}

type poll struct {
	began, sent time.Duration
	answered    bool
	signers     []int // the replicas of the signers' office that have answered from a whole log
}

type asker struct {
	subject merkle.Hash
	nonce   uint64 // of the first poll that began after it came
	asked   time.Duration
	then    func()
}

// Poll calls a function once the latest board of those who sign this office's orders is in its log, or proposed.
// It never does if no keeper answers, and then the office could log nothing anyway.
func (l *Ledger) Poll(subject merkle.Hash, then func()) {
	all, now := &l.polls, l.Host.Now()
	if all.nonce == 0 { // no answer to an earlier process may fit
		all.nonce = uint64(l.Host.Wall().UnixNano())
	}
	all.waiting = slices.DeleteFunc(all.waiting, func(a asker) bool { return now >= a.asked+askLasts })
	if i := slices.IndexFunc(all.waiting, func(a asker) bool { return a.subject == subject }); i >= 0 {
		all.waiting[i].asked, all.waiting[i].then = now, then
	} else {
		all.waiting = append(all.waiting, asker{subject, all.nonce + 1, now, then})
	}
	if all.open == nil {
		l.beginPoll()
	} else if !all.open.answered && now >= all.open.sent+pollAgain {
		l.sendPoll()
		l.probe()
	}
}

// probe proposes an entry without effect, when the keepers have not answered. The fault may be in the leader's own line. An entry that
// cannot be committed makes such a leader give way within seconds, whereas an idle one notices only at its next call to the keepers.
func (l *Ledger) probe() {
	_ = l.Proposer.Once(head(kindProbe)) // the sender asks again
}

func (l *Ledger) beginPoll() {
	l.polls.nonce++
	l.polls.open = &poll{began: l.Host.Now()}
	l.sendPoll()
	l.Host.After(signersDue, l.endPoll)
}

func (l *Ledger) sendPoll() {
	l.polls.open.sent = l.Host.Now()
	for _, id := range l.m.KeeperReplicas(l.self.Office) {
		l.Host.Send(id, host.KindBoards, wire.AppendU64(head(kindPoll), l.polls.nonce))
	}
}

func (l *Ledger) endPoll() {
	all, now, signers := &l.polls, l.Host.Now(), &l.m.Offices[l.m.OrderSigners(l.self.Office)]
	if p := all.open; p == nil || len(p.signers) < signers.Majority() && (!p.answered || now < p.began+signersDue) {
		return
	}
	ended, askers := all.nonce, all.waiting
	all.open, all.waiting = nil, slices.DeleteFunc(slices.Clone(askers), func(a asker) bool { return a.nonce == ended })
	if len(all.waiting) > 0 {
		l.beginPoll()
	}
	for _, a := range askers {
		if a.nonce == ended && now < a.asked+askLasts {
			a.then()
		}
	}
}

// takePoll answers in any state, as a keeper stores entries in any.
func (l *Ledger) takePoll(from federation.ReplicaID, r *wire.Reader) {
	k := l.boards[l.m.OrderSigners(from.Office)]
	answer := wire.AppendBool(wire.AppendU64(head(kindAnswer), r.U64()), l.hasCaughtUp() && (k == nil || k.isSigned()))
	if k != nil && k.isSigned() {
		answer = k.Statement.Append(answer)
	}
	if r.Done() == nil {
		l.Host.Send(from, host.KindBoards, answer)
	}
}

func (l *Ledger) takeAnswer(from federation.ReplicaID, r *wire.Reader) {
	nonce, isWhole, board := r.U64(), r.Bool(), r.Rest()
	p := l.polls.open
	if r.Err() != nil || p == nil || nonce != l.polls.nonce || !slices.Contains(l.m.Offices[l.self.Office].Keepers, from.Office) {
		return
	}
	if len(board) > 0 {
		l.takeBoard(from, board)
	}
	if p.answered = true; isWhole && from.Office == l.m.OrderSigners(l.self.Office) && !slices.Contains(p.signers, from.Replica) {
		p.signers = append(p.signers, from.Replica)
	}
	l.endPoll()
}
