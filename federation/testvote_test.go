package federation_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

func tested(spec federationtest.Spec) *federationtest.Federation {
	spec.Test.Codes = 7
	return federationtest.New(spec)
}

func TestATestChangesNoRightAndNoElectorate(t *testing.T) {
	plain := federationtest.Flat(9, 0)
	plain.Offices[0].Reserve, plain.Offices[0].Paper = 3, 2
	for _, spec := range []federationtest.Spec{plain, federationtest.WithClasses(5, 4, 3, 2)} {
		without, f := federationtest.New(spec), tested(spec)
		m, roll := f.Manifest, must.Get(federation.ParseRoll(f.Rolls[0].Encode()))
		must.Do(m.CheckRoll(0, roll))
		test, _ := m.Test()
		part := must.Get(federation.ParsePart(must.Get(m.Parts()).Encode(0), m.Hash)).Manifest
		for place, drawn := range f.Credentials[0] {
			code, want := must.Get(federation.ParseCredential(strings.ToLower(drawn.Code()))), m.Offices[0].LanesOf(test)
			if place < without.Rolls[0].Len() {
				want = without.Manifest.Offices[0].LanesAt(place)
			}
			if index, _ := roll.Index(roll.Key(place)); index != place || m.Offices[0].LanesAt(place) != want || part.LanesOf(0, code) != want {
				t.Errorf("place %d is found at %d with the lanes %b, and its code has %b; want %b", place, index, m.Offices[0].LanesAt(place), part.LanesOf(0, code), want)
			}
		}
		for office, o := range without.Manifest.Offices {
			same := func(r int) bool { return m.Electorate(office, r) == without.Manifest.Electorate(office, r) }
			if got := slices.DeleteFunc(slices.Clone(m.Offices[office].Questions()), same); len(got) > 0 || m.Offices[office].Electorate != o.Electorate {
				t.Errorf("the test changes the electorate of %s", o.ID)
			}
		}
		if m.Electorate(m.Top, test) != 14 || m.PaperAtStart(0, test)+m.PlaceElectorate(0, 0, test) != 0 {
			t.Error("the test has residents among its voters")
		}
		if _, err := without.Manifest.OfficeOf(f.TestCodes(0)[0]); !errors.Is(err, federation.ErrNoTest) {
			t.Errorf("a vote without a test says of a test code: %v", err)
		}
	}
}

func TestAResidentsKeyCannotAlsoBeATestCode(t *testing.T) {
	for _, spec := range []federationtest.Spec{{Offices: []federationtest.Office{{ID: "M", Parent: "TOP", Voters: 3, Reserve: 2}, {ID: "TOP"}}}, federationtest.WithClasses(2, 2, 2)} {
		roll := federationtest.New(spec).Rolls[0]
		for place := range roll.Len() {
			if _, err := roll.WithTestCodes([]sig.PublicKey{{1}, roll.Key(place)}); err == nil {
				t.Errorf("key %d stands twice", place)
			}
		}
	}
}

func TestOnlyAVoteWithATestPutsTheCodesOnItsRoll(t *testing.T) {
	f, spec := tested(federationtest.Flat(4)), federationtest.New(federationtest.Flat(4))
	file := federation.RollStart(federation.Label{Office: "M0", TestCodes: federation.PublicKeys(f.TestCodes(0))}, federation.Headcount{Voters: 4})
	for place := range 4 {
		file = append(file, new(f.Rolls[0].Key(place))[:]...)
	}
	for _, vote := range []*federationtest.Federation{f, spec} {
		if joined := must.Get(vote.Manifest.JoinRolls(0, must.Get(federation.ParseRoll(file)))); !bytes.Equal(joined.Encode(), vote.Rolls[0].Encode()) {
			t.Errorf("the replicas get %d keys, want %d", joined.Len(), vote.Rolls[0].Len())
		}
	}
}

func TestAnOfficeMayBeCalledLikeATestCode(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, id := range []string{"TEST", "CONTEST", "MX1"} {
		for _, code := range []federation.Credential{must.Get(federation.NewCredential(id, random)), must.Get(federation.NewTestCredential(id, random))} {
			if read, err := federation.ParseCredential(code.Code()); err != nil || read != code {
				t.Errorf("%s is read as another code: %v", code.Code(), err)
			}
		}
	}
}

func TestATestHasOneForm(t *testing.T) {
	for want, change := range map[string]func(*federation.Draft){
		"usual form":           func(d *federation.Draft) { d.Referenda[1].Question = "Shall the railway be built?" },
		"only the times":       func(d *federation.Draft) { d.Referenda[1].PaperCloses = federationtest.Closes },
		"before federal opens": func(d *federation.Draft) { d.Referenda[1].Closes = federationtest.Opens.Add(-time.Minute) },
		"before it closes":     func(d *federation.Draft) { d.Referenda[1].Opens = federationtest.Opens },
		"its level":            func(d *federation.Draft) { slices.Reverse(d.Referenda) },
		"no question":          func(d *federation.Draft) { d.Referenda = d.Referenda[1:] },
		"has no test":          func(d *federation.Draft) { d.Referenda = d.Referenda[:1] },
		"no roll has":          func(d *federation.Draft) { d.Offices[0].TestCodes, d.Offices[0].JoinedRoots = 0, nil },
	} {
		f := tested(federationtest.Flat(4))
		change(&f.Draft)
		if _, err := f.Draft.Freeze(f.Organiser); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
