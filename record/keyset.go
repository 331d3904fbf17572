package record

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// PurposeKeySet labels the signatures of replicas that have a key set in their log.
const PurposeKeySet sig.Purpose = "key set"

// MaxKeySetSize bounds an encoded key set, signatures and all.
const MaxKeySetSize = 256 << 10

// A KeySet is the keys to which one office's ballots are encrypted, one for each of
// its referenda. Each is the sum of the office's part and the holders'. A KeySet is
// verified, never changes, and is safe for concurrent use.
type KeySet struct {
	manifest *federation.Manifest
	signed   federation.Statement
	hash     merkle.Hash
	dealt    federation.Statement
	deal     *deal
	keys     []*elgamal.Key  // by lane
	lanes    []*lodging.Lane // none under a manifest without lodging
	testLane func() (*lodging.Lane, error)
}

// KeySetBody returns the body of the key set that adds an office's own parts to a deal.
func KeySetBody(m *federation.Manifest, office int, deal federation.Statement, secrets federation.Secrets) []byte {
	return appendSide(deal.Append([]byte{version}), m, office, elgamal.Office, secrets.Shared)
}

// ParseKeySet verifies the body of a key set: who dealt, and that each side knows the
// secrets of its parts. That does not make it the office's one set; see [OpenKeySet].
// The memo may be nil.
func ParseKeySet(m *federation.Manifest, office int, body []byte, memo *sig.Memo) (*KeySet, error) {
	type parsed struct {
		set *KeySet
		err error
	}
	result := sig.Remember(memo, sig.Hash(m.MemoScope(), "memo key set", wire.AppendU32(nil, office), body), func() parsed {
		set, err := parseKeySet(m, office, bytes.Clone(body), memo)
		if err != nil {
			err = fmt.Errorf("key set: %w", err)
		}
		return parsed{set, err}
	})
	if result.err != nil {
		return nil, result.err
	}
	return result.set.under(m), nil
}

// under returns the set for another copy of its manifest. Those who share a memo may each learn amendments by themselves.
func (k *KeySet) under(m *federation.Manifest) *KeySet {
	if k.manifest == m {
		return k
	}
	own := *k
	own.manifest = m
	return &own
}

func parseKeySet(m *federation.Manifest, office int, body []byte, memo *sig.Memo) (*KeySet, error) {
	if m.Version < federation.KeysVersion || !m.HasOffice(office) {
		return nil, malformed("office number %d has no keys under this manifest", office)
	}
	r := wire.NewReader(body)
	r.Version(version)
	dealt, own := federation.ReadStatement(r), readSide(r, m, office)
	if err := r.Done(); err != nil {
		return nil, err
	}
	d, err := openDeal(m, office, dealt, memo)
	if err != nil {
		return nil, err
	}
	k := &KeySet{manifest: m, signed: federation.Statement{Office: office, Body: body}, hash: sha256.Sum256(body), dealt: dealt, deal: d}
	for lane, referendum := range m.Offices[office].Questions() {
		key, err := elgamal.NewKey(elgamal.Scope(m.Hash, office, referendum), Choices(m, referendum), own.parts[lane], d.parts[lane])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", m.Referenda[referendum].ID, err)
		}
		k.keys = append(k.keys, key)
	}
	if m.HasPools() {
		if k.lanes, err = k.newLanes(own.lodgingKey); err != nil {
			return nil, err
		}
	}
	if _, found := m.Test(); found {
		if err := k.prepareTestLane(own.lodgingKey); err != nil {
			return nil, err
		}
	}
	return k, nil
}

func (k *KeySet) newLanes(own lodging.Key) (lanes []*lodging.Lane, _ error) {
	for _, referendum := range k.manifest.Offices[k.Office()].Questions() {
		keys := lodging.Keys{Set: k.hash, Ballots: k.Key(referendum), Office: own, Holders: k.deal.lodgingKey}
		lane, err := lodging.NewLane(k.manifest, k.Office(), referendum, keys)
		if err != nil {
			return nil, err
		}
		lanes = append(lanes, lane)
	}
	return lanes, nil
}

