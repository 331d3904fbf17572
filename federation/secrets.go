package federation

import (
	"errors"
	"fmt"

	"referendum/sig"
)

const (
	secretsHeader = "referendum secrets\n"
	hiddenSecrets = "(secrets)"
)

// Secrets are all that one replica must keep to itself.
type Secrets struct {
	Key     sig.PrivateKey
	Gateway [32]byte // X25519 secret of the office's gateway; unused above the municipal level
}

// Format hides the secrets from every verb of package fmt.
func (Secrets) Format(f fmt.State, _ rune) { fmt.Fprint(f, hiddenSecrets) }

// MarshalText hides the secrets from JSON, and so from structured logs.
func (Secrets) MarshalText() ([]byte, error) { return []byte(hiddenSecrets), nil }

// Encode returns the secrets as they are stored.
func (s Secrets) Encode() []byte {
	seed := s.Key.Seed()
	return append(append(header(secretsHeader, secretsVersion), seed[:]...), s.Gateway[:]...)
}

// ParseSecrets reads what [Secrets.Encode] wrote.
func ParseSecrets(data []byte) (Secrets, error) {
	var seed, gateway [32]byte
	r, _ := readHeader(data, secretsHeader, secretsVersion)
	r.Fill(seed[:])
	r.Fill(gateway[:])
	if err := r.Done(); err != nil {
		return Secrets{}, fmt.Errorf("reading a replica's secrets: %w", err)
	}
	return Secrets{Key: sig.NewKey(seed), Gateway: gateway}, nil
}

// CheckSecrets returns the replica that owns the secrets, or an error if they
// were made for another manifest.
func (m *Manifest) CheckSecrets(s Secrets) (ReplicaID, error) {
	id, found := m.FindReplica(s.Key.Public())
	if !found {
		return id, errors.New("these secrets belong to no replica in this manifest")
	}
	if office := &m.Offices[id.Office]; office.Municipal() && sig.NewExchange(s.Gateway).Public != office.Gateway {
		return id, fmt.Errorf("the gateway key in these secrets is not the one that the manifest holds for %s", office.ID)
	}
	return id, nil
}
