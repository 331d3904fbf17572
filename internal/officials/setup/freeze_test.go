package setup

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io/fs"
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
	"referendum/internal/officials/residents"
	"referendum/sig"
)

const samplePlan = `version = 2
name = "Lanvale"

[mixing]
floor = 20

[small_rolls]
accept = ["M0", "M1"]

[[referendum]]
id = "rail"
question = "Shall the railway be built?"
district = "TOP"
options = ["spoilt", "no", "yes"]
blank = ["spoilt"]
opens = 2031-03-02T08:00:00+01:00
closes = "2031-03-02T19:00:00Z"
rule = "quorum"
quorum_percent = 40
`

// A ceremony is two towns and their parent, each with its own directory.
type ceremony struct {
	entries     string
	rolls       []*federation.Roll
	tree        string
	credentials [][]federation.Credential
	files       map[string]OfficeFiles
}

func newCeremony(t *testing.T) ceremony {
	c := ceremony{entries: t.TempDir(), files: map[string]OfficeFiles{}}
	f := federationtest.New(federationtest.Flat(19, 39))
	for i, roll := range f.Rolls[:2] {
		c.rolls = append(c.rolls, must.Get(federation.ParseRoll(labelled(fmt.Sprint("M", i), roll))))
	}
	c.credentials = f.Credentials
	for i, sent := range f.Draft.Offices {
		office := Office{ID: sent.ID, Name: sent.Name, Parent: sent.Parent, Roll: f.Rolls[i], Officials: sent.Officials}
		for _, replica := range sent.Replicas {
			office.Addresses = append(office.Addresses, replica.Address)
		}
		files := must.Get(CreateOffice(filepath.Join(t.TempDir(), "keys"), office))
		put(t, filepath.Join(c.entries, filepath.Base(files.Entry)), must.Get(os.ReadFile(files.Entry)))
		c.files[office.ID] = files
	}
	return c
}

func (c ceremony) freeze(t *testing.T, plan string) (*federation.Manifest, error) {
	dir := t.TempDir()
	papers := Papers{Plan: put(t, filepath.Join(dir, "plan"), []byte(plan)), Entries: c.entries}
	if c.tree != "" {
		papers.Tree = put(t, filepath.Join(dir, "tree"), []byte(c.tree))
	}
	for i, roll := range c.rolls {
		papers.Rolls = append(papers.Rolls, put(t, filepath.Join(dir, fmt.Sprint("roll-", i)), labelled(roll.Label().Office, roll)))
	}
	a, err := Freeze(papers, sig.NewKey([32]byte{1}))
	if err != nil {
		return nil, err
	}
	return a.Manifest, nil
}

// labelled returns a roll's file as an office hands it in.
func labelled(office string, roll *federation.Roll) []byte {
	file := federation.RollStart(federation.Label{Office: office, Classes: roll.Label().Classes}, roll.Divisions()...)
	for i := range roll.Len() {
		key := roll.Key(i)
		file = append(file, key[:]...)
	}
	return file
}

func listOf(t *testing.T, counts map[string]int) map[string]*residents.Rows {
	list := "id,name,office\n"
	for office, count := range counts {
		for i := range count {
			list += fmt.Sprintf("%s-%d,Anna Rossi,%[1]s\n", office, i)
		}
	}
	return must.Get(residents.Check(t.Context(), residents.List{Reader: strings.NewReader(list)})).Offices
}

func TestOfficesSendInOnlyPublicMaterial(t *testing.T) {
	c := newCeremony(t)
	m := must.Get(c.freeze(t, samplePlan))
	for id, files := range c.files {
		sent := must.Get(os.ReadFile(files.Entry))
		if _, err := CheckEntry(m, must.Get(ReadEntry(files.Entry))); err != nil {
			t.Error(err)
		}
		for i, file := range files.Secrets {
			wantPrivate(t, file)
			secrets := must.Get(ReadSecrets(file))
			if name := m.ReplicaName(must.Get(m.CheckSecrets(secrets))); name != fmt.Sprint(id, "/", i) {
				t.Errorf("%s belongs to %s", file, name)
			}
			for _, secret := range [][32]byte{secrets.Key.Seed(), secrets.Gateway} {
				if bytes.Contains(sent, base64.StdEncoding.AppendEncode(nil, secret[:])) {
					t.Errorf("the entry of %s holds a secret", id)
				}
			}
		}
	}
}

func TestAnOfficeNoticesAChangedEntry(t *testing.T) {
	c := newCeremony(t)
	sent := must.Get(ReadEntry(c.files["TOP"].Entry))
	forged := sent
	forged.Officials = append(slices.Clone(sent.Officials), sig.PublicKey{1})
	put(t, filepath.Join(c.entries, "TOP.json"), must.Get(encodeEntry(forged)))
	_, err := CheckEntry(must.Get(c.freeze(t, samplePlan)), sent)
	wantError(t, err, "do not use this manifest")
}

