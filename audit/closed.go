package audit

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/record"
)

// A Closed is the audit that must pass before anybody helps to decrypt a closing's sum. It makes every check on a town's
// log that needs no seal, and so shows that the sum is that of true ballots, each from a batch of at least a floor of voters.
//
// It starts no goroutine and reads nothing, so that a holder's replica can run it in steps: [Closed.Add] for each entry bundle,
// [Stretch.Check] and [Closed.Count] for each stretch that those give, and [Closed.Finish]. It is of no use after an error.
type Closed struct {
	keys    *record.KeySet
	closing *record.Closing
	lane    *lodging.Lane // nil under a manifest without lodging

	cutter      cutter
	transcripts map[merkle.Hash][]byte // of the batches in the cutter's open stretch
	count       *recount
}

// NewClosed begins the audit of a closing's log. The keys must be those that it names, and the roll its office's.
func NewClosed(m *federation.Manifest, roll *federation.Roll, keys *record.KeySet, closing *record.Closing) *Closed {
	outline := &record.Seal{Office: closing.Office, Referendum: closing.Referendum, Size: closing.Size, Root: closing.Root}
	c := &Closed{keys: keys, closing: closing, transcripts: map[merkle.Hash][]byte{}, count: newRecount(m, roll, outline, nil)}
	if m.HasPools() {
		c.lane = keys.Lane(closing.Referendum)
	}
	return c
}

// A Bundle is an entry bundle that is known to be of the closing's log, and the transcripts of its batches by their hashes.
type Bundle struct {
	Entries     [][]byte
	Transcripts map[merkle.Hash][]byte
}

// A Stretch is consecutive entries that are checked together.
type Stretch struct {
	of          *Closed
	entries     stretch
	transcripts map[merkle.Hash][]byte

	checked checkedStretch
	fault   error
}

// Add takes the log's next bundle, and returns the stretches that are now whole. After the last bundle those are all that were left.
func (c *Closed) Add(b Bundle) (whole []*Stretch, _ error) {
	for _, entry := range b.Entries {
		if err := c.cutter.add(entry); err != nil {
			return nil, err
		}
	}
	if uint64(c.cutter.index) == c.closing.Size {
		c.cutter.cut()
	}
	earlier := c.transcripts
	transcriptsOf := func(s stretch) map[merkle.Hash][]byte {
		own := map[merkle.Hash][]byte{}
		for _, g := range slices.Concat(s.groups, s.mixed) {
			if own[g.batch.Transcript] = earlier[g.batch.Transcript]; own[g.batch.Transcript] == nil {
				own[g.batch.Transcript] = b.Transcripts[g.batch.Transcript]
			}
		}
		return own
	}
	for _, s := range c.cutter.full {
		whole = append(whole, &Stretch{of: c, entries: s, transcripts: transcriptsOf(s), fault: errUnchecked})
	}
	c.cutter.full, c.transcripts = nil, transcriptsOf(c.cutter.open)
	return whole, nil
}

var errUnchecked = errors.New("a stretch of the log has not been checked")

// Check is the costly step. Any number of stretches can be checked at once, beside any other step.
func (s *Stretch) Check() {
	c := s.of
	o := &checker{manifest: c.count.manifest, office: c.closing.Office, roll: c.count.roll, transcript: func(b *record.Batch) ([]byte, error) {
		return s.transcripts[b.Transcript], nil
	}}
	s.checked, s.fault = o.checkStretch(c.closing.Referendum, c.keys, c.lane, s.entries)
}

// Count takes the checked stretches in their order.
func (c *Closed) Count(s *Stretch) error {
	if s.fault != nil {
		return s.fault
	}
	return c.count.addStretch(s.checked, func(Batch) {})
}

// LeastBallots returns how many ballots a sum must have for anybody to help decrypt it.
//
// A run's batch lacks the ballot of each member who cheated, and no auditor can tell that from a ballot that the town
// has left out. If the whole floor were asked for, one cheat could keep a small town from being counted.
func LeastBallots(m *federation.Manifest) uint64 { return uint64(m.Mixing.Floor / 2) }

// Finish comes after the last stretch. Nil means that the closing's sum may be decrypted.
func (c *Closed) Finish() error {
	if err := cmp.Or(c.count.checkWhole(), c.count.checkSum(c.closing)); err != nil {
		return err
	}
	if least := LeastBallots(c.count.manifest); c.closing.Saved < least {
		return invalid("the log has only %d ballots, and a sum of fewer than %d would not keep them secret", c.closing.Saved, least)
	}
	return nil
}

// beforeSeal is a source whose log of one referendum may have no seal yet.
type beforeSeal struct {
	Source
	referendum int
}

func (s beforeSeal) Read(ctx context.Context, office int, read func(api.Reader) error) error {
	return s.Source.Read(ctx, office, func(r api.Reader) error { return read(r.BeforeSeal(s.referendum)) })
}

// CheckClosing makes the audit of [Closed] on what a town publishes.
func CheckClosing(ctx context.Context, source Source, keys *record.KeySet, closing *record.Closing) error {
	w, width := &walker{source: beforeSeal{source, closing.Referendum}, manifest: source.Manifest()}, max(8, 2*runtime.GOMAXPROCS(0))
	roll, err := read(ctx, w, closing.Office, api.Reader.Roll)
	if err != nil {
		return err
	}
	c, o := NewClosed(w.manifest, roll, keys, closing), w.newChecker(ctx, closing.Office, roll)
	log, err := w.readStretches(ctx, c.count.seal, width)
	if err != nil {
		return err
	}
	check := func(s stretch) (checkedStretch, error) { return o.checkStretch(closing.Referendum, keys, c.lane, s) }
	for checked, fault := range inOrder(width, log, check) {
		if err := c.Count(&Stretch{checked: checked, fault: fault}); err != nil {
			return err
		}
	}
	return c.Finish()
}
