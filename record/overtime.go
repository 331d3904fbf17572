package record

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
)

// Close notes when the office closed the referendum, and whether it could count who was
// still waiting. It is called after NotServed, and under a manifest of version 4 or later.
func (b *Box) Close(at time.Time, counted bool) {
	b.seal.Closed = at.UTC().Truncate(time.Second)
	if !counted {
		b.seal.Uncounted = b.seal.unaccounted(b.seal.Electorate)
	}
}

// CutShort notes that the office stopped waiting while it had signs that voters were being kept out.
// The seal says so unless it accounts for every voter. It is called after Close, and under a manifest of version 5 or later.
func (b *Box) CutShort() {
	if b.seal.unaccounted(b.seal.Electorate) > 0 {
		b.seal.CutShort = 1
	}
}

// mostKeptOut returns the most voters whom the offices in a tally can have kept out by cutting their wait short.
// A tally does not say which offices those are, so they are taken to be the largest at or beneath its own.
func (t Tally) mostKeptOut(m *federation.Manifest, office, referendum int) uint64 {
	if t.CutShort == 0 {
		return 0
	}
	var electorates []uint64
	for town := range m.Offices {
		if m.Offices[town].Municipal() && m.Covers(office, town) {
			electorates = append(electorates, m.Electorate(town, referendum))
		}
	}
	slices.Sort(electorates)
	slices.Reverse(electorates)
	most := t.Roll.Added()
	for _, electorate := range electorates[:min(t.CutShort, uint64(len(electorates)))] {
		most += electorate
	}
	return most
}

// unaccounted returns how many of an electorate and of those added to it have no token, and are in no other count.
func (t Tally) unaccounted(electorate uint64) uint64 {
	return electorate + t.Roll.Added() - t.Tokens - t.NotServed - t.Paper
}

// checkClose makes sure that only a municipal office says when it closed, and that one
// which could not count its line gives up on all who have not voted. The tally is checked.
func (s *Seal) checkClose(municipal, says bool) error {
	switch rest := s.unaccounted(s.Electorate); {
	case !s.Closed.IsZero() && (!municipal || !says):
		return inconsistent("a time of closing, where there is no line to close")
	case municipal && s.Uncounted != 0 && s.Uncounted != rest:
		return inconsistent("%d voters are uncounted, where %d have not voted", s.Uncounted, rest)
	case municipal && s.CutShort > 1:
		return inconsistent("one office says that %d were cut short", s.CutShort)
	}
	return nil
}

func (p *textParser) time() time.Time {
	at, err := time.Parse(time.RFC3339, p.word())
	if err != nil {
		p.fail("bad time")
	}
	return at
}

const cutShortKey = "cut-short"

// appendCutShort appends that count between two separators, unless it is zero.
func (t Tally) appendCutShort(text []byte, before, after string) []byte {
	if t.CutShort == 0 {
		return text
	}
	return fmt.Appendf(text, "%s%s %d%s", before, cutShortKey, t.CutShort, after)
}

func (p *textParser) cutShort() uint64 {
	if !p.m.HasPools() || !p.has(cutShortKey) {
		return 0
	}
	return p.key(cutShortKey).number()
}
