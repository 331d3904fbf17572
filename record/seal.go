package record

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
)

// PurposeSeal labels the replicas' signatures on a seal's text.
const PurposeSeal sig.Purpose = "seal"

// A Seal is an office's final word on one referendum. A municipal office
// seals its log, a parent seals its slots. There is no partial seal.
type Seal struct {
	Referendum, Office int
	// Size and Root describe an RFC 6962 tree: of the sealed log's entries
	// at a municipal office, of the slots' lines at a parent.
	Size       uint64
	Root       merkle.Hash
	Electorate uint64 // the manifest's, gaps included
	Tally
	// Withdrawn is the electorate of the offices, here or beneath, at which officials withdrew the vote before its close.
	Withdrawn uint64
	// WithdrawnAt and InterruptedAt name towns beneath a parent, by ascending index; see [NamesTowns].
	WithdrawnAt, InterruptedAt []int
	// LossAt names the towns, here or beneath, that went on after a loss of data by an order that may have dropped saved ballots.
	LossAt []int
	// Closing is the hash of the closing whose sum gave the counts. Only a municipal
	// office with encrypted ballots has one.
	Closing merkle.Hash
	// Closed is when a municipal office closed, to the second and by its own clocks.
	Closed  time.Time
	Evening Evening

	Slots []Slot // one for each child, in manifest order
	Areas []Slot // those of the rule's sealed areas beneath the children, by ascending index
	Gaps  []Gap  // the failed offices at any depth beneath, by ascending index

	beneath []*Seal // no part of its text; see [SignedSeal.WithDropped]
}

// A Slot is what a parent recorded for one child.
type Slot struct {
	Office int
	Failed bool
	Hash   merkle.Hash // of the child's seal text, or of the declaration's body
	Tally              // the child's; empty if it failed
}

// A Gap is an office recorded as failed, whose voters no total above counts.
type Gap struct {
	Office     int
	Electorate uint64
}

// Missing is the electorate of the failed offices beneath the seal's office.
func (s *Seal) Missing() uint64 {
	var sum uint64
	for _, gap := range s.Gaps {
		sum += gap.Electorate
	}
	return sum
}

// MissingUnder is the part of Missing that lies at or beneath an office.
func (s *Seal) MissingUnder(m *federation.Manifest, office int) uint64 {
	var sum uint64
	for _, gap := range s.Gaps {
		if m.Covers(office, gap.Office) {
			sum += gap.Electorate
		}
	}
	return sum
}

// Slot finds the slot of a child.
func (s *Seal) Slot(child int) (Slot, bool) { return findSlot(s.Slots, child) }

func findSlot(slots []Slot, child int) (Slot, bool) {
	i, found := slices.BinarySearchFunc(slots, child, func(slot Slot, child int) int { return slot.Office - child })
	if !found {
		return Slot{}, false
	}
	return slots[i], true
}

// GapOver finds the gap that is the given office or one of its ancestors.
func (s *Seal) GapOver(m *federation.Manifest, office int) (Gap, bool) {
	for _, gap := range s.Gaps {
		if m.Covers(gap.Office, office) {
			return gap, true
		}
	}
	return Gap{}, false
}

// A SignedSeal is a seal with the signatures of a majority of its office.
type SignedSeal struct {
	*Seal
	// Hash identifies the seal. It leaves out the signatures, because
	// different majorities may sign the same text.
	Hash      merkle.Hash
	Statement federation.Statement
}

// OpenSeal checks a seal's form, arithmetic and signatures. The memo may be
// nil. Callers with the same memo share the result, and must not change it.
func OpenSeal(m *federation.Manifest, s federation.Statement, memo *sig.Memo) (*SignedSeal, error) {
	if memo == nil {
		return openSeal(m, s)
	}
	type opened struct {
		seal *SignedSeal
		err  error
	}
	result := sig.Remember(memo, sig.Hash(m.MemoScope(), "memo seal", s.Append(nil)), func() opened {
		seal, err := openSeal(m, s)
		return opened{seal, err}
	})
	return result.seal, result.err
}

func openSeal(m *federation.Manifest, s federation.Statement) (*SignedSeal, error) {
	if err := m.CheckSeal(PurposeSeal, s, nil); err != nil {
		return nil, fmt.Errorf("seal: %w", err)
	}
	return TrustSeal(m, s)
}

// TrustSeal is OpenSeal for a statement whose signatures were already checked.
func TrustSeal(m *federation.Manifest, s federation.Statement) (*SignedSeal, error) {
	seal, err := ParseSeal(m, s.Body)
	if err != nil {
		return nil, err
	}
	if seal.Office != s.Office {
		return nil, inconsistent("the seal of %s is signed by another office", m.Offices[seal.Office].ID)
	}
	return &SignedSeal{Seal: seal, Hash: sha256.Sum256(s.Body), Statement: s}, nil
}

// checkHolds makes sure that the office exists and counts the referendum.
func checkHolds(m *federation.Manifest, office, referendum int) error {
	if !m.HasOffice(office) {
		return malformed("no office number %d", office)
	}
	if !m.Offices[office].Holds(referendum) {
		return malformed("%s does not hold referendum number %d", m.Offices[office].ID, referendum)
	}
	return nil
}
