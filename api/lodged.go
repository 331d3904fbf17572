package api

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"referendum/elgamal"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A Fate is what a sealed log shows of a lodgement.
type Fate uint8

const (
	// Broken means that the log contradicts the receipt.
	Broken Fate = iota
	// Mixed means that the lodgement is in a batch whose true ballots are all in the log.
	// If it was made properly, its own is among them.
	Mixed
	// NotServed means that it was held until the close, and that the log lists its voter.
	NotServed
	// Cancelled means that its credential was cancelled or registered for paper while it was held.
	Cancelled
	// Reinstated means that its credential's last cancellation was undone. The officials list the lodgement as
	// withdrawn, or their order has no list, and then nothing shows whether it was made before the cancellation.
	Reinstated
)

// Lodged is all that it takes to follow a lodgement up to the total.
type Lodged struct {
	Chain *Chain // its first seal is the office's; nil from [Reader.LodgedInTiles]
	Fate  Fate
	Fault error         // what is wrong, if the fate is Broken
	Order *record.Order // the cancellation, if the fate is Cancelled or Reinstated

	ranges []*record.Range
}

// Prove returns the ballot of a token, with its place in the log. It asks nobody.
func (l *Lodged) Prove(token sig.PublicKey) (record.Inclusion, bool) {
	for _, g := range l.ranges {
		if inclusion, found := g.Prove(token); found {
			return inclusion, true
		}
	}
	return record.Inclusion{}, false
}

// ProveBallot is Prove for one very ballot. The log can have others of the same token.
func (l *Lodged) ProveBallot(ballot elgamal.Ballot) (record.Inclusion, bool) {
	for _, g := range l.ranges {
		if inclusion, found := g.ProveBallot(ballot); found {
			return inclusion, true
		}
	}
	return record.Inclusion{}, false
}

// Lodged follows a checked receipt into the sealed log of the reader's office, and fails with
// ErrNotSealed until there is one. It never looks at the receipt's secret. All the members of a
// batch fetch and check the same things, so nobody learns which ballot is whose.
func (r Reader) Lodged(receipt *record.LodgedReceipt) (*Lodged, error) {
	chain, err := r.Chain(receipt.Referendum)
	if err != nil {
		return nil, err
	}
	seal := chain.Seals[0]
	if seal == nil {
		return nil, ErrNotSealed
	}
	lodged, err := r.follow(seal.Seal, receipt.Standing, func(run shuffle.RunID) (*record.Range, error) {
		batch, err := r.Batch(seal.Referendum, run)
		if err == nil && batch.Chain.Seals[0].Hash != seal.Hash {
			err = fmt.Errorf("%w: two different seals", ErrInvalid)
		}
		return batch.Range, err
	})
	if err != nil {
		return nil, err
	}
	lodged.Chain = chain
	return lodged, nil
}

// LodgedInTiles is [Reader.Lodged] for an archive, given the office's seal.
func (r Reader) LodgedInTiles(seal *record.Seal, receipt *record.LodgedReceipt) (*Lodged, error) {
	return r.follow(seal, receipt.Standing, func(run shuffle.RunID) (*record.Range, error) { return r.RangeInTiles(seal, run) })
}

// follow keeps apart what the office has signed, which no other copy can mend, from what one copy got wrong.
func (r Reader) follow(seal *record.Seal, standing record.Standing, rangeOf func(shuffle.RunID) (*record.Range, error)) (*Lodged, error) {
	f := &follower{Reader: r, seal: seal, standing: standing, rangeOf: rangeOf, batches: map[shuffle.RunID]*record.Batch{}}
	err := f.settle()
	if errors.Is(err, ErrInvalid) {
		return &Lodged{Fate: Broken, Fault: err}, nil
	}
	if err != nil {
		return nil, err
	}
	return &f.found, nil
}

// A follower looks for one lodgement in one sealed log.
type follower struct {
	Reader
	seal     *record.Seal
	standing record.Standing
	rangeOf  func(shuffle.RunID) (*record.Range, error)

	lane    *lodging.Lane
	batches map[shuffle.RunID]*record.Batch // those that have been fetched
	logged  []record.Ballot                 // their ballots
	found   Lodged

	reinstatement *record.Reinstatement // the credential's last, which lists all that was withdrawn before

	lastBatch      *record.Batch
	lastTranscript []byte
}

func broken(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, args...))
}

func (f *follower) settle() error {
	// Held lodgements take the first positions once a floor of them stand.
	position, total := max(f.standing.Position, 0), int(f.seal.Lodgements())
	if total > 0 && total < f.Manifest.Mixing.Floor { // no batches add up to that
		return broken("its seal has fewer lodgements than the floor")
	}
	if position < total {
		first, _ := lodging.CutOf(f.Manifest.Mixing, total, position)
		if member, err := f.checkBatch(first); member || err != nil {
			f.found.Fate = Mixed
			return err
		}
	}
	if !f.standing.Held() {
		return broken("its sealed log does not have the lodgement at position %d", position)
	}
	if f.hasLoss() { // it may have been held behind any batch
		if member, err := f.searchPool(total); member || err != nil {
			return err
		}
	}
	if err := f.searchTail(); err != nil || f.found.Fate != Reinstated {
		return err
	}
	if member, err := f.searchPool(total); member || err != nil { // its voter may have sent it again
		return err
	}
	if !f.reinstatement.Explains(record.NameOf(f.standing.Stub)) {
		return broken("its sealed log lacks a lodgement that it held, and that officials do not list as withdrawn")
	}
	return nil
}

