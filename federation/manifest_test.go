package federation_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// uneven has leaves at two depths, a child listed before its parent, and a
// referendum at every level.
func uneven() *federationtest.Federation {
	return federationtest.New(federationtest.Spec{
		Offices: []federationtest.Office{
			{ID: "A", Parent: "P", Voters: 3}, {ID: "TOP"}, {ID: "P", Parent: "TOP"},
			{ID: "B", Parent: "P", Voters: 5, Places: []federation.Place{{ID: "ISLE", Name: "The Isle", Voters: 2}}},
			{ID: "C", Parent: "TOP", Voters: 0},
		},
		Referenda: []federation.DraftReferendum{
			{ID: "park", District: "B"},
			{ID: "rail", Rule: federation.Rule{Blank: []int{2}, Quorum: federation.AtLeastPercent(50)}},
			{ID: "dam", District: "P", Language: "en", Question: "A dam is planned.\n\nBuild it?", Translations: []federation.Wording{
				{Language: "de-CH", Question: "Bauen?", Options: []string{"ja", "nein", "leer"}},
				{Language: "fr", Question: "Construire ?", Options: []string{"oui", "non", "blanc"}},
			}},
		},
	})
}

func TestManifestDerivesTheTree(t *testing.T) {
	f := uneven()
	m := f.Manifest
	var got []string
	for _, o := range m.Offices {
		got = append(got, fmt.Sprint(o.ID, " ", o.Parent, o.Children, o.Electorate, o.Referenda))
	}
	want := []string{"A 2 [] 3 [1 2]", "TOP -1 [2 4] 8 [1]", "P 1 [0 3] 8 [1 2]", "B 2 [] 5 [0 1 2]", "C 1 [] 0 [1]"}
	if !slices.Equal(got, want) || m.Top != 1 || !slices.Equal(m.Ancestors(0), []int{2, 1}) || !m.Covers(2, 3) || m.Covers(2, 4) {
		t.Errorf("got %q, want %q", got, want)
	}
	if rail := m.Referenda[1]; !rail.Closes.Equal(federationtest.Closes) || rail.Rule.Quorum.Of(100) != 50 || !rail.Rule.IsBlank(2) {
		t.Errorf("the referendum came back as %+v", rail)
	}
	if !bytes.Equal(m.Encode(), f.Frozen) || m.Hash != sha256.Sum256(f.Frozen) {
		t.Error("the manifest does not encode or hash as its file does")
	}
	if _, found := m.OfficeIndex("top"); found {
		t.Error("an id was found in another case")
	}
}

// If this fails, the format has changed: raise its version, and mend docs/manifest.md.
func TestManifestFormatIsStable(t *testing.T) {
	if m := uneven().Manifest; m.Version != 7 || m.Fingerprint() != "ff32 4b02 6970 dbe7 2278 ff16 1a3a 7680" {
		t.Errorf("got version %d and %s", m.Version, m.Fingerprint())
	}
}

func TestVersion6KeepsItsBytesAndTakesVoters(t *testing.T) {
	f := uneven()
	federationtest.MakeOlder(f.Manifest, 6)
	m, err := federation.ParseManifest(federationtest.SignAnew(f.Organiser, f.Manifest.Encode()))
	if err != nil {
		t.Fatal(err)
	}
	if m.Fingerprint() != "f231 3ed9 3bd6 61de 5dd2 7811 a729 05b2" || !m.TakesVoters() {
		t.Errorf("got %s, which takes voters: %t", m.Fingerprint(), m.TakesVoters())
	}
}

func TestVersion5KeepsItsBytesAndTakesVoters(t *testing.T) {
	f := uneven()
	federationtest.MakeOlder(f.Manifest, 5)
	m := must.Get(federation.ParseManifest(federationtest.SignAnew(f.Organiser, f.Manifest.Encode())))
	if m.Fingerprint() != "b8c6 89fc df1a 16b1 98d6 904a 48b3 702e" || !m.TakesVoters() {
		t.Errorf("the fingerprint is %s, and it takes voters: %v", m.Fingerprint(), m.TakesVoters())
	}
}

func TestWebAddressesComeBackAsFrozen(t *testing.T) {
	f := uneven()
	f.Draft.SecondPage, f.Draft.Offices[0].WaitingRoom = "https://check.example.org/2031", "http://[::1]:8080"
	m := must.Get(federation.ParseManifest(must.Get(f.Draft.Freeze(f.Organiser))))
	if m.SecondPage != f.Draft.SecondPage || m.Offices[0].WaitingRoom != f.Draft.Offices[0].WaitingRoom {
		t.Errorf("got %q and %q", m.SecondPage, m.Offices[0].WaitingRoom)
	}
}

