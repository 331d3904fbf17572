package dense

import (
	"math/rand/v2"
	"testing"
)

func TestASetIsAMapToTheOrderOfItsKeys(t *testing.T) {
	var set Set[int]
	random, plain := rand.New(rand.NewPCG(1, 1)), map[int]int{}
	for range 10 * chunkKeys {
		key := random.IntN(4 * chunkKeys)
		want, has := plain[key]
		if number, found := set.Find(key); found != has || number != want || has && set.Key(number) != key || set.Len() != len(plain) {
			t.Fatalf("among %d keys, %d has the number %d, %v; want %d, %v", set.Len(), key, number, found, want, has)
		}
		if !has {
			plain[key] = len(plain)
			set.Add(key)
		}
	}
}

func TestKeysThatCameInBulkAreFound(t *testing.T) {
	const keys = 2*mostWaiting + 100
	var set Set[int]
	for key := range keys {
		set.Add(3 * key)
	}
	for key := range 3 * keys {
		if number, found := set.Find(key); found != (key%3 == 0) || found && number != key/3 {
			t.Fatalf("%d has the number %d, %v", key, number, found)
		}
	}
}

func BenchmarkAMillionKeys(b *testing.B) {
	b.Run("set", func(b *testing.B) {
		for b.Loop() {
			var set Set[[2]int]
			for key := range 1_000_000 {
				set.Add([2]int{key})
			}
		}
	})
	b.Run("map", func(b *testing.B) {
		for b.Loop() {
			plain := map[[2]int]uint32{}
			for key := range 1_000_000 {
				plain[[2]int{key}] = uint32(key)
			}
		}
	})
}