func TestThePlanBecomesTheManifest(t *testing.T) {
	c := newCeremony(t)
	m := must.Get(c.freeze(t, samplePlan))
	ref, opens := m.Referenda[0], time.Date(2031, 3, 2, 7, 0, 0, 0, time.UTC)
	rule := federation.Rule{Proposal: 2, Blank: []int{0}, Majority: federation.MoreThanHalf, Quorum: federation.AtLeastPercent(40)}
	if !ref.Opens.Equal(opens) || ref.Closes.Sub(opens) != 12*time.Hour || !reflect.DeepEqual(ref.Rule, rule) || m.Mixing.Floor != 20 || m.Mixing.Batch != 100 {
		t.Errorf("got %+v with %+v", ref, m.Mixing)
	}
	if fromWindows := must.Get(c.freeze(t, "\ufeff"+strings.ReplaceAll(samplePlan, "\n", "\r\n"))); fromWindows.Hash != m.Hash {
		t.Error("the same plan gave another manifest")
	}
	if CheckFingerprint(m, strings.ToUpper(strings.ReplaceAll(m.Fingerprint(), " ", ""))) != nil || CheckFingerprint(m, m.Fingerprint()[:4]) == nil {
		t.Error("a fingerprint must match in full, whatever its case and spaces")
	}
	warnings := strings.Join(Warnings(m, opens.AddDate(1, 0, 0), UsualOnlinePercent), "\n")
	for _, want := range []string{"M0 has 19 voters, but no batch", "M1 has 39 voters, and none is counted unless", "rail has closed"} {
		if !strings.Contains(warnings, want) {
			t.Errorf("no warning %q in:\n%s", want, warnings)
		}
	}
	if got := CompareRolls(m, listOf(t, map[string]int{"M0": 19, "M1": 38, "MI": 1})); len(got) != 2 || got[0][:3] != "M1 " || got[1][:3] != "MI " {
		t.Errorf("the rolls differ in %q", got)
	}
}

func TestFaultyPlansAreRefused(t *testing.T) {
	c := newCeremony(t)
	for _, edit := range []struct{ from, to, want string }{
		{"08:00:00+01:00", "08:00:00", "with its zone"},
		{"T08:00:00+01:00", "", "with its zone"},
		{"19:00:00Z", "19:00:00", "with its zone"},
		{"opens =", "# opens =", "opens is missing"},
		{"quorum_percent", "quorom", "quorom"},
		{`"Lanvale"`, "Lanvale", "line 2"},
		{"version = 2", "version = 5", "version = 4"},
		{"floor = 20", "floor = 40\nFloor = 20", "are one setting"},
		{"floor = 20", "floor = 19", "hides too little"},
		{"floor = 20", `patience = "10"`, "with its unit"},
		{"floor = 20", "patience = 10", "quotation marks"},
		{`"yes"]`, `"ja"]`, "name the one that must win"},
		{`["spoilt"]`, `["empty"]`, "not one of its options"},
		{`"quorum"`, `"most"`, "not one of majority"},
		{`"2031-03-02T19`, `"2076-03-02T19`, "45.0 years"},
		{`rule =`, "open_for_days = 30\nrule =", "open_for_days = 1"},
		{`rule =`, `majority = "2/3"` + "\nrule =", `not a share such as "at least 2/3"`},
		{`rule =`, `quorum = "at least 2/3"` + "\nrule =", "keep one"},
		{"= 40", "= 101", "possible to reach"},
		{`rule =`, "areas = { M0 = 1 }\nrule =", "areas count only under"},
		{`"quorum"`, `"double-majority"` + "\nareas = { M0 = 1 }", "M1 lies in none of the areas"},
		{`"quorum"`, `"double-majority"` + "\nareas = { M0 = 1, M1 = 0 }", "weight of the area M1"},
		{`"quorum"`, `"double-majority"` + "\nareas = { M0 = 1, M2 = 1 }", `"M2" are not among`},
		{`"quorum"`, `"double-majority"` + "\nareas = { TOP = 1 }", "does not lie beneath"},
		{"floor = 20", `overtime = "0s"`, "above zero"},
		{"floor = 20", "last_call = \"8s\"\novertime = \"1999ms\"", "no time for a run"},
		{"floor = 20", `last_call = "12h"`, "must open before last call"},
		{`blank = ["spoilt"]`, "", `unclear whether all of "spoilt", "no" count against "yes"`},
		{`"spoilt", "no"`, `"spoilt", "no", "NO"`, "both read"},
		{`"spoilt", "no"`, `"spoilt", "no", "n\u043e"`, "both read"},
		{`"spoilt", "no"`, `"spoilt", "no", "\uff4e\u200bo"`, "both read"},
		{`"spoilt", "no"`, `"spoilt", "no", "\u200b"`, "nothing that a voter could see"},
		{`"Lanvale"`, `"Lanvale”`, "line 2 has curly"},
		{`"Lanvale"`, "\"M\xfcnster\"", "line 2 is not UTF-8"},
		{`name = `, "name\u00a0= ", "U+00A0"},
		{`"M0", "M1"`, `"M0"`, "M1 has 39 voters"},
		{`"M0", "M1"`, `"M0", "M1", "M2"`, `"M2", but that is no office`},
	} {
		_, err := c.freeze(t, strings.Replace(samplePlan, edit.from, edit.to, 1))
		wantError(t, err, edit.want)
	}
}

