package record

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
)

// A town's withdrawal and its interruptions must show in every result above it, even when the town is switched off.
// So a parent's seal names those towns. Before manifest 7 it names only the withdrawn towns that lie in its gaps.

const withdrawnAtKey, interruptedAtKey, lossAtKey = "withdrawn-at", "interrupted-at", "loss-at"

// NamesTowns reports whether a vote's seals name every town beneath them that was withdrawn or interrupted.
func NamesTowns(m *federation.Manifest) bool { return m.Version >= federation.SteadyVersion }

// IsNotable reports whether results tell of an interruption. A change of leader takes less than a second.
func (i Interruption) IsNotable() bool { return i.To.Sub(i.From) >= time.Second }

// InterruptedTowns returns the towns at or beneath the seal's office that are known to list a notable interruption.
// The time before the vote opened is no part of one, although the evening of a very short vote can begin before its servers did.
func (s *Seal) InterruptedTowns(m *federation.Manifest) []int {
	for _, i := range s.Evening.Interruptions {
		if opens := m.Referenda[s.Referendum].Opens; i.From.Before(opens) {
			i.From = opens
		}
		if i.IsNotable() {
			return []int{s.Office}
		}
	}
	return s.InterruptedAt
}

// AcceptLoss notes that the town went on by an order that may have dropped saved ballots, if the manifest's seals have room for that.
func (b *Box) AcceptLoss() {
	if NamesTowns(b.manifest) {
		b.seal.LossAt = []int{b.seal.Office}
	}
}

// nameTownsOf adds the towns that a child's seal gives its parent to name.
func (s *Seal) nameTownsOf(m *federation.Manifest, child *Seal) {
	if s.WithdrawnAt = append(s.WithdrawnAt, child.WithdrawnAt...); !NamesTowns(m) {
		return
	}
	if m.Offices[child.Office].Municipal() && child.Withdrawn > 0 {
		s.WithdrawnAt = append(s.WithdrawnAt, child.Office)
	}
	s.InterruptedAt = append(s.InterruptedAt, child.InterruptedTowns(m)...)
	s.LossAt = append(s.LossAt, child.LossAt...)
}

// withdrawInGaps adds those of some withdrawn towns that have failed, and so have no seal to say it.
func (s *Seal) withdrawInGaps(m *federation.Manifest, towns []int) {
	for _, town := range towns {
		if electorate := m.Electorate(town, s.Referendum); electorate > 0 && s.lost(m, town) && !slices.Contains(s.WithdrawnAt, town) {
			s.WithdrawnAt, s.Withdrawn = append(s.WithdrawnAt, town), s.Withdrawn+electorate
		}
	}
}

// WithWithdrawn returns a copy of the seal that names those of some withdrawn towns that have failed, as one does not
// that was made before their word came, or by 0.11.0. It is for deciding, and nobody has signed it.
func (s *Seal) WithWithdrawn(m *federation.Manifest, towns []int) *Seal {
	named := *s
	named.WithdrawnAt = slices.Clone(s.WithdrawnAt)
	named.withdrawInGaps(m, towns)
	return &named
}

// MayHaveWithdrawn lists the failed towns that the seal does not name as withdrawn.
func (s *Seal) MayHaveWithdrawn(m *federation.Manifest) (towns []int) {
	for town := range m.Offices {
		if o := &m.Offices[town]; o.Municipal() && o.Holds(s.Referendum) && s.lost(m, town) && !slices.Contains(s.WithdrawnAt, town) {
			towns = append(towns, town)
		}
	}
	return towns
}

// Knowing returns the seal by which the count is decided. It names the failed towns whose returns say that the vote was withdrawn there.
func (c Canvass) Knowing(m *federation.Manifest, s *Seal) *Seal {
	if c.olderRules || c.withdrawn == nil {
		return s
	}
	return s.WithWithdrawn(m, c.withdrawn)
}

// mostLost bounds the saved ballots that the towns at or beneath an office may have lost, as their officials accepted.
func (s *Seal) mostLost(m *federation.Manifest, office int) (most uint64) {
	for _, town := range s.LossAt {
		if m.Covers(office, town) {
			most += m.Electorate(town, s.Referendum) + m.Offices[town].Reserve
		}
	}
	return most
}

// namedAsWithdrawn adds up the electorates of some of the towns in WithdrawnAt.
func (s *Seal) namedAsWithdrawn(m *federation.Manifest, takes func(town int) bool) (electorate uint64) {
	for _, town := range s.WithdrawnAt {
		if takes(town) {
			electorate += m.Electorate(town, s.Referendum)
		}
	}
	return electorate
}

