package federationtest

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

// Amendment returns a server's next amendment and its new key. The manifest has yet to learn it.
func (f *Federation) Amendment(id federation.ReplicaID, address string) (*federation.Amendment, sig.PrivateKey) {
	m := f.Manifest
	key := sig.NewKey(sig.Hash(m.Hash, "amended key", fmt.Append(nil, id, len(m.Keys(id)))))
	a := must.Get(federation.NewAmendment(m, &f.Secrets[id.Office][id.Replica].Key, &key, address, Opens))
	f.SignAmendment(a)
	return a, key
}

// SignAmendment adds the signatures of two officials.
func (f *Federation) SignAmendment(a *federation.Amendment) {
	for _, official := range f.Officials[f.Manifest.OrderSigners(a.Server.Office)][:federation.OfficialsQuorum] {
		must.Do(a.Sign(f.Manifest, &official))
	}
}

// SignCutoff returns the list of one cutoff, which the first replicas of an office have signed with these keys, or else with their first.
func (f *Federation) SignCutoff(office int, c *federation.Cutoff, keys ...sig.PrivateKey) []byte {
	signatures := f.Majority(office, federation.PurposeCutoff, c.Body()).Signatures
	for replica, key := range keys {
		signatures[replica].Signature = key.Sign(f.Manifest.StatementDigest(federation.PurposeCutoff, office, c.Body()))
	}
	return f.Manifest.EncodeAmendments(c.Listed(signatures))
}
