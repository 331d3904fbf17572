package federation

import (
	"errors"
	"fmt"
	"slices"

	"referendum/sig"
)

const (
	secretsHeader = "referendum secrets\n"
	hiddenSecrets = "(secrets)"
)

// ErrDestroyed means that only a replica's signing key is left of its secrets.
var ErrDestroyed = errors.New("the secrets of this vote have been destroyed, so only its archive can be served")

// Secrets are all that one replica must keep to itself. The key only signs.
// The others open ballots and the keepers' copies, so they serve one vote and are destroyed after it.
type Secrets struct {
	Key     sig.PrivateKey
	Gateway [32]byte // X25519 secret of the office's gateway; unused above the municipal level
	// Shared is the same at all the office's replicas. Its exchange key, its part of
	// its own keys and all that it deals come from it. It is zero in a file of version 1.
	Shared [32]byte
}

// Exchange returns the pair whose public key is the office's [Office.Exchange].
func (s Secrets) Exchange() sig.Exchange { return sig.NewExchange(sig.Hash(s.Shared, "exchange key")) }

// Format hides the secrets from every verb of package fmt.
func (Secrets) Format(f fmt.State, _ rune) { fmt.Fprint(f, hiddenSecrets) }

// MarshalText hides the secrets from JSON, and so from structured logs.
func (Secrets) MarshalText() ([]byte, error) { return []byte(hiddenSecrets), nil }

// Encode returns the secrets as they are stored.
func (s Secrets) Encode() []byte {
	seed := s.Key.Seed()
	if s.Shared == [32]byte{} {
		return slices.Concat(header(secretsHeader, 1), seed[:], s.Gateway[:])
	}
	return slices.Concat(header(secretsHeader, secretsVersion), seed[:], s.Gateway[:], s.Shared[:])
}

// ParseSecrets reads what [Secrets.Encode] wrote.
func ParseSecrets(data []byte) (Secrets, error) {
	var seed, gateway, shared [32]byte
	r, version := readHeader(data, secretsHeader, secretsVersion)
	r.Fill(seed[:])
	r.Fill(gateway[:])
	if version > 1 {
		if r.Fill(shared[:]); shared == [32]byte{} {
			r.Fail("the shared secret is zero")
		}
	}
	if err := r.Done(); err != nil {
		return Secrets{}, fmt.Errorf("reading a replica's secrets: %w", err)
	}
	return Secrets{Key: sig.NewKey(seed), Gateway: gateway, Shared: shared}, nil
}

// CheckSecrets returns the replica that owns the secrets, or an error if they
// were made for another manifest.
func (m *Manifest) CheckSecrets(s Secrets) (ReplicaID, error) {
	id, found := m.FindReplica(s.Key.Public())
	if !found { // an amendment may have given it this key
		id, found = m.ServerWithKey(s.Key.Public())
	}
	if !found {
		return id, errors.New("these secrets belong to no replica in this manifest")
	}
	if m.IsDoor(id) { // which has only its key
		return id, nil
	}
	if s.Shared == [32]byte{} && s.Gateway == [32]byte{} && m.Version >= LodgingVersion {
		return id, ErrDestroyed
	}
	office := &m.Offices[id.Office]
	if m.Version >= KeysVersion && s.Exchange().Public != office.Exchange {
		return id, fmt.Errorf("the exchange key in these secrets is not the one that the manifest holds for %s: they are those of another vote", office.ID)
	}
	if office.Municipal() && sig.NewExchange(s.Gateway).Public != office.Gateway {
		return id, fmt.Errorf("the gateway key in these secrets is not the one that the manifest holds for %s", office.ID)
	}
	return id, nil
}
