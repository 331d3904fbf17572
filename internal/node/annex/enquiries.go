package annex

import (
	"slices"

	"referendum/api"
	"referendum/internal/timing"
	"referendum/sig"
)

// answerWait is how long a replica has for a question before the next is asked.
const answerWait = 2 * timing.Tick

// enquiries are voters' questions about their credentials, which only a replica can answer.
// They wait a moment for each other, so that many share a message.
type enquiries struct {
	gathering *batch
	asked     []*batch
	number    uint64
	next      int // the replica to ask
}

type batch struct {
	question
	replies []func(Ballots, error)
	to      int
	tries   int
	stop    func()
}

// Enquire calls reply, in this turn or a later one, with a credential's ballots,
// or with api.ErrNotFound or api.ErrNotReady.
func (a *Annex) Enquire(credential sig.PublicKey, reply func(Ballots, error)) {
	if !a.serves() {
		reply(Ballots{}, api.ErrNotReady)
		return
	}
	b := a.gathering
	if b == nil {
		a.number++
		b = &batch{question: question{number: a.number}}
		a.gathering, a.asked, b.stop = b, append(a.asked, b), a.host.After(timing.Linger, func() { a.ask(b) })
	}
	if b.credentials, b.replies = append(b.credentials, credential), append(b.replies, reply); len(b.replies) == maxAsked {
		a.ask(b)
	}
}

// ask sends a batch to a follower that is ready, since the leader is busiest. If that fails it tries others.
func (a *Annex) ask(b *batch) {
	if b.stop(); a.gathering == b {
		a.gathering = nil
	}
	if b.tries++; b.tries > len(a.words) || a.replaced() {
		a.finish(b, nil)
		return
	}
	for range a.words {
		a.next = (a.next + 1) % len(a.words)
		if w := a.words[a.next]; a.fresh(w) && w.Status.Ready && (b.tries == 1 && a.next != a.leader || b.tries > 1 && a.next != b.to) {
			break
		}
	}
	b.to, b.stop = a.next, a.host.After(answerWait, func() { a.ask(b) })
	send(a.host, a.signer.ID(), b.to, b.encode())
}

func (a *Annex) answered(from int, answer answer) {
	switch i := slices.IndexFunc(a.asked, func(b *batch) bool { return b.number == answer.number && b.tries > 0 && b.to == from }); {
	case i < 0:
	case len(answer.standings) == len(a.asked[i].replies):
		a.finish(a.asked[i], answer.standings)
	default:
		a.ask(a.asked[i])
	}
}

func (a *Annex) finish(b *batch, standings []standing) {
	b.stop()
	a.asked = slices.DeleteFunc(a.asked, func(other *batch) bool { return other == b })
	for i, reply := range b.replies {
		switch {
		case standings == nil:
			reply(Ballots{}, api.ErrNotReady)
		case standings[i].onRoll:
			reply(Ballots{standings[i].Voted & a.office.Lanes(), standings[i].Held & a.office.Lanes(), standings[i].Outlook}, nil)
		default:
			reply(Ballots{}, api.ErrNotFound)
		}
	}
}