func TestFaultyEntriesAreRefused(t *testing.T) {
	c := newCeremony(t)
	c.rolls = nil
	path := filepath.Join(c.entries, "M1.json")
	sound := string(must.Get(os.ReadFile(path)))
	for want, text := range map[string]string{
		"not an office's entry": string(must.Get(os.ReadFile(c.files["M1"].Secrets[0]))),
		"a file of its own":     sound + sound,
		"version 5":             strings.Replace(sound, `"version": 4`, `"version": 5`, 1),
		"the same address":      strings.Replace(sound, "office1.", "office0.", 1),
		"M0 has two entries":    strings.Replace(sound, `"M1"`, `"M0"`, 1),
	} {
		put(t, path, []byte(text))
		_, err := c.freeze(t, samplePlan)
		wantError(t, err, want)
	}
}

func TestAFaultyOfficeGetsNoKeys(t *testing.T) {
	roll, three := must.Get(federation.NewRoll(nil)), []string{"a:443", "b:443", "c:443"}
	for want, office := range map[string]Office{
		"never connect":        {ID: "A", Name: "A", Addresses: []string{"a:443", "b:6000", "c:443"}, Roll: roll},
		"needs a roll":         {ID: "A", Name: "A", Addresses: three},
		"sign in twos":         {ID: "A", Name: "A", Addresses: three, Roll: roll, Officials: []sig.PublicKey{{1}}},
		"at least 2 officials": {ID: "A", Name: "A", Addresses: three, Officials: []sig.PublicKey{{1}}},
		"3 or 5":               {ID: "A", Name: "A", Addresses: three[:2], Roll: roll},
		"must start with":      {ID: "../A", Name: "A", Addresses: three, Roll: roll},
	} {
		dir := t.TempDir()
		_, err := CreateOffice(filepath.Join(dir, "keys"), office)
		if wantError(t, err, want); len(must.Get(os.ReadDir(dir))) > 0 {
			t.Errorf("%s: files were left", want)
		}
	}
}

func TestAPersonsKeyIsPrivateAndKept(t *testing.T) {
	name := filepath.Join(t.TempDir(), "clerk")
	secretFile, publicFile, err := CreateKey(name)
	if err != nil {
		t.Fatal(err)
	}
	wantPrivate(t, secretFile)
	_, _, err = CreateKey(name)
	wantError(t, err, fs.ErrExist.Error())
	if key := must.Get(ReadKey(secretFile)); key.Public() != must.Get(ReadPublicKey(publicFile)) {
		t.Error("the two files are not one key")
	}
	_, err = ReadPublicKey(secretFile)
	wantError(t, err, "not a public key")
}

func FuzzParsePlan(f *testing.F) {
	seed := federationtest.New(federationtest.Flat(1, 1))
	for _, plan := range []string{samplePlan, translatedPlan, sharingPlan} {
		f.Add([]byte(plan))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		p, err := parsePlan(text)
		if err != nil {
			return
		}
		if _, err := p.freeze(seed.Draft.Offices, rollsInMemory(seed), seed.Organiser); strings.HasPrefix(fmt.Sprint(err), "reading the manifest") {
			t.Errorf("a frozen plan does not parse: %v", err)
		}
	})
}

func FuzzParseEntry(f *testing.F) {
	for _, office := range federationtest.New(federationtest.Flat(1)).Draft.Offices {
		f.Add(must.Get(encodeEntry(office)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if office, err := parseEntry(text); err == nil {
			encoded := must.Get(encodeEntry(office))
			if !bytes.Equal(must.Get(encodeEntry(must.Get(parseEntry(encoded)))), encoded) {
				t.Errorf("%s does not read back", encoded)
			}
		}
	})
}
