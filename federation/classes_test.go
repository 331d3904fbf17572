package federation_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

// someOf returns at least one of the numbers below n, and at most so many, in ascending order.
func someOf(random *rand.Rand, n, most int) []int {
	return slices.Sorted(slices.Values(random.Perm(n)[:1+random.IntN(most)]))
}

// mixedFederation has three towns, of which the first counts two places, and questions for some classes and places.
func mixedFederation(seed uint64) *federationtest.Federation {
	const places = 3
	random, spec := rand.New(rand.NewPCG(seed, 0)), federationtest.Flat(0, 0, 0)
	classes := random.IntN(5)
	for i := range classes {
		spec.Classes = append(spec.Classes, federation.Class{ID: fmt.Sprint("class", i), Name: "A class"})
	}
	spec.Seed, spec.Offices[0].Places = seed, []federation.Place{{ID: "ISLE", Name: "Isle"}, {ID: "ISLEX1", Name: "Lesser Isle"}}
	for office := range 3 {
		o := &spec.Offices[office]
		for place := range 1 + len(o.Places) {
			for _, class := range random.Perm(max(classes, 1)) {
				count := federation.Headcount{Voters: 1 + random.IntN(9), Reserve: random.IntN(3), Paper: random.IntN(2)}
				o.Cohorts = append(o.Cohorts, federation.Cohort{Place: place, Class: class, Headcount: count})
			}
		}
	}
	for i := range 4 {
		ref := federation.DraftReferendum{ID: fmt.Sprint("q", i)}
		if i%2 == 1 {
			ref.District, ref.Places = "M0", someOf(random, places, places-1)
		}
		if classes > 0 {
			ref.Classes = someOf(random, classes, classes)
		}
		spec.Referenda = append(spec.Referenda, ref)
	}
	for office := 1; office < 3 && classes == 0; office++ {
		spec.Offices[office].Cohorts, spec.Offices[office].Voters = nil, 5
	}
	return federationtest.New(spec)
}

// A device goes by the code, a replica by the index on the roll, and a seal by the manifest's counts.
func TestCodesRollsAndCountsAgreeOnWhoVotesOnWhat(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		f := mixedFederation(seed)
		m, totals := f.Manifest, make([]uint64, len(f.Manifest.Referenda))
		parts := must.Get(m.Parts())
		for _, office := range m.Offices[m.Top].Children {
			part := must.Get(federation.ParsePart(parts.Encode(office), m.Hash)).Manifest
			voters, paper := countByCodes(t, f, part, office)
			for lane, referendum := range m.Offices[office].Referenda {
				var inPlaces uint64
				for place := range m.Offices[office].Sharers() {
					inPlaces += m.PlaceElectorate(office, place, referendum)
				}
				got := [4]uint64{m.Electorate(office, referendum), part.Electorate(office, referendum), inPlaces, m.PaperAtStart(office, referendum)}
				if want := [4]uint64{voters[lane], voters[lane], voters[lane], paper[lane]}; got != want {
					t.Fatalf("seed %d, office %d, referendum %d: got %v, want %v", seed, office, referendum, got, want)
				}
				totals[referendum] += voters[lane]
			}
			if part.Electorate(m.Top, 0) != m.Electorate(m.Top, 0) {
				t.Fatalf("seed %d: a part has another electorate at the top", seed)
			}
		}
		for referendum, want := range totals {
			if got := m.Electorate(m.Referenda[referendum].District, referendum); got != want {
				t.Fatalf("seed %d: referendum %d has an electorate of %d, want %d", seed, referendum, got, want)
			}
		}
	}
}

func countByCodes(t *testing.T, f *federationtest.Federation, part *federation.Manifest, office int) (voters, paper [federation.MaxLanes]uint64) {
	roll := must.Get(federation.ParseRoll(f.Rolls[office].Encode()))
	must.Do(f.Manifest.CheckRoll(office, roll))
	for place, drawn := range f.Credentials[office] {
		typed := must.Get(federation.ParseCredential(strings.NewReplacer("1", "l", "0", "o").Replace(drawn.Code())))
		lanes := part.LanesOf(must.Get(part.OfficeOf(typed)), typed)
		if index, found := roll.Index(roll.Key(place)); typed != drawn || !found || index != place || lanes != f.Manifest.Offices[office].LanesAt(place) {
			t.Fatalf("%s at place %d has the lanes %b, and is found at %d", drawn.Code(), place, lanes, index)
		}
		for lane := range lanes.All() {
			if place < roll.Electorate() {
				voters[lane]++
			}
			if roll.OnPaper(place) {
				paper[lane]++
			}
		}
	}
	return voters, paper
}

func TestAPublishedRollDoesNotTellApartClassesWithTheSameQuestions(t *testing.T) {
	spec := federationtest.WithClasses(30, 3, 1)
	spec.Referenda = spec.Referenda[:1]
	spec.Referenda[0].Classes = []int{federationtest.Citizen, federationtest.Abroad, federationtest.Foreign}
	roll := federationtest.New(spec).Rolls[0]
	var keys []sig.PublicKey
	for i := range roll.Len() {
		keys = append(keys, roll.Key(i))
	}
	if plain := must.Get(federation.NewRoll(keys[:roll.Electorate()], keys[roll.Electorate():]...)); !bytes.Equal(roll.Encode(), plain.Encode()) {
		t.Error("it differs from a roll of the same keys without classes")
	}
}