// OpenKeySet verifies all of what [KeySet.Encode] made. A majority signs a set only
// once it is in the log, so no single replica can serve a second one. The memo may be nil.
func OpenKeySet(m *federation.Manifest, office int, encoded []byte, memo *sig.Memo) (*KeySet, error) {
	s, err := parse("key set", encoded, federation.ReadStatement)
	if err != nil {
		return nil, err
	}
	return openKeySet(m, office, s, memo)
}

func openKeySet(m *federation.Manifest, office int, s federation.Statement, memo *sig.Memo) (*KeySet, error) {
	if s.Office != office || len(s.Body) > MaxKeySetSize {
		return nil, inconsistent("the key set is another office's, or too large")
	}
	if err := m.CheckMajority(PurposeKeySet, s, memo); err != nil {
		return nil, err
	}
	k, err := ParseKeySet(m, office, s.Body, memo)
	if err != nil {
		return nil, err
	}
	return k.Signed(s.Signatures), nil
}

// Signed returns the set with signatures that the caller has checked.
func (k *KeySet) Signed(signatures []federation.ReplicaSignature) *KeySet {
	signed := *k
	signed.signed.Signatures = signatures
	return &signed
}

// Body returns what the office's replicas sign.
func (k *KeySet) Body() []byte { return k.signed.Body }

// Encode returns the set with its signatures, as it is published.
func (k *KeySet) Encode() []byte { return k.signed.Append(nil) }

// Hash names the set in rosters and in the closing. It leaves out the office's signatures.
func (k *KeySet) Hash() merkle.Hash { return k.hash }

// Office returns the office whose ballots the keys are for.
func (k *KeySet) Office() int { return k.signed.Office }

// Deal returns the holders' side of the set, as its dealer signed it.
func (k *KeySet) Deal() federation.Statement { return k.dealt }

// Dealer returns the holder that dealt.
func (k *KeySet) Dealer() int { return k.deal.dealer }

// Key returns the key for one of the office's referenda.
func (k *KeySet) Key(referendum int) *elgamal.Key {
	if k.manifest.IsTest(referendum) {
		return k.Lane(referendum).Keys().Ballots
	}
	return k.keys[k.lane(referendum)]
}

func (k *KeySet) lane(referendum int) int {
	return slices.Index(k.manifest.Offices[k.Office()].Referenda, referendum)
}

// IsOwn reports whether the office's parts are those that its shared secret gives. Any
// others would leave the count to the one replica that knows their secrets.
func (k *KeySet) IsOwn(office federation.Secrets) bool {
	return bytes.Equal(k.Body(), KeySetBody(k.manifest, k.Office(), k.dealt, office))
}

// Lane returns what lodging in a referendum needs. It is nil if the office does not
// hold that referendum, and under a manifest without lodging.
func (k *KeySet) Lane(referendum int) *lodging.Lane {
	if k.manifest.IsTest(referendum) {
		return must.Get(k.testLane()).Under(k.manifest)
	}
	if lane := k.lane(referendum); lane >= 0 && k.lanes != nil {
		return k.lanes[lane].Under(k.manifest)
	}
	return nil
}

// OfficeLodgingSecret returns the secret that opens envelopes. Like the office's parts, it comes
// from the shared secret and the manifest, so it serves one vote, and a backup has it.
func (k *KeySet) OfficeLodgingSecret(office federation.Secrets) *lodging.Secret {
	return lodging.Derive(office.Shared, k.manifest, k.Office(), elgamal.Office)
}

// HoldersLodgingSecret returns the secret that opens deposits, or [ErrFalseDeal].
func (k *KeySet) HoldersLodgingSecret(holder int, secrets federation.Secrets) (*lodging.Secret, error) {
	return k.deal.lodgingSecret(k.manifest, k.deal.seed(k.manifest, holder, secrets))
}
