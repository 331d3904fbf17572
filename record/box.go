package record

import (
	"bytes"
	"maps"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
)

// A Standing says what a box makes of a ballot.
type Standing uint8

// The standings.
const (
	Fresh     Standing = iota // the token's first ballot
	Repeated                  // byte for byte the ballot that the token has cast
	TokenUsed                 // the token has cast another ballot
	NoToken                   // the box has no such batch, token or option
)

// A Box gathers the batches and ballots of one referendum at one municipal
// office. It sorts and hashes them as they come, so that sealing has little
// left to do. A ballot takes about 160 bytes, with no pointer among them.
type Box struct {
	seal    Seal // but for the size and root
	runs    map[shuffle.RunID]*lane
	choices int

	orders    [][]byte                 // entries, as they were carried out
	notServed map[sig.PublicKey][]byte // entries, by credential

	// Room for later lanes. Each collection of garbage visits every object, so a
	// large box has few.
	slips  []slip
	leaves []merkle.Hash
}

// A lane is one batch with its ballots.
type lane struct {
	Batch
	leaf    merkle.Hash
	ballots []slip        // by tag
	leaves  []merkle.Hash // of the ballots, until the sealed log takes them
}

// A slip is what a ballot has that its batch and box do not.
type slip struct {
	tag       shuffle.Tag
	token     sig.PublicKey
	signature sig.Signature
	choice    uint8
}

// NewBox returns an empty box for a referendum that the office holds.
func NewBox(m *federation.Manifest, office, referendum int) *Box {
	return &Box{
		seal: Seal{
			Referendum: referendum, Office: office, Electorate: m.Offices[office].Electorate,
			Tally: NewTally(m, referendum),
		},
		runs: make(map[shuffle.RunID]*lane), choices: Choices(m, referendum),
		notServed: make(map[sig.PublicKey][]byte),
	}
}

// Issue adds a batch, unless the box has its run already.
func (b *Box) Issue(batch Batch) {
	if b.runs[batch.Run] != nil {
		return
	}
	members, ahead := batch.Polynomial.Degree(), min(len(b.runs)/8, maxLanesAhead)
	b.runs[batch.Run] = &lane{
		Batch: batch, leaf: merkle.LeafHash(batch.Append(nil)),
		ballots: carve(&b.slips, members, ahead), leaves: carve(&b.leaves, members, ahead),
	}
	b.seal.Tokens += uint64(members)
}

// maxLanesAhead bounds the room that a box has not used yet.
const maxLanesAhead = 63

// carve returns an empty slice that can hold n, taken from room. If that is too
// small it makes a new one, for so many more such slices ahead.
func carve[T any](room *[]T, n, ahead int) []T {
	if len(*room) < n {
		*room = make([]T, n*(1+ahead))
	}
	part := (*room)[:0:n]
	*room = (*room)[n:]
	return part
}

// Tokens returns the number of tokens issued.
func (b *Box) Tokens() uint64 { return b.seal.Tokens }

// Check says what would become of a ballot, and changes nothing. It checks
// everything but the signature.
func (b *Box) Check(ballot *Ballot) Standing {
	tag := ballot.Tag()
	l, _, standing := b.place(ballot, tag)
	if standing == Fresh && !l.Polynomial.IsRoot(tag) {
		return NoToken
	}
	return standing
}

// Add keeps a ballot if it is its token's first. The caller has verified the
// signature, and Check has not said NoToken: a restart adds every ballot again,
// so Add leaves out the costly test of the polynomial.
func (b *Box) Add(ballot *Ballot) Standing {
	tag := ballot.Tag()
	l, at, standing := b.place(ballot, tag)
	if standing == Fresh {
		l.ballots = slices.Insert(l.ballots, at, slip{tag, ballot.Token, ballot.Signature, uint8(ballot.Choice)})
		l.leaves = slices.Insert(l.leaves, at, ballot.leaf())
		b.seal.Count(ballot.Choice)
	}
	return standing
}

// Order keeps an order that the office has carried out, if it concerns this
// referendum. The sealed log has the orders in the sequence of these calls.
func (b *Box) Order(o *Order) {
	if o.Concerns(b.seal.Referendum) {
		b.orders = append(b.orders, OrderEntry(o))
		b.seal.CountOrder(o)
	}
}

// NotServed keeps the request of a voter who asked in time and was not served,
// unless the box has one of that credential. The caller has checked that the
// credential is entitled, that it signed the request with this referendum among
// its lanes, and that it has no token and will get none. The manifest must be of
// version 3 or later.
func (b *Box) NotServed(q federation.Request) {
	if b.notServed[q.Credential] == nil {
		b.notServed[q.Credential] = RequestEntry(&q)
		b.seal.NotServed++
	}
}

// place finds where a ballot is or belongs.
func (b *Box) place(ballot *Ballot, tag shuffle.Tag) (l *lane, at int, standing Standing) {
	l = b.runs[ballot.Run]
	if l == nil || ballot.Referendum != b.seal.Referendum || ballot.Choice < 0 || ballot.Choice >= b.choices {
		return nil, 0, NoToken
	}
	at, found := l.find(tag)
	switch {
	case !found:
		return l, at, Fresh
	case l.ballot(at, ballot.Referendum) == *ballot:
		return l, at, Repeated
	}
	// That includes a second signature of the same choice. A receipt for it
	// would promise bytes that the sealed log does not have.
	return l, at, TokenUsed
}

func (l *lane) find(tag shuffle.Tag) (int, bool) {
	return slices.BinarySearchFunc(l.ballots, tag, func(s slip, tag shuffle.Tag) int { return CompareTags(s.tag, tag) })
}

func (l *lane) ballot(at, referendum int) Ballot {
	s := &l.ballots[at]
	return Ballot{Run: l.Run, Referendum: referendum, Token: s.token, Choice: int(s.choice), Signature: s.signature}
}

// Seal returns the sealed log, which shares the box's ballots. It is called
// once, after all else that changes the box. Check and Tokens go on working, even
// while it runs on another goroutine.
func (b *Box) Seal() *SealedLog {
	log := &SealedLog{seal: b.seal, saved: b.seal.Saved(), runs: slices.SortedFunc(maps.Keys(b.runs), CompareRuns)}
	log.tail = slices.Concat(b.orders, slices.SortedFunc(maps.Values(b.notServed), bytes.Compare))
	leaves := make([]merkle.Hash, 0, uint64(len(log.runs)+len(log.tail))+b.seal.Saved())
	for _, run := range log.runs {
		l := b.runs[run]
		log.lanes, log.starts = append(log.lanes, l), append(log.starts, len(leaves))
		leaves, l.leaves = append(append(leaves, l.leaf), l.leaves...), nil
	}
	for _, entry := range log.tail {
		leaves = append(leaves, merkle.LeafHash(entry))
	}
	log.tree, b.leaves = merkle.New(leaves), nil
	log.seal.Size, log.seal.Root = uint64(len(leaves)), log.tree.Root()
	return log
}
