package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/voter"
)

func TestNoAnswerIsABallotThatAddsToNoTurnout(t *testing.T) {
	t.Parallel()
	s := townWith(t, 1, 200, hours{0, townCloses}, hours{0, townCloses})
	voters := addHonest(s, 100, time.Second, 2*time.Second)
	for _, v := range voters[:70] {
		v.Choices[1] = voter.NoAnswer
	}
	// It is final: neither another device nor the same wallet can answer later.
	s.Pass(townLastCall - 5*time.Second)
	skipper := voters[slices.IndexFunc(voters[:70], hasVoted)]
	again := skipper.Plan
	again.Arrives, again.Choices = 0, voter.Choices{1: 0}
	otherDevice, sameWallet := s.AddVoter(again), s.AddVoter(again)
	sameWallet.Wallet = skipper.Wallet
	expectSaved(t, s, voters)
	expectRefusal(t, otherDevice, 1, protocol.Served)
	if result := sameWallet.Results[1]; result.State != voter.Saved || result.Choice != voter.NoAnswer {
		t.Errorf("the wallet says %+v", result)
	}
	for _, office := range []int{leaf, parent} {
		if seal := s.Seal(office, 1); seal.Ballots() != 30 || seal.NoAnswer != 70 || seal.Tokens != 100 || seal.NotServed != 0 {
			t.Errorf("office %d has %+v", office, seal.Tally)
		}
	}
}

// The whole roll is in line, but some cast before the second question had opened.
func TestAWholeRollIsServedInAQuestionThatSomeAnswerLater(t *testing.T) {
	t.Parallel()
	const opens, closes = 10 * time.Second, 2 * time.Minute
	s := townWith(t, 1, 50, hours{0, closes}, hours{opens, closes})
	for _, v := range addHonest(s, 15, time.Second, 2*time.Second) {
		v.Later, v.Returns = voter.Choices{1: v.Choices[1]}, 30*time.Second
		delete(v.Choices, 1)
	}
	addHonest(s, 35, opens+time.Second, opens+2*time.Second)
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 1, 50, 0)
}

// Too few come back to make a batch of their own, and nobody waits longer than they would have.
func TestVotersWhoComeBackForALaterQuestionGoWithEveryoneElse(t *testing.T) {
	t.Parallel()
	const opens, closes = 2 * time.Minute, 3 * time.Minute
	s := townWith(t, 1, 1000, hours{0, closes}, hours{opens, closes})
	early := addHonest(s, 100, time.Second, 1200*time.Millisecond)
	for _, v := range early {
		delete(v.Choices, 1)
	}
	s.Pass(opens)
	s.AddFillers(leaf, 500, townMixing.Batch, 0, time.Second) // who fill the second pool, and show the leader a crowd
	newcomers := addHonest(s, 90, time.Second, 2*time.Second)
	var back []*simulation.Voter
	for i, v := range early[:10] {
		plan := v.Plan
		plan.Arrives, plan.Choices = s.Between(time.Second, 2*time.Second), voter.Choices{1: 0}
		if back = append(back, s.AddVoter(plan)); i%2 == 0 { // the others are on another device
			back[i].Wallet = v.Wallet
		}
	}
	s.Pass(5 * time.Second)
	if slices.ContainsFunc(s.Voters, func(v *simulation.Voter) bool { return !hasVoted(v) }) {
		t.Fatal("some voters are still waiting")
	}
	for _, v := range back {
		if v.Results[len(v.Results)-1].Receipt.Cast.Run != newcomers[0].Results[1].Receipt.Cast.Run {
			t.Errorf("voter %d was in a batch apart", v.Number)
		}
	}
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 0, 190, 0)
	expectSeal(t, s, 1, 100, 0)
}

// A question that too few of a batch want is left out of it, and costs them nothing.
func TestAQuestionLeftOutKeepsItsEntitlement(t *testing.T) {
	t.Parallel()
	s := busyTownWith(t, 1, 1000, hours{0, townCloses}, hours{0, townCloses})
	first := addHonest(s, 100, time.Second, 1200*time.Millisecond)
	for _, v := range first[10:] {
		delete(v.Choices, 1)
	}
	addLastCrowd(s)
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 1, 50, 0)
}

func TestEachQuestionHasItsOwnClose(t *testing.T) {
	t.Parallel()
	s := busyTownWith(t, 1, 1000, hours{0, townCloses}, hours{0, 2 * townCloses})
	first := addLastCrowd(s)
	s.Pass(townLastCall)
	s.Leader(leaf).Kill()
	s.Pass(pastASilentReplica + time.Second - s.Now())
	if s.Seal(leaf, 0) == nil || s.Seal(leaf, 1) != nil {
		t.Error("the first question, and only that, should be sealed")
	}
	addHonest(s, 40, 0, time.Second)
	expectSaved(t, s, first)
	expectSeal(t, s, 0, 40, 0)
	expectSeal(t, s, 1, 80, 0)
}
