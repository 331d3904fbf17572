package results_test

import (
	"context"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// unreadBook is a source that has its seals, and no majority for the books of one referendum.
type unreadBook struct {
	results.Source
	referendum int
}

func (u unreadBook) Book(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error) {
	if referendum == u.referendum {
		return nil, api.ErrUnreachable
	}
	return u.Source.Book(ctx, office, referendum, earlier)
}

// No seal has anybody on paper, which keeps no town from returning ballots.
func TestUnreadReturnsDoNotPassForNone(t *testing.T) {
	t.Parallel()
	n := start(t, "", "")
	if r := read(t, n, "TOP", results.Alone); r.Outcome.Passed == nil || r.Provisional() || r.Returns != nil || results.CheckKnown(r) != nil {
		t.Errorf("with a book that is known to be empty, the outcome is %+v", r.Outcome)
	}
	for _, office := range []string{"TOP", "O-1-0"} {
		r := must.Get(results.NewReader(unreadBook{Source: results.Live(n.Client())}).Read(t.Context(), 0, n.Office(office), results.Full))
		if r.Outcome.Binding || r.Outcome.Passed != nil || results.CheckKnown(r) == nil || r.Record().Unread == nil {
			t.Errorf("%s: the outcome is %+v", office, r.Outcome)
		}
		wantWritten(t, results.WriteText, r, "is not known: the returns")
		wantWritten(t, results.WriteCSV, r, ",returns_unread,true,")
		wantWritten(t, results.WriteNIST, r, `"Status":"unofficial-partial"`, `"Status":"in-process"`)
	}
}

func TestAGroupHasNoOutcomeWhileTheReturnsOfOneQuestionAreUnread(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.WithGroup(federationtest.Tree(100, 2)))
	n := publictest.Start(t, f)
	for referendum := range f.Manifest.Referenda {
		n.RollUp(referendum, func(office int) record.Filling {
			if !f.Manifest.Offices[office].Municipal() {
				return record.Filling{}
			}
			return rt.Sealed(f, referendum, office, 30, 20)
		})
	}
	r := must.Get(results.NewReader(unreadBook{results.Live(n.Client()), 1}).Patient().Read(t.Context(), 0, 0, results.Alone))
	if g := r.Group; g.Binding || g.Adopted != "returns_unread" || results.CheckKnown(r) == nil {
		t.Errorf("the group is %+v", g)
	}
}

func TestATownHasItsPaperInTheListOfAnOfficeThatHasNotSealed(t *testing.T) {
	t.Parallel()
	n := start(t, "", "O-1-1")
	n.File(rt.Returned(n.Federation, rt.PaperCount(n.Federation, "O-1-0", 10, 30, 0)))
	r := read(t, n, "O-1", results.Children)
	if shown := r.Beneath[0].Shown(); shown.Options[0] != 40 || shown.Options[1] != 50 || r.Office.Shown() != nil {
		t.Errorf("the town's row has %v, and its province %v", shown, r.Office.Shown())
	}
}

// twoFaced is a source whose top office has counted other seals than those beneath it show.
type twoFaced struct {
	results.Source
	top results.Source
}

func (s twoFaced) Fillings(ctx context.Context, office, referendum int) ([]record.Filling, error) {
	if office == s.Manifest().Top {
		return s.top.Fillings(ctx, office, referendum)
	}
	return s.Source.Fillings(ctx, office, referendum)
}

func TestATownsResultSaysIfTheTotalHasAnotherSealOfIt(t *testing.T) {
	t.Parallel()
	n := start(t, "", "")
	other := publictest.Start(t, n.Federation)
	other.RollUp(0, func(office int) record.Filling {
		if !n.Manifest.Offices[office].Municipal() {
			return record.Filling{}
		}
		return rt.Sealed(n.Federation, 0, office, 20, 30, 0)
	})
	source := twoFaced{results.Live(n.Client()), results.Live(other.Client())}
	if r := must.Get(results.NewReader(source).Patient().Read(t.Context(), 0, n.Office("O-1-0"), results.Alone)); len(r.UnreadAbove) != 1 || r.UnreadAbove[0].Cause != results.Invalid {
		t.Errorf("in doubt are %+v", r.UnreadAbove)
	}
}

func TestTheArchiveOfAPartHasTheReturnsThatItsResultNeeds(t *testing.T) {
	t.Parallel()
	n, dir := start(t, "", ""), t.TempDir()
	part := n.Office("O-1")
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{Offices: func(office int) bool { return office == part }}))
	r := must.Get(results.NewReader(results.Archived(must.Get(audit.OpenArchive(dir)))).Read(t.Context(), 0, part, results.Alone))
	if err := results.CheckKnown(r); err != nil {
		t.Error(err)
	}
}

func TestAResultWithoutPaperIsBindingOnlyOnceItIsCertified(t *testing.T) {
	t.Parallel()
	n := start(t, "", "")
	r := read(t, n, "TOP", results.Alone)
	wantWords(t, r, "provisional until officials certify it", `"binding": false`)
	n.File(rt.Certified(n.Federation, must.Get(record.NewBook(n.Manifest, n.Manifest.Top, 0).Certify(r.Seal, ""))))
	wantWords(t, read(t, n, "TOP", results.Alone), "!provisional", `"binding": true`)
}
