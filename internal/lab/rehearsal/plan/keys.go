package plan

import (
	"bytes"
	"fmt"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// derive stands in for randomness, so that every machine makes the same keys.
// Anyone else can make them too: a rehearsal's keys protect nothing.
func derive(what sig.Purpose, office string, number int) [32]byte {
	return sig.Hash([32]byte{}, "rehearsal "+what, wire.AppendU32(nil, number), []byte(office))
}

// Credential returns the credential of an office's resident. It is on the roll
// if the resident's number is below the electorate.
func Credential(office string, resident int) federation.Credential {
	secret := derive("credential", office, resident)
	credential, _ := federation.NewCredential(office, bytes.NewReader(secret[:])) // 32 bytes are enough
	return credential
}

// Secrets returns the secrets of one of an office's replicas.
func Secrets(office string, replica int) federation.Secrets {
	return federation.Secrets{
		Key: sig.NewKey(derive("replica", office, replica)), Gateway: derive("gateway", office, 0), Shared: derive("shared", office, 0),
	}
}

// Officials returns the keys of a quorum of an office's officials.
func Officials(office string) (keys []sig.PrivateKey) {
	for i := range federation.OfficialsQuorum {
		keys = append(keys, sig.NewKey(derive("official", office, i)))
	}
	return keys
}

// Roll makes an office's roll, on all cores.
func Roll(office string, electorate int) (*federation.Roll, error) {
	keys := make([]sig.PublicKey, electorate)
	merkle.Spread(electorate, func(from, to int) {
		for resident := from; resident < to; resident++ {
			key := Credential(office, resident).Key()
			keys[resident] = key.Public()
		}
	})
	roll, err := federation.NewRoll(keys)
	if err != nil {
		return nil, fmt.Errorf("the roll of %s: %w", office, err)
	}
	return roll, nil
}
