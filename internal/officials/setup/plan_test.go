package setup

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

const translatedPlan = samplePlan + `language = "en"

[referendum.translation.de_ch]
question = """
  Eine Bahn ist
  geplant.

  Soll sie gebaut werden?
"""
options = { yes = "ja", no = "nein", spoilt = "leer" }
`

var sharingPlan = strings.Replace(samplePlan, `accept = ["M0", "M1"]`, "count_with.M0 = \"M1\"\naccept = [\"M1\"]", 1)

func TestEveryVersionOfAPlanGivesTheNewestManifest(t *testing.T) {
	c := newCeremony(t)
	for _, version := range []string{"1", "2", "3"} {
		m := must.Get(c.freeze(t, strings.Replace(samplePlan, "version = 2", "version = "+version, 1)))
		if m.Version != federation.Version || m.Mixing.Overtime != 10*time.Minute || !m.HasPools() {
			t.Errorf("version %s gave a manifest of version %d with %+v", version, m.Version, m.Mixing)
		}
	}
}

func TestAnAccentGivesOneManifestHoweverItIsStored(t *testing.T) {
	c := newCeremony(t)
	hash := func(name string) [32]byte {
		return must.Get(c.freeze(t, strings.Replace(samplePlan, "Lanvale", name, 1))).Hash
	}
	if hash("Gen\u00e8ve") != hash("Gene\u0300ve") {
		t.Error("the manifests differ")
	}
}

func TestATranslationKeepsTheOrderOfTheOptions(t *testing.T) {
	c := newCeremony(t)
	want := federation.Wording{Language: "de-CH", Question: "Eine Bahn ist geplant.\n\nSoll sie gebaut werden?", Options: []string{"leer", "nein", "ja"}}
	for _, plan := range []string{translatedPlan, strings.ReplaceAll(translatedPlan, "\n", "\r\n")} {
		if got := must.Get(c.freeze(t, plan)).Referenda[0].Wording("de"); !reflect.DeepEqual(got, want) {
			t.Errorf("got %q", got)
		}
	}
	for _, edit := range []struct{ from, to, want string }{
		{`, spoilt = "leer"`, "", `no label for "spoilt"`},
		{`spoilt = "leer"`, `blank = "leer"`, "not one of its options"},
		{`"nein"`, `"JA"`, "both read"},
		{"de_ch", "german", "not a tag"},
		{`language = "en"`, "", "its own language"},
	} {
		_, err := c.freeze(t, strings.Replace(translatedPlan, edit.from, edit.to, 1))
		wantError(t, err, edit.want)
	}
}

