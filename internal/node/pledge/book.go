package pledge

import (
	"maps"
	"slices"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

const (
	// maxPledges bounds the runs that are pledged and have no outcome here yet.
	maxPledges = 1 << 16
	// maxOpened bounds the joins of blames in one term: 5,000 of the largest.
	maxOpened = 1 << 20
)

// Config is what a Book needs of its replica.
type Config struct {
	Host     host.Host
	Manifest *federation.Manifest
	ID       federation.ReplicaID
	// Outcome returns what the applied log says of a run, if anything yet.
	Outcome func(shuffle.RunID) (record.Outcome, bool)
	// Leader returns the leader's number, or replica.NoLeader.
	Leader func() int
}

// A Book holds what one replica has pledged.
type Book struct {
	Config

	// The members pledged. They are dropped once the log agrees, as it never changes.
	pledges map[shuffle.RunID]shuffle.Places

	// No join may be in both of these, which give its term. A member's join needs
	// no entry: its owner signed for that run, and so opens keys in no other.
	opened map[merkle.Hash]uint64 // seated in a run that ended in blame
	absent map[merkle.Hash]uint64 // seated in an issued run, and no member of it
}

// NewBook returns the book of a replica that has pledged nothing.
func NewBook(c Config) *Book {
	return &Book{Config: c, pledges: map[shuffle.RunID]shuffle.Places{}, opened: map[merkle.Hash]uint64{}, absent: map[merkle.Hash]uint64{}}
}

// Foretell has the leader's colleagues pledge a run's members to its first relay
// unasked, so that the news which follows need not wait there.
func (b *Book) Foretell(run shuffle.RunID, members shuffle.Places) {
	message := word{run: run, members: members}.encode(foretell)
	for i := range b.Manifest.Offices[b.ID.Office].Replicas {
		if i != b.ID.Replica {
			b.Host.Send(federation.ReplicaID{Office: b.ID.Office, Replica: i}, host.KindPledge, message)
		}
	}
}

// Peer takes a message of host.KindPledge, at a replica that has caught up.
func (b *Book) Peer(from federation.ReplicaID, body []byte) {
	switch r := wire.NewReader(body); r.U8() {
	case foretell:
		leader := federation.ReplicaID{Office: b.ID.Office, Replica: b.Leader()}
		if w := readWord(r); r.Done() == nil && from == leader && !w.void() && !w.blame {
			b.answer(b.Manifest.RelayOrder(b.ID.Office, w.run)[0], w, b.pledge(w))
		}
	case ask:
		if n, err := parseNews(r.Rest()); err == nil && slices.Contains(b.Manifest.Offices[b.ID.Office].Relays, from) {
			// Without the signatures, a relay could have any run's tokens refused.
			b.answer(from, n.word, n.check(b.Manifest, b.ID.Office) == nil && (!n.blame || b.open(&n)) && b.pledge(n.word))
		}
	}
}

// answer refuses in so many words, because a relay does not wait long for the
// silent. Only a replica that has filled its book while cut off from the log says
// nothing, since its refusals would stop an office that is well without it.
func (b *Book) answer(relay federation.ReplicaID, w word, pledged bool) {
	switch {
	case pledged:
		b.Host.Send(relay, host.KindToGate, w.encode(yes))
	case b.Leader() != replica.NoLeader || len(b.pledges) < maxPledges && len(b.opened) < maxOpened:
		b.Host.Send(relay, host.KindToGate, w.encode(no))
	}
}

// pledge reports whether this replica is now bound by w. A run whose members are
// pledged may still end with no tokens, but not the other way round.
func (b *Book) pledge(w word) bool {
	members, pledged := b.pledges[w.run]
	switch outcome, ended := b.Outcome(w.run); {
	case pledged && members == w.members:
		return true
	case ended:
		return b.Signs(&outcome) && outcome.Members == w.members
	case pledged && !w.void(), !pledged && len(b.pledges) >= maxPledges:
		return false
	}
	b.pledges[w.run] = w.members
	return true
}

// open reports whether the keys of a run may be opened, and notes that they are.
func (b *Book) open(n *news) bool {
	if outcome, ended := b.Outcome(n.run); ended && outcome.Kind != record.Blame {
		return false // its term may be over, and the joins of that term forgotten
	}
	joins, err := shuffle.CheckSeating(b.Manifest, b.ID.Office, n.run, n.seating)
	if err != nil || len(b.opened) >= maxOpened || anyIn(b.absent, joins) {
		return false
	}
	for _, join := range joins {
		b.opened[join] = n.run.Term()
	}
	return true
}

func anyIn(set map[merkle.Hash]uint64, joins []merkle.Hash) bool {
	return slices.ContainsFunc(joins, func(join merkle.Hash) bool { _, found := set[join]; return found })
}

// Seated takes the seating of a run that the log has just issued. If that is
// false or lacking, or holds a join whose keys were opened, this replica will not
// sign the outcome.
func (b *Book) Seated(outcome *record.Outcome, seating []byte) {
	joins, err := shuffle.CheckSeating(b.Manifest, b.ID.Office, outcome.Run, seating)
	if err != nil || anyIn(b.opened, joins) {
		b.pledges[outcome.Run] = shuffle.Places{}
		return
	}
	for place, join := range joins {
		if !outcome.Members.Has(place) {
			b.absent[join] = outcome.Run.Term()
		}
	}
}

// Applied takes an outcome from the log, after any call of Seated.
func (b *Book) Applied(outcome *record.Outcome) {
	if b.Signs(outcome) {
		delete(b.pledges, outcome.Run)
		return
	}
	b.Host.Log().Error("a replica has lied: this one will not sign for a run's tokens, as a voter could be linked",
		"run", outcome.Run)
}

// Signs reports whether this replica may put its name to an outcome of its log.
func (b *Book) Signs(outcome *record.Outcome) bool {
	members, pledged := b.pledges[outcome.Run]
	return outcome.Kind != record.Issued || !pledged || members == outcome.Members
}

// Begin says that the log has reached a term, so no earlier run can be issued.
func (b *Book) Begin(term uint64) {
	maps.DeleteFunc(b.pledges, func(run shuffle.RunID, _ shuffle.Places) bool {
		outcome, ended := b.Outcome(run)
		return ended && b.Signs(&outcome)
	})
	over := func(_ merkle.Hash, of uint64) bool { return of < term }
	maps.DeleteFunc(b.opened, over)
	maps.DeleteFunc(b.absent, over)
}
