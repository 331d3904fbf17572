package audit

import (
	"context"
	"slices"

	"referendum/api"
	"referendum/elgamal"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// This file checks the batches of lodgements in a log. A run's batch may lack ballots. A mixed
// batch may not: its transcript and the batches before it fix every ballot that it has.

// A checkedMix is a mixed batch whose transcript is true.
type checkedMix struct {
	Batch
	id         sig.Digest
	transcript *lodging.Transcript
	earlier    []shuffle.RunID // that its entry names
	sum        elgamal.Sum     // of its ballots in the log
	elsewhere  []record.Ballot // its true ballots that the log does not have under it
}

// checkMixes returns the mixed batches before the first fault, and that fault.
func (o *checker) checkMixes(lane *lodging.Lane, groups []*group) (mixes []checkedMix, _ error) {
	for _, g := range groups {
		if lane == nil {
			return nil, g.at(0, invalid("the log has a mixed batch, and the seal counts no lodgement"))
		}
		mix, err := o.checkMix(lane, g)
		if err != nil {
			return mixes, err
		}
		mixes = append(mixes, mix)
	}
	return mixes, nil
}

// checkMix checks all that a mixed batch and its ballots can show by themselves.
func (o *checker) checkMix(lane *lodging.Lane, g *group) (checkedMix, error) {
	encoded, err := o.transcript(g.batch)
	if err != nil {
		return checkedMix{}, g.at(0, err)
	}
	transcript, ballots, err := g.batch.OpenMixed(lane, encoded)
	if err != nil {
		return checkedMix{}, g.at(0, invalid("the transcript of the mixed batch: %w", err))
	}
	c := checkedMix{id: lane.BatchID(transcript.Batch), transcript: transcript, earlier: g.batch.Earlier, Batch: Batch{
		Office: o.office, Referendum: lane.Referendum(), Run: g.batch.Run, Entry: g.entry, Mixed: true, Roll: o.roll, Ballots: g.ballots,
	}}
	for i, member := range transcript.Batch.Members {
		place, found := o.roll.Index(member.Credential)
		if !found {
			return c, g.at(0, invalid("member %d of the mixed batch is not on the roll", i))
		}
		c.Members = append(c.Members, place)
	}
	err = c.matchBallots(g, ballots)
	return c, err
}

// matchBallots finds the log's ballots among the transcript's true ones, which are sorted, and adds them up.
func (c *checkedMix) matchBallots(g *group, ballots record.Checked) (err error) {
	matched := 0
	for _, ballot := range ballots.Ballots(c.Run, c.Referendum) {
		if matched < len(c.Ballots) && c.Ballots[matched] == ballot {
			matched++
		} else {
			c.elsewhere = append(c.elsewhere, ballot)
		}
	}
	if matched < len(c.Ballots) {
		return g.at(1+matched, invalid("the ballot is no true one of its batch's transcript, or is out of order"))
	}
	if c.sum = ballots.Sum(); c.elsewhere != nil {
		sums := []elgamal.Sum{elgamal.EmptySum(c.sum.Choices())}
		for _, ballot := range c.Ballots {
			sums = append(sums, elgamal.Ballot(ballot.Encrypted).Sum())
		}
		c.sum, err = elgamal.Add(sums...)
	}
	return err
}

// An omission is a true ballot that its mixed batch leaves out, as it must if the token is used already.
type omission struct {
	entry   int // of the batch
	ballot  record.Ballot
	earlier []shuffle.RunID
}

// addMix counts the pool's next batch.
func (c *recount) addMix(mix checkedMix) error {
	mixed, total := int(c.tally.Lodgements()), int(c.seal.Lodgements())
	if err := record.CheckNext(mix.transcript, mixed, c.opened); err != nil {
		return api.EntryError{Index: mix.Entry, Err: invalidError{err}}
	}
	// Members work out from the seal which batch is theirs, so no other cut will do. A log that has no seal yet gives no total.
	if due := lodging.NextCut(c.manifest.Mixing, total-mixed, true); total > 0 && len(mix.Members) != due {
		return api.EntryError{Index: mix.Entry, Err: invalid("the batch has %d lodgements, where the seal's %d make it %d", len(mix.Members), total, due)}
	}
	if err := c.add(mix.Batch); err != nil {
		return err
	}
	c.opened.Add(mix.transcript)
	c.batchIDs = append(c.batchIDs, mix.id)
	c.tally.Lodged += uint64(len(mix.Ballots))
	c.tally.Spoilt += uint64(len(mix.Members) - len(mix.Ballots))
	for _, ballot := range mix.elsewhere {
		c.omissions = append(c.omissions, omission{mix.Entry, ballot, mix.earlier})
	}
	return c.addSum(mix.sum)
}

// checkOmissions makes sure that the token of each omitted ballot counts where the batch's
// members look for it: in that batch, or in one that it names.
func (c *recount) checkOmissions() error {
	for _, o := range c.omissions {
		batch, counted := c.tokens.Batch(o.ballot.Identity(c.manifest))
		if !counted || c.runs[batch] != o.ballot.Run && !slices.Contains(o.earlier, c.runs[batch]) {
			return api.EntryError{Index: o.entry, Err: invalid("the mixed batch leaves out a true ballot, and names no batch that has its token")}
		}
	}
	return nil
}

// readLane returns the lane of a seal's lodgements, or nil if it counts none.
func (w *walker) readLane(ctx context.Context, seal *record.Seal, opening *record.Opening) (*lodging.Lane, error) {
	switch {
	case seal.Lodgements() == 0:
		return nil, nil
	case opening != nil:
		return opening.Keys.Lane(seal.Referendum), nil
	}
	keys, err := read(ctx, w, seal.Office, api.Reader.Keys) // all its lodgements are spoilt
	if err != nil {
		return nil, err
	}
	return keys.Lane(seal.Referendum), nil
}
