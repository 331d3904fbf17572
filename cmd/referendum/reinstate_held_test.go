package main

import (
	"path/filepath"
	"slices"
	"testing"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/internal/officials/clerk"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAClerksReinstatementListsTheWithdrawnBallot(t *testing.T) {
	long.Only(t)
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	client, dir, ann := remote.NewClient(f.Manifest, remote.ClientConfig{}), t.TempDir(), f.Resident()
	defer client.Close()
	exits, vote := commandsOf(t, f, dir)
	withdrawn := f.LodgeAs(ann, 0, nil)
	f.Cancel(ann, record.Died)
	for range 2 { // a clerk may repeat the command
		standing := must.Get(clerk.Look(t.Context(), client, livetest.Home, new(ann.Key()).Public()))
		order := must.Get(standing.Reinstatement(f.Manifest, livetest.Home))
		if list := order.Reinstate.Withdrew; list == nil || !slices.Equal(list.Names, []string{record.NameOf(withdrawn.Lodged.Stub)}) {
			t.Fatalf("the order lists %v", list)
		}
		must.Do(client.Order(t.Context(), livetest.Home, recordtest.Signed(f.Federation, order)))
	}
	vote(exitHeld, ann, "ann", "rail=no")
	f.Lodge(federation.MinFloor)
	f.CloseVote()
	awaitTotals(t, f.Manifest)
	exits(0, "verify", filepath.Join(dir, "ann.receipts"))
	exits(0, "audit")
}
