package simulation

import (
	"bytes"
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// What a simulation can find. Every error that it returns wraps one of these.
var (
	ErrEarlyReceipt = errors.New("a receipt came before a majority had synced the ballot")
	ErrBallotLost   = errors.New("a saved ballot is not in the sealed log")
	ErrForked       = errors.New("two replicas applied different entries")
	ErrTwoTokens    = errors.New("a voter has two tokens for one referendum")
	ErrCountedTwice = errors.New("a token counts twice")
	ErrTwoOutcomes  = errors.New("a run has two outcomes")
	ErrSlotChanged  = errors.New("a slot changed")
	ErrSealChanged  = errors.New("a seal changed")
	ErrEarlySeal    = errors.New("a seal came before the close")
	ErrWrongTotal   = errors.New("a seal does not match what lies beneath it")
	ErrLinked       = errors.New("a voter showed its office a token")
	ErrBelowFloor   = errors.New("a pool was used below its floor")
	ErrFalseBlame   = errors.New("an honest voter was blamed")
	ErrFalseAnswer  = errors.New("a voter was told something untrue")
	ErrStopped      = errors.New("a replica stopped with nothing wrong with its disk")
	ErrStuck        = errors.New("the federation is stuck")
)

// promises is all that anybody has been told, none of which may be taken back.
type promises struct {
	applied  map[int]replica.Status // the furthest of each office
	seals    map[place]*record.SignedSeal
	slots    map[place]record.Filling // by the child's place
	outcomes map[shuffle.RunID]record.Kind
	tokens   map[entitlement]shuffle.RunID
	cast     map[record.Ballot]int           // the choice
	saved    map[sig.PublicKey]record.Ballot // by token

	standings map[entitlement]record.Standing // the most that was said of each lodgement
	positions map[position]int                // the voter
}

// A place is one referendum at one office.
type place struct{ office, referendum int }

type entitlement struct {
	place
	voter int // on the roll
}

func newPromises() promises {
	return promises{
		applied: map[int]replica.Status{},
		seals:   map[place]*record.SignedSeal{}, slots: map[place]record.Filling{},
		outcomes: map[shuffle.RunID]record.Kind{}, tokens: map[entitlement]shuffle.RunID{},
		cast: map[record.Ballot]int{}, saved: map[sig.PublicKey]record.Ballot{},
		standings: map[entitlement]record.Standing{}, positions: map[position]int{},
	}
}

func (s *Simulation) violate(promise error, format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at %v, %w: %s", s.Now(), promise, fmt.Sprintf(format, args...))
	}
}

// Seal returns the seal that an office has published, or nil.
func (s *Simulation) Seal(office, referendum int) *record.SignedSeal {
	return s.promises.seals[place{office, referendum}]
}

// Slot returns what an office's parent has recorded for it.
func (s *Simulation) Slot(office, referendum int) record.Filling {
	return s.promises.slots[place{office, referendum}]
}

// checkReplica holds what a replica would serve against all that any has served.
func (s *Simulation) checkReplica(m *world.Machine) {
	node, office := NodeOn(m), &s.Manifest.Offices[m.ID.Office]
	s.checkApplied(m.ID.Office, node.Replica())
	for _, referendum := range office.Referenda {
		if !office.Municipal() {
			fillings, _ := node.Fillings(referendum) // none, if it is not ready
			for i, f := range fillings {
				s.checkSlot(place{office.Children[i], referendum}, f)
			}
		}
		if signed, err := node.Seal(referendum); err == nil {
			s.checkSeal(place{m.ID.Office, referendum}, signed)
		}
	}
}

// checkApplied relies on terms never falling along a log.
func (s *Simulation) checkApplied(office int, now replica.Status) {
	furthest := s.promises.applied[office]
	if now.Applied <= furthest.Applied && now.AppliedTerm > furthest.AppliedTerm ||
		now.Applied >= furthest.Applied && now.AppliedTerm < furthest.AppliedTerm {
		s.violate(ErrForked, "office %d has entry %d of term %d, and entry %d of term %d",
			office, furthest.Applied, furthest.AppliedTerm, now.Applied, now.AppliedTerm)
	}
	if now.Applied > furthest.Applied {
		s.promises.applied[office] = now
	}
}

