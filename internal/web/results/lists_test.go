package results_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// An aftermath is a federation after the close. Any office may be silent, unsealed or recorded as failed,
// and any seal may be late or on its way.
type aftermath struct {
	m      *federation.Manifest
	seals  []*record.SignedSeal // by office
	slots  []record.Filling     // by office, what its parent has of it
	silent []bool
}

func newAftermath(f *federationtest.Federation, random *rand.Rand) *aftermath {
	m := f.Manifest
	w := &aftermath{m, make([]*record.SignedSeal, len(m.Offices)), make([]record.Filling, len(m.Offices)), make([]bool, len(m.Offices))}
	var settle func(office int)
	settle = func(office int) {
		var slots []record.Filling
		for _, child := range m.Offices[office].Children {
			settle(child)
			slots = append(slots, w.slots[child])
		}
		switch {
		case random.IntN(10) == 0 || slices.ContainsFunc(slots, record.Filling.Empty):
		case slots == nil:
			w.seals[office] = recordtest.Sealed(f, 0, office, 30, 20, 0).Seal
		default:
			w.seals[office] = recordtest.Sign(f, must.Get(record.Combine(m, 0, office, slots)))
		}
		switch fate := random.IntN(10); {
		case office == m.Top || fate == 0:
		case fate < 4:
			w.slots[office] = recordtest.Failed(f, 0, office, "Flooded")
		default:
			w.slots[office].Seal = w.seals[office]
		}
		w.silent[office] = random.IntN(4) == 0
	}
	settle(m.Top)
	return w
}

func (w *aftermath) Manifest() *federation.Manifest { return w.m }

func (*aftermath) Status(context.Context, federation.ReplicaID) (api.Status, error) {
	return api.Status{}, api.ErrUnreachable
}

func (w *aftermath) Book(_ context.Context, office, referendum int, _ *record.Book) (*record.Book, error) {
	if w.silent[office] {
		return nil, api.ErrUnreachable
	}
	return record.NewBook(w.m, office, referendum), nil
}

func (w *aftermath) Seal(_ context.Context, office, _ int) (*record.SignedSeal, error) {
	switch {
	case w.silent[office]:
		return nil, api.ErrUnreachable
	case w.seals[office] == nil:
		return nil, api.ErrNotSealed
	}
	return w.seals[office], nil
}

func (w *aftermath) Fillings(_ context.Context, office, _ int) (fillings []record.Filling, _ error) {
	if w.silent[office] {
		return nil, api.ErrUnreachable
	}
	for _, child := range w.m.Offices[office].Children {
		fillings = append(fillings, w.slots[child])
	}
	return fillings, nil
}

func (*aftermath) Extensions(context.Context, *record.Seal) ([]record.Extension, error) {
	return nil, nil
}

func TestEveryListAgreesWithTheOfficesOwnResults(t *testing.T) {
	spec, closes := federationtest.Tree(100, 1, 2, 2), time.Now().Add(-time.Hour)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	f := federationtest.New(spec)
	for seed := range uint64(300) {
		w := newAftermath(f, rand.New(rand.NewPCG(seed, 0)))
		reader, own := results.NewReader(w), map[string]*results.Result{}
		for office, o := range w.m.Offices {
			own[o.ID] = must.Get(reader.Read(t.Context(), 0, office, results.Descendants))
		}
		for _, o := range w.m.Offices {
			r := own[o.ID]
			for _, row := range slices.Concat(r.Beneath, r.WaitsFor) {
				parent, _ := w.m.OfficeIndex(row.Parent)
				self := own[row.ID].Office
				fromASealAbove := w.silent[parent] && self.Count == nil && row.State != results.NotSealed && row.State != results.Unknown
				if row.State != self.State && !fromASealAbove {
					t.Fatalf("seed %d: %s is %s in its own result, and %s in that of %s", seed, row.ID, self.State, row.State, o.ID)
				}
			}
			for _, parent := range slices.Concat([]results.Area{r.Office}, r.Beneath) {
				if sum := ballotsUnder(r, parent.ID); parent.Count != nil && sum > parent.Count.Ballots {
					t.Fatalf("seed %d: in the result of %s, %s has %d ballots and its children %d", seed, o.ID, parent.ID, parent.Count.Ballots, sum)
				}
			}
		}
	}
}

func ballotsUnder(r *results.Result, parent string) (sum uint64) {
	for _, row := range r.Beneath {
		if row.Parent == parent && row.Count != nil {
			sum += row.Count.Ballots
		}
	}
	return sum
}

func TestASealThatHasNotReachedItsParentIsNotCalledMissing(t *testing.T) {
	n := closingIn(t, -time.Minute)
	province := n.Offices[n.Office("O-1")]
	province.Change(func() { clear(province.Referenda[0].Fillings) })
	wantWords(t, read(t, n, "TOP", results.Alone), "(O-1-0)  Counted, but its count has not reached the office above")
}

func (*aftermath) Notices(context.Context, int) map[int]results.Notices { return nil }
