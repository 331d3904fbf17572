package record

import (
	"crypto/sha256"
	"slices"
	"sort"

	"referendum/elgamal"
	"referendum/internal/base/dense"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

const hashSize = len(merkle.Hash{})

// An Inventory is all that a box must have in memory of one batch. With it the box can admit later
// batches, give receipts and seal. It needs the ballots themselves only to serve its sealed log.
type Inventory struct {
	batch     Batch
	sum       elgamal.Sum // of the whole box, with this batch
	tokens    []byte      // the ballots' identities, end to end, by ascending token
	leaves    []byte      // in the same order
	envelopes []byte      // the hashes of those that a mixed batch has opened
}

// A Fetch reads a batch's ballots from where they are stored. They may come in any order, and among
// others. It is called from any goroutine, and what it returns is checked against the inventory.
type Fetch func() ([]elgamal.Ballot, error)

// Inventory returns that of a run's batch.
func (b *Box) Inventory(batch Batch, in Intake) Inventory {
	v := Inventory{batch: batch, sum: in.sum, tokens: make([]byte, 0, in.Len()*tokenSize), leaves: make([]byte, 0, in.Len()*hashSize)}
	for ballot := range slices.Chunk(in.ballots, in.ballotSize()) {
		leaf, identity := leafOf(batch.Run, b.seal.Referendum, ballot), identityOf(b.manifest, ballot, batch.Mixed())
		v.tokens, v.leaves = append(v.tokens, identity[:]...), append(v.leaves, leaf[:]...)
	}
	return v
}

func leafOf(run shuffle.RunID, referendum int, ballot elgamal.Ballot) merkle.Hash {
	var buffer [512]byte
	return merkle.LeafHash(append(appendBallotHead(buffer[:0], run, referendum, elgamal.ChoicesOf(len(ballot))), ballot...))
}

// Append appends the inventory.
func (v *Inventory) Append(b []byte) []byte {
	b = v.batch.Append(wire.AppendBool(b, v.batch.Mixed()))
	b = append(wire.AppendBytes(wire.AppendBytes(b, v.sum), v.tokens), v.leaves...)
	return wire.AppendBytes(b, v.envelopes)
}

// ReadInventory reads what Append wrote, and goes on using those bytes.
func ReadInventory(r *wire.Reader) (v Inventory) {
	if isMixed := r.Bool(); isMixed {
		v.batch = *readMixed(r)
	} else {
		v.batch = *readBatch(r)
	}
	v.sum, v.tokens = r.Bytes(elgamal.SumSize(elgamal.MaxChoices)), r.Bytes(lodging.MaxBatch*tokenSize)
	v.leaves = r.Take(len(v.tokens) / tokenSize * hashSize)
	v.envelopes = r.Bytes(lodging.MaxBatch * hashSize)
	if len(v.tokens)%tokenSize != 0 || len(v.envelopes)%hashSize != 0 {
		r.Fail("an inventory has a part of a token or of a hash")
	}
	return v
}

// SaveInventory issues a batch whose ballots are stored elsewhere, unless the box has its run already.
func (b *Box) SaveInventory(v Inventory, fetch Fetch) {
	if b.runs[v.batch.Run] != nil {
		return
	}
	l, saved := b.issue(v.batch, b.choices), len(v.tokens)/tokenSize
	l.fetch, b.sum = fetch, slices.Clone(v.sum)
	for leaf := range slices.Chunk(v.leaves, hashSize) {
		l.leaves = append(l.leaves, merkle.Hash(leaf))
	}
	b.tokens.add(l, v.tokens)
	b.saved += uint64(saved)
	if l.Mixed() {
		b.opened.add(b.Mixed(), v.envelopes)
		b.seal.Lodged += uint64(saved)
		b.seal.Spoilt += uint64(l.Lodgements - saved)
	}
}

// usedTokens are those of a box's ballots.
type usedTokens struct {
	marks   dense.Set[mark]
	batches []tokenBatch // in the order of the marks
	room    []byte       // for later ones' rests
}

// A tokenBatch is the tokens of one lane.
type tokenBatch struct {
	*lane
	first int    // the number of its first mark
	rests []byte // what follows the marks, end to end. Only a run's tags need that
}

const restSize = tokenSize - len(mark{})

func (u *usedTokens) add(l *lane, tokens []byte) {
	batch := tokenBatch{lane: l, first: u.marks.Len()}
	for token := range slices.Chunk(tokens, tokenSize) {
		u.marks.Add(mark(token))
	}
	if !l.Mixed() {
		batch.rests = carve(&u.room, l.len()*restSize, len(u.batches))
		for token := range slices.Chunk(tokens, tokenSize) {
			batch.rests = append(batch.rests, token[len(mark{}):]...)
		}
	}
	u.batches = append(u.batches, batch)
}

// Has reports whether a ballot has used up a token.
func (u *usedTokens) Has(token sig.PublicKey) bool {
	_, used := u.marks.Find(markOf(token))
	return used
}

// find returns the lane of the ballot that has used up a token, and its place there; or nil.
func (u *usedTokens) find(token sig.PublicKey) (_ *lane, at int) {
	number, used := u.marks.Find(markOf(token))
	if !used {
		return nil, 0
	}
	batch := u.batches[sort.Search(len(u.batches), func(i int) bool { return u.batches[i].first > number })-1]
	return batch.lane, number - batch.first
}

// token returns that of a ballot of a run.
func (u *usedTokens) token(batch tokenBatch, at int) sig.PublicKey {
	mark := u.marks.Key(batch.first + at)
	return sig.PublicKey(append(mark[:], batch.rests[at*restSize:][:restSize]...))
}

// openedEnvelopes is a [lodging.Opened] in a third of the memory.
type openedEnvelopes struct {
	hashes  dense.Set[merkle.Hash]
	batches []envelopeBatch // in the order of the hashes
}

type envelopeBatch struct {
	end      int // the number of the next batch's first hash
	position int // its first in the pool
}

func hashEnvelope(stub lodging.Stub) merkle.Hash { return sha256.Sum256(stub[:]) }

func (o *openedEnvelopes) add(position int, hashes []byte) {
	for hash := range slices.Chunk(hashes, hashSize) {
		o.hashes.Add(merkle.Hash(hash))
	}
	o.batches = append(o.batches, envelopeBatch{o.hashes.Len(), position})
}

// Repeats is [lodging.Opened.Repeats].
func (o *openedEnvelopes) Repeats(deposits *lodging.Mix) []lodging.Repeat {
	return deposits.Repeats(func(stub lodging.Stub) (first int, opened bool) {
		number, opened := o.hashes.Find(hashEnvelope(stub))
		if !opened {
			return 0, false
		}
		return o.batches[sort.Search(len(o.batches), func(i int) bool { return o.batches[i].end > number })].position, true
	})
}