func TestOldManifestsAreReadAndHaveNoOvertime(t *testing.T) {
	for version, overtime := range map[int]time.Duration{1: 0, 2: 0, 3: 10 * time.Minute, 4: 10 * time.Minute} {
		spec := federationtest.Flat(1)
		spec.Version = version
		f := federationtest.New(spec)
		if m := f.Manifest; m.Version != version || m.Mixing.Overtime != overtime || !bytes.Equal(m.Encode(), f.Frozen) {
			t.Errorf("version %d came back as %d, with %+v", version, m.Version, m.Mixing)
		}
	}
}

func TestVersion4KeepsItsBytesHoldersAndKeepersButTakesNoVoter(t *testing.T) {
	f := uneven()
	f.Manifest.Version = 4
	m := must.Get(federation.ParseManifest(federationtest.SignAnew(f.Organiser, f.Manifest.Encode())))
	if m.Fingerprint() != "4bfd 4642 0fa9 a5f2 f2e1 b7d0 4e07 0d7d" || m.TakesVoters() {
		t.Errorf("the fingerprint is %s, and it takes voters: %v", m.Fingerprint(), m.TakesVoters())
	}
	got := fmt.Sprint(m.Holders(3), m.KeeperOffices(3), m.KeptBy(federation.ReplicaID{Office: 2}))
	if want := "[4 0 1] [4 0 1 2] [1 0 4 3]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAManifestThatUsesAReservedListIsRefused(t *testing.T) {
	f, refused := federationtest.New(federationtest.Flat(1)), map[string]bool{}
	for i := range f.Frozen {
		changed := slices.Clone(f.Frozen)
		changed[i] ^= 1
		if _, err := federation.ParseManifest(federationtest.SignAnew(f.Organiser, changed)); err != nil {
			for _, list := range []string{"root keys of replicas"} {
				if strings.Contains(err.Error(), list+", which this release does not support") {
					refused[list] = true
				}
			}
		}
	}
	if len(refused) != 1 {
		t.Errorf("only these were refused by name: %v", refused)
	}
}

func TestAReaderGetsTheWordingInTheirLanguage(t *testing.T) {
	dam := uneven().Manifest.Referenda[2]
	for preferred, want := range map[string]string{"": "yes", "it": "yes", "DE-ch": "ja", "it de-AT": "ja", "en-GB de": "yes", "fr de": "oui"} {
		if got := dam.Wording(strings.Fields(preferred)...); got.Options[0] != want {
			t.Errorf("%q gave %+v", preferred, got)
		}
	}
	if got := dam.Wording().Paragraphs(); !slices.Equal(got, []string{"A dam is planned.", "Build it?"}) {
		t.Errorf("the paragraphs are %q", got)
	}
}

func TestAPlacesCodesLeadToTheOfficeThatCountsIt(t *testing.T) {
	f := uneven()
	office, err := f.Manifest.OfficeOf(must.Get(federation.NewCredential("Isle", rand.Reader)))
	if err != nil || office != f.Office("B") || f.Manifest.Offices[office].FullName() != "Office B + The Isle" {
		t.Errorf("got office %d, %v", office, err)
	}
	if _, found := f.Manifest.OfficeIndex("ISLE"); found {
		t.Error("a place passed for an office")
	}
}

func TestNoByteOfAManifestCanChange(t *testing.T) {
	frozen := federationtest.New(federationtest.Flat(1)).Frozen
	for i := range frozen {
		changed := slices.Clone(frozen)
		changed[i] ^= 1 << (i % 8)
		if _, err := federation.ParseManifest(changed); err == nil {
			t.Fatalf("byte %d was changed unnoticed", i)
		}
		if _, err := federation.ParseManifest(frozen[:i]); err == nil {
			t.Fatalf("the first %d bytes passed for a manifest", i)
		}
	}
}

