package correction

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/record"
	"referendum/sig"
)

var paperKey = federation.NewPaperKey(rand.NewChaCha8([32]byte{}))

// repeating says that a vote's questions are repeated under some ids, in their order. An empty id drops one.
func repeating(old *federation.Manifest, ids ...string) federation.EarlierVote {
	vote := federation.EarlierVote{Hash: old.Hash}
	for i, as := range ids {
		q := federation.EarlierQuestion{ID: old.Referenda[i].ID, Fate: federation.Repeated, As: as}
		if as == "" {
			q.Fate = federation.Dropped
		}
		vote.Questions = append(vote.Questions, q)
	}
	return vote
}

// correctionOf returns a vote on q1, q2 and q3, in new words.
func correctionOf(earlier ...federation.EarlierVote) *federation.Manifest {
	spec := federationtest.Flat(30)
	spec.Replaces, spec.Earlier = earlier[0].Hash, earlier
	spec.Referenda = []federation.DraftReferendum{{ID: "q1", Question: "One?"}, {ID: "q2", Question: "Two?"}, {ID: "q3", Question: "Three?"}}
	return federationtest.New(spec).Manifest
}

// imported returns a resident's row in the correction of a vote in which she got paper for some questions.
func imported(t *testing.T, m *federation.Manifest, row clerk.Row, paper ...int) clerk.Row {
	orders := &api.FinalOrders{Cancellations: []record.Cancellation{{Credential: row.Key, Cause: record.Paper}}}
	orders.Paper = map[sig.PublicKey]federation.Lanes{row.Key: m.Offices[0].LanesOf(paper...)}
	earlier := residents.Earlier{Owed: map[residents.Person][]string{}}
	(&tracer{under{towns{0: orders}, m}, map[int]*letters{}}).follow(t.Context(), 0, row, residents.OnPaper, &earlier)
	return clerk.Row{Key: paperKey, Owed: strings.Join(earlier.Owed[residents.Person{}], " ")}
}

func wantOwed(t *testing.T, row clerk.Row, m *federation.Manifest, want string) {
	t.Helper()
	if owed := fmt.Sprint(row.OwedIDs(m)); owed != want {
		t.Errorf("with the row %q she is owed %s, want %s", row.Owed, owed, want)
	}
}

func railwayAndRoad() federationtest.Spec {
	spec := federationtest.Flat(30)
	spec.Referenda = []federation.DraftReferendum{{ID: "q1", Question: "A railway?"}, {ID: "q2", Question: "A road?"}}
	return spec
}

// She has had the road's ballot and not the railway's, whose id the correction gives to the road.
func TestARewordedAndRenumberedQuestionGivesNoSecondBallot(t *testing.T) {
	first := federationtest.New(railwayAndRoad()).Manifest
	row := imported(t, first, clerk.Row{Key: sig.PublicKey{1}}, 1)
	wantOwed(t, row, correctionOf(repeating(first, "", "q1")), "[q2 q3]")
	second := correctionOf(repeating(first, "q2", "q1"))
	wantOwed(t, row, second, "[q2 q3]")
	wantOwed(t, row, correctionOf(federation.EarlierVote{Hash: [32]byte{1}}), "[]")

	// She gets q3 in the correction, and a second one moves all three on.
	third := correctionOf(repeating(second, "q2", "q3", "q1"), repeating(first, "q3", "q2"))
	wantOwed(t, imported(t, second, row, 2), third, "[q3]")
	wantOwed(t, row, third, "[q1 q3]") // if her town missed the first correction
}

// The row is that which release 0.10.0 wrote for the same resident.
func TestAPollBookOfTheLastReleaseOwesTheSameBallots(t *testing.T) {
	spec, row := railwayAndRoad(), clerk.Row{Key: paperKey, Owed: "q1 had:q2@TOP"}
	spec.Version = federation.LodgingVersion
	first := federationtest.New(spec).Manifest
	wantOwed(t, row, correctionOf(repeating(first, "q2", "q1")), "[q2 q3]")

	spec.Replaces, spec.Referenda = first.Hash, append(spec.Referenda, federation.DraftReferendum{ID: "dam", Question: "A dam?"})
	second := federationtest.New(spec).Manifest
	wantOwed(t, row, second, "[q1 dam]")
	wantOwed(t, imported(t, second, row, 2), correctionOf(repeating(second, "q3", "q1", "q2"), federation.EarlierVote{Hash: first.Hash}), "[q3]")
}
