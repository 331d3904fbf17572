package audit

import (
	"referendum/api"
	"referendum/federation"
	"referendum/record"
)

// A recount adds up the checked batches of one sealed log.
type recount struct {
	seal   *record.Seal
	tally  record.Tally
	served []bool // by place on the roll: who has had a token
}

func newRecount(m *federation.Manifest, seal *record.Seal) *recount {
	return &recount{
		seal:   seal,
		tally:  record.Tally{Counts: make([]uint64, len(seal.Counts))},
		served: make([]bool, m.Offices[seal.Office].Electorate),
	}
}

func (c *recount) add(b Batch) error {
	for _, voter := range b.Members {
		if c.served[voter] {
			return api.EntryError{Index: b.Entry, Err: invalid("voter %d of the roll gets a second token", voter)}
		}
		c.served[voter] = true
	}
	c.tally.Tokens += uint64(len(b.Members))
	for i := range b.Ballots {
		c.tally.Count(b.Ballots[i].Choice)
	}
	return nil
}

func (c *recount) matchSeal() error {
	if !c.tally.Equal(c.seal.Tally) {
		return invalid("the seal says %d tokens and the counts %v, but the log holds %d and %v",
			c.seal.Tokens, c.seal.Counts, c.tally.Tokens, c.tally.Counts)
	}
	return nil
}
