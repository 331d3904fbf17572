package record

import (
	"bytes"
	"fmt"
	"slices"

	"referendum/elgamal"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// maxRangeEntries fits a batch with its ballots and, at each end, the rest of an
// entry bundle.
const maxRangeEntries = 1 + lodging.MaxBatch + 2*TileWidth

// A Range is consecutive entries of a sealed log that are proven to include all
// that the log has of one run. The proof is the entry on each side: the log is
// in the order of its runs, so nothing of the run lies beyond a neighbour.
//
// Every member of a batch fetches the same range, so asking for it tells the
// office nothing about which ballot is whose.
type Range struct {
	run     shuffle.RunID
	size    int // of the log
	entries [][]byte
	leaves  []merkle.Leaf
	proof   []byte // the multiproof of the leaves
}

// AppendRange appends the range of a run. If the log lacks the run, the range is
// the two neighbours of the place where it would be. The error is that of a [Fetch].
func (l *SealedLog) AppendRange(b []byte, run shuffle.RunID) ([]byte, error) {
	start := func(lane int) int {
		if lane == len(l.starts) {
			return l.tailStart
		}
		return l.starts[lane]
	}
	lane, found := slices.BinarySearchFunc(l.runs, run, CompareRuns)
	next := lane
	if found {
		next++
	}
	first, end := max(start(lane)-1, 0), min(start(next)+1, l.tree.Len())
	b, err := l.appendEntries(wire.AppendU32(wire.AppendU32(b, first), end-first), first, end)
	if err != nil {
		return nil, err
	}
	return l.tree.AppendRangeProof(b, first, end), nil
}

// OpenRange checks what AppendRange wrote against a checked seal. The Range
// shares the bytes.
func OpenRange(seal *Seal, run shuffle.RunID, encoded []byte) (*Range, error) {
	r := wire.NewReader(encoded)
	first, entries := r.U32(), make([][]byte, r.Count(maxRangeEntries))
	for i := range entries {
		entries[i] = r.Take(r.U16())
	}
	proof := r.Rest()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("range: %w", err)
	}
	return NewRange(seal, run, first, entries, proof)
}

// NewRange checks the entries of a log from index first on, given their multiproof.
func NewRange(seal *Seal, run shuffle.RunID, first int, entries [][]byte, proof []byte) (*Range, error) {
	g := &Range{run: run, size: int(seal.Size), entries: entries, leaves: make([]merkle.Leaf, len(entries)), proof: proof}
	end := first + len(entries)
	switch {
	case len(seal.Slots) > 0 || end > g.size || len(entries) == 0 && g.size > 0:
		return nil, malformed("the range is no part of the sealed log")
	case g.size == 0:
		return g, nil
	}
	for i, entry := range entries {
		g.leaves[i] = merkle.Leaf{Index: first + i, Hash: merkle.LeafHash(entry)}
	}
	r := wire.NewReader(proof)
	if root := merkle.ReadMultiproof(r, g.size, g.leaves); r.Done() != nil || root != seal.Root {
		return nil, fmt.Errorf("the range is %w in the sealed log", ErrNotIncluded)
	}
	if first > 0 && CompareToRun(entries[0], run) >= 0 || end < g.size && CompareToRun(entries[len(entries)-1], run) <= 0 {
		return nil, inconsistent("the range may leave out a part of its batch")
	}
	return g, nil
}

// CompareToRun says whether an entry of a sealed log belongs before the entries
// of a run (-1), among them (0) or after them (1).
func CompareToRun(entry []byte, run shuffle.RunID) int {
	const head = 2 // a batch and a ballot both have their run next
	if InTail(entry) || len(entry) < head+len(run) {
		return 1
	}
	return bytes.Compare(entry[head:head+len(run)], run[:])
}

// Prove returns the ballot of one of the run's tokens, with its place in the log.
func (g *Range) Prove(token sig.PublicKey) (Inclusion, bool) { return g.prove(token, token[:]) }

// ProveBallot is Prove for one very ballot. A mixed batch can have others of the same token.
func (g *Range) ProveBallot(ballot elgamal.Ballot) (Inclusion, bool) {
	return g.prove(ballot.Token(), ballot)
}

func (g *Range) prove(token sig.PublicKey, part []byte) (Inclusion, bool) {
	for i, encoded := range g.entries {
		if kindOf(encoded) != entryBallot || !bytes.Contains(encoded, part) {
			continue
		}
		if ballot, err := parse("ballot", encoded, ReadBallot); err == nil && ballot.Run == g.run && ballot.Token == token {
			index := g.leaves[i].Index
			return Inclusion{ballot, index, merkle.PathIn(g.proof, g.size, g.leaves, index)}, true
		}
	}
	return Inclusion{}, false
}

// Entries returns the run's own entries: its batch and then its ballots, or none
// if the log lacks the run.
func (g *Range) Entries() [][]byte {
	return slices.DeleteFunc(slices.Clone(g.entries), func(entry []byte) bool { return CompareToRun(entry, g.run) != 0 })
}

// Batch decodes the run's own entries. It fails if the log lacks the run.
func (g *Range) Batch() (batch *Batch, ballots []Ballot, _ error) {
	for i, encoded := range g.Entries() {
		entry, err := ParseEntry(encoded)
		switch {
		case err != nil:
			return nil, nil, err
		case i == 0:
			batch = entry.Batch
		case entry.Batch != nil:
			return nil, nil, inconsistent("the sealed log has the batch %v twice", g.run)
		default:
			ballots = append(ballots, entry.Ballot)
		}
	}
	if batch == nil {
		return nil, nil, inconsistent("the sealed log lacks the batch %v", g.run)
	}
	return batch, ballots, nil
}