func TestFreezeRefusesABrokenDraft(t *testing.T) {
	type draft = federation.Draft
	for want, spoil := range map[string]func(*draft){
		"hides too little":        func(d *draft) { d.Mixing.Floor = 19 },
		"from the floor":          func(d *draft) { d.Mixing.Batch = 29 },
		"from 1 ms":               func(d *draft) { d.Mixing.Patience = time.Microsecond },
		"not among the offices":   func(d *draft) { d.Offices[0].Parent = "Q" },
		"only one office":         func(d *draft) { d.Offices[0].Parent = "" },
		"no office is at the":     func(d *draft) { d.Offices[1].Parent = "P" },
		"in a circle":             func(d *draft) { d.Offices[2].Parent = "A" },
		"case and punctuation":    func(d *draft) { d.Offices[4].ID = "t-op" },
		"must start with":         func(d *draft) { d.Offices[4].ID = "../C" },
		"control character":       func(d *draft) { d.Offices[0].Name = "A\u202eB" },
		"of the second page":      func(d *draft) { d.SecondPage = "javascript:alert(1)" },
		"of the waiting room":     func(d *draft) { d.Offices[0].WaitingRoom = `https://a.example/"` },
		"3 or 5":                  func(d *draft) { d.Offices[0].Replicas = d.Offices[0].Replicas[:2] },
		"the same key":            func(d *draft) { d.Offices[0].Replicas[1].Key = d.Offices[3].Replicas[0].Key },
		"not a host and port":     func(d *draft) { d.Offices[0].Replicas[0].Address = "a/b:1" },
		"at least 2 officials":    func(d *draft) { d.Offices[1].Officials = d.Offices[1].Officials[:1] },
		"key of their own":        func(d *draft) { d.Offices[1].Officials[1] = d.Offices[1].Officials[0] },
		"roll of its own":         func(d *draft) { d.Offices[2].RollSize = 1 },
		"no exchange key":         func(d *draft) { d.Offices[0].Exchange = [32]byte{} },
		"from 100 to 200":         func(d *draft) { d.Mixing.Largest = 99 },
		"no gateway key":          func(d *draft) { d.Offices[0].Gateway = [32]byte{} },
		"over the limit":          func(d *draft) { d.Offices[0].RollSize = -1 },
		"from 1 to":               func(d *draft) { d.Referenda = nil },
		"its district":            func(d *draft) { d.Referenda[0].District = "" },
		"stands twice":            func(d *draft) { d.Referenda[0].Options = []string{"yes", "YES", "blank"} },
		"open before":             func(d *draft) { d.Referenda[0].Closes = d.Referenda[0].Opens },
		"the years":               func(d *draft) { d.Referenda[0].Opens = time.Time{} },
		"not a blank one":         func(d *draft) { d.Referenda[0].Rule.Proposal = 2 },
		"counts against":          func(d *draft) { d.Referenda[0].Rule.Blank = []int{1, 2} },
		"the majority must":       func(d *draft) { d.Referenda[0].Rule.Majority.Numerator = 2 },
		"the quorum is":           func(d *draft) { d.Referenda[1].Rule.Quorum.Numerator = 101 },
		"offices under it":        func(d *draft) { d.Referenda[0].Rule.AreaMajority = federation.MoreThanHalf },
		"the overtime":            func(d *draft) { d.Mixing.Overtime = -1 },
		"the place a must differ": func(d *draft) { d.Offices[3].Places[0].ID = "a" },
		"more voters than":        func(d *draft) { d.Offices[3].Places[0].Voters = 6 },
		"count other places":      func(d *draft) { d.Offices[2].Places = []federation.Place{{ID: "X", Name: "X"}} },
		"has a line break":        func(d *draft) { d.Referenda[2].Question = "a\n\n\nb" },
		"its own language":        func(d *draft) { d.Referenda[2].Language = "" },
		"twice in one language":   func(d *draft) { d.Referenda[2].Language = "FR" },
		"is not a tag":            func(d *draft) { d.Referenda[2].Translations[0].Language = "de_CH" },
		"the original has 3":      func(d *draft) { d.Referenda[2].Translations[0].Options = []string{"ja", "nein"} },
		"needs a second office": func(d *draft) {
			d.Offices, d.Referenda = d.Offices[3:4], d.Referenda[:1]
			d.Offices[0].Parent = ""
		},
		"more than 32 referenda": func(d *draft) {
			for i := range federation.MaxLanes {
				d.Referenda = append(d.Referenda, d.Referenda[0])
				d.Referenda[len(d.Referenda)-1].ID = fmt.Sprint("more", i)
			}
		},
	} {
		f := uneven()
		spoil(&f.Draft)
		if _, err := f.Draft.Freeze(f.Organiser); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestASignatureDoesNotExcuseABrokenRule(t *testing.T) {
	for want, spoil := range map[string]func(*federation.Manifest){
		"hides too little":        func(m *federation.Manifest) { m.Mixing.Floor = 2 },
		"of other offices":        func(m *federation.Manifest) { m.Offices[0].Relays[0].Office = 0 },
		"different":               func(m *federation.Manifest) { m.Offices[0].Relays[0] = m.Offices[0].Relays[1] },
		"needs 3 relays":          func(m *federation.Manifest) { m.Offices[0].Relays = m.Offices[0].Relays[:1] },
		"at least 3 other":        func(m *federation.Manifest) { m.Offices[0].Keepers = m.Offices[0].Keepers[:2] },
		"other offices, each":     func(m *federation.Manifest) { m.Offices[0].Keepers[0] = 0 },
		"parent must be among":    func(m *federation.Manifest) { m.Offices[0].Keepers = []int{1, 3, 4} },
		"holders must be 3":       func(m *federation.Manifest) { m.Offices[0].Holders = m.Offices[0].Holders[:1] },
		"3 of its keepers":        func(m *federation.Manifest) { m.Offices[0].Holders[0] = 4 },
		"root of each roll":       func(m *federation.Manifest) { m.Offices[3].JoinedRoots = nil },
		"time zone must":          func(m *federation.Manifest) { m.Zone.Name = "<b>" },
		"not that of its records": func(m *federation.Manifest) { m.Offices[3].Referenda = []int{0} },
		"is no office":            func(m *federation.Manifest) { m.Offices[0].Parent = 99 },
	} {
		f := uneven()
		spoil(f.Manifest)
		if _, err := federation.ParseManifest(federationtest.SignAnew(f.Organiser, f.Manifest.Encode())); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestRelaysAreSpreadOverOtherProvinces(t *testing.T) {
	f := federationtest.New(federationtest.Tree(1, 3, 4))
	capital := f.Office("O-0-0")
	f.Draft.Offices[capital].RollSize = 250_000
	m := freeze(t, f)
	for i, office := range m.Offices {
		hosts, numbers := map[int]bool{}, map[int]bool{}
		for _, relay := range office.Relays {
			if host := m.Offices[relay.Office]; !host.Municipal() || host.Parent == office.Parent {
				t.Errorf("%s has the relay %s", office.ID, m.ReplicaName(relay))
			}
			hosts[relay.Office], numbers[relay.Replica] = true, true
		}
		if want := map[bool]int{false: 3, true: 7}[i == capital]; office.Municipal() && (len(hosts) != want || len(numbers) != 3) {
			t.Errorf("%s has the relays %v, want all replica numbers in %d offices", office.ID, office.Relays, want)
		}
	}
}

func TestOneDeadReplicaInEachOfficeLeavesEveryOfficeARelay(t *testing.T) {
	for _, spec := range []federationtest.Spec{
		federationtest.Flat(1), federationtest.Flat(1, 2), federationtest.Flat(1, 2, 3), federationtest.Tree(1, 3, 2), federationtest.Tree(1, 3, 10),
	} {
		m := federationtest.New(spec).Manifest
		served := map[federation.ReplicaID]int{}
		for _, office := range m.Offices {
			hosts := map[int]bool{}
			for _, relay := range office.Relays {
				hosts[relay.Office] = true
				if served[relay]++; served[relay] > 3 {
					t.Errorf("%s relays for %d offices", m.ReplicaName(relay), served[relay])
				}
			}
			// At most one relay dies in each of the hosts.
			if office.Municipal() && len(office.Relays) <= len(hosts) {
				t.Errorf("of %d offices, %s could lose all of %v", len(m.Offices), office.ID, office.Relays)
			}
		}
	}
}

func TestALoneOfficeRelaysThroughItsParent(t *testing.T) {
	m := federationtest.New(federationtest.Flat(1)).Manifest
	if relays := m.Offices[0].Relays; len(relays) != 3 || relays[0].Office != m.Top {
		t.Errorf("got %v", relays)
	}
}

func freeze(t testing.TB, f *federationtest.Federation) *federation.Manifest {
	frozen, err := f.Draft.Freeze(f.Organiser)
	if err != nil {
		t.Fatal(err)
	}
	m, err := federation.ParseManifest(frozen)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// FuzzParseManifest signs its input, so that it reaches the rules behind the signature.
func FuzzParseManifest(f *testing.F) {
	seed := uneven()
	f.Add(seed.Frozen)
	f.Add(must.Get(tested(federationtest.Flat(2)).Draft.Freeze(seed.Organiser)))
	f.Add([]byte("referendum manifest\n\x02"))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = federationtest.SignAnew(seed.Organiser, data)
		if m, err := federation.ParseManifest(data); err == nil && !bytes.Equal(m.Encode(), data) {
			t.Error("a manifest has two encodings")
		}
	})
}

// fullSize has 1,953 offices on four levels.
func fullSize() *federationtest.Federation {
	spec := federationtest.Tree(1, 12, 12, 12)
	for i := range 68 {
		spec.Offices = append(spec.Offices, federationtest.Office{ID: fmt.Sprint("X", i), Parent: "O-00-00", Voters: 1})
	}
	return federationtest.New(spec)
}

func BenchmarkParseManifest(b *testing.B) {
	frozen := fullSize().Frozen
	before := liveHeap()
	var m *federation.Manifest
	for b.Loop() {
		var err error
		if m, err = federation.ParseManifest(frozen); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(liveHeap()-before), "kept-B")
	b.ReportMetric(float64(len(frozen)), "file-B")
	runtime.KeepAlive(m)
	runtime.KeepAlive(frozen)
}

func BenchmarkFreeze(b *testing.B) {
	f := fullSize()
	for b.Loop() {
		freeze(b, f)
	}
}

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
