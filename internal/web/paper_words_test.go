package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// awaitingPaper has three towns. O-2 has failed, and each other has sealed 12 to 10, with 40 on paper.
func awaitingPaper(t *testing.T, options ...string) *publictest.Network {
	spec := closingIn(-time.Minute, federationtest.Tree(100, 3))
	spec.Referenda[0].Options = options
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(0, func(office int) record.Filling {
		switch f.Manifest.Offices[office].ID {
		case "TOP":
			return record.Filling{}
		case "O-2":
			return rt.Failed(f, 0, office, "flooded")
		}
		return rt.SealedTally(f, 0, office, record.Tally{Tokens: 22, Counts: []uint64{12, 10, 0}, Paper: 40})
	})
	return n
}

func TestPagesSayWhatIsTrueOfPaperAtEachStep(t *testing.T) {
	t.Parallel()
	n := awaitingPaper(t)
	f := n.Federation
	bodies := crawl(t, resultsOf(n))
	wantText(t, bodies, "/", "Online only:")
	if wantText(t, bodies, "/federal/TOP.record", "must not be signed until"); strings.Contains(bodies["/federal/TOP.record"], "We certify") {
		t.Error("a record without an outcome is offered for signing")
	}

	guest := rt.Uncounted(f, "O-1", 7, "O-0")
	n.File(rt.Returned(f, guest))
	n.File(rt.Returned(f, rt.Via(rt.PaperCount(f, "O-2", 20, 20, 3), f.Manifest.Top)))
	bodies = crawl(t, resultsOf(n))
	wantText(t, bodies, "/", "So far:")
	wantText(t, bodies, "/federal/O-1", "It counts once Office O-0 has made a return")
	wantText(t, bodies, "/federal/O-2", "count only the paper ballots here", "Only its paper ballots count", "Blank: 3.")
	wantText(t, bodies, "/federal/O-2.csv", ",43,43,3,0,0,0,")

	n.File(rt.Returned(f, rt.Hosting(rt.PaperCount(f, "O-0", 5, 42, 0), guest)))
	bodies = crawl(t, resultsOf(n))
	wantText(t, bodies, "/federal/TOP", "with 0 on paper, from 1 of 1 towns; 7 on paper are in a neighbour", "also with 7 on paper from neighbours", "The figures on paper come from the returns")
	wantText(t, bodies, "/federal/O-1", "The majority here is not known")
	wantText(t, bodies, "/federal/O-0", "A majority against, here")
}

func TestAGuestsContestedEnvelopesCrossNoBorder(t *testing.T) {
	t.Parallel()
	n := awaitingPaper(t)
	guest := rt.Uncounted(n.Federation, "O-1", 1, "O-0")
	host := rt.Hosting(rt.PaperCount(n.Federation, "O-0", 5, 36, 0), guest)
	guest.Registered, guest.Received, guest.SetAside = 7, 7, 6
	n.File(rt.Returned(n.Federation, guest))
	n.File(rt.Returned(n.Federation, host))
	wantText(t, crawl(t, resultsOf(n)), "/federal/O-1", "A majority for, here")
}

func TestLongOptionsFitAPhone(t *testing.T) {
	t.Parallel()
	n := awaitingPaper(t, "Volksinitiative", "Gegenvorschlag", "leer")
	n.File(rt.Returned(n.Federation, rt.PaperCount(n.Federation, "O-0", 20, 20, 0)))
	p, s := openTab(t), newStage(t, resultsOf(n))
	for _, office := range []string{"TOP", "O-0"} {
		p.do(chromedp.Navigate(s.url + "federal/" + office + "?lang=de"))
		p.shows("german-"+office, "Gegenvorschlag")
		p.until(`[...document.querySelectorAll(".scroll")].every((table) => table.scrollWidth <= table.clientWidth)`)
		p.until(`[...document.querySelectorAll("dt")].every((label) => (label.style.overflowWrap = "normal", label.scrollWidth <= label.clientWidth))`)
	}
}
