package crowd

import "testing"

func TestARunHasItsChancesHoweverManyMessagesItHas(t *testing.T) {
	for messages := 1; messages <= 4; messages++ {
		var c chances
		for run, want := range []int{3, 2, 2} {
			got := 0
			for i := range messages {
				got += c.take(i == 0, i == messages-1)
			}
			if got != want {
				t.Errorf("run %d of %d messages has %d chances, want %d", run, messages, got, want)
			}
		}
	}
}
