package correction

import (
	"context"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/officials/clerk"
)

// nextMonth has the servers of threeTowns.
func nextMonth(id string) *federation.Manifest {
	spec, opens := federationtest.Flat(1, 1, 1), federationtest.Opens.AddDate(0, 1, 0)
	spec.Referenda = []federation.DraftReferendum{{ID: id, Question: "Other words?", Opens: opens, Closes: opens.Add(time.Hour)}}
	return federationtest.New(spec).Manifest
}

func TestAQuestionThatIsOpenByAnExtensionIsPutAgainOnlyByItsCorrection(t *testing.T) {
	first, now := threeTowns.Manifest, federationtest.Closes.Add(time.Hour)
	for phase, taken := range map[api.Phase]bool{api.Open: false, api.Sealed: true} {
		ask := func(context.Context, federation.ReplicaID) (api.Status, error) {
			return api.Status{Referenda: []api.ReferendumStatus{{ID: first.Referenda[0].ID, Phase: phase, Closes: now.Add(time.Hour)}}}, nil
		}
		if err := CheckSeparate(t.Context(), nextMonth(first.Referenda[0].ID), first, ask, now); (err == nil) != taken {
			t.Errorf("while it is %s: %v", phase, err)
		}
	}
}

func TestNoPostponedCorrectionInOtherWordsPassesForTheNextVote(t *testing.T) {
	known.Bug(t, "correction-passes-for-the-next-vote", "keeps no cancellation")
	stopped := func(context.Context, federation.ReplicaID) (api.Status, error) {
		return api.Status{}, api.ErrUnreachable
	}
	if CheckSeparate(t.Context(), nextMonth("renamed"), threeTowns.Manifest, stopped, federationtest.Opens) == nil {
		t.Error("the correction keeps no cancellation")
	}
}

func TestAWithdrawnVoteNeedsACorrectionAfterItsCloseToo(t *testing.T) {
	ask := func(context.Context, federation.ReplicaID) (api.Status, error) {
		return api.Status{Referenda: []api.ReferendumStatus{{ID: threeTowns.Manifest.Referenda[0].ID, Phase: api.Sealed, PaperWithdrawn: true}}}, nil
	}
	if CheckSeparate(t.Context(), nextMonth("renamed"), threeTowns.Manifest, ask, federationtest.Closes.Add(time.Hour)) == nil {
		t.Error("it passes for a new vote")
	}
}

func TestALaterVoteThatIsFrozenAlreadyBarsNoOther(t *testing.T) {
	unstarted := func(context.Context, federation.ReplicaID) (api.Status, error) {
		return api.Status{}, api.ErrUnreachable
	}
	if err := CheckSeparate(t.Context(), threeTowns.Manifest, nextMonth("dam"), unstarted, federationtest.Opens); err != nil {
		t.Error(err)
	}
}

func TestAVoteThatIsWithdrawnInPartsNeedsACorrection(t *testing.T) {
	spec := federationtest.Flat(1, 1, 1)
	spec.Referenda = []federation.DraftReferendum{{ID: "q0", District: "M0"}, {ID: "q1", District: "M1"}, {ID: "q2", District: "M2"}}
	eachItsOwn := func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
		return api.Status{Referenda: []api.ReferendumStatus{{ID: spec.Referenda[id.Office].ID, Withdrawn: true}}}, nil
	}
	common, after := threeTowns.Manifest.Referenda[0].ID, federationtest.Closes.Add(time.Hour)
	allButOne := func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
		return api.Status{Referenda: []api.ReferendumStatus{{ID: common, Phase: api.Sealed, PaperWithdrawn: id.Office > 0}}}, nil
	}
	if CheckSeparate(t.Context(), nextMonth("renamed"), federationtest.New(spec).Manifest, eachItsOwn, after) == nil {
		t.Error("withdrawn local questions are put again")
	}
	if CheckSeparate(t.Context(), nextMonth(common), threeTowns.Manifest, allButOne, after) == nil {
		t.Error("a question is put again that one town has not withdrawn")
	}
}

func TestAWithdrawalDuringAnExtensionIsAwaitedAbove(t *testing.T) {
	spec, closes := federationtest.Flat(1, 1, 1), time.Now().Add(-time.Hour)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	ask := func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
		return api.Status{Referenda: []api.ReferendumStatus{{ID: "rail", Withdrawn: id.Office == 0}}}, nil
	}
	if above := AwaitAbove(t.Context(), federationtest.New(spec).Manifest, ask, []clerk.Delivery{{}}, time.Millisecond); len(above) != 1 || above[0].Err == nil {
		t.Errorf("got %+v", above)
	}
}
