package audit

import (
	"context"
	"errors"
	"iter"

	"referendum/api"
	"referendum/record"
)

// A group is a batch entry with the ballots that follow it in a log.
type group struct {
	entry   int
	batch   *record.Batch
	ballots []record.Ballot
}

// at lays an error at one of the group's entries: 0 is the batch, 1 its first
// ballot.
func (g *group) at(offset int, err error) error {
	return api.EntryError{Index: g.entry + offset, Err: err}
}

// checkLog recounts one sealed log. Bundles are fetched side by side, cut into
// groups in order, checked side by side and counted in order. It stops at the
// first fault.
func (o *municipal) checkLog(ctx context.Context, seal *record.SignedSeal) error {
	_, err := read(ctx, o.auditor, o.office, func(r api.Reader) ([]byte, error) { return r.Checkpoint(seal.Seal) })
	if err != nil {
		return err
	}
	outline, err := read(ctx, o.auditor, o.office, func(r api.Reader) (*api.Outline, error) { return r.Outline(seal.Seal) })
	if err != nil {
		return err
	}
	bundles := inOrder(o.width/2+1, upTo(outline.Bundles()), func(n int) ([][]byte, error) {
		return read(ctx, o.auditor, o.office, func(r api.Reader) ([][]byte, error) { return r.Bundle(outline, n) })
	})
	check := func(some []*group) ([]Batch, error) { return o.checkGroups(ctx, seal.Referendum, some) }

	count := newRecount(o.manifest, seal.Seal)
	for batches, fault := range inOrder(o.width, gather(groups(bundles)), check) {
		for _, batch := range batches {
			if !o.shallow {
				if err := count.add(batch); err != nil {
					return err
				}
			}
			o.count(batch)
		}
		if fault != nil {
			return fault
		}
	}
	if o.shallow {
		return nil
	}
	return count.matchSeal()
}

// tokensAtOnce is the most tokens in the groups that are checked together. Each
// has two signatures, and more than 1,024 in an equation save nothing.
const tokensAtOnce = 512

// gather puts consecutive groups together. An error follows those before it.
func gather(groups iter.Seq2[*group, error]) iter.Seq2[[]*group, error] {
	return func(yield func([]*group, error) bool) {
		var some []*group
		tokens := 0
		for g, err := range groups {
			if err != nil {
				_ = yield(some, nil) && yield(nil, err)
				return
			}
			size := max(1, g.batch.Polynomial.Degree()) // a false batch may claim none
			if tokens += size; tokens > tokensAtOnce {
				if !yield(some, nil) {
					return
				}
				some, tokens = nil, size
			}
			some = append(some, g)
		}
		yield(some, nil)
	}
}

// groups cuts a log into its groups, and checks the order of the batches.
func groups(bundles iter.Seq2[[][]byte, error]) iter.Seq2[*group, error] {
	return func(yield func(*group, error) bool) {
		var open *group
		index := 0
		for bundle, err := range bundles {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range bundle {
				next, err := extend(open, index, entry)
				if err != nil {
					yield(nil, api.EntryError{Index: index, Err: invalidError{err}})
					return
				}
				if open != nil && next != open && !yield(open, nil) {
					return
				}
				open, index = next, index+1
			}
		}
		if open != nil {
			yield(open, nil)
		}
	}
}

// extend returns the group of a log's next entry: a new one, or the open one.
func extend(open *group, index int, encoded []byte) (*group, error) {
	entry, err := record.ParseEntry(encoded)
	switch {
	case err != nil:
		return nil, err
	case entry.Batch != nil && open != nil && record.CompareRuns(open.batch.Run, entry.Batch.Run) >= 0:
		return nil, errors.New("the batch is repeated or out of order")
	case entry.Batch != nil:
		return &group{index, entry.Batch, make([]record.Ballot, 0, entry.Batch.Polynomial.Degree())}, nil
	case open == nil || entry.Ballot.Run != open.batch.Run:
		return nil, errors.New("the ballot does not follow the batch of its run")
	case len(open.ballots) == open.batch.Polynomial.Degree():
		return nil, errors.New("the batch has more ballots than tokens")
	}
	open.ballots = append(open.ballots, entry.Ballot)
	return open, nil
}
