package record

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
)

// A Box gathers the batches and ballots of one referendum at one municipal
// office. It sorts, hashes and adds them up as they come, so that sealing has little
// left to do. A ballot takes about 100 bytes, with no pointer among them, and may itself be stored elsewhere.
type Box struct {
	manifest *federation.Manifest
	seal     Seal // but for the size and root, and the counts of encrypted ballots
	runs     map[shuffle.RunID]*lane
	choices  int
	saved    uint64
	sum      elgamal.Sum // of the encrypted ballots
	tokens   usedTokens  // the same
	opened   openedEnvelopes

	orders    [][]byte                  // entries, as they were carried out
	notServed map[sig.PublicKey]listing // by credential

	// Room for later lanes. Each collection of garbage visits every object, so a
	// large box has few.
	leaves []merkle.Hash
}

// A lane is one batch with its ballots.
type lane struct {
	Batch
	leaf    merkle.Hash
	choices int           // 0 if the ballots are plain
	leaves  []merkle.Hash // of the ballots, in the order of the log

	// A slip is a ballot from its token on.
	plain   []byte                 // the slips, if they are plain
	fetch   Fetch                  // if they are not
	fetched atomic.Pointer[[]byte] // the slips, if the sealed log has had room for them
}

func (l *lane) slipSize() int {
	if l.choices == 0 {
		return plainSize
	}
	return elgamal.BallotSize(l.choices)
}

func (l *lane) len() int { return len(l.leaves) }

// NewBox returns an empty box for a referendum that the office holds.
func NewBox(m *federation.Manifest, office, referendum int) *Box {
	return &Box{
		manifest: m,
		seal: Seal{
			Referendum: referendum, Office: office, Electorate: m.Electorate(office, referendum),
			Tally: StartingTally(m, office, referendum),
		},
		runs: make(map[shuffle.RunID]*lane), choices: Choices(m, referendum),
		sum:       elgamal.EmptySum(Choices(m, referendum)),
		notServed: make(map[sig.PublicKey]listing),
	}
}

// issue adds a new batch, with room for its ballots.
func (b *Box) issue(batch Batch, choices int) *lane {
	members := batch.Members()
	l := &lane{Batch: batch, leaf: merkle.LeafHash(batch.Append(nil)), choices: choices}
	l.leaves = carve(&b.leaves, members, len(b.runs))
	b.runs[batch.Run] = l
	b.seal.Tokens += uint64(members)
	return l
}

// maxLanesAhead bounds the room that a box has not used yet.
const maxLanesAhead = 63

// carve returns an empty slice that can hold n, taken from room. If that is too
// small it makes a new one, for some more such slices if many have been taken before.
func carve[T any](room *[]T, n, taken int) []T {
	if len(*room) < n {
		*room = make([]T, n*(1+min(taken/8, maxLanesAhead)))
	}
	part := (*room)[:0:n]
	*room = (*room)[n:]
	return part
}

// Tokens returns the number of tokens issued.
func (b *Box) Tokens() uint64 { return b.seal.Tokens }

// Leaves returns those that a batch's ballots have in its receipts. The caller must not change them.
func (b *Box) Leaves(run shuffle.RunID) []merkle.Hash {
	switch l := b.runs[run]; {
	case l == nil:
		return nil
	case l.plain != nil:
		return b.plainLeaves(l)
	default:
		return l.leaves
	}
}

// Order keeps an order that the office has carried out, if it concerns this
// referendum. The sealed log has the orders in the sequence of these calls.
func (b *Box) Order(o *Order) {
	if o.Concerns(b.manifest, b.seal.Referendum) {
		b.orders = append(b.orders, OrderEntry(o))
		b.seal.CountOrder(o)
		if o.Withdraw != nil {
			b.seal.Withdrawn = b.seal.Electorate
		}
	}
}

// NotServed keeps the request of a voter who asked in time and was not served,
// unless the box has one of that credential. The caller has checked that the
// credential is entitled, that it signed the request with this referendum among
// its lanes, and that it has no token and will get none. The manifest must be of
// version 3 or later.
func (b *Box) NotServed(q federation.Request) { b.list(q, false) }

// Held is [Box.NotServed] for a voter whose ballot was in the pool when that closed below its floor.
func (b *Box) Held(q federation.Request) { b.list(q, MarksHeld(b.manifest)) }

// A listing is one voter who was not served.
type listing struct {
	entry  []byte
	held   bool
	voided bool // see [Box.Void]
}

func (b *Box) list(q federation.Request, held bool) {
	if _, listed := b.notServed[q.Credential]; !listed {
		b.notServed[q.Credential] = listing{entry: RequestEntry(&q, held), held: held}
		b.seal.NotServed++
	}
}

// Seal returns the sealed log, which shares the box's batches. It is called
// once, after all else that changes the box. Tokens and Leaves go on working, even
// while it runs on another goroutine.
func (b *Box) Seal() *SealedLog {
	log := &SealedLog{seal: b.seal, saved: b.saved, runs: slices.SortedFunc(maps.Keys(b.runs), CompareRuns)}
	log.tail = slices.Clone(b.orders)
	var dropped, voided uint64
	for _, credential := range slices.SortedFunc(maps.Keys(b.notServed), func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		l := b.notServed[credential]
		if log.tail = append(log.tail, l.entry); l.voided {
			voided++
		} else if l.held {
			dropped++
		}
	}
	log.seal.CountDropped(b.manifest, dropped, voided)
	for _, run := range log.runs {
		l := b.runs[run]
		log.lanes, log.starts = append(log.lanes, l), append(log.starts, log.tailStart)
		log.tailStart += 1 + l.len()
	}
	if b.tokens.marks.Len() > 0 {
		log.sum = b.sum
	}
	b.tokens, b.opened = usedTokens{}, openedEnvelopes{}
	log.room.Store(fetchedBytes / int64(max(1, len(b.manifest.Offices[b.seal.Office].Referenda))))
	log.tree = merkle.Over(log.tailStart+len(log.tail), log.leaves)
	log.seal.Size, log.seal.Root = uint64(log.tree.Len()), log.tree.Root()
	return log
}
