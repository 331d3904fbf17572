package clerk

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/residents"
	"referendum/merkle"
	"referendum/record"
	"referendum/record/recordtest"
)

// twoTowns vote on rail and road, and B on a pool too.
var twoTowns = federationtest.New(federationtest.Spec{
	Offices:   []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 30, Reserve: 2}, {ID: "B", Parent: "TOP", Voters: 30}, {ID: "TOP"}},
	Referenda: []federation.DraftReferendum{{ID: "rail"}, {ID: "road"}, {ID: "pool", District: "B"}},
})

func newSent(t *testing.T) *Sent {
	sent := must.Get(OpenSent(t.Context(), filepath.Join(t.TempDir(), "sent"), func() {}))
	t.Cleanup(func() { _ = sent.Close() })
	return sent
}

func TestARepeatedReinstatementIsTheFirstEvenWithSomePaper(t *testing.T) {
	s := Standing{Credential: twoTowns.Rolls[0].Key(0), Paper: []string{"rail"}, Reinstated: 1}
	if order, err := s.Reinstatement(twoTowns.Manifest, 0); err != nil || order.Reinstate.Reinstated != 0 {
		t.Errorf("got %v, %v", order, err)
	}
}

func TestAnInterruptedReplacementIsFoundBehindAnotherDesksOrder(t *testing.T) {
	desk, sent := recordtest.NewDesk(twoTowns, 0, 0), newSent(t)
	own, other := desk.Replacement(0, 30), desk.Replacement(30, 31)
	must.Do(sent.Note(Sending, own))
	s := Standing{Credential: other.Cancel.Replacement, Cancellations: []*record.Order{own, other}}
	if order, err := s.Cancellation(twoTowns.Manifest, 0, Ground{Cause: record.Lost, Spare: Row{Key: own.Cancel.Replacement}}, sent); order != own {
		t.Errorf("got %v, %v", order, err)
	}
}

func TestAPaperKeyGetsOnlyWhatItIsOwed(t *testing.T) {
	m, key := twoTowns.Manifest, federation.NewPaperKey(rand.Reader)
	paper := func(ids ...string) Ground { return Ground{Cause: record.Paper, Paper: lanesOf(m, 0, ids)} }
	move := Ground{Cause: record.Moved, To: 1}
	for _, c := range []struct {
		owed   string
		ground Ground
		good   bool
	}{
		{"road", paper("road"), true}, {"road", paper("rail", "road"), false}, {"", paper(), false},
		{"rail road", paper("road"), false}, {"rail road", Ground{Cause: record.Paper, Paper: 2, closed: 1}, true},
		{"pool", move, true}, {"road", move, false}, {"road", Ground{Cause: record.Died}, true}, {"road", Ground{Cause: record.Lost}, false},
		{"had:rail", paper("road"), true}, {"had:rail", paper("rail", "road"), false}, {"had:rail", move, true}, {"had:pool", move, false},
		{"had:rail cancelled:died", paper("road"), false}, {"had:rail cancelled:died", move, false},
		{"had:railway", paper("rail"), false}, {"road had:railway", paper("road"), true},
		{"had:school@" + m.Offices[0].ID, move, true}, {"had:baths@" + m.Offices[1].ID, move, false},
	} {
		s, row, sent := Standing{Credential: key}, Row{Key: key, Owed: c.owed}, newSent(t)
		order, err := s.forPaperKey(m, 0, row, c.ground, sent)
		if (err == nil) != c.good {
			t.Errorf("%+v: %v", c, err)
		} else if err == nil {
			must.Do(sent.Tell(order, io.Discard, nil))
			if _, err := s.forPaperKey(m, 0, row, c.ground, sent); err == nil {
				t.Errorf("%+v is done twice", c)
			}
		}
	}
}

func TestAMoverWithPaperInBothTownsGetsTheNewOnesOtherQuestion(t *testing.T) {
	spec := federationtest.Flat(30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "pool", District: "M1"}, {ID: "park", District: "M1"}}
	key := federation.NewPaperKey(rand.Reader)
	s, row := Standing{Credential: key}, Row{Key: key, Owed: "park had:pool had:rail"}
	if order, err := s.forPaperKey(federationtest.New(spec).Manifest, 0, row, Ground{Cause: record.Moved, To: 1}, newSent(t)); err != nil || order.Cancel.Used != "pool" {
		t.Error(order, err)
	}
	s.NotAsked = []string{"pool", "park"} // as in a village that shares the box
	spec.Offices[1].Places = []federation.Place{{ID: "V", Name: "Village", Voters: 5}}
	if order, err := s.forPaperKey(federationtest.New(spec).Manifest, 1, row, Ground{Cause: record.Moved, To: 1}, newSent(t)); err != nil || order.Cancel.Used != "pool" {
		t.Error("within one box:", order, err)
	}
}

func TestThePollBookKeepsWhatIsOwedUnchanged(t *testing.T) {
	ben, dir := residents.Person{ID: "02", Name: "Ben"}, filepath.Join(t.TempDir(), "voters")
	earlier := residents.Earlier{
		Rolls: []merkle.Hash{{1}}, Fates: map[residents.Person]residents.Fate{ben: residents.OnPaper}, Owed: map[residents.Person][]string{ben: {"pool", "road"}},
	}
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader("id,name\n02,Ben\n"), Office: "A", Earlier: earlier}, 0, dir))
	path := filepath.Join(dir, residents.PollbookName)
	if book, err := ReadPollBook(path); err != nil || book.Rows[0].Owed != "pool road" {
		t.Errorf("got %v, %v", book, err)
	}
	must.Do(os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("road"), []byte("rail"), 1), 0o600))
	if _, err := ReadPollBook(path); err == nil {
		t.Error("a changed poll book is taken")
	}
}

func TestAResidentWhoseBallotIsHeldIsNotListedAsNotVoted(t *testing.T) {
	s := Standing{Held: []string{"rail"}}
	if must.Get(s.part("rail").On(NotVoted)) || !must.Get(s.part("park").On(NotVoted)) {
		t.Errorf("her parts are %s and %s", s.part("rail"), s.part("park"))
	}
	if s.NotServed = s.Held; s.part("rail") != NotServed {
		t.Errorf("once her ballot is dropped, her part is %s", s.part("rail"))
	}
}
