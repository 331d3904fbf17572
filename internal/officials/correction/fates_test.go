package correction

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/record"
	"referendum/sig"
)

var threeTowns = federationtest.New(federationtest.Flat(1, 1, 1))

// towns has the final orders of those that answer.
type towns map[int]*api.FinalOrders

func (towns) Manifest() *federation.Manifest { return threeTowns.Manifest }

func (t towns) FinalOrders(_ context.Context, office int) (*api.FinalOrders, error) {
	if t[office] == nil {
		return nil, api.ErrUnreachable
	}
	return t[office], nil
}

// The resident loses her first letter at each town, and moves on with the second.
func TestAMoversPaperBallotFollowsHerIntoACorrection(t *testing.T) {
	const letter, paper, elsewhere, out = residents.KeepsLetter, residents.OnPaper, residents.PaperElsewhere, residents.LeftOut
	key := func(town, nth int) sig.PublicKey { return sig.PublicKey{1, byte(town), byte(nth)} }
	journey := func(paperAt int) towns {
		all := towns{}
		for town := range 3 {
			f := &api.FinalOrders{Cancellations: []record.Cancellation{{Credential: key(town, 0), Cause: record.Lost, Replacement: key(town, 1)}}}
			if town == paperAt {
				f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: key(town, 1), Cause: record.Paper})
			}
			if town < 2 {
				f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: key(town, 1), Cause: record.Moved, To: town + 1})
			}
			if town > 0 {
				d := &record.Departure{From: town - 1, To: town, Credential: key(town-1, 1), Used: []int{0}}
				f.Admissions = []record.Admission{{Credential: key(town, 0), Departure: d}}
			}
			all[town] = f
		}
		return all
	}
	for paperAt, fates := range map[int][3]residents.Fate{-1: {out, out, letter}, 0: {paper, out, elsewhere}, 1: {out, paper, elsewhere}, 2: {out, out, paper}} {
		tracer := &tracer{journey(paperAt), map[int]*letters{}}
		for town, want := range fates {
			if got, err := tracer.fateOf(t.Context(), town, key(town, 0)); got != want || err != nil {
				t.Errorf("with paper at %d, her fate at %d is %v, %v; want %v", paperAt, town, got, err, want)
			}
		}
	}
	died := journey(0)
	died[2].Cancellations = append(died[2].Cancellations, record.Cancellation{Credential: key(2, 1), Cause: record.Died})
	first, earlier := &tracer{died, map[int]*letters{}}, residents.Earlier{Owed: map[residents.Person][]string{}, MovedTo: map[residents.Person][]string{}}
	fate, _ := first.fateOf(t.Context(), 0, key(0, 0))
	first.follow(t.Context(), 0, clerk.Row{Key: key(0, 0)}, fate, &earlier)
	row := clerk.Row{Key: paperKey, Owed: strings.Join(earlier.Owed[residents.Person{}], " ")}
	if fate != paper || row.Ballots().Ended != record.Died {
		t.Errorf("her last town has cancelled her. At the first, which has her ballot and could undo that, her fate is %v and her row says %q", fate, row.Owed)
	}
	if got := fmt.Sprint(earlier.MovedTo[residents.Person{}]); got != fmt.Sprint([]string{federation.FoldID("M1"), federation.FoldID("M2")}) {
		t.Errorf("a register may have her at %s", got)
	}
	if fate, _ := (&tracer{died, map[int]*letters{}}).fateOf(t.Context(), 2, key(2, 0)); fate != elsewhere {
		t.Errorf("her last town could admit her anew, since her fate there is %v", fate)
	}
	underWay := journey(0)
	underWay[2].Admissions = nil
	if fate, _ := (&tracer{underWay, map[int]*letters{}}).fateOf(t.Context(), 1, key(1, 0)); fate != elsewhere {
		t.Errorf("the town that she has left for no other could admit her anew, since her fate there is %v", fate)
	}
	silent := journey(0)
	delete(silent, 0)
	if fate, err := (&tracer{silent, map[int]*letters{}}).fateOf(t.Context(), 2, key(2, 0)); err == nil {
		t.Errorf("her first town is silent, and her fate is %v", fate)
	}
}

