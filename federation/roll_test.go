package federation_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/sig"
)

func TestRollProvesItsKeysAndNoOthers(t *testing.T) {
	f := federationtest.New(federationtest.Flat(37, 37))
	m := f.Manifest
	roll, err := federation.ParseRoll(f.Rolls[0].Encode())
	if err != nil || m.CheckRoll(0, roll) != nil || m.CheckRoll(1, roll) == nil || m.CheckRoll(m.Top, roll) == nil {
		t.Fatalf("the roll is not its own office's alone: %v", err)
	}
	for i, credential := range f.Credentials[0] {
		secret := credential.Key()
		key, proof := secret.Public(), roll.Prove(i)
		if index, found := roll.Index(key); !found || index != i || m.CheckRollProof(0, key, i, proof) != nil {
			t.Fatalf("voter %d is not proven", i)
		}
		for name, err := range map[string]error{
			"another office": m.CheckRollProof(1, key, i, proof),
			"a parent":       m.CheckRollProof(m.Top, key, i, proof),
			"another key":    m.CheckRollProof(0, f.Rolls[1].Key(i), i, proof),
			"another place":  m.CheckRollProof(0, key, i+1, proof),
			"no place":       m.CheckRollProof(0, key, -1, proof),
			"a short proof":  m.CheckRollProof(0, key, i, proof[1:]),
		} {
			if !errors.Is(err, federation.ErrNotOnRoll) {
				t.Errorf("voter %d, %s: %v", i, name, err)
			}
		}
	}
}

func TestRollRefusesRepeatsAndDisorder(t *testing.T) {
	low, high := sig.PublicKey{1}, sig.PublicKey{2}
	if _, err := federation.NewRoll([]sig.PublicKey{low, high, low}); err == nil {
		t.Error("a key stands twice")
	}
	if _, err := federation.ParseRoll(slices.Concat(federation.RollStart(2), high[:], low[:])); err == nil {
		t.Error("the keys are out of order")
	}
}

func FuzzParseRoll(f *testing.F) {
	f.Add(uneven().Rolls[0].Encode())
	f.Add(federation.RollStart(federation.MaxRoll))
	f.Fuzz(func(t *testing.T, data []byte) {
		if roll, err := federation.ParseRoll(data); err == nil && !bytes.Equal(roll.Encode(), data) {
			t.Error("a roll has two encodings")
		}
	})
}

func BenchmarkParseRollOfAMillion(b *testing.B) {
	keys := make([]sig.PublicKey, 1_000_000)
	for i := range keys {
		keys[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	roll, err := federation.NewRoll(keys)
	if err != nil {
		b.Fatal(err)
	}
	data := roll.Encode()
	for b.Loop() {
		if _, err := federation.ParseRoll(data); err != nil {
			b.Fatal(err)
		}
	}
}
