package record

import (
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
)

// maxRivals is how many different returns of one town and revision a book keeps from one office. An honest office takes only one.
const maxRivals = 2

// ErrCannotFile means that a well-signed filing does not fit what its office knows.
var ErrCannotFile = errors.New("it cannot be filed")

// ErrWithdrawn is ErrCannotFile for a vote without a result. Its paper ballots stay good for a correction, so a count of them would come early.
var ErrWithdrawn = cannotFile("the vote was withdrawn")

func cannotFile(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCannotFile, fmt.Sprintf(format, args...))
}

// A Book holds the filings of one referendum that have reached one office, in the order in which they came. It only grows.
//
// Every count is a function of the set of its returns: see [Book.Standing].
// So a return that comes twice, late, out of order or by two ways is counted exactly once.
type Book struct {
	Office, Referendum int

	m       *federation.Manifest
	filings []Filing
	leaves  []merkle.Hash
	index   map[merkle.Hash]int // by the document's hash
	returns map[Town][]*Return  // by ascending revision

	known      *Certificate // see [Book.KnowVoided]
	olderRules bool         // see [Book.underOlderRules]
}

// NewBook returns an empty book.
func NewBook(m *federation.Manifest, office, referendum int) *Book {
	return &Book{Office: office, Referendum: referendum, m: m, index: map[merkle.Hash]int{}, returns: map[Town][]*Return{}}
}

// Len returns the number of filings.
func (b *Book) Len() int { return len(b.filings) }

// Filings returns those so far. They never change.
func (b *Book) Filings() []Filing { return slices.Clip(b.filings) }

// Returns lists a town's, by ascending revision.
func (b *Book) Returns(town Town) []*Return { return b.returns[town] }

// AllReturns lists those of every town, in the order in which they came.
func (b *Book) AllReturns() (all []*Return) {
	for _, f := range b.filings {
		if f.Return != nil {
			all = append(all, f.Return)
		}
	}
	return all
}

// Revision returns a town's highest, or 0.
func (b *Book) Revision(town Town) int {
	if all := b.returns[town]; len(all) > 0 {
		return all[len(all)-1].Revision
	}
	return 0
}

// Standing returns the town's return that supersedes all its others, or nil.
//
// Officials who hand returns to two offices may not see those in one while they number the next for the other. The higher
// number is then not always the later word. So none stands until they make one that takes all into account.
func (b *Book) Standing(town Town) *Return {
	all := b.returns[town]
	if last := len(all) - 1; last >= 0 && all[last].Revision >= NextRevision(all[:last]) {
		return all[last]
	}
	return nil
}

// NextRevision returns the lowest that supersedes some different returns of one town. It is above each
// of theirs, and above their number. A return that was made without knowing of a rival is thus too low.
func NextRevision(earlier []*Return) int {
	last := len(earlier)
	for _, r := range earlier {
		last = max(last, r.Revision)
	}
	return last + 1
}

func (b *Book) rivals(r *Return) []*Return {
	return slices.DeleteFunc(slices.Clone(b.returns[r.Town]), func(other *Return) bool {
		return other.Revision != r.Revision || !r.Version1 && other.HandedTo != r.HandedTo
	})
}

// Find returns the position of a filing, or of the one that made it needless.
func (b *Book) Find(f Filing) (position int, found bool) {
	if position, found = b.index[f.Document().Hash()]; found || f.Return == nil {
		return position, found
	}
	if rivals := b.rivals(f.Return); len(rivals) >= maxRivals {
		return b.index[rivals[maxRivals-1].Hash()], true
	}
	return 0, false
}

// Add appends a filing, unless it is needless or belongs elsewhere.
func (b *Book) Add(f Filing) error {
	if office, referendum := f.Address(); referendum != b.Referendum || !b.m.Covers(b.Office, office) {
		return inconsistent("a filing is of another referendum, or from outside %s", b.m.Offices[b.Office].ID)
	}
	if _, found := b.Find(f); found {
		return inconsistent("a filing stands twice")
	}
	b.add(f, merkle.LeafHash(f.Text))
	return nil
}

func (b *Book) add(f Filing, leaf merkle.Hash) {
	b.index[f.Document().Hash()] = len(b.filings)
	b.filings, b.leaves = append(b.filings, f), append(b.leaves, leaf)
	if r := f.Return; r != nil {
		b.returns[r.Town] = append(b.returns[r.Town], r)
		slices.SortStableFunc(b.returns[r.Town], func(x, y *Return) int { return x.Revision - y.Revision })
	}
}

// Prefix returns a copy of the book as it was with so many filings.
func (b *Book) Prefix(size int) *Book {
	prefix := NewBook(b.m, b.Office, b.Referendum)
	for i, f := range b.filings[:size] {
		prefix.add(f, b.leaves[i])
	}
	return prefix
}

// Tree returns the tree over the first filings.
func (b *Book) Tree(size int) *merkle.Tree { return merkle.New(b.leaves[:size]) }

