package voter_test

import (
	"testing"

	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// Officials have cancelled a code by mistake and undone that, which withdrew the held ballot for no.
// Its receipt still has a majority's signatures, and one replica passes it off as the one that stands.
func TestOneReplicaCannotShowAHeldBallotThatWasWithdrawn(t *testing.T) {
	d := newDesk()
	shown, hidden := record.CheckCode{1}, record.CheckCode{2}
	end := protocol.CheckedFrame(1 << rail)
	lodged := func(code record.CheckCode, try, choice, position int) [][]byte {
		seed := record.SeedOrigin{Code: code, Try: try}.Seed(d.vote.Manifest, &d.config.Key, rail, true)
		g, _ := record.Lodge(d.config.Keys.Lane(rail), &d.config.Key, seed, choice)
		return [][]byte{protocol.LodgedFrame(d.word(rail, g, position)), end}
	}
	withdrawn := lodged(shown, 0, no, record.Held)
	shuffled := record.Encrypt(d.config.Keys.Key(rail), d.run, rail, record.SeedOrigin{Code: hidden}.Seed(d.vote.Manifest, &d.config.Key, rail, false), yes)
	for name, c := range map[string]struct {
		honest [][]byte
		want   voter.Verdict
	}{
		"she has not voted since":            {[][]byte{protocol.CheckedFrame(0)}, voter.NotVoted},
		"a yes is held under another code":   {lodged(hidden, 0, yes, record.Held), voter.Unmatched},
		"a yes is saved under another code":  {lodged(hidden, 0, yes, 7), voter.Unmatched},
		"a yes is shuffled under another":    {[][]byte{protocol.ReceiptsFrame(receiptsOf(d.vote, home, d.run, 1<<rail, shuffled)), end}, voter.Unmatched},
		"a yes is saved under the same code": {lodged(shown, 1, yes, 7), voter.Shown},
	} {
		t.Run(name, func(t *testing.T) {
			checker := voter.NewChecker(d.config)
			must.Do(checker.Take(nil, withdrawn))
			if must.Do(checker.Take(nil, c.honest)); checker.Settled() {
				t.Error("two replicas that name different ballots have settled the check")
			}
			if must.Do(checker.Take(nil, c.honest)); !checker.Settled() {
				t.Fatal("two honest replicas have not settled the check")
			}
			if got := checker.Verdicts(shown)[rail]; got.Verdict != c.want || got.Verdict == voter.Shown && got.Choice != yes {
				t.Errorf("got the verdict %d and the choice %d, want the verdict %d", got.Verdict, got.Choice, c.want)
			}
		})
	}

	// A replica that has yet to hear that the floor is reached names the same ballot, and so agrees.
	checker := voter.NewChecker(d.config)
	must.Do(checker.Take(nil, withdrawn))
	must.Do(checker.Take(nil, lodged(shown, 0, no, 7)))
	if got := checker.Verdicts(shown)[rail]; !checker.Settled() || got.Verdict != voter.Shown || got.Choice != no || got.Receipt.Held() {
		t.Errorf("of a ballot that has just been saved, the check says %+v", got)
	}
}
