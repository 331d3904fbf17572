package page

import (
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/lab/livetest"
)

func TestAVoterWaitsForHerTurnInTheBrowser(t *testing.T) {
	var fill func(bool)
	start := func(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
		f, _, filler := livetest.StartWithRoom(t, referenda...)
		fill = filler
		return f
	}
	runShards(t, []shard{{"room", start, func(s *polling, t *testing.T) {
		fill(true)
		b := s.browser
		count := func(part string) (n int) {
			b.mu.Lock()
			defer b.mu.Unlock()
			return len(slices.DeleteFunc(slices.Clone(b.requests), func(url string) bool { return !strings.Contains(url, part) }))
		}
		p := b.open(t, s.url)
		p.await("a second look at the billboard", func() bool { return count("/turns") > 1 })
		b.mu.Lock()
		if b.uncached > 0 {
			t.Errorf("%d requests went past the caches", b.uncached)
		}
		b.mu.Unlock()
		p.signIn(s.Resident().Code())
		p.voteNo()
		p.says("calls voters in turn")
		p.photograph("waiting-room")
		if dials := count("wss:"); dials != 0 {
			t.Errorf("the page has dialled %d times before her turn", dials)
		}
		fill(false)
		p.says("Your office holds your vote")
	}}})
}
