package recordtest

import (
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
)

// KeySet returns an office's signed key set, which its first holder has dealt.
func KeySet(f *federationtest.Federation, office int) *record.KeySet {
	return KeySetFrom(f, office, f.Manifest.Holders(office)[0])
}

// KeySetFrom is KeySet with a dealer of one's choice.
func KeySetFrom(f *federationtest.Federation, office, dealer int) *record.KeySet {
	deal := f.Majority(dealer, record.PurposeDeal, record.Deal(f.Manifest, office, dealer, f.Secrets[dealer][0]))
	signed := f.Majority(office, record.PurposeKeySet, record.KeySetBody(f.Manifest, office, deal, f.Secrets[office][0]))
	return must.Get(record.OpenKeySet(f.Manifest, office, signed.Append(nil), nil))
}

// Warrant has a majority sign a closing under the given keys, and every holder record it.
func Warrant(f *federationtest.Federation, keys *record.KeySet, closing record.Closing) *record.Warrant {
	closing.Office, closing.Keys = keys.Office(), keys.Hash()
	closing.Signatures = f.Majority(closing.Office, record.PurposeClosing, closing.Body()).Signatures
	hash := closing.Hash(f.Manifest)
	var records []federation.Statement
	for _, holder := range f.Manifest.Recorders(closing.Office) {
		records = append(records, f.Majority(holder, record.PurposeRecord, hash[:]))
	}
	return &record.Warrant{Keys: keys, Closing: &closing, Records: records}
}

// Opening decrypts a closing's sum under the keys that KeySet gives its office.
func Opening(f *federationtest.Federation, closing record.Closing) *record.Opening {
	w := Warrant(f, KeySet(f, closing.Office), closing)
	share := must.Get(w.Share(w.Keys.Dealer(), f.Secrets[w.Keys.Dealer()][0]))
	return must.Get(w.Open(share, f.Secrets[closing.Office][0]))
}
