package simulation

import (
	"slices"

	"referendum/internal/server/public"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
)

// This file holds an office to what it has said of lodgements.

// A position is one of a pool.
type position struct {
	place
	number int
}

// checkStanding takes a majority's word on a voter's own lodgement.
func (s *Simulation) checkStanding(v *Voter, said record.Standing) {
	const commitment = 32 // begins both a deposit and its stub
	s.checkSynced(v, said.Stub[:commitment])
	e := entitlement{place{v.Office, said.Referendum}, v.Place}
	if s.isReinstated(letter{v.Office, v.Place}) && said.Held() {
		return // it may be one that the cancellation has withdrawn
	}
	first, known := s.promises.standings[e]
	if known && first.Stub != said.Stub {
		s.violate(ErrTwoTokens, "%+v has two lodgements", e)
	}
	if run, issued := s.promises.tokens[e]; issued && !isMixed(run) {
		s.violate(ErrTwoTokens, "%+v has lodged, and is in a run", e)
	}
	if !known || first.Held() {
		s.promises.standings[e] = said
	} else if !said.Held() && said != first {
		s.violate(ErrFalseAnswer, "%+v has two positions", e)
	}
	if said.Held() {
		return
	}
	at := position{e.place, said.Position}
	if other, taken := s.promises.positions[at]; taken && other != v.Place {
		s.violate(ErrFalseAnswer, "two voters have %+v", at)
	}
	s.promises.positions[at] = v.Place
}

func isMixed(run shuffle.RunID) bool {
	_, _, mixed := record.PoolOf(run)
	return mixed
}

// recountMixed checks a batch of lodgements by its transcript, and returns its size.
func (s *Simulation) recountMixed(at place, run shuffle.RunID) int {
	var batch lodging.Batch
	var err error
	// A replica's copy may have a flipped bit that nothing has read yet.
	for _, node := range s.Running(at.office) {
		if batch, err = s.checkMixed(node, at, run); err == nil {
			break
		}
	}
	if err != nil {
		s.violate(ErrWrongTotal, "a transcript of the pool of %+v: %v", at, err)
	} else if len(batch.Members) < s.Manifest.Mixing.Floor {
		s.violate(ErrBelowFloor, "%+v has mixed %d lodgements", at, len(batch.Members))
	}
	for _, member := range batch.Members {
		voter, onRoll := s.Federation.Rolls[at.office].Index(member.Credential)
		if !onRoll {
			s.violate(ErrWrongTotal, "%+v has mixed the lodgement of a stranger", at)
		}
		e := entitlement{at, voter}
		s.checkToken(e, run)
		if said, known := s.promises.standings[e]; known && !keeps(batch, member, said) {
			s.violate(ErrBallotLost, "%+v is not mixed as its receipt says", e)
		}
	}
	return len(batch.Members)
}

func keeps(batch lodging.Batch, member lodging.Member, said record.Standing) bool {
	inPlace := said.Position >= batch.First && said.Position < batch.First+len(batch.Members)
	return member.Stub == said.Stub && (inPlace || said.Held())
}

func (s *Simulation) checkMixed(source public.Source, at place, run shuffle.RunID) (lodging.Batch, error) {
	encoded, err := readTranscript(source, run)
	if err != nil {
		return lodging.Batch{}, err
	}
	t, err := lodging.ParseTranscript(encoded)
	if err != nil {
		return lodging.Batch{}, err
	}
	lane := s.Keys(at.office).Lane(at.referendum)
	if err := lane.CheckBatch(t.Batch); err != nil {
		return lodging.Batch{}, err
	}
	return t.Batch, lane.CheckMixes(t)
}

// checkPool makes sure that a sealed log has every lodgement of which a voter was told, whether or not that
// voter stayed. Only a held one may be missing: if it is cancelled, or is listed by a lane that counts nothing.
func (s *Simulation) checkPool(at place, tally record.Tally, entries []record.Entry) {
	if tally.Tokens > 0 && tally.Lodgements() == 0 {
		s.violate(ErrBelowFloor, "%+v has had a run, and its pool has no floor", at)
	}
	for e, said := range s.promises.standings {
		if e.place != at || isMixed(s.promises.tokens[e]) {
			continue
		}
		excused := slices.ContainsFunc(entries, func(entry record.Entry) bool {
			listed := entry.Request != nil && entry.Request.Credential == said.Credential && entry.Held == record.MarksHeld(s.Manifest)
			return listed && tally.Tokens == 0 || s.cancels(entry, said.Credential)
		})
		if !said.Held() || !excused {
			s.violate(ErrBallotLost, "the lodgement of %+v", e)
		}
	}
}
