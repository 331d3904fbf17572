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

// Weigh gives either mark the number of voters who were entitled at the close. A seal of 0.9.0 is made without it.
// It is called after Close and CutShort, and under a manifest of version 5 or later.
func (b *Box) Weigh(entitled uint64) {
	switch s := &b.seal; {
	case s.Uncounted > 0:
		s.Uncounted = s.Absent(entitled)
	case s.CutShort > 0:
		s.NonVoters = s.Absent(entitled)
		s.CutShort = min(s.NonVoters, 1)
		s.Weighed = s.CutShort
	}
}

// Absent returns how many of an office's entitled voters have no token, and are not listed as not served.
func (t Tally) Absent(entitled uint64) uint64 { return less(entitled, t.Tokens+t.NotServed) }

// IsMarked reports whether an office in the tally says that any of its non-voters may have been kept out.
func (t Tally) IsMarked() bool { return t.Uncounted > 0 || t.CutShort > 0 }

// mostKeptOut returns the most voters whom the offices in a tally can have kept out by cutting their wait short.
// Those that do not say are taken to be the largest at or beneath its own.
func (t Tally) mostKeptOut(m *federation.Manifest, office, referendum int) uint64 {
	if t.CutShort == t.Weighed {
		return t.NonVoters
	}
	var electorates []uint64
	for town := range m.Offices {
		if m.Offices[town].Municipal() && m.Covers(office, town) {
			electorates = append(electorates, m.Electorate(town, referendum))
		}
	}
	slices.Sort(electorates)
	slices.Reverse(electorates)
	most := t.NonVoters + t.Roll.Added()
	for _, electorate := range electorates[:min(t.CutShort-t.Weighed, uint64(len(electorates)))] {
		most += electorate
	}
	return most
}

// unaccounted returns how many of an electorate and of those added to it have no token, and are in no other count.
func (t Tally) unaccounted(electorate uint64) uint64 {
	return electorate + t.Roll.Added() - t.Tokens - t.NotServed - t.Paper
}

// checkClose makes sure that only a municipal office says when it closed, and that it has one mark at most.
func (s *Seal) checkClose(municipal, says bool) error {
	switch {
	case !s.Closed.IsZero() && (!municipal || !says):
		return inconsistent("a time of closing, where there is no line to close")
	case municipal && s.Uncounted > 0 && s.Weighed > 0:
		return inconsistent("one office gives its non-voters twice")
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

const cutShortKey, nonVotersKey = "cut-short", "non-voters"

// appendCutShort appends that count and its non-voters, each between two separators, unless it is zero.
func (t Tally) appendCutShort(text []byte, before, after string) []byte {
	if t.CutShort > 0 {
		text = fmt.Appendf(text, "%s%s %d%s", before, cutShortKey, t.CutShort, after)
	}
	if t.Weighed > 0 {
		text = fmt.Appendf(text, "%s%s %d %d%s", before, nonVotersKey, t.Weighed, t.NonVoters, after)
	}
	return text
}

func (p *textParser) cutShort(t *Tally) {
	if p.m.HasPools() && p.has(cutShortKey) {
		t.CutShort = p.key(cutShortKey).number()
	}
	if t.CutShort > 0 && p.has(nonVotersKey) {
		t.Weighed, t.NonVoters = p.key(nonVotersKey).number(), p.number()
	}
}
