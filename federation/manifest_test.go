package federation_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

// uneven has leaves at two depths, a child listed before its parent, and a
// referendum at every level.
func uneven() *federationtest.Federation {
	return federationtest.New(federationtest.Spec{
		Offices: []federationtest.Office{
			{ID: "A", Parent: "P", Voters: 3}, {ID: "TOP"}, {ID: "P", Parent: "TOP"},
			{ID: "B", Parent: "P", Voters: 5}, {ID: "C", Parent: "TOP", Voters: 0},
		},
		Referenda: []federation.DraftReferendum{
			{ID: "park", District: "B"},
			{ID: "rail", Rule: federation.Rule{Kind: federation.Quorum, Blank: []int{2}, QuorumPercent: 50}},
			{ID: "dam", District: "P"},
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
	if rail := m.Referenda[1]; !rail.Closes.Equal(federationtest.Closes) || rail.Rule.QuorumPercent != 50 || !rail.Rule.IsBlank(2) {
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
	f := uneven()
	for version, want := range map[int]string{1: "244f 64fc cad8 1996 bc8b ca41 6ec5 0658", 2: "e805 4983 154f d7b6 0697 d32c 07a7 7dd0"} {
		f.Draft.Version = version
		if m := must.Get(federation.ParseManifest(must.Get(f.Draft.Freeze(f.Organiser)))); m.Version != version || m.Fingerprint() != want {
			t.Errorf("got version %d and %s, want %d and %s", m.Version, m.Fingerprint(), version, want)
		}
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
		"hides too little":      func(d *draft) { d.Mixing.Floor = 19 },
		"from the floor":        func(d *draft) { d.Mixing.Batch = 29 },
		"from 1 ms":             func(d *draft) { d.Mixing.Patience = time.Microsecond },
		"not among the offices": func(d *draft) { d.Offices[0].Parent = "Q" },
		"only one office":       func(d *draft) { d.Offices[0].Parent = "" },
		"no office is at the":   func(d *draft) { d.Offices[1].Parent = "P" },
		"in a circle":           func(d *draft) { d.Offices[2].Parent = "A" },
		"case and punctuation":  func(d *draft) { d.Offices[4].ID = "t-op" },
		"must start with":       func(d *draft) { d.Offices[4].ID = "../C" },
		"control character":     func(d *draft) { d.Offices[0].Name = "A\u202eB" },
		"3 or 5":                func(d *draft) { d.Offices[0].Replicas = d.Offices[0].Replicas[:2] },
		"the same key":          func(d *draft) { d.Offices[0].Replicas[1].Key = d.Offices[3].Replicas[0].Key },
		"not a host and port":   func(d *draft) { d.Offices[0].Replicas[0].Address = "a/b:1" },
		"at least 2 officials":  func(d *draft) { d.Offices[1].Officials = d.Offices[1].Officials[:1] },
		"key of their own":      func(d *draft) { d.Offices[1].Officials[1] = d.Offices[1].Officials[0] },
		"roll of its own":       func(d *draft) { d.Offices[2].RollSize = 1 },
		"no gateway key":        func(d *draft) { d.Offices[0].Gateway = [32]byte{} },
		"over the limit":        func(d *draft) { d.Offices[0].RollSize = -1 },
		"from 1 to":             func(d *draft) { d.Referenda = nil },
		"its district":          func(d *draft) { d.Referenda[0].District = "" },
		"stands twice":          func(d *draft) { d.Referenda[0].Options = []string{"yes", "YES", "blank"} },
		"open before":           func(d *draft) { d.Referenda[0].Closes = d.Referenda[0].Opens },
		"the years":             func(d *draft) { d.Referenda[0].Opens = time.Time{} },
		"not a blank one":       func(d *draft) { d.Referenda[0].Rule.Proposal = 2 },
		"counts against":        func(d *draft) { d.Referenda[0].Rule.Blank = []int{1, 2} },
		"is unknown":            func(d *draft) { d.Referenda[0].Rule.Kind = 3 },
		"the quorum is":         func(d *draft) { d.Referenda[1].Rule.QuorumPercent = 101 },
		"offices under it":      func(d *draft) { d.Referenda[0].Rule.Kind = federation.DoubleMajority },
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

// signAnew signs edited bytes as an organiser could who used another program.
func signAnew(organiser sig.PrivateKey, frozen []byte) []byte {
	unsigned := frozen[:max(len(frozen)-len(sig.Signature{}), 0)]
	signature := organiser.Sign(sig.Hash(sha256.Sum256(unsigned), "manifest"))
	return slices.Concat(unsigned, signature[:])
}

func TestASignatureDoesNotExcuseABrokenRule(t *testing.T) {
	for want, spoil := range map[string]func(*federation.Manifest){
		"hides too little": func(m *federation.Manifest) { m.Mixing.Floor = 2 },
		"of other offices": func(m *federation.Manifest) { m.Offices[0].Relays[0].Office = 0 },
		"different":        func(m *federation.Manifest) { m.Offices[0].Relays[0] = m.Offices[0].Relays[1] },
		"needs 3 relays":   func(m *federation.Manifest) { m.Offices[0].Relays = m.Offices[0].Relays[:1] },
		"is no office":     func(m *federation.Manifest) { m.Offices[0].Parent = 99 },
	} {
		f := uneven()
		spoil(f.Manifest)
		if _, err := federation.ParseManifest(signAnew(f.Organiser, f.Manifest.Encode())); err == nil || !strings.Contains(err.Error(), want) {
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
		hosts := map[int]bool{}
		for _, relay := range office.Relays {
			if host := m.Offices[relay.Office]; !host.Municipal() || host.Parent == office.Parent || hosts[relay.Office] {
				t.Errorf("%s has the relay %s", office.ID, m.ReplicaName(relay))
			}
			hosts[relay.Office] = true
		}
		if want := map[bool]int{false: 3, true: 7}[i == capital]; office.Municipal() && len(hosts) != want {
			t.Errorf("%s has %d relays, want %d", office.ID, len(hosts), want)
		}
	}
	order := m.RelayOrder(capital, [32]byte{31: 9})
	if relays := m.Offices[capital].Relays; !slices.Equal(order, slices.Concat(relays[2:], relays[:2])) {
		t.Errorf("the order %v is not %v from its third on", order, relays)
	}
}

func TestSmallOfficesShareRelaysButNeverManyAtOne(t *testing.T) {
	for _, c := range []struct{ perProvince, roll, most int }{{10, 1000, 6}, {4, 1000, 3}, {10, 24_000, 2}} {
		f := federationtest.New(federationtest.Tree(1, 3, c.perProvince))
		for i := range f.Draft.Offices {
			if office := &f.Draft.Offices[i]; office.RollSize > 0 {
				office.RollSize = c.roll
			}
		}
		served := map[federation.ReplicaID]int{}
		for _, office := range freeze(t, f).Offices {
			for _, relay := range office.Relays {
				served[relay]++
			}
		}
		// Without sharing, three relays an office fall on two replicas an office.
		if most := slices.Max(slices.Collect(maps.Values(served))); most != c.most {
			t.Errorf("%+v: a relay serves %d offices", c, most)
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
	f.Add([]byte("referendum manifest\n\x02"))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = signAnew(seed.Organiser, data)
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
