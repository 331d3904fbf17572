package returns

import (
	"bytes"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/cosign"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

func registryOf(f *federationtest.Federation, id string) *Registry {
	return New(Config{Cosign: cosign.New(cosign.Config{Signer: f.Signer(f.Office(id), 0)})})
}

// deliveryOf is from an office whose book has some filings, whatever those are, and of which so many replicas have signed.
func deliveryOf(f *federationtest.Federation, id string, signers int, filings ...record.Filing) []byte {
	s := &shelf{Book: record.NewBook(f.Manifest, f.Manifest.Top, 0)}
	for _, filing := range filings {
		must.Do(s.Add(filing))
	}
	s.Office = f.Office(id)
	signed := f.Majority(s.Office, record.PurposePaper, s.TotalText())
	s.total = &record.PaperTotal{Size: s.Len(), Statement: federation.Statement{Office: s.Office, Body: signed.Body, Signatures: signed.Signatures[:signers]}}
	return encodeDelivery(s, 0, s.Len())
}

// A lying leader can put any of these in the log.
func TestOnlyASignedDeliveryChangesABook(t *testing.T) {
	f := federationtest.New(federationtest.Tree(50, 2, 2))
	filing := func(town string, yes uint64) record.Filing {
		return recordtest.Returned(f, recordtest.PaperCount(f, town, yes, 50-yes, 0))
	}
	own, refused, madeUp := filing("O-0-0", 30), filing("O-0-0", 20), filing("O-0-0", 10)
	madeUp.Text = madeUp.Text[:bytes.LastIndex(madeUp.Text, []byte("signature"))]
	r, sound := registryOf(f, "O-0"), deliveryOf(f, "O-0-0", 2, own)
	for lie, entry := range map[string][]byte{
		"one replica signed it":           deliveryOf(f, "O-0-0", 1, own),
		"one official signed it":          deliveryOf(f, "O-0-0", 2, madeUp),
		"its total has another return":    bytes.Replace(sound, own.Text, refused.Text, 1),
		"a neighbour's office vouches":    deliveryOf(f, "O-0-1", 2, own),
		"the office vouches for itself":   deliveryOf(f, "O-0", 2, own),
		"it is from another province":     deliveryOf(f, "O-1-0", 2, filing("O-1-0", 30)),
		"it is handed in at another desk": append(head(kindFiling), own.Text...),
	} {
		if r.Judge(replica.Entry{Data: entry}) != nil {
			t.Errorf("it counts although %s", lie)
		}
	}
	r.Apply(replica.Entry{}, r.Judge(replica.Entry{Data: sound}))
	if r.shelf(0).Len() != 1 || r.Judge(replica.Entry{Data: sound}) != nil {
		t.Error("a sound delivery does not count exactly once")
	}
}

func FuzzJudge(fuzz *testing.F) {
	f := federationtest.New(federationtest.Tree(50, 2, 2))
	filings := []record.Filing{
		recordtest.Returned(f, recordtest.PaperCount(f, "O-0-0", 30, 0, 0)), recordtest.Returned(f, recordtest.Uncounted(f, "O-0-1", 3, "")),
	}
	fuzz.Add(deliveryOf(f, "O-0", 2, filings...))
	fuzz.Fuzz(func(t *testing.T, entry []byte) {
		for _, text := range parseEffect(registryOf(f, "TOP").Judge(replica.Entry{Data: entry})) {
			if !slices.ContainsFunc(filings, func(f record.Filing) bool { return bytes.Equal(f.Text, text) }) {
				t.Errorf("it takes %q", text)
			}
		}
	})
}