func TestOneVoterNeverSeesTwoQuestionsThatReadTheSame(t *testing.T) {
	c := newCeremony(t)
	_, rail, _ := strings.Cut(samplePlan, "[[referendum]]")
	again := strings.NewReplacer(`"rail"`, `"again"`, `"TOP"`, `"M1"`, "the railway", `the\u00a0r\u0430ilway`).Replace("[[referendum]]" + rail)
	_, err := c.freeze(t, samplePlan+again)
	wantError(t, err, "again and rail read the same")
	for name, plan := range map[string]string{
		"in two towns": strings.Replace(samplePlan, `"TOP"`, `"M0"`, 1) + again,
		"on two days":  samplePlan + strings.ReplaceAll(again, "03-02", "03-09"),
	} {
		if _, err := c.freeze(t, plan); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAVillageIsCountedWithItsNeighbour(t *testing.T) {
	c := newCeremony(t)
	m := must.Get(c.freeze(t, sharingPlan))
	host := must.Get(FindOffice(m, "M1"))
	if o := m.Offices[host]; len(m.Offices) != 2 || o.Electorate != 58 || o.FullName() != "Office M1 + Office M0" {
		t.Fatalf("got %+v", m.Offices)
	}
	joined := must.Get(m.JoinRolls(host, c.rolls...))
	contents := Contents{Manifest: m, Secrets: must.Get(ReadSecrets(c.files["M1"].Secrets[0])), Roll: joined}
	d := must.Get(Open(must.Get(Write(t.TempDir(), contents)).Path))
	for _, credential := range slices.Concat(c.credentials...) {
		key := credential.Key()
		if _, found := d.Roll.Index(key.Public()); !found || must.Get(m.OfficeOf(credential)) != host {
			t.Fatalf("%s cannot vote", credential.Code())
		}
	}
	contents.Roll = c.rolls[1]
	_, err := Write(t.TempDir(), contents)
	wantError(t, err, "give --roll for each")
	_, err = FindOffice(m, "M0")
	wantError(t, err, "shares the ballot box of the office M1")
	if differences := CompareRolls(m, listOf(t, map[string]int{"M0": 19, "M1": 39})); len(differences) > 0 {
		t.Error(differences)
	}
}

func TestEachWhoSharesABoxCanCheckItsOwnPart(t *testing.T) {
	c := newCeremony(t)
	m := must.Get(c.freeze(t, sharingPlan))
	other := must.Get(federation.NewRoll([]sig.PublicKey{{1}}))
	for i, id := range []string{"M0", "M1"} {
		sent := must.Get(ReadEntry(c.files[id].Entry))
		if office, err := CheckEntry(m, sent, c.rolls...); err != nil || m.Offices[office].ID != "M1" {
			t.Errorf("%s: office %d, %v", id, office, err)
		}
		_, err := CheckEntry(m, sent, must.Get(m.JoinRolls(0, c.rolls...)))
		wantError(t, err, "its roll is needed")
		_, err = CheckEntry(m, sent, c.rolls[i], other)
		wantError(t, err, "not the roll that the manifest holds")
		sent.Name = "Another"
		_, err = CheckEntry(m, sent, c.rolls...)
		wantError(t, err, "do not use this manifest")
	}
}

func TestSharingABoxNeverChangesWhoDecides(t *testing.T) {
	c := newCeremony(t)
	for _, edit := range []struct{ from, to, want string }{
		{"\"quorum\"\nquorum_percent = 40", `"double-majority"`, "a result from each"},
		{`M0 = "M1"`, `M0 = "TOP"`, "both must have a roll"},
		{`M0 = "M1"`, `M0 = "M0"`, "itself counted with"},
		{`M0 = "M1"`, `M0 = ""`, "must have sent an entry"},
		{`accept = ["M1"]`, "", "M1 has 58 voters"},
	} {
		_, err := c.freeze(t, strings.Replace(sharingPlan, edit.from, edit.to, 1))
		wantError(t, err, edit.want)
	}
	f := federationtest.New(federationtest.Tree(1, 2, 1))
	p := must.Get(parsePlan([]byte(strings.Replace(sharingPlan, `M0 = "M1"`, `O-0-0 = "O-1-0"`, 1))))
	_, err := p.freeze(f.Draft.Offices, nil, f.Organiser)
	wantError(t, err, "under the same office")
}

func TestAVillageWithoutReplicasMustShareABox(t *testing.T) {
	c := newCeremony(t)
	files := must.Get(CreateOffice(filepath.Join(t.TempDir(), "keys"), Office{ID: "M0", Name: "Hamlet", Parent: "TOP", Roll: c.rolls[0]}))
	put(t, filepath.Join(c.entries, "M0.json"), must.Get(os.ReadFile(files.Entry)))
	must.Get(CheckEntry(must.Get(c.freeze(t, sharingPlan)), must.Get(ReadEntry(files.Entry)), c.rolls...))
	_, err := c.freeze(t, samplePlan)
	wantError(t, err, "M0 has no replicas")
	c.rolls = c.rolls[1:]
	_, err = c.freeze(t, sharingPlan)
	wantError(t, err, "M0 shares a ballot box, so its roll is needed")
}

// The plans in testdata have the mistakes that are easiest to make.
func TestPlansAsPeopleWriteThem(t *testing.T) {
	f := federationtest.New(federationtest.Spec{Offices: []federationtest.Office{{ID: "LV"}, {ID: "NORTH", Parent: "LV", Voters: 150}}})
	freeze := func(file string, blank ...string) (*federation.Manifest, error) {
		p, err := ParseFile(filepath.Join("testdata", file), maxSmallFile, parsePlan)
		if err != nil {
			return nil, err
		}
		if blank != nil {
			p.Referenda[0].Blank = blank
		}
		return p.freeze(f.Draft.Offices, nil, f.Organiser)
	}
	for file, want := range map[string]string{
		"plan-abstain.toml":      `blank = ["abstain"]`,
		"plan-leer.toml":         `blank = ["leer"]`,
		"plan-utf16.toml":        `blank = ["leer"]`,
		"plan-lookalikes.toml":   `two options both read "sì"`,
		"plan-curly-quotes.toml": "line 2 has curly quotation marks",
	} {
		_, err := freeze(file)
		wantError(t, err, want)
	}
	if m := must.Get(freeze("plan-abstain.toml", "abstain")); !m.Referenda[0].Rule.IsBlank(2) {
		t.Errorf("got %+v", m.Referenda[0].Rule)
	}
	if must.Get(freeze("plan-utf16.toml", "leer")).Hash != must.Get(freeze("plan-leer.toml", "leer")).Hash {
		t.Error("the plan in UTF-16 gave another manifest")
	}
}

func TestAPlanCanAskForEveryConditionAtOnce(t *testing.T) {
	plan := strings.NewReplacer(`"quorum"`, `"double-majority"`, `"2031-03-02T19`, `"2031-05-02T19`).Replace(samplePlan) + `open_for_days = 62
majority = "At least 2/3"
areas = { M0 = 2, M1 = 1 }
area_majority = "more than 33,5 %"
`
	const want = "at least 2/3 of the ballots for and against, and a turnout of at least 40% of the electorate, " +
		"and a majority in areas that have more than 33.5% of the weight of all 2"
	if rule := must.Get(newCeremony(t).freeze(t, plan)).Referenda[0].Rule; rule.String() != want || rule.Weight() != 3 {
		t.Errorf("got %v", rule)
	}
}
