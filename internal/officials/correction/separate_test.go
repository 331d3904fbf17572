package correction

import (
	"context"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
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
