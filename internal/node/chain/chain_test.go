package chain

import (
	"bytes"
	"testing"

	"referendum/federation/federationtest"
)

var towns = federationtest.New(federationtest.Flat(40, 40))

func keysOf(office, replica int) Keys {
	return NewKeys(towns.Manifest, office, towns.Secrets[office][replica])
}

func TestReplicasAndKeepersComeToTheSameHead(t *testing.T) {
	var head Head
	for _, text := range []string{"", "a ballot", "a ballot"} {
		sealed := keysOf(0, 0).Seal(head, 2, []byte(text))
		data, err := keysOf(0, 1).Open(head, 2, sealed)
		if err != nil || string(data) != text || len(sealed) != len(text)+Overhead || bytes.Contains(sealed, []byte("ballot")) {
			t.Fatalf("%q is sealed as %x, and opens as %q, %v", text, sealed, data, err)
		}
		next := Next(head, 2, sealed)
		if next != keysOf(0, 2).Extend(head, 2, data) || next.Index != head.Index+1 || next.Hash == head.Hash {
			t.Fatalf("%+v follows %+v", next, head)
		}
		head = next
	}
}

func TestEntryOpensOnlyInItsOwnPlaceAndOffice(t *testing.T) {
	keys := keysOf(0, 0)
	prev := keys.Extend(Head{}, 1, []byte("a"))
	sealed := keys.Seal(prev, 1, []byte("b"))
	for name, c := range map[string]struct {
		keys Keys
		prev Head
		term uint64
	}{
		"another office": {keysOf(1, 0), prev, 1},
		"another term":   {keys, prev, 2},
		"another past":   {keys, keys.Extend(Head{}, 1, []byte("c")), 1},
	} {
		if _, err := c.keys.Open(c.prev, c.term, sealed); err == nil {
			t.Errorf("it opens with %s", name)
		}
	}
}

func TestTwoEntriesForOnePlaceShareNoKeyStream(t *testing.T) {
	const common = "the same first bytes, "
	a, b := keysOf(0, 0).Seal(Head{}, 1, []byte(common+"yes")), keysOf(0, 0).Seal(Head{}, 1, []byte(common+"no"))
	if bytes.Contains(b, a[saltSize:saltSize+len(common)]) {
		t.Errorf("they are sealed as %x and %x", a, b)
	}
}

func FuzzOpen(f *testing.F) {
	keys := keysOf(0, 0)
	f.Add(keys.Seal(Head{}, 1, []byte("a")))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if data, err := keys.Open(Head{}, 1, sealed); err == nil && !bytes.Equal(keys.Seal(Head{}, 1, data), sealed) {
			t.Errorf("%x opens, and is not what sealing gives", sealed)
		}
	})
}

// BenchmarkExtend gives what the chain costs a replica, for an entry as large as a run of 100 voters.
func BenchmarkExtend(b *testing.B) {
	keys, data := keysOf(0, 0), make([]byte, 135_000)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		keys.Extend(Head{}, 1, data)
	}
}