func TestNoKeyStandsInTwoClasses(t *testing.T) {
	one, other := []sig.PublicKey{{1}, {1, 2}}, []sig.PublicKey{{1, 1}, {1, 2}}
	for _, second := range []federation.Division{{Electorate: other}, {Reserve: other}} {
		if _, err := federation.NewDividedRoll(federation.Label{}, federation.Division{Electorate: one}, second); err == nil {
			t.Errorf("a roll has %v too", second)
		}
	}
}

func TestNoSlipGivesACodeAnotherClass(t *testing.T) {
	c := must.Get(federation.NewClassCredential("M0", 2, strings.NewReader(strings.Repeat("referendum", 4))))
	if want := "M0-X2-J565-J5E4-NDJ5-65J5-E4ND-"; !strings.HasPrefix(c.Code(), want) {
		t.Fatalf("the code is %s", c.Code())
	}
	for _, slip := range []string{"", "X", "2", "X0", "X1", "X3", "XZ", "X22", "2X"} {
		if _, err := federation.ParseCredential(strings.Replace(c.Code(), "X2", slip, 1)); !errors.Is(err, federation.ErrMistyped) {
			t.Errorf("%q in place of X2: %v", slip, err)
		}
	}
	if _, err := federationtest.New(federationtest.Flat(1)).Manifest.OfficeOf(c); !errors.Is(err, federation.ErrForeignCredential) {
		t.Errorf("in a vote without classes: %v", err)
	}
}

func TestAManifestRefusesCountsAndQuestionsThatDoNotFit(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(*federation.Draft){
		"do not add up to its voters": func(d *federation.Draft) { d.Offices[0].Cohorts[1].Voters++ },
		"do not add up to its roll":   func(d *federation.Draft) { d.Offices[0].Cohorts[1].Reserve++ },
		"impossible count":            func(d *federation.Draft) { d.Offices[0].Cohorts[1].Paper = 9 },
		"twice":                       func(d *federation.Draft) { d.Offices[0].Cohorts[1].Class = 0 },
		"unknown place or class":      func(d *federation.Draft) { d.Offices[0].Cohorts[1].Class = 3 },
		"by place and class if":       func(d *federation.Draft) { d.Offices[1].Cohorts = nil },
		"some of the manifest's":      func(d *federation.Draft) { d.Referenda[0].Classes = nil },
		"classes, in order":           func(d *federation.Draft) { d.Referenda[0].Classes = []int{0, 3} },
		"only some of the places":     func(d *federation.Draft) { d.Referenda[1].Places = []int{0} },
		"nobody in its district":      func(d *federation.Draft) { d.Referenda[1].District, d.Referenda[1].Classes = "M1", []int{2} },
		"nobody in the area M1": func(d *federation.Draft) {
			ref := &d.Referenda[0]
			ref.Classes, ref.Rule.AreaMajority = []int{1}, federation.MoreThanHalf
			ref.Rule.Areas = []federation.Area{{Office: 0, Weight: 1}, {Office: 1, Weight: 1}}
		},
		"must differ by more":     func(d *federation.Draft) { d.Classes[1].ID = "CITIZEN" },
		"floor for paper":         func(d *federation.Draft) { d.PaperFloor = 1001 },
		"paper polls must not":    func(d *federation.Draft) { d.Referenda[0].PaperCloses = d.Referenda[0].Opens },
		"official number \"1 2\"": func(d *federation.Draft) { d.Offices[0].Number = "1 2" },
		"its level":               func(d *federation.Draft) { d.Referenda[0].Level = "galactic" },
	} {
		f := federationtest.New(federationtest.WithClasses(3, 2, 1, 1))
		change(&f.Draft)
		if _, err := f.Draft.Freeze(f.Organiser); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNoChangedByteOfAManifestWithClassesUpsetsItsReader(t *testing.T) {
	t.Parallel()
	f := mixedFederation(1)
	if len(f.Manifest.Classes) == 0 {
		t.Fatal("it has no classes")
	}
	for i := range f.Frozen {
		changed := slices.Clone(f.Frozen)
		changed[i] ^= 1 << (i % 5)
		if _, err := federation.ParseManifest(federationtest.SignAnew(f.Organiser, changed)); err == nil && i < len(changed)-len(sig.Signature{}) {
			t.Fatalf("byte %d is under no root", i)
		}
	}
}

func FuzzParseDividedRoll(f *testing.F) {
	roll := mixedFederation(1).Rolls[0]
	f.Add(roll.Encode())
	f.Add(append(federation.RollStart(federation.Label{Office: "A", Classes: []string{"B", "C"}}, federation.Headcount{}, federation.Headcount{Reserve: 1}), make([]byte, 32)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		roll, err := federation.ParseRoll(data)
		if err != nil {
			return
		}
		again := federation.RollStart(roll.Label(), roll.Divisions()...)
		for i := range roll.Len() {
			key := roll.Key(i)
			if index, found := roll.Index(key); !found || index != i {
				t.Fatalf("key %d is found at %d", i, index)
			}
			again = append(again, key[:]...)
		}
		if !bytes.Equal(again, data) {
			t.Error("a roll has two encodings")
		}
	})
}