// She has paper for rail at A, moves, and has paper for road at B. Its own question is left.
func TestAMoverWithPaperInTwoTownsIsOnOneRollAndIsOwedTheRest(t *testing.T) {
	m := federationtest.New(federationtest.Spec{
		Offices:   []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 30}, {ID: "B", Parent: "TOP", Voters: 30}, {ID: "TOP"}},
		Referenda: []federation.DraftReferendum{{ID: "rail"}, {ID: "road"}, {ID: "dam"}, {ID: "pool", District: "B"}},
	}).Manifest
	old, spare := sig.PublicKey{1}, sig.PublicKey{2}
	paper := func(office int, key sig.PublicKey, id string) *api.FinalOrders {
		referendum, _ := m.ReferendumIndex(id)
		return &api.FinalOrders{
			Cancellations: []record.Cancellation{{Credential: key, Cause: record.Paper}},
			Paper:         map[sig.PublicKey]federation.Lanes{key: m.Offices[office].LanesOf(referendum)},
		}
	}
	a, b := paper(0, old, "rail"), paper(1, spare, "road")
	a.Cancellations = append(a.Cancellations, record.Cancellation{Credential: old, Cause: record.Moved, To: 1})
	b.Admissions = []record.Admission{{Credential: spare, Departure: &record.Departure{To: 1, Credential: old, Used: []int{0}}}}
	for want, answering := range map[string]towns{"[dam pool]": {0: a, 1: b}, "[]": {0: a}} {
		tracer := &tracer{under{answering, m}, map[int]*letters{}}
		had, doubt := tracer.ballots(t.Context(), clerk.Row{Key: old}, tracer.journey(t.Context(), 0, old))
		owed := clerk.Row{Key: paperKey, Owed: strings.Join(had.Words(), " ")}.OwedIDs(unchanged(m))
		if fmt.Sprint(owed) != want || (doubt != nil) != (answering[1] == nil) {
			t.Errorf("she is owed %v, want %s: %v", owed, want, doubt)
		}
		if fate, err := tracer.fateOf(t.Context(), 1, spare); answering[1] != nil && fate != residents.PaperElsewhere {
			t.Errorf("her fate at B is %v, %v", fate, err)
		}
	}
}

func TestAMoverWhoComesBackIsOwedNoSecondBallot(t *testing.T) {
	first, away, back := sig.PublicKey{1}, sig.PublicKey{2}, sig.PublicKey{3}
	arrival := func(key, formerly sig.PublicKey, from int) []record.Admission {
		return []record.Admission{{Credential: key, Departure: &record.Departure{From: from, To: 1 - from, Credential: formerly, Used: []int{0}}}}
	}
	tracer := &tracer{towns{
		0: {
			Cancellations: []record.Cancellation{{Credential: first, Cause: record.Paper}, {Credential: first, Cause: record.Moved, To: 1}},
			Admissions:    arrival(back, away, 1), Paper: map[sig.PublicKey]federation.Lanes{first: 1},
		},
		1: {Cancellations: []record.Cancellation{{Credential: away, Cause: record.Moved}}, Admissions: arrival(away, first, 0)},
	}, map[int]*letters{}}
	earlier := residents.Earlier{Fates: map[residents.Person]residents.Fate{{}: residents.OnPaper}, Owed: map[residents.Person][]string{}, MovedTo: map[residents.Person][]string{}}
	for _, key := range []sig.PublicKey{first, back} {
		tracer.follow(t.Context(), 0, clerk.Row{Key: key}, must.Get(tracer.fateOf(t.Context(), 0, key)), &earlier)
	}
	if row := (clerk.Row{Key: paperKey, Owed: strings.Join(earlier.Owed[residents.Person{}], " ")}); row.OwedIDs(unchanged(threeTowns.Manifest)) != nil {
		t.Errorf("her row says %q", row.Owed)
	}
}

// unchanged returns a correction that repeats each question under its own id.
func unchanged(m *federation.Manifest) *federation.Manifest {
	var ids []string
	for _, q := range m.Referenda {
		ids = append(ids, q.ID)
	}
	correction := m.Unamended()
	correction.Replaces, correction.Earlier = m.Hash, []federation.EarlierVote{repeating(m, ids...)}
	return correction
}

type under struct {
	towns
	manifest *federation.Manifest
}

func (u under) Manifest() *federation.Manifest { return u.manifest }

// patient waits for a silent town for as long as it may.
type patient struct{ towns }

func (p patient) FinalOrders(ctx context.Context, office int) (*api.FinalOrders, error) {
	if p.towns[office] == nil {
		<-ctx.Done()
	}
	return p.towns[office], ctx.Err()
}

func TestALostTownUsesUpNoOtherTownsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracer := &tracer{EachWithin(time.Minute, patient{towns{1: {}}}), map[int]*letters{}}
		if lost, sound := tracer.lettersOf(t.Context(), 0).err, tracer.lettersOf(t.Context(), 1).err; lost == nil || sound != nil {
			t.Errorf("the lost town gave %v, and the sound one %v", lost, sound)
		}
	})
}