func (s *Simulation) checkSlot(child place, f record.Filling) {
	first, filled := s.promises.slots[child]
	switch {
	case f.Empty():
	case !filled:
		s.promises.slots[child] = f
	case f.Hash() != first.Hash():
		s.violate(ErrSlotChanged, "that of %+v", child)
	}
}

func (s *Simulation) checkSeal(at place, signed federation.Statement) {
	if first := s.promises.seals[at]; first != nil {
		if !bytes.Equal(first.Statement.Body, signed.Body) {
			s.violate(ErrSealChanged, "from\n%s\nto\n%s", first.Statement.Body, signed.Body)
		}
		return
	}
	seal, err := record.OpenSeal(s.Manifest, signed, s.Memo)
	if err != nil {
		s.violate(ErrWrongTotal, "%+v: %v", at, err)
		return
	}
	s.promises.seals[at] = seal
	if s.Wall().Before(s.Manifest.Referenda[at.referendum].Closes) {
		s.violate(ErrEarlySeal, "%+v", at)
	}
}

// checkOutcome makes sure that no run is both issued and void.
func (s *Simulation) checkOutcome(run shuffle.RunID, kind record.Kind) {
	if first, known := s.promises.outcomes[run]; known && first != kind {
		s.violate(ErrTwoOutcomes, "of kinds %d and %d", first, kind)
	}
	s.promises.outcomes[run] = kind
}

func (s *Simulation) checkProgress(v *Voter, p voter.Progress) {
	switch p.Stage {
	case voter.Issued:
		s.checkOutcome(p.Run, record.Issued)
		for _, referendum := range p.Referenda {
			s.checkToken(entitlement{place{v.Office, referendum}, v.Place}, p.Run)
		}
	case voter.Voided:
		s.checkOutcome(p.Run, record.Void)
	case voter.Deposited, voter.Lodging:
		s.promises.cast[*p.Ballot], v.Cast = p.Choice, append(v.Cast, *p.Ballot)
	case voter.Receipted:
		s.checkUnsaid(v, p.Ballot.Token)
		s.checkReceipt(v, *p.Ballot)
	case voter.Pooled, voter.Lodged:
		s.checkUnsaid(v, p.Ballot.Token)
		s.checkStanding(v, p.Receipt.Lodged.Standing)
	}
}

func (s *Simulation) checkUnsaid(v *Voter, token sig.PublicKey) {
	if bytes.Contains(v.said, token[:]) {
		s.violate(ErrLinked, "voter %d", v.Number)
	}
}

func (s *Simulation) checkToken(e entitlement, run shuffle.RunID) {
	if first, issued := s.promises.tokens[e]; issued && first != run {
		s.violate(ErrTwoTokens, "%+v", e)
	}
	s.promises.tokens[e] = run
}

// checkSynced makes sure that a majority of the voter's office has some bytes on disk.
func (s *Simulation) checkSynced(v *Voter, mark []byte) {
	holders := 0
	for _, m := range s.Offices[v.Office] {
		if m.Disk.HasSynced(mark) {
			holders++
		}
	}
	if holders < s.Manifest.Offices[v.Office].Majority() {
		s.violate(ErrEarlyReceipt, "voter %d's is on %d disks", v.Number, holders)
	}
}

func (s *Simulation) checkReceipt(v *Voter, ballot record.Ballot) {
	s.checkSynced(v, ballotbox.IssueHead(ballot.Run))
	if first, saved := s.promises.saved[ballot.Token]; saved && first != ballot {
		s.violate(ErrCountedTwice, "voter %d has receipts for two ballots", v.Number)
	}
	s.promises.saved[ballot.Token] = ballot
}

// Expect notes a ballot that a colluder casts or lodges, which may then be in the sealed log.
func (s *Simulation) Expect(ballot record.Ballot, choice int) {
	s.promises.cast[ballot], s.promises.cast[asLodged(ballot)] = choice, choice
}

// Choice returns the choice in a ballot that a voter or a colluder has cast.
func (s *Simulation) Choice(ballot record.Ballot) int { return s.promises.cast[asCast(ballot)] }

// asCast returns a ballot of a sealed log as its voter reported it.
func asCast(ballot record.Ballot) record.Ballot {
	if isMixed(ballot.Run) {
		return asLodged(ballot)
	}
	return ballot
}

func asLodged(ballot record.Ballot) record.Ballot {
	return record.Ballot{Referendum: ballot.Referendum, Token: ballot.Token}
}