// hasLoss reports whether the town has accepted a loss of entries, after which its pool may have been below the floor once more.
func (f *follower) hasLoss() bool { return len(f.seal.LossAt) > 0 }

// searchPool looks for a held lodgement in every batch.
func (f *follower) searchPool(total int) (member bool, _ error) {
	for first := 0; first < total; first += lodging.NextCut(f.Manifest.Mixing, total-first, true) {
		batch, err := f.fetch(record.PoolRun(f.seal.Referendum, first))
		if err != nil {
			return false, err
		}
		transcript, err := f.transcript(batch)
		if err != nil {
			return false, err
		}
		if !bytes.Contains(transcript, f.standing.Credential[:]) { // which spares the proofs of all other batches
			continue
		}
		if member, err := f.checkBatch(first); member || err != nil {
			f.found.Fate, f.found.Order = Mixed, nil
			return member, err
		}
	}
	return false, nil
}

// checkBatch reports whether the lodgement is in the batch that begins at a position.
// If so, it verifies that the log has the ballot of every honest member.
func (f *follower) checkBatch(first int) (member bool, _ error) {
	keys, err := f.SealedKeys(f.seal)
	if err != nil {
		return false, err
	}
	if f.lane = keys.Lane(f.seal.Referendum); f.lane.ID() != f.standing.Lane {
		return false, broken("it has sealed under other keys than those of the receipt")
	}
	t, err := f.counted(first)
	if err != nil {
		return false, err
	}
	own := func(m lodging.Member) bool { return m.Credential == f.standing.Credential && m.Stub == f.standing.Stub }
	if !slices.ContainsFunc(t.Batch.Members, own) {
		return false, nil
	}
	// A member's envelope that somebody copied into an earlier batch was opened there.
	opened := lodging.Opened{}
	for _, earlier := range t.Earlier() {
		named, err := f.counted(earlier)
		if err != nil {
			return true, err
		}
		opened.Add(named)
	}
	if err := record.CheckNext(t, first, opened); err != nil {
		return true, broken("%w", err)
	}
	return true, nil
}

// counted returns the transcript of a mixed batch, once both its mixes are
// proven and the log is seen to have all its true ballots.
func (f *follower) counted(first int) (*lodging.Transcript, error) {
	batch, err := f.fetch(record.PoolRun(f.seal.Referendum, first))
	if err != nil {
		return nil, err
	}
	for _, run := range batch.Earlier {
		if _, err := f.fetch(run); err != nil {
			return nil, err
		}
	}
	encoded, err := f.transcript(batch)
	if err != nil {
		return nil, err
	}
	t, ballots, err := batch.OpenMixed(f.lane, encoded)
	if err == nil {
		err = ballots.CheckLogged(f.Manifest, f.lane, f.logged)
	}
	if err != nil {
		return nil, broken("the batch at position %d of the pool: %w", first, err)
	}
	return t, nil
}

// transcript keeps only the last that it has fetched, since a search can read a whole pool.
func (f *follower) transcript(batch *record.Batch) ([]byte, error) {
	if batch != f.lastBatch {
		encoded, err := f.Transcript(batch)
		if err != nil {
			return nil, err
		}
		f.lastBatch, f.lastTranscript = batch, encoded
	}
	return f.lastTranscript, nil
}

// fetch gets a batch of the log with its ballots, unless it has them already.
func (f *follower) fetch(run shuffle.RunID) (*record.Batch, error) {
	if batch := f.batches[run]; batch != nil {
		return batch, nil
	}
	g, err := f.rangeOf(run)
	if err != nil {
		return nil, err
	}
	batch, ballots, err := g.Batch()
	if err != nil {
		return nil, broken("%w", err)
	}
	f.batches[run], f.logged, f.found.ranges = batch, append(f.logged, ballots...), append(f.found.ranges, g)
	return batch, nil
}

// searchTail finds why a held lodgement is in no batch. It reads the log backwards.
func (f *follower) searchTail() error {
	credential, fate := f.standing.Credential, Cancelled
	fault := broken("its sealed log has no trace of the lodgement that it held")
	for entry, err := range f.tail(f.seal, int(f.seal.Size)) {
		switch order := entry.order; {
		case err != nil:
			return err
		case entry.request != nil && entry.request.Credential == credential:
			if f.seal.Tokens == 0 && (entry.held || !record.MarksHeld(f.Manifest)) || f.seal.Tokens > 0 && f.hasLoss() {
				f.found.Fate = NotServed
				return nil
			}
			// A voter who was reinstated may truly have asked again in vain.
			fault = broken("its sealed log calls a held voter not served, although the pool reached its floor")
			if f.seal.Tokens == 0 {
				fault = broken("its sealed log lists a held voter without that mark, so her ballot is missing from those dropped")
			}
		case order == nil:
		case order.Reinstate != nil && order.Reinstate.Credential == credential:
			fate, f.reinstatement = Reinstated, order.Reinstate
		case order.CauseFor(credential) != "":
			f.found.Fate, f.found.Order = fate, order
			return nil
		}
	}
	return fault
}
