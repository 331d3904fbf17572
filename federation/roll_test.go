package federation_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

func TestRollHoldsItsKeysAndNoOthers(t *testing.T) {
	f := federationtest.New(federationtest.Flat(37, 37))
	m := f.Manifest
	roll, err := federation.ParseRoll(f.Rolls[0].Encode())
	if err != nil || m.CheckRoll(0, roll) != nil || m.CheckRoll(1, roll) == nil || m.CheckRoll(m.Top, roll) == nil {
		t.Fatalf("the roll is not its own office's alone: %v", err)
	}
	for i, credential := range f.Credentials[0] {
		secret := credential.Key()
		if index, found := roll.Index(secret.Public()); !found || index != i || roll.Key(i) != secret.Public() {
			t.Fatalf("voter %d is not at their place", i)
		}
		if _, found := roll.Index(f.Rolls[1].Key(i)); found {
			t.Errorf("voter %d of another office is on the roll", i)
		}
	}
}

func TestRollFindsKeysThatAreNotSpreadEvenly(t *testing.T) {
	var keys []sig.PublicKey
	for i := range 40 {
		edge := byte(i / 20 * 0xff)
		keys = append(keys, sig.PublicKey{edge, edge, edge, edge, byte(i)})
	}
	for size := range len(keys) + 1 {
		roll, err := federation.NewRoll(keys[:size])
		if err != nil {
			t.Fatal(err)
		}
		for i, key := range keys {
			if index, found := roll.Index(key); found != (i < size) || index != min(i, size) {
				t.Fatalf("on a roll of %d, key %d is at %d (found: %v)", size, i, index, found)
			}
		}
	}
}

func TestRollRefusesRepeatsAndDisorder(t *testing.T) {
	low, high := sig.PublicKey{1}, sig.PublicKey{2}
	if _, err := federation.NewRoll([]sig.PublicKey{low, high, low}); err == nil {
		t.Error("a key stands twice")
	}
	if _, err := federation.ParseRoll(slices.Concat(federation.RollStart(federation.Label{}, federation.Headcount{Voters: 2}), high[:], low[:])); err == nil {
		t.Error("the keys are out of order")
	}
}

func FuzzParseRoll(f *testing.F) {
	f.Add(uneven().Rolls[0].Encode())
	f.Add(tested(federationtest.Flat(2)).Rolls[0].Encode())
	f.Add(federation.RollStart(federation.Label{Office: "M0", TestCodes: []sig.PublicKey{{1}}}, federation.Headcount{}))
	f.Add(federation.RollStart(federation.Label{}, federation.Headcount{Voters: federation.MaxRoll}))
	f.Fuzz(func(t *testing.T, data []byte) {
		roll, err := federation.ParseRoll(data)
		if err != nil {
			return
		}
		encoded := roll.Encode()
		if roll.Label().Office != "" { // which Encode leaves out
			encoded = federation.RollStart(roll.Label(), roll.Divisions()...)
			for i := range roll.Len() {
				encoded = append(encoded, new(roll.Key(i))[:]...)
			}
		}
		if !bytes.Equal(encoded, data) {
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

func TestAReserveFollowsTheElectorate(t *testing.T) {
	a := must.Get(federation.NewRoll([]sig.PublicKey{{7}, {3}}, sig.PublicKey{5}))
	b := must.Get(federation.NewRoll([]sig.PublicKey{{4}}, sig.PublicKey{1}))
	m := uneven().Manifest
	joined := must.Get(federation.ParseRoll(must.Get(m.JoinRolls(0, a, b)).Encode()))
	for want, first := range []byte{3, 4, 7, 1, 5} {
		if place, found := joined.Index(sig.PublicKey{first}); !found || place != want || joined.Electorate() != 3 {
			t.Errorf("key %d is at %d, want %d", first, place, want)
		}
	}
	if _, err := federation.NewRoll([]sig.PublicKey{{7}, {3}}, sig.PublicKey{3}); err == nil {
		t.Error("a key stands in both parts")
	}
	if _, err := m.JoinRolls(0, a, a); err == nil {
		t.Error("a roll was joined with itself")
	}
}
