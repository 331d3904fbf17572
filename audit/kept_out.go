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

// absent reports whether a finished recount has a place on the roll as an eligible voter who is in none of the seal's counts.
func (c *recount) absent(place int) bool {
	return c.amendments.Entitled(place) && !c.served[place] && !c.listed[place] && c.seal.Uncounted == 0
}
