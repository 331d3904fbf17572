package audit

import (
	"referendum/api"
	"referendum/elgamal"
	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A recount adds up the checked entries of one sealed log.
type recount struct {
	manifest *federation.Manifest
	roll     *federation.Roll
	seal     *record.Seal
	opening  *record.Opening // nil if the seal names no closing

	tally        record.Tally
	sum          elgamal.Sum     // of the encrypted ballots
	tokens       record.Tokens   // the same
	runs         []shuffle.RunID // the batches of those tokens, by their numbers
	served       []bool          // by place on the roll: who has had a token
	listed       map[int]bool    // the places of those who were not served
	held         []int           // those of them whose ballots the pool held
	entitlements *record.Entitlements
	changes      Changes
	moves        moves
	lastRequest  sig.PublicKey

	opened    lodging.Opened
	omissions []omission
	batchIDs  []sig.Digest
}

func newRecount(m *federation.Manifest, roll *federation.Roll, seal *record.Seal, opening *record.Opening) *recount {
	c := &recount{
		manifest: m, roll: roll, seal: seal, opening: opening,
		sum: elgamal.EmptySum(record.Choices(m, seal.Referendum)), tokens: record.Tokens{}, opened: lodging.Opened{},
		tally:  record.StartingTally(m, seal.Office, seal.Referendum),
		listed: map[int]bool{}, served: make([]bool, roll.Len()),
		changes: Changes{Office: m.Offices[seal.Office].ID, Referendum: m.Referenda[seal.Referendum].ID, Cancelled: map[record.Cause]int{}},
	}
	c.entitlements = record.NewEntitlements(m, seal.Office, seal.Referendum, roll, func(place int) bool { return c.served[place] })
	return c
}

func (c *recount) add(b Batch) error {
	for _, voter := range b.Members {
		if c.served[voter] {
			return api.EntryError{Index: b.Entry, Err: invalid("voter %d of the roll gets a second token", voter)}
		}
		c.served[voter] = true
	}
	c.tally.Tokens += uint64(len(b.Members))
	c.runs = append(c.runs, b.Run)
	for i := range b.Ballots {
		if ballot := &b.Ballots[i]; ballot.Encrypted == "" {
			c.tally.Count(ballot.Plain.Choice)
		} else if err := c.addEncrypted(ballot); err != nil {
			return api.EntryError{Index: b.Entry + 1 + i, Err: err}
		}
	}
	return nil
}

// addStretch counts the next stretch, and calls passed with each of its batches.
func (c *recount) addStretch(s checkedStretch, passed func(Batch)) error {
	for _, batch := range s.batches {
		if err := c.add(batch); err != nil {
			return err
		}
		passed(batch)
	}
	if err := c.addSum(s.sum); err != nil {
		return err
	}
	for _, mix := range s.mixes {
		if err := c.addMix(mix); err != nil {
			return err
		}
		passed(mix.Batch)
	}
	return c.addTail(&s.tail, s.orders)
}

// checkWhole makes the checks that need the whole log, and nothing else.
func (c *recount) checkWhole() error {
	for place, served := range c.served {
		if served && !c.entitlements.Entitled(place) {
			return invalid("credential %d of the roll has a token, but it was cancelled or is of the reserve and was never issued", place)
		}
	}
	return c.checkOmissions()
}

// finish checks the whole log, and holds it against its seal.
func (c *recount) finish() error {
	if err := c.checkWhole(); err != nil {
		return err
	}
	if got, want := c.tally, c.seal.Tally; got.Lodged != want.Lodged || got.Spoilt != want.Spoilt {
		return invalid("the seal says %d ballots lodged and %d spoilt, but the log holds %d and %d", want.Lodged, want.Spoilt, got.Lodged, got.Spoilt)
	}
	if err := c.decrypt(); err != nil {
		return err
	}
	if got, want := c.tally.Paper, c.seal.Paper; got != want {
		return invalid("the seal says that %d vote on paper, but the log holds %d such orders", want, got)
	}
	if c.changes.Roll = c.tally.Roll; c.tally.Roll != c.seal.Roll {
		return invalid("the seal says that the roll was changed by %+v, but the log holds orders for %+v", c.seal.Roll, c.tally.Roll)
	}
	if err := c.checkMarks(); err != nil {
		return err
	}
	if err := c.checkShutting(); err != nil {
		return err
	}
	if (c.changes.Withdrawn != "" && c.seal.Electorate > 0) != (c.seal.Withdrawn > 0) { // which is a number of voters
		return invalid("the seal and the log differ on whether the vote was withdrawn")
	}
	if held := uint64(len(c.held)); c.seal.Dropped > held {
		return invalid("the seal says that %d ballots were dropped below the floor, but the log marks only %d as held", c.seal.Dropped, held)
	}
	c.tally.Dropped, c.tally.Voided = c.seal.Dropped, c.seal.Voided // see checkDropped
	if got, want := c.tally, c.seal.Tally; !got.Equal(want) {
		return invalid("the seal says %d tokens, the counts %v, %d without an answer and %d not served, but the log holds %d, %v, %d and %d",
			want.Tokens, want.Counts, want.NoAnswer, want.NotServed, got.Tokens, got.Counts, got.NoAnswer, got.NotServed)
	}
	return nil
}

// voided counts the voters whom a box below its floor lists as not served, and whose online vote a late order has ended.
func (c *recount) voided() (voters uint64) {
	for place := range c.listed {
		if c.seal.Tokens == 0 && !c.entitlements.Entitled(place) {
			voters++
		}
	}
	return voters
}

// checkDropped makes sure that the seal hides no dropped ballot, and nobody who was not served. Only an order from after the close
// can take a listed voter off those counts, so it is called once those have been applied. That the seal
// gives no more dropped ballots than the pool held was checked with the log.
func (c *recount) checkDropped() error {
	var dropped uint64
	for _, place := range c.held {
		if c.entitlements.Entitled(place) {
			dropped++
		}
	}
	switch voided := c.voided(); {
	case c.seal.Dropped < dropped:
		return invalid("the seal says that %d ballots were dropped below the floor, but the log and the later orders leave %d", c.seal.Dropped, dropped)
	case c.seal.Voided > voided:
		return invalid("the seal says that %d voters are no longer unserved, but the later orders are for %d", c.seal.Voided, voided)
	}
	return nil
}
