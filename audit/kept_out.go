package audit

import (
	"context"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// checkKeptOut counts the notices beside a municipal seal. No total rests on them and only one replica signs
// their list, so neither a missing list nor a false notice is a finding. A list that is not as it was signed is one.
func (w *walker) checkKeptOut(ctx context.Context, seal *record.Seal, roll *federation.Roll, absent func(place int) bool) {
	if !w.manifest.TakesVoters() {
		return
	}
	type list struct {
		valid   []record.KeptOut
		invalid int
	}
	at := place{seal.Office, seal.Referendum}
	fullest, err := readLatest(ctx, w, at, func(r api.Reader) (list, error) {
		notices, err := r.KeptOut(at.referendum)
		valid := record.ValidKeptOut(w.manifest, at.office, at.referendum, notices, func(credential sig.PublicKey) bool {
			place, onRoll := roll.Index(credential)
			return onRoll && absent(place)
		})
		return list{valid, len(notices) - len(valid)}, err
	}, func(l list) int { return len(l.valid) })
	if err != nil {
		if !api.Absent(err) {
			w.fail(at, err)
		}
		return
	}
	if fullest.invalid > 0 {
		w.note(at, "its list of voters who say that they were kept out has %d false notices, which are not counted", fullest.invalid)
	}
	w.update(func(r *Report) {
		if r.KeptOut == nil {
			r.KeptOut = map[int]map[int]uint64{}
		}
		if r.KeptOut[at.referendum] == nil {
			r.KeptOut[at.referendum] = map[int]uint64{}
		}
		r.KeptOut[at.referendum][at.office] = uint64(len(fullest.valid))
	})
	if w.options.KeptOut != nil {
		for _, notice := range fullest.valid {
			w.options.KeptOut(at.office, at.referendum, notice.Credential)
		}
	}
}

// Marked returns the municipal offices whose seals in a referendum say that any of their non-voters may have been kept out.
func (r *Report) Marked(referendum int) (towns []int) {
	for _, seal := range r.Seals {
		if seal.Referendum == referendum && len(seal.Slots) == 0 && seal.IsMarked() {
			towns = append(towns, seal.Office)
		}
	}
	return towns
}

// checkMarks takes the office's word that it has a mark, and holds the mark's number against the log.
func (c *recount) checkMarks() error {
	s := c.seal
	c.tally.Uncounted, c.tally.CutShort, c.tally.Weighed, c.tally.NonVoters = s.Uncounted, s.CutShort, s.Weighed, s.NonVoters
	absent := s.Absent(uint64(c.entitlements.Electorate()))
	withCancelled := s.Absent(s.Electorate + s.Roll.Added() - s.Paper) // as up to 0.9.0
	switch coversAll := s.Uncounted == absent || s.Uncounted == withCancelled; {
	case c.changes.Withdrawn != "" && !coversAll:
		return invalid("the vote was withdrawn, but the seal does not take all who have not voted as uncounted")
	case s.Uncounted > 0 && !coversAll, s.Weighed > 0 && s.NonVoters != absent:
		return invalid("the seal's mark is of %d non-voters, but the log leaves %d", s.Uncounted+s.NonVoters, absent)
	}
	return nil
}

// absent reports whether a finished recount has a place on the roll as an eligible voter who has neither a token nor a request in the log.
func (c *recount) absent(place int) bool {
	return c.entitlements.Entitled(place) && !c.served[place] && !c.listed[place]
}
