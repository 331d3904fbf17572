package api

import (
	"iter"

	"referendum/federation"
	"referendum/record"
)

// A tailEntry is one of those that follow a sealed log's last ballot. It is an order or a request.
type tailEntry struct {
	order   *record.Order
	request *federation.Request
	held    bool // it goes with a request
}

// tail yields the entries of a log's tail that lie before an index, the last first. It stops after an error.
func (r Reader) tail(seal *record.Seal, end int) iter.Seq2[tailEntry, error] {
	return func(yield func(tailEntry, error) bool) {
		if err := r.walkTail(seal, end, func(entry tailEntry) bool { return yield(entry, nil) }); err != nil {
			yield(tailEntry{}, err)
		}
	}
}

func (r Reader) walkTail(seal *record.Seal, end int, visit func(tailEntry) bool) error {
	outline, err := r.Outline(seal)
	if err != nil {
		return err
	}
	var bundle [][]byte
	for i := end - 1; i >= 0; i-- {
		if bundle == nil || i%record.TileWidth == record.TileWidth-1 {
			if bundle, err = r.Bundle(outline, i/record.TileWidth); err != nil {
				return err
			}
		}
		if !record.InTail(bundle[i%record.TileWidth]) {
			break
		}
		entry, err := r.openTailEntry(bundle[i%record.TileWidth])
		if err != nil {
			return EntryError{i, err}
		}
		if !visit(entry) {
			break
		}
	}
	return nil
}

func (r Reader) openTailEntry(encoded []byte) (tailEntry, error) {
	entry, err := record.ParseEntry(encoded)
	if err != nil || entry.Request != nil {
		return tailEntry{request: entry.Request, held: entry.Held}, err
	}
	order, err := record.OpenOrder(r.Manifest, entry.Order)
	return tailEntry{order: order}, err
}
