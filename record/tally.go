package record

import (
	"math/bits"
	"slices"

	"referendum/federation"
)

// A Tally is what a seal counts.
type Tally struct {
	Tokens   uint64   // tokens issued
	Counts   []uint64 // ballots for each option, in manifest order
	NoAnswer uint64   // ballots of voters who skipped the question
	// NotServed counts the eligible voters who asked in time and got no token.
	// The sealed logs hold their signed requests.
	NotServed uint64
	// Dropped is the part of NotServed whose ballot was held in a box which never reached the floor, and who
	// did not vote on paper afterwards. Seals before version 5 lack it; see [Seal.DroppedAt].
	Dropped uint64
	// Voided is the part of NotServed at such a box who were registered for paper or cancelled after the close. Any ballot that it held of theirs gave way.
	Voided uint64
	// Paper counts the residents whose credential was cancelled for a vote on paper.
	// No total has their ballots.
	Paper uint64
	// Uncounted is all the other entitled voters without a token, in the offices that came to their hard stop before they
	// could count who was waiting. Any of them may have asked in time. Up to 0.9.0 it had the cancelled too.
	Uncounted uint64
	// CutShort counts the other offices that stopped waiting while they had signs that voters were being kept out.
	// A few voters can feign those, so it says nothing of how many.
	CutShort uint64
	// Weighed counts those of them that give their NonVoters, as all do since 0.10.0.
	Weighed uint64
	// NonVoters is the entitled voters of those offices who are in no other count.
	NonVoters uint64
	// Lodged is those of the saved ballots that came through a pool. All others were shuffled jointly.
	Lodged uint64
	// Spoilt is the lodgements that gave no ballot: badly wrapped, false, or a copy of
	// another. Only a cheat or a faulty client makes one. Each has spent a token.
	Spoilt uint64
	// Roll counts the changes from before the close. Those whom they added are in no electorate, and can be in every other count.
	Roll RollChanges
}

// NewTally returns a referendum's empty tally.
func NewTally(m *federation.Manifest, referendum int) Tally {
	return Tally{Counts: make([]uint64, len(m.Referenda[referendum].Options))}
}

// Count adds a ballot whose choice has been checked.
func (t *Tally) Count(choice int) {
	if choice == len(t.Counts) {
		t.NoAnswer++
	} else {
		t.Counts[choice]++
	}
}

// Ballots is the turnout: the sum of the counts, without NoAnswer. It cannot
// overflow in a checked seal.
func (t Tally) Ballots() uint64 {
	var sum uint64
	for _, count := range t.Counts {
		sum += count
	}
	return sum
}

// Saved is the number of ballots in the sealed logs, NoAnswer included.
func (t Tally) Saved() uint64 { return t.Ballots() + t.NoAnswer }

// WithoutBallot is the number of tokens that gave no ballot, the spoilt lodgements among them.
func (t Tally) WithoutBallot() uint64 { return t.Tokens - t.Saved() }

// Lodgements is the number of members of all mixed batches.
func (t Tally) Lodgements() uint64 { return t.Lodged + t.Spoilt }

// Joint is the number of saved ballots that their voters shuffled jointly.
func (t Tally) Joint() uint64 { return t.Saved() - t.Lodged }

// Equal reports whether both tallies hold the same numbers.
func (t Tally) Equal(u Tally) bool {
	return t.Tokens == u.Tokens && t.NoAnswer == u.NoAnswer && t.NotServed == u.NotServed && t.Paper == u.Paper &&
		t.Uncounted == u.Uncounted && t.CutShort == u.CutShort && t.Weighed == u.Weighed && t.NonVoters == u.NonVoters &&
		t.Dropped == u.Dropped && t.Voided == u.Voided && t.Lodged == u.Lodged && t.Spoilt == u.Spoilt && t.Roll == u.Roll && slices.Equal(t.Counts, u.Counts)
}

// Add adds a tally of the same referendum. After an error, t is of no use.
func (t *Tally) Add(u Tally) error {
	var overflow uint64
	add := func(to *uint64, n uint64) {
		var carry uint64
		*to, carry = bits.Add64(*to, n, 0)
		overflow |= carry
	}
	add(&t.Tokens, u.Tokens)
	add(&t.NoAnswer, u.NoAnswer)
	add(&t.NotServed, u.NotServed)
	add(&t.Dropped, u.Dropped)
	add(&t.Voided, u.Voided)
	add(&t.Paper, u.Paper)
	add(&t.Uncounted, u.Uncounted)
	add(&t.CutShort, u.CutShort)
	add(&t.Weighed, u.Weighed)
	add(&t.NonVoters, u.NonVoters)
	add(&t.Lodged, u.Lodged)
	add(&t.Spoilt, u.Spoilt)
	t.Roll = t.Roll.Plus(u.Roll)
	for option, count := range u.Counts {
		add(&t.Counts[option], count)
	}
	if overflow != 0 {
		return inconsistent("the sum overflows")
	}
	return nil
}

// check enforces saved ballots <= tokens <= electorate - not served, without
// wrapping around.
func (t Tally) check(electorate uint64) error {
	voters := electorate + t.Roll.Added()
	if t.Tokens > voters {
		return inconsistent("%d tokens for an electorate of %d", t.Tokens, voters)
	}
	if t.NotServed > voters-t.Tokens {
		return inconsistent("%d voters not served, where %d have no token", t.NotServed, voters-t.Tokens)
	}
	if t.Dropped > t.NotServed || t.Voided > t.NotServed-t.Dropped {
		return inconsistent("%d ballots dropped and %d voided, where %d voters were not served", t.Dropped, t.Voided, t.NotServed)
	}
	if t.Paper > voters-t.Tokens-t.NotServed {
		return inconsistent("%d voters on paper, where %d are left", t.Paper, voters-t.Tokens-t.NotServed)
	}
	if t.Uncounted > t.unaccounted(electorate) {
		return inconsistent("%d voters uncounted, where %d are left", t.Uncounted, t.unaccounted(electorate))
	}
	if t.Weighed > t.CutShort || t.NonVoters < t.Weighed || t.NonVoters > t.unaccounted(electorate)-t.Uncounted {
		return inconsistent("%d of %d offices that were cut short have %d non-voters", t.Weighed, t.CutShort, t.NonVoters)
	}
	left := t.Tokens
	for _, count := range append(slices.Clip(t.Counts), t.NoAnswer) {
		if count > left {
			return inconsistent("more ballots than the %d tokens issued", t.Tokens)
		}
		left -= count
	}
	if t.Lodged > t.Saved() || t.Spoilt > left {
		return inconsistent("%d ballots lodged and %d spoilt, where %d tokens gave %d ballots", t.Lodged, t.Spoilt, t.Tokens, t.Saved())
	}
	return nil
}
