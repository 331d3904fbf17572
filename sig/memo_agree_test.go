package sig

import (
	"math/rand/v2"
	"testing"
)

func TestAConfidedSecretChangesNoAgreement(t *testing.T) {
	random, memo := rand.NewChaCha8([32]byte{}), NewMemo(1000)
	for range 200 {
		ours, theirs := NewExchange(Random(random)), NewExchange(Random(random))
		memo.Confide(&theirs)
		want, _ := ours.Agree(theirs.Public)
		if got, ok := memo.Agree(&ours, theirs.Public); !ok || got != want {
			t.Fatalf("got %x, want %x", got, want)
		}
		if got, ok := memo.Agree(&theirs, ours.Public); !ok || got != want {
			t.Fatalf("the other end got %x, want %x", got, want)
		}
	}
}
