// Package proposer gets entries into an office's log without filling the log with repeats. A leader
// loses no entry for as long as it keeps its term, so it never has two copies of one on their way.
//
// After a failover somebody has to ask again, and the two types differ in who that is. With a [Proposer] it is the
// sender, such as an official's command, which asks every replica until it is told that the entry is applied.
// With a [Backlog] it is the replica, which keeps the entry and passes it on to each new leader.
//
// Both run in host turns.
package proposer

import (
	"slices"

	"referendum/internal/node/replica"
)

// A Proposer proposes each entry once, however often its sender asks. Otherwise every repeat would slow the log,
// and so bring more repeats. An entry is under way until it is applied, with or without effect, or the leader's term ends.
type Proposer struct {
	log      func(entry []byte) error
	term     uint64
	entries  map[string][]string // those that are under way, with their subjects
	subjects map[string]bool     // of all those
}

// New takes [replica.Replica.Propose].
func New(log func(entry []byte) error) *Proposer {
	return &Proposer{log: log, entries: map[string][]string{}, subjects: map[string]bool{}}
}

// Once proposes an entry unless the same is under way.
func (p *Proposer) Once(entry []byte) error { return p.OnceFor(entry, string(entry)) }

// OnceFor proposes an entry unless each of its subjects is under way. It is for entries
// that can say the same in different bytes, such as a statement that different majorities have signed.
func (p *Proposer) OnceFor(entry []byte, subjects ...string) error {
	if p.UnderWay(subjects...) {
		return nil
	}
	key := string(entry)
	if err := p.log(entry); err != nil {
		return err
	}
	p.entries[key] = append(p.entries[key], subjects...)
	for _, subject := range subjects {
		p.subjects[subject] = true
	}
	return nil
}

// UnderWay reports whether each of some subjects is in an entry that is under way. With [Proposer.Once], an entry is its own subject.
func (p *Proposer) UnderWay(subjects ...string) bool {
	return !slices.ContainsFunc(subjects, func(subject string) bool { return !p.subjects[subject] })
}

// Applied must be told of every entry that the replica applies.
func (p *Proposer) Applied(entry []byte) {
	for _, subject := range p.entries[string(entry)] {
		delete(p.subjects, subject)
	}
	delete(p.entries, string(entry))
}

// Changed takes the replica's new status.
func (p *Proposer) Changed(status replica.Status) {
	if status.Term != p.term || !status.Leading {
		p.term = status.Term
		clear(p.entries)
		clear(p.subjects)
	}
}
