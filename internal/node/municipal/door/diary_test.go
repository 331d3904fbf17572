package door

import (
	"bytes"
	"testing"
	"time"
)

func FuzzDiary(f *testing.F) {
	f.Add(encodeDiary(time.UnixMilli(1_900_000_000_000)))
	f.Fuzz(func(t *testing.T, b []byte) {
		if at := parseDiary(b); !at.IsZero() && !bytes.Equal(encodeDiary(at), b) {
			t.Errorf("%x was read as %v", b, at)
		}
	})
}

func TestADamagedDiaryIsEmpty(t *testing.T) {
	at := time.UnixMilli(1_900_000_000_000)
	sound := encodeDiary(at)
	if !parseDiary(sound).Equal(at) {
		t.Fatal("a sound diary is not read")
	}
	for bit := range 8 * len(sound) {
		b := bytes.Clone(sound)
		if b[bit/8] ^= 1 << (bit % 8); !parseDiary(b).IsZero() || !parseDiary(sound[:bit/8]).IsZero() {
			t.Errorf("damage at bit %d went unnoticed", bit)
		}
	}
}