func TestAMergerKeepsAMoverBetweenItsTowns(t *testing.T) {
	m, dirs, keys := *threeTowns.Manifest, []string{}, []sig.PublicKey{}
	m.Offices = slices.Clone(m.Offices)
	for town := range 2 { // the second row stands in for that of her admission
		dirs = append(dirs, filepath.Join(t.TempDir(), "voters"))
		must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader("id,name\n02,Ben\n"), Office: m.Offices[town].ID}, 0, dirs[town]))
		roll, rows, err := readVoters(dirs[town])
		must.Do(err)
		m.Offices[town].RollRoot, keys = roll.Root(), append(keys, rows[0].Key)
	}
	offices := under{towns{0: {Cancellations: []record.Cancellation{{Credential: keys[0], Cause: record.Moved, To: 1}}}, 1: {}}, &m}
	for rolls, want := range map[int]residents.Fate{1: residents.LeftOut, 2: residents.KeepsLetter} {
		if got := must.Get(Recall(t.Context(), offices, dirs[:rolls])).Fates[residents.Person{ID: "02", Name: "Ben"}]; got != want {
			t.Errorf("with %d rolls the fate is %v", rolls, got)
		}
	}
}

func TestACorrectionNeedsItsOwnSupplement(t *testing.T) {
	roll, spare := threeTowns.Rolls[0], threeTowns.Rolls[0].Key(0)
	for cause, taken := range map[record.Cause]bool{"": true, record.Died: false, record.Paper: false} {
		orders := &api.FinalOrders{Admissions: []record.Admission{{Credential: spare}}, Cancellations: []record.Cancellation{{Credential: spare, Cause: cause}}}
		tracer, own := &tracer{towns{0: orders}, map[int]*letters{}}, clerk.Row{Key: spare, Added: true}
		must.Do(tracer.checkSupplement(t.Context(), 0, roll, []clerk.Row{own}))
		if err := tracer.checkSupplement(t.Context(), 0, roll, nil); (err == nil) != taken {
			t.Errorf("without the row of one who was cancelled as %q: %v", cause, err)
		}
		if tracer.checkSupplement(t.Context(), 0, roll, []clerk.Row{own, {Key: sig.PublicKey{1}, Added: true}}) == nil {
			t.Error("the row of an earlier vote is taken")
		}
	}
}

// Her ballot stays in the box, so she must not pass for one who has no vote.
func TestACancelledPaperKeyStaysOnTheRoll(t *testing.T) {
	key := federation.NewPaperKey(rand.NewChaCha8([32]byte{}))
	for _, cause := range []record.Cause{record.Died, record.Other} {
		tracer := &tracer{towns{0: {Cancellations: []record.Cancellation{{Credential: key, Cause: cause}}}}, map[int]*letters{}}
		if got := must.Get(tracer.fateOf(t.Context(), 0, key)); got != residents.OnPaper {
			t.Errorf("after %q her fate is %v", cause, got)
		}
	}
}

// She has had paper for the second of two questions.
func TestAPaperVotersRowKeepsWhatBarsHer(t *testing.T) {
	vote := func(referenda ...federation.DraftReferendum) *federation.Manifest {
		spec := federationtest.Flat(30)
		spec.Referenda = referenda
		return federationtest.New(spec).Manifest
	}
	m := vote(federation.DraftReferendum{ID: "q1", Question: "A railway?"}, federation.DraftReferendum{ID: "q2", Question: "A road?"})
	corrected := func(row clerk.Row, causes ...record.Cause) clerk.Row {
		orders := new(api.FinalOrders)
		for _, cause := range causes {
			orders.Cancellations = append(orders.Cancellations, record.Cancellation{Credential: row.Key, Cause: cause})
			if cause == record.Paper {
				orders.Paper = map[sig.PublicKey]federation.Lanes{row.Key: m.Offices[0].LanesOf(1)}
			}
		}
		earlier := residents.Earlier{Owed: map[residents.Person][]string{}}
		(&tracer{under{towns{0: orders}, m}, map[int]*letters{}}).follow(t.Context(), 0, row, residents.OnPaper, &earlier)
		return clerk.Row{Key: federation.NewPaperKey(rand.NewChaCha8([32]byte{})), Owed: strings.Join(earlier.Owed[residents.Person{}], " ")}
	}
	row := corrected(corrected(clerk.Row{Key: sig.PublicKey{1}}, record.Paper, record.Other))
	if row.Ballots().Ended != record.Other || corrected(row, record.Other, "").Ballots().Ended != "" {
		t.Errorf("her cancellation does not last just until it is undone: %q", row.Owed)
	}
	wantOwed(t, row, correctionOf(repeating(m, "", "q1")), "[q2 q3]")
	wantOwed(t, row, unchanged(m), "[q1]")
}
