package keeping

import (
	"errors"
	"fmt"
	"slices"

	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/wire"
)

// provenVersion is the first version of the manifest under which every mandate and every list has its proof.
const provenVersion = 5

// ErrUnproven is wrapped by the error for a certificate or a mandate that does not show what it should.
var ErrUnproven = errors.New("it is not shown to count")

// A Log is what the rule needs to know of a replica's log.
//
// A log proves itself. Each term begins with its leader's [Mandate], and each list has a [Certificate] of
// the one before. So whoever gets the entries, from a leader, a peer or a keeper, has the proofs too.
type Log struct {
	End disklog.Position
	// Head returns the head at an index, or the zero head if the log has no entry there.
	Head    func(index uint64) chain.Head
	Lists   Lists
	Leaders Leaders
}

func (l Log) has(h chain.Head) bool { return l.Head(h.Index) == h }

// Covers reports whether the log has all that had counted of another log with the given end. An entry of
// a later term is as good as that end itself, because the mandate of that term covered all earlier ones.
func (l Log) Covers(end chain.Head) bool { return l.End.Term > end.Term || l.has(end) }

// Leaders says who has led each term of a log.
type Leaders []leader

type leader struct {
	from    disklog.Position
	replica int
	isEarly bool // its mandate is
}

// UpTo returns the leaders of the log that ends at an index.
func (l Leaders) UpTo(index uint64) Leaders {
	for len(l) > 0 && l[len(l)-1].from.Index > index {
		l = l[:len(l)-1]
	}
	return slices.Clip(l)
}

// Put returns the leaders after an entry has replaced those from its index on.
func (l Leaders) Put(at disklog.Position, data []byte) Leaders {
	if l = l.UpTo(at.Index - 1); isMandate(data) {
		return append(l, leader{at, int(data[1]), readMandate(wire.NewReader(data[1:])).isEarly()})
	}
	return l
}

// Of returns the leader of a term, if the log has its mandate.
func (l Leaders) Of(term uint64) (replica int, known bool) {
	found, known := l.find(term)
	return found.replica, known
}

// IsEarly reports whether the log has a term's mandate, and that is of release 0.11.0 or an earlier one.
// An upgrade ends every process, so only a liar still leads such a term.
func (l Leaders) IsEarly(term uint64) bool {
	found, known := l.find(term)
	return known && found.isEarly
}

func (l Leaders) find(term uint64) (_ leader, known bool) {
	for _, each := range slices.Backward(l) {
		if each.from.Term <= term {
			return each, each.from.Term == term
		}
	}
	return leader{}, false
}

// IsOwnEntry reports whether an entry belongs to the rule, and not to the state machine.
func IsOwnEntry(data []byte) bool { return isList(data) || isMandate(data) }

// A Judge checks the proofs of one office, for a replica that takes nothing on a peer's word.
type Judge struct {
	Checker
	Panel Panel

	judgesEntry bool // the proof at hand is part of a log, so an earlier release may have written it
}

func (j Judge) replicas() int { return len(j.Manifest.Offices[j.Office].Replicas) }

// CheckEntry returns an error unless an entry of some term may follow a log.
func (j Judge) CheckEntry(log Log, term uint64, data []byte) error {
	j.judgesEntry = true
	beginsTerm, hasNoProof := term != log.End.Term, len(data) == 0 || isList(data) && len(data) == listSize
	switch {
	case term < log.End.Term:
		return errors.New("its term is before that of the entry which it follows")
	case hasNoProof && j.Manifest.Version < provenVersion:
		// An earlier release wrote it.
		return nil
	case beginsTerm != isMandate(data):
		return fmt.Errorf("a term must begin with its only mandate: %w", ErrUnproven)
	case beginsTerm:
		in := wire.NewReader(data[1:])
		m := readMandate(in)
		if err := in.Done(); err != nil {
			return err
		}
		return j.checkMandate(log, term, m)
	case isList(data) && !j.Panel.canWorkBy(readAbsence(wire.NewReader(data[1:]))):
		return errors.New("a list leaves out too many keepers")
	case isList(data) && len(log.Lists) > 0:
		return j.checkList(log, wire.NewReader(data[listSize:]))
	default:
		return nil
	}
}

// checkList makes sure that the last list has counted before another follows it. Otherwise a lying leader
// could write two at once, and have each follower go by other keepers.
func (j Judge) checkList(log Log, in *wire.Reader) error {
	c := ReadCertificate(in)
	if err := in.Done(); err != nil {
		return err
	}
	if c.Head.Index < log.Lists.Last().Index {
		return fmt.Errorf("the list before it: %w", ErrUnproven)
	}
	return j.CheckCertificate(log, c, 0)
}

// canWorkBy reports whether all keepers together can hold a note by a list. Otherwise no list could ever follow it.
func (p Panel) canWorkBy(list Absence) bool { return p.isWrittenBy(list, ^smallset.Set(0), Deep) }
