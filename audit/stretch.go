package audit

import (
	"errors"
	"iter"

	"referendum/api"
	"referendum/record"
)

// signaturesAtOnce is the most tokens, orders and requests in a stretch. A token
// has two signatures, and more than 1,024 in an equation save nothing.
const signaturesAtOnce = 512

// A stretch is consecutive entries of a log, which are checked together.
type stretch struct {
	groups []*group // of runs
	mixed  []*group // of lodgements, which follow all runs
	tail   tail
	weight int // its tokens, and the entries of its tail
}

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

// stretches cuts a log into stretches, and checks the order of its kinds of
// entry and of its batches. An error follows the entries before it.
func stretches(bundles iter.Seq2[[][]byte, error]) iter.Seq2[stretch, error] {
	return func(yield func(stretch, error) bool) {
		var c cutter
		for bundle, err := range bundles {
			for i := 0; err == nil && i < len(bundle); i++ {
				err = c.add(bundle[i])
			}
			if err != nil {
				c.cut()
			}
			for _, s := range c.full {
				if !yield(s, nil) {
					return
				}
			}
			if c.full = nil; err != nil {
				yield(stretch{}, err)
				return
			}
		}
		yield(c.open, nil)
	}
}

// A cutter takes a log's entries one by one.
type cutter struct {
	full []stretch
	open stretch

	index            int    // of the next entry
	group            *group // the last
	inTail, requests bool   // whether the tail, and its requests, have begun
}

func (c *cutter) cut() { c.full, c.open = append(c.full, c.open), stretch{} }

// weigh makes room in the open stretch.
func (c *cutter) weigh(weight int) {
	if c.open.weight+weight > signaturesAtOnce {
		c.cut()
	}
	c.open.weight += weight
}

func (c *cutter) add(encoded []byte) error {
	entry, err := record.ParseEntry(encoded)
	switch {
	case err != nil:
	case record.InTail(encoded):
		err = c.addToTail(entry)
	case c.inTail:
		err = errors.New("a batch or ballot follows an order or a request")
	case entry.Batch != nil:
		err = c.addBatch(entry.Batch)
	default:
		err = c.addBallot(&entry.Ballot)
	}
	if err != nil {
		return api.EntryError{Index: c.index, Err: invalidError{err}}
	}
	c.index++
	return nil
}

func (c *cutter) addBatch(batch *record.Batch) error {
	if c.group != nil && record.CompareRuns(c.group.batch.Run, batch.Run) >= 0 {
		return errors.New("the batch is repeated or out of order")
	}
	tokens := batch.Members()
	c.weigh(max(1, tokens)) // a false batch may claim none
	c.group = &group{c.index, batch, make([]record.Ballot, 0, tokens)}
	if batch.Mixed() {
		c.open.mixed = append(c.open.mixed, c.group)
	} else {
		c.open.groups = append(c.open.groups, c.group)
	}
	return nil
}

func (c *cutter) addBallot(ballot *record.Ballot) error {
	switch g := c.group; {
	case g == nil || ballot.Run != g.batch.Run:
		return errors.New("the ballot does not follow the batch of its run")
	case len(g.ballots) == g.batch.Members():
		return errors.New("the batch has more ballots than tokens")
	}
	c.group.ballots = append(c.group.ballots, *ballot)
	return nil
}

func (c *cutter) addToTail(entry record.Entry) error {
	if c.requests && entry.Request == nil {
		return errors.New("an order follows a request")
	}
	c.inTail, c.requests = true, entry.Request != nil
	c.weigh(1)
	if t := &c.open.tail; len(t.entries) == 0 {
		t.entry = c.index
	}
	c.open.tail.entries = append(c.open.tail.entries, entry)
	return nil
}
