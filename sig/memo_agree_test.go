package sig

import "testing"

func TestAConfidedSecretChangesNoAgreement(t *testing.T) {
	memo, own := NewMemo(1<<10), NewExchange([32]byte{1})
	peers := []ExchangeKey{{1}} // of small order
	for i := range byte(40) {
		theirs := NewExchange([32]byte{2, i})
		if peers = append(peers, theirs.Public); i%3 > 0 {
			memo.Confide(&theirs)
		}
	}
	for i, got := range memo.AgreeAll(&own, peers) {
		if want, _ := own.Agree(peers[i]); got != want {
			t.Errorf("with peer %d: got %x, want %x", i, got, want)
		}
	}
}
