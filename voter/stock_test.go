package voter

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"referendum/federation/federationtest"
	"referendum/record/recordtest"
	"referendum/sig"
)

func TestAStockGivesWhatAPreparationWouldAndEachDraftOnce(t *testing.T) {
	f := federationtest.New(federationtest.Flat(100, 1, 1, 1))
	config := func(seed byte, choice int) Config {
		return Config{
			Manifest: f.Manifest, Keys: recordtest.KeySet(f, 0), Choices: Choices{0: choice},
			Rand: rand.NewChaCha8([32]byte{seed}), Memo: sig.NewMemo(16),
		}
	}
	prepare := func(c Config, stock *Stock) *Preparation {
		c.Stock = stock
		p := NewPreparation(c, 0)
		p.Choose(c.Choices)
		return p
	}
	stock := NewStock(config(1, 1))
	if _, token := prepare(config(2, 0), stock).take(0); token.Choice != 0 || len(stock.drafts) != ahead {
		t.Fatalf("a voter with another choice got %d, and left %d drafts", token.Choice, len(stock.drafts))
	}
	plain, stocked := prepare(config(1, 1), nil), prepare(config(2, 1), stock)
	for i := range ahead + 1 {
		wantStake, wantToken := plain.take(0)
		stake, token := stocked.take(0)
		if same := reflect.DeepEqual(stake, wantStake) && reflect.DeepEqual(token, wantToken); same != (i < ahead) {
			t.Errorf("it is %v that draft %d is the one that was stocked", same, i)
		}
	}
}
