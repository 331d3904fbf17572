package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
)

// A punctual voter gets through only after the first question has closed. By then an order has taken the second from her.
func TestAnOrderForALaterQuestionLeavesTheNoticeForAnEarlierOne(t *testing.T) {
	t.Parallel()
	for _, cause := range []record.Cause{record.Paper, record.Other, "withdrawal"} {
		t.Run(string(cause), func(t *testing.T) {
			s := townWith(t, 1, 40, hours{0, townCloses}, hours{0, townCloses + time.Minute})
			v := arriving(s, townLastCall-time.Second, 20*time.Millisecond)
			keepWaiting(s, s.Voters, 30*time.Second)
			s.Pass(townLastCall + 25*time.Second)
			order := must.Get(record.NewWithdrawal(s.Manifest, leaf, record.Withdrawal{Reason: "A misprint"}))
			if cause != "withdrawal" {
				order = must.Get(record.NewCancellation(s.Manifest, leaf, record.Cancellation{Credential: v.Credential.Public(), Cause: cause}))
			}
			recordtest.Signed(s.Federation, order)
			must.Do(insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }))
			finishVote(t, s)
			if !must.Get(s.KeptOut(leaf, 0))[v.Credential.Public()] || len(must.Get(s.KeptOut(leaf, 1))) > 0 {
				t.Error("the notice is not in just the first question")
			}
			expectRefusal(t, v, 0, protocol.Unheard)
			expectRefusal(t, v, 1, protocol.Cancelled)
		})
	}
}
