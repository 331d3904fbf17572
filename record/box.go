package record

import (
	"bytes"
	"maps"
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
)

// A Box gathers the batches and ballots of one referendum at one municipal
// office. It sorts, hashes and adds them up as they come, so that sealing has little
// left to do. A ballot takes about 75 bytes beside its own, with no pointer among them.
type Box struct {
	manifest *federation.Manifest
	seal     Seal // but for the size and root, and the counts of encrypted ballots
	runs     map[shuffle.RunID]*lane
	choices  int
	saved    uint64
	sum      elgamal.Sum // of the encrypted ballots
	tokens   Tokens      // the same
	saves    []*lane     // the batches of those tokens, by their numbers
	opened   lodging.Opened

	orders    [][]byte                 // entries, as they were carried out
	notServed map[sig.PublicKey][]byte // entries, by credential

	// Room for later lanes. Each collection of garbage visits every object, so a
	// large box has few.
	slips  []byte
	leaves []merkle.Hash
}

// A lane is one batch with its ballots.
type lane struct {
	Batch
	leaf    merkle.Hash
	choices int           // 0 if the ballots are plain
	slips   []byte        // each ballot from its token on, in the order of the log
	leaves  []merkle.Hash // of the ballots, until the sealed log takes them
}

func (l *lane) slipSize() int {
	if l.choices == 0 {
		return plainSize
	}
	return elgamal.BallotSize(l.choices)
}

func (l *lane) len() int { return len(l.slips) / l.slipSize() }

func (l *lane) slip(at int) []byte { return l.slips[at*l.slipSize():][:l.slipSize()] }

func (l *lane) appendBallot(to []byte, referendum, at int) []byte {
	return append(appendBallotHead(to, l.Run, referendum, l.choices), l.slip(at)...)
}

// NewBox returns an empty box for a referendum that the office holds.
func NewBox(m *federation.Manifest, office, referendum int) *Box {
	return &Box{
		manifest: m,
		seal: Seal{
			Referendum: referendum, Office: office, Electorate: m.Electorate(office, referendum),
			Tally: StartingTally(m, office, referendum),
		},
		runs: make(map[shuffle.RunID]*lane), choices: Choices(m, referendum),
		sum: elgamal.EmptySum(Choices(m, referendum)), tokens: Tokens{}, opened: lodging.Opened{},
		notServed: make(map[sig.PublicKey][]byte),
	}
}

// issue adds a new batch, with room for its ballots.
func (b *Box) issue(batch Batch, choices int) *lane {
	members, ahead := batch.Members(), min(len(b.runs)/8, maxLanesAhead)
	l := &lane{Batch: batch, leaf: merkle.LeafHash(batch.Append(nil)), choices: choices}
	l.slips, l.leaves = carve(&b.slips, members*l.slipSize(), ahead), carve(&b.leaves, members, ahead)
	b.runs[batch.Run] = l
	b.seal.Tokens += uint64(members)
	return l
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
func (b *Box) NotServed(q federation.Request) {
	if b.notServed[q.Credential] == nil {
		b.notServed[q.Credential] = RequestEntry(&q)
		b.seal.NotServed++
	}
}

// Seal returns the sealed log, which shares the box's ballots. It is called
// once, after all else that changes the box. Tokens goes on working, even
// while it runs on another goroutine.
func (b *Box) Seal() *SealedLog {
	log := &SealedLog{seal: b.seal, saved: b.saved, runs: slices.SortedFunc(maps.Keys(b.runs), CompareRuns)}
	log.tail = slices.Concat(b.orders, slices.SortedFunc(maps.Values(b.notServed), bytes.Compare))
	leaves := make([]merkle.Hash, 0, uint64(len(log.runs)+len(log.tail))+b.saved)
	for _, run := range log.runs {
		l := b.runs[run]
		log.lanes, log.starts = append(log.lanes, l), append(log.starts, len(leaves))
		leaves, l.leaves = append(append(leaves, l.leaf), l.leaves...), nil
	}
	for _, entry := range log.tail {
		leaves = append(leaves, merkle.LeafHash(entry))
	}
	if len(b.tokens) > 0 {
		log.sum = b.sum
	}
	log.tree, b.leaves, b.tokens = merkle.New(leaves), nil, nil
	log.seal.Size, log.seal.Root = uint64(len(leaves)), log.tree.Root()
	return log
}
