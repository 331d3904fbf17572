package federation_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func partOf(m *federation.Manifest, office int) []byte { return must.Get(m.Parts()).Encode(office) }

func TestAPartHasAllThatItsOfficesVotersMustTrust(t *testing.T) {
	for _, f := range []*federationtest.Federation{uneven(), federationtest.New(federationtest.Tree(1, 3, 4))} {
		whole := f.Manifest
		for index, office := range whole.Offices {
			part := must.Get(federation.ParsePart(partOf(whole, index), whole.Hash))
			m := part.Manifest
			if part.Office != index || m.Name != whole.Name || m.Mixing != whole.Mixing || m.Top != whole.Top {
				t.Errorf("the part of %s has the head %+v", office.ID, m)
			}
			checkOfficesOfPart(t, whole, part)
			for _, referendum := range office.Referenda {
				if !reflect.DeepEqual(m.Referenda[referendum], whole.Referenda[referendum]) {
					t.Errorf("the part of %s has %+v", office.ID, m.Referenda[referendum])
				}
			}
			for _, credential := range f.Credentials[index] {
				if found := must.Get(m.OfficeOf(credential)); found != index {
					t.Errorf("a code of %s leads to office %d", office.ID, found)
				}
			}
		}
	}
}

func checkOfficesOfPart(t *testing.T, whole *federation.Manifest, part *federation.Part) {
	m, index, office := part.Manifest, part.Office, whole.Offices[part.Office]
	trusted := slices.Concat([]int{index}, whole.Ancestors(index), whole.Holders(index))
	for _, relay := range office.Relays {
		trusted = append(trusted, relay.Office)
	}
	for _, other := range trusted {
		trusted = append(trusted, whole.Offices[other].Parent) // whose officials may amend it
	}
	for other := range whole.Offices {
		var want federation.Office
		if slices.Contains(trusted, other) {
			want = whole.Offices[other]
		}
		if !reflect.DeepEqual(m.Offices[other], want) {
			t.Errorf("the part of %s has %+v, want %+v", office.ID, m.Offices[other], want)
		}
	}
}

func TestNoByteOfAPartCanChange(t *testing.T) {
	m := uneven().Manifest
	part := partOf(m, 3)
	for i := range part {
		changed := slices.Clone(part)
		changed[i] ^= 1 << (i % 8)
		if _, err := federation.ParsePart(changed, m.Hash); err == nil {
			t.Fatalf("byte %d was changed unnoticed", i)
		}
		if _, err := federation.ParsePart(part[:i], m.Hash); err == nil {
			t.Fatalf("the first %d bytes passed for a part", i)
		}
	}
}

func TestTheOrganisersSignatureDoesNotPassOffAnotherManifestsPart(t *testing.T) {
	f := uneven()
	f.Draft.Referenda[0].Question = "Something else?"
	if _, err := federation.ParsePart(partOf(freeze(t, f), 3), f.Manifest.Hash); err == nil {
		t.Error("it was taken")
	}
}

func TestAPartOfAFullSizeManifestIsSmall(t *testing.T) {
	f := fullSize()
	parts := must.Get(f.Manifest.Parts())
	for office := range f.Manifest.Offices {
		if size := len(parts.Encode(office)); size > 10<<10 {
			t.Fatalf("the part of office %d has %d bytes, of a manifest of %d", office, size, len(f.Frozen))
		}
	}
}

func FuzzParsePart(f *testing.F) {
	m := uneven().Manifest
	f.Add(partOf(m, 3))
	f.Add(partOf(m, m.Top))
	f.Fuzz(func(t *testing.T, data []byte) {
		if part, err := federation.ParsePart(data, m.Hash); err == nil && !bytes.Equal(data, partOf(m, part.Office)) {
			t.Error("a part has two encodings")
		}
	})
}

func BenchmarkParsePart(b *testing.B) {
	f := fullSize()
	part := partOf(f.Manifest, f.Office("O-05-05-05"))
	for b.Loop() {
		must.Get(federation.ParsePart(part, f.Manifest.Hash))
	}
	b.ReportMetric(float64(len(part)), "file-B")
}
