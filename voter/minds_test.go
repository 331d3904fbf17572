package voter_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

var mindSeeds = flag.Uint64("minds", 2, "how many seeds TestKillsAndChangesOfMind tries")

// A fickle voter's visit is cut short again and again, and each next one has other choices.
type fickle struct {
	session simulation.Session
	steps   int // until this visit is cut
	cuts    int // that are still to come

	deposited []voter.Progress       // of the answer that is about to go
	sent      map[sig.PublicKey]int  // the choice of each ballot that has left, in the visit that sent it
	disowned  map[sig.PublicKey]bool // those that had left when the voter was told "not saved"
	lane      map[sig.PublicKey]int
}

// hears notes what the voter is told.
func (f *fickle) hears(results []voter.Result) {
	for token := range f.sent {
		i := slices.IndexFunc(results, func(r voter.Result) bool { return r.Referendum == f.lane[token] })
		f.disowned[token] = f.disowned[token] || i < 0 || results[i].State == voter.NotSaved
	}
}

// cut reports whether the visit ends before an effect, and notes the ballots that leave if not.
func (f *fickle) cut(t *testing.T, v *simulation.Voter, e voter.Effect) bool {
	if e.Action == voter.Report && (e.Progress.Stage == voter.Deposited || e.Progress.Stage == voter.Lodging) {
		f.deposited = append(f.deposited, *e.Progress)
	}
	if e.Action == voter.Report || e.Action == voter.SetTimer {
		return false
	}
	if f.steps--; f.steps == 0 && f.cuts > 0 {
		f.hears(f.session.Results())
		f.cuts--
		return true
	}
	if sends(e, protocol.KindAnswer) || sends(e, protocol.KindLodgements) {
		for _, p := range f.deposited {
			choice, chosen := v.Choices[p.Ballot.Referendum]
			if !chosen || choice != p.Choice {
				t.Errorf("voter %d chose %v, and sent %d in referendum %d", v.Number, v.Choices, p.Choice, p.Ballot.Referendum)
			}
			f.sent[p.Ballot.Token], f.lane[p.Ballot.Token] = choice, p.Ballot.Referendum
		}
		f.deposited = nil
	}
	return false
}

// TestKillsAndChangesOfMind cuts a visit short before each of its steps, and so also after each. That stands
// for a kill, an interrupt, or a save that fails with or without taking effect. Some runs are jammed.
func TestKillsAndChangesOfMind(t *testing.T) {
	for seed := range *mindSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			killAndChangeMinds(t, newTown(t), rand.New(rand.NewPCG(seed, 0)))
		})
		t.Run(fmt.Sprint("from an empty pool, seed ", seed), func(t *testing.T) {
			t.Parallel()
			killAndChangeMinds(t, newVillage(t), rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func killAndChangeMinds(t *testing.T, w *town, random *rand.Rand) {
	const steps = 14 // of a visit with one rerun
	victims := map[*simulation.Voter]*fickle{}
	choose := func() voter.Choices {
		choices := voter.Choices{rail: random.IntN(2), park: random.IntN(2)}
		delete(choices, random.IntN(4))
		return choices
	}
	wrap := w.WrapSession
	w.WrapSession = func(v *simulation.Voter, s simulation.Session) simulation.Session {
		if f := victims[v]; f != nil {
			f.session, f.deposited = s, nil
			f.hears(s.Results()) // as the page does before it starts
		}
		return wrap(v, s)
	}
	w.cut = func(v *simulation.Voter, e voter.Effect) bool {
		f := victims[v]
		if f == nil || !f.cut(t, v, e) {
			return false
		}
		f.steps, v.Choices, v.Returns = 1+random.IntN(steps), choose(), time.Duration(random.IntN(3000))*time.Millisecond
		v.Lodge = random.IntN(2) == 0
		return true
	}
	var all []*simulation.Voter
	for step := range 2 * steps {
		v := w.add(func(p *simulation.Plan) { p.Choices, p.Silent = choose(), random.IntN(2) == 0 })
		victims[v] = &fickle{
			steps: 1 + step%steps, cuts: 1 + random.IntN(3),
			sent: map[sig.PublicKey]int{}, disowned: map[sig.PublicKey]bool{}, lane: map[sig.PublicKey]int{},
		}
		if all = append(all, v); len(all)%7 == 0 {
			if random.IntN(2) == 0 {
				w.add(func(p *simulation.Plan) { p.Offence = shuffle.WrongVector })
			}
			w.serve(all...)
		}
	}
	checkAfterClose(t, w, victims)
}

// checkAfterClose has each victim come once more, with no choice.
func checkAfterClose(t *testing.T, w *town, victims map[*simulation.Voter]*fickle) {
	w.Run(closes + 2*time.Minute - w.Now())
	counts := [2][2]uint64{}
	for _, v := range slices.Clone(w.Voters) {
		results, f := v.Results, victims[v]
		if f != nil {
			f.hears(results)
			back := w.again(v, nil)
			w.RunUntil(time.Minute, func() bool { return back.Done })
			results = back.Results
		}
		for _, r := range results {
			if r.State == voter.NotKnown {
				t.Errorf("after the close voter %d is told %v", v.Number, r.Err)
			}
			if r.State != voter.Saved {
				continue
			}
			token, choice := r.Receipt.Cast.Token, must.Get(r.Receipt.Choice(w.Manifest))
			if r.Receipt.Lodged != nil {
				token = r.Receipt.Lodged.Secret.Token()
			}
			if counts[r.Referendum][choice]++; f != nil && (f.disowned[token] || f.sent[token] != choice || r.Choice != choice) {
				t.Errorf("voter %d has a ballot of %d that counts; it sent %v, and disowned it: %t", v.Number, choice, slices.Collect(maps.Values(f.sent)), f.disowned[token])
			}
		}
	}
	for referendum, receipts := range counts {
		if w.Seal(home, referendum).Joint() == 0 {
			t.Errorf("referendum %d has had no run", referendum)
		}
		if sealed := w.Seal(home, referendum).Counts[:2]; !slices.Equal(sealed, receipts[:]) {
			t.Errorf("referendum %d counts %v, and its voters have the receipts of %v", referendum, sealed, receipts)
		}
	}
	if err := w.Err(); err != nil {
		t.Error(err)
	}
}