// withdrawnAndSealed is the part of Withdrawn that lies in no gap.
func (s *Seal) withdrawnAndSealed(m *federation.Manifest) uint64 {
	return s.Withdrawn - s.namedAsWithdrawn(m, func(town int) bool { return s.lost(m, town) })
}

// WithdrawnEverywhere reports whether the vote was withdrawn somewhere, and went on at no office that the seal counts.
func (s *Seal) WithdrawnEverywhere(m *federation.Manifest) bool {
	return s.Withdrawn > 0 && s.withdrawnAndSealed(m)+s.Missing() == s.Electorate
}

// WithdrawnUnder returns the electorate for which the vote is withdrawn at or beneath the seal's office, or one beneath that.
// Before manifest 7 a seal may not tell. With 100 withdrawn it tells of a town of 120 voters, but not of one of 80.
func (s *Seal) WithdrawnUnder(m *federation.Manifest, office int) (electorate uint64, known bool) {
	named := s.namedAsWithdrawn(m, func(town int) bool { return m.Covers(office, town) })
	unnamed := s.Withdrawn - s.namedAsWithdrawn(m, func(int) bool { return true })
	sealed := m.Electorate(office, s.Referendum) - s.MissingUnder(m, office)
	switch {
	case office == s.Office:
		return s.Withdrawn, true
	case unnamed == 0 || s.lost(m, office):
		return named, true
	case s.WithdrawnEverywhere(m):
		return named + sealed, true
	}
	return named, m.Offices[office].Municipal() && sealed > unnamed
}

func (s *Seal) appendNamedTowns(text []byte, m *federation.Manifest) []byte {
	for _, town := range s.WithdrawnAt {
		text = fmt.Appendf(text, "%s %s\n", withdrawnAtKey, m.Offices[town].ID)
	}
	for _, town := range s.InterruptedAt {
		text = fmt.Appendf(text, "%s %s\n", interruptedAtKey, m.Offices[town].ID)
	}
	for _, town := range s.LossAt {
		text = fmt.Appendf(text, "%s %s\n", lossAtKey, m.Offices[town].ID)
	}
	return text
}

// checkNamedTowns also bounds Withdrawn, which no sum of the slots gives.
func (s *Seal) checkNamedTowns(m *federation.Manifest) error {
	for _, towns := range [][]int{s.WithdrawnAt, s.InterruptedAt, s.LossAt} {
		for i, town := range towns {
			if !m.Offices[town].Municipal() || !m.Covers(s.Office, town) || i > 0 && town <= towns[i-1] {
				return inconsistent("the towns that it names are not beneath it, each once and in order")
			}
		}
	}
	isLost, sealed := func(town int) bool { return s.lost(m, town) }, s.Electorate-s.Missing()
	switch {
	case m.Offices[s.Office].Municipal() && len(s.WithdrawnAt)+len(s.InterruptedAt) > 0:
		return inconsistent("a town names itself as withdrawn or interrupted")
	case slices.ContainsFunc(slices.Concat(s.InterruptedAt, s.LossAt), isLost), len(s.InterruptedAt)+len(s.LossAt) > 0 && !NamesTowns(m):
		return inconsistent("it names a town of whose interruption or loss it cannot know")
	case s.Withdrawn < s.namedAsWithdrawn(m, func(int) bool { return true }):
		return inconsistent("it names more voters as withdrawn than it counts")
	case s.Withdrawn == 0:
		return nil
	case m.Version < federation.LodgingVersion:
		return inconsistent("a withdrawal, which a manifest of version %d does not allow", m.Version)
	case s.withdrawnAndSealed(m) > sealed, s.Withdrawn < sealed && m.Offices[s.Office].Municipal():
		return inconsistent("a withdrawal for %d of %d voters", s.Withdrawn, sealed)
	}
	return nil
}

// CheckWithdrawals makes sure that no count stands of a town that a seal names as withdrawn.
// An office beneath may have taken one, if it had missed that withdrawal.
func (b *Book) CheckWithdrawals(s *Seal) error {
	for _, office := range s.WithdrawnAt {
		for _, town := range PossibleTowns(b.m, office, b.Referendum) {
			if r := b.Standing(town); r != nil && !r.Withdrawn {
				return cannotFile("the vote was withdrawn in %s, whose return does not say so. Hand a recount of it to %s", town.ID(b.m), b.m.Offices[s.Office].ID)
			}
		}
	}
	return nil
}
