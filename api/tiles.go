package api

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

const maxBundleSize = record.TileWidth * (2 + math.MaxUint16)

// An Outline is the top of a sealed log's tree: the root of each entry bundle,
// checked against the seal. With it, bundles can be checked in any order.
type Outline struct {
	seal *record.Seal
	tree *merkle.Tree // its leaves are the bundles' roots
}

// Bundles returns the number of entry bundles in the log.
func (o *Outline) Bundles() int { return o.tree.Len() }

// An EntryError is a fault in one entry of a sealed log.
type EntryError struct {
	Index int
	Err   error
}

func (e EntryError) Error() string { return e.Err.Error() }
func (e EntryError) Unwrap() error { return e.Err }

// Outline reads and checks every hash tile of a log above level 0.
func (r Reader) Outline(seal *record.Seal) (*Outline, error) {
	roots, err := r.level(seal, 1)
	if err != nil {
		return nil, err
	}
	if seal.Size%record.TileWidth != 0 {
		last, err := r.hashes(seal, 0, len(roots))
		if err != nil {
			return nil, err
		}
		roots = append(roots, merkle.New(last).Root())
	}
	// RFC 6962 splits at powers of two, so the tree over the bundles' roots has
	// the same root as the tree over their entries.
	tree := merkle.New(roots)
	if tree.Root() != seal.Root {
		return nil, errors.New("the hash tiles do not lead to the seal's root")
	}
	for level := 2; hashesAt(seal, level) > 0; level++ {
		hashes, err := r.level(seal, level)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(hashes, tree.Level(record.TileHeight * (level - 1))[:len(hashes)]) {
			return nil, fmt.Errorf("the hash tiles of level %d do not match those below", level)
		}
	}
	return &Outline{seal, tree}, nil
}

// Bundle returns the entries of a log from number n*256 on, up to the
// next multiple of 256.
func (r Reader) Bundle(o *Outline, n int) ([][]byte, error) {
	leaves, err := r.hashes(o.seal, 0, n)
	if err != nil {
		return nil, err
	}
	if merkle.New(leaves).Root() != o.tree.Level(0)[n] {
		return nil, fmt.Errorf("%s does not lead to the seal's root", tileName(tileAt(o.seal, 0, n)))
	}
	name := ReferendumName(r.Manifest, o.seal.Referendum, tileName(tileAt(o.seal, record.EntryLevel, n)))
	return read(r, name, maxBundleSize, func(body []byte) ([][]byte, error) {
		// Each entry is checked as it is cut, so that a damaged length is
		// laid at the right entry too.
		from, entries := wire.NewReader(body), make([][]byte, len(leaves))
		for i := range entries {
			if entries[i] = from.Take(from.U16()); merkle.LeafHash(entries[i]) != leaves[i] {
				return nil, EntryError{n*record.TileWidth + i, errors.New("the entry is not the one sealed")}
			}
		}
		return entries, from.Done()
	})
}

// level reads all the tiles of one level. It grows its result tile by tile, so
// a seal that claims a vast log cannot make it allocate.
func (r Reader) level(seal *record.Seal, level int) (all []merkle.Hash, err error) {
	for uint64(len(all)) < hashesAt(seal, level) {
		hashes, err := r.hashes(seal, level, len(all)/record.TileWidth)
		if err != nil {
			return nil, err
		}
		all = append(all, hashes...)
	}
	return all, nil
}

// hashes reads one hash tile, unchecked but for its size.
func (r Reader) hashes(seal *record.Seal, level, n int) ([]merkle.Hash, error) {
	tile := tileAt(seal, level, n)
	return read(r, ReferendumName(r.Manifest, seal.Referendum, tileName(tile)), tile.W*tlog.HashSize, func(body []byte) ([]merkle.Hash, error) {
		from, hashes := wire.NewReader(body), make([]merkle.Hash, tile.W)
		for i := range hashes {
			from.Fill(hashes[i][:])
		}
		return hashes, from.Done()
	})
}

// hashesAt counts the hashes in all the tiles of a level.
func hashesAt(seal *record.Seal, level int) uint64 {
	return seal.Size >> (record.TileHeight * max(level, 0))
}

func tileAt(seal *record.Seal, level, n int) tlog.Tile {
	width := min(hashesAt(seal, level)-uint64(n)*record.TileWidth, record.TileWidth)
	return tlog.Tile{H: record.TileHeight, L: level, N: int64(n), W: int(width)}
}