// CheckNext says why officials cannot hand a filing to the book's office now, as far as the book shows.
func (b *Book) CheckNext(f Filing) error {
	if office, _ := f.Address(); office != b.Office {
		return cannotFile("it is addressed to %s", b.m.Offices[office].ID)
	}
	if f.Return != nil {
		return b.CheckRevision(f.Return)
	}
	if c := f.Certificate; c.Size != b.Len() || c.Root != b.Tree(b.Len()).Root() {
		return cannotFile("the returns are no longer those that it certifies")
	}
	return nil
}

// CheckRevision makes sure that a return supersedes the town's earlier ones, and passes [CheckSubtraction].
func (b *Book) CheckRevision(r *Return) error {
	if next := NextRevision(b.returns[r.Town]); r.Revision < next {
		return cannotFile("%s has made its return number %d already", r.Town.ID(b.m), next-1)
	}
	if r.Version1 {
		return b.checkSubtractionV1(r)
	}
	return CheckSubtraction(b.m, r, b.AllReturns())
}

// A Register is what a municipal office's log says of one referendum, once nobody can be added.
type Register struct {
	Paper, Tokens uint64
	Withdrawn     bool
	// Unfinished says that it is from before the paper polls closed, so that more residents can be registered.
	Unfinished bool
	// ByTown divides Paper among the towns of a shared box. An auditor's is nil unless the office has proved it by a [federation.Split].
	ByTown []uint64
}

// CheckRegister holds a town's next return against its office's log. Without
// Register.ByTown, the towns of a shared box are checked together.
func (b *Book) CheckRegister(r *Return, log Register) error {
	sum := b.boxWith(r)
	// Two towns can correct their parts only one after the other, so a later revision may fall short.
	completes := sum.Settled == sum.Towns && (sum.Towns == 1 || b.Revision(r.Town) == 0)
	switch {
	case log.Withdrawn && !r.Withdrawn:
		return ErrWithdrawn
	case r.Withdrawn && !log.Withdrawn:
		return cannotFile("the vote was not withdrawn in %s", r.Town.ID(b.m))
	case log.ByTown != nil && r.Registered != log.ByTown[r.Town.Place]:
		return b.otherInTown(r, log)
	case completes && sum.Registered < log.Paper:
		return b.otherRegistered(r, sum, log)
	}
	return b.CheckWithinRegister(r, log)
}

// CheckWithinRegister is the part of [Book.CheckRegister] that bounds the ballots. A result
// must keep it even with returns that have passed the office by.
func (b *Book) CheckWithinRegister(r *Return, log Register) error {
	o := &b.m.Offices[r.Town.Office]
	switch sum, roll := b.boxWith(r), b.m.Electorate(r.Town.Office, b.Referendum)+o.Reserve; {
	case log.Withdrawn && !r.Version1 && !r.Withdrawn:
		return ErrWithdrawn
	case r.Logged > log.Paper && !log.Unfinished, r.Logged < log.Paper && r.Withdrawn && r.HandedTo != r.Town.Office:
		return cannotFile("%s has %d residents registered for paper, and not %d", o.ID, log.Paper, r.Logged)
	case sum.Registered > log.Paper && !log.Unfinished:
		return b.otherRegistered(r, sum, log)
	case log.ByTown != nil && r.Registered > log.ByTown[r.Town.Place]:
		return b.otherInTown(r, log)
	case sum.Received+log.Tokens > roll:
		return pastRoll(o, sum.Received, log.Tokens, roll)
	}
	return nil
}

func pastRoll(o *federation.Office, received, tokens, roll uint64) error {
	return cannotFile("%s would have %d ballots on paper and %d online, from a roll of %d", o.ID, received, tokens, roll)
}

// standingWith is [Book.Standing] once a next return, which may be nil, is taken.
func (b *Book) standingWith(town Town, next *Return) *Return {
	if next != nil && next.Town == town {
		return next
	}
	return b.Standing(town)
}

// boxWith adds up the residents and ballots of a return, and of those that stand for the other towns of its box.
func (b *Book) boxWith(r *Return) (sum PaperSum) {
	for _, town := range PossibleTowns(b.m, r.Town.Office, b.Referendum) {
		if r.Version1 && town.Electorate(b.m, b.Referendum) == 0 {
			continue
		}
		made := b.standingWith(town, r)
		if sum.Towns++; made != nil {
			sum.add(PaperSum{Settled: 1, Registered: made.Registered, Received: made.Received})
		}
	}
	return sum
}

func (b *Book) otherInTown(r *Return, log Register) error {
	return cannotFile("%s itself has %d residents registered for paper, and not %d", r.Town.ID(b.m), log.ByTown[r.Town.Place], r.Registered)
}

func (b *Book) otherRegistered(r *Return, sum PaperSum, log Register) error {
	return cannotFile("%s has %d residents registered for paper, but with number %d of %s its returns would have %d",
		b.m.Offices[r.Town.Office].ID, log.Paper, r.Revision, r.Town.ID(b.m), sum.Registered)
}
