package correction

import (
	"math/rand/v2"
	"strings"
	"testing"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/record"
	"referendum/sig"
)

// She has had the road's ballot and not the railway's, whose id the correction gives to the road.
func TestARewordedAndRenumberedQuestionGivesNoSecondBallot(t *testing.T) {
	known.Bug(t, "reworded-question-gives-a-second-ballot", "gets the road's ballot again")
	spec := federationtest.Flat(30)
	spec.Referenda = []federation.DraftReferendum{{ID: "q1", Question: "A railway?"}, {ID: "q2", Question: "A road?"}}
	m, row := federationtest.New(spec).Manifest, clerk.Row{Key: sig.PublicKey{1}}
	orders := new(api.FinalOrders)
	orders.Cancellations = []record.Cancellation{{Credential: row.Key, Cause: record.Paper}}
	orders.Paper = map[sig.PublicKey]federation.Lanes{row.Key: m.Offices[0].LanesOf(1)}
	earlier := residents.Earlier{Owed: map[residents.Person][]string{}}
	(&tracer{under{towns{0: orders}, m}, map[int]*letters{}}).follow(t.Context(), 0, row, residents.OnPaper, &earlier)
	row = clerk.Row{Key: federation.NewPaperKey(rand.NewChaCha8([32]byte{})), Owed: strings.Join(earlier.Owed[residents.Person{}], " ")}

	spec.Replaces, spec.Referenda = m.Hash, []federation.DraftReferendum{{ID: "q1", Question: "A new road?"}}
	if owed := row.OwedIDs(federationtest.New(spec).Manifest); owed != nil {
		t.Errorf("she gets the road's ballot again, as %v", owed)
	}
}
