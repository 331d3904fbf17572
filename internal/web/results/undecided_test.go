package results_test

import (
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// withDropped serves a vote in which M0 has counted some ballots, and M1 has dropped some below the floor.
func withDropped(t *testing.T, version int, question federation.DraftReferendum, dropped uint64, counts ...uint64) *publictest.Network {
	spec := federationtest.Flat(100, 40)
	question.ID = "site"
	spec.Version, spec.Referenda = version, []federation.DraftReferendum{question}
	f := federationtest.New(spec)
	n, missed := publictest.Start(t, f), record.Tally{Counts: make([]uint64, len(counts)), NotServed: dropped}
	missed.CountDropped(f.Manifest, dropped, 0)
	n.RollUp(0, func(office int) record.Filling {
		return [...]record.Filling{rt.Sealed(f, 0, 0, counts...), rt.SealedTally(f, 0, 1, missed), {}}[office]
	})
	return n
}

func certify(n *publictest.Network) {
	top := n.Offices[n.Manifest.Top].Referenda[0]
	book := top.Book
	if book == nil {
		book = record.NewBook(n.Manifest, n.Manifest.Top, 0)
	}
	n.File(rt.Certified(n.Federation, must.Get(book.Certify(top.Seal, ""))))
}

func TestDroppedBallotsAreNamedInEveryForm(t *testing.T) {
	t.Parallel()
	for _, version := range []int{federation.LodgingVersion, federation.Version} {
		n := withDropped(t, version, federation.DraftReferendum{}, 19, 0, 0, 0)
		const cause = "19 ballots that were cast online and dropped, since their ballot box had too few"
		wantWords(t, read(t, n, "M1", results.Alone), "The majority here is not known", cause, `"dropped": 19`, "!No ballots here")
		certify(n)
		r := read(t, n, "TOP", results.Descendants)
		wantWords(t, r, "Undecided: ", "(certified)", cause, `"passed": null`, `"dropped": 19`, ",undecided,", "!no ballots were cast", "!could not be served")
		wantWritten(t, results.WriteNIST, r, "Undecided: ", cause)
	}
}

func TestAPluralityNamesItsWinnerOrItsTie(t *testing.T) {
	t.Parallel()
	sites := federation.DraftReferendum{Options: []string{"Harbour", "Hill", "Centre"}, Rule: federation.Rule{Proposal: federation.Plurality}}
	won := read(t, withDropped(t, 0, sites, 0, 5, 11, 9), "TOP", results.Descendants)
	wantWords(t, won, "Chosen: “Hill”", "5 for “Harbour”, 11 for “Hill”, 9 for “Centre”.", `"proposal": null`, ",chosen,", ",0,true,0,0,0\r\n", "!against", "!Rejected")
	wantWritten(t, results.WriteNIST, won, "Chosen: “Hill”", "more ballots than any other")
	tied := withDropped(t, 0, sites, 0, 9, 5, 9)
	wantWords(t, read(t, tied, "TOP", results.Alone), "a tie between “Harbour”, “Centre”", `"passed": false`, ",tie,")
	wantWords(t, read(t, tied, "M0", results.Alone), "A tie, here, between “Harbour”, “Centre”")
	wantWords(t, read(t, tied, "M1", results.Alone), "No ballots here", `!"leaders"`)
	wantWords(t, read(t, withDropped(t, 0, sites, 2, 5, 11, 9), "TOP", results.Alone), "Undecided: ", `!"leaders"`, "!Chosen")
}

func TestAHeadlineSaysWhetherItIsCertified(t *testing.T) {
	t.Parallel()
	n := withDropped(t, 0, federation.DraftReferendum{}, 0, 30, 10, 0)
	wantWords(t, read(t, n, "TOP", results.Alone), "Passed (provisional).")
	certify(n)
	wantWords(t, read(t, n, "TOP", results.Alone), "Passed (certified).", "!provisional")
}

func TestTheTextGivesTimesInTheZoneOfTheVote(t *testing.T) {
	t.Parallel()
	spec, closes := federationtest.Flat(100), time.Date(2031, 3, 29, 23, 30, 0, 0, time.UTC)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	spec.Zone = must.Get(time.LoadLocation("Asia/Tokyo"))
	wantWritten(t, results.WriteText, read(t, publictest.Start(t, federationtest.New(spec)), "TOP", results.Alone), "30 March 2031, 08:30 JST")
}

func TestAwaitedPaperAndTheListOfReturnsFollowFromWhatIsShown(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(150, 100)
	spec.Offices[0].Reserve = 15
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(0, func(office int) record.Filling {
		return [...]record.Filling{rt.Sealed(f, 0, 0, 20, 13, 0), rt.Sealed(f, 0, 1, 0, 0, 0), {}}[office]
	})
	for _, town := range n.Offices[:2] { // each says that it has admitted nobody in extended paper hours
		town.Change(func() { town.Standing = []api.ReferendumStatus{{ID: "rail", KeptOut: &api.KeptOutStatus{}}} })
	}
	n.File(rt.Returned(f, rt.PaperCount(f, "M1", 20, 20, 0)))
	wantWords(t, read(t, n, "TOP", results.Alone), "up to 117 paper ballots", "The towns' returns:", `"handed_to": "M1"`)
}

// The seals of a manifest of version 5 do not count dropped ballots, and a district of several levels has only sums.
func TestAnOlderVoteIsUndecidedOnlyIfBallotsWereDropped(t *testing.T) {
	t.Parallel()
	for dropped, want := range map[uint64][]string{0: {"Passed (provisional)", "!Undecided", "!were cast online"}, 11: {"Undecided", "11 ballots that were cast online and dropped"}} {
		spec := federationtest.Tree(100, 1, 1, 2)
		spec.Version = federation.LodgingVersion
		f := federationtest.New(spec)
		n := publictest.Start(t, f)
		towns := map[string]record.Tally{"O-0-0-0": {Counts: []uint64{30, 20, 0}, NotServed: 50}, "O-0-0-1": {Counts: []uint64{0, 0, 0}, NotServed: dropped}}
		n.RollUp(0, func(office int) (filling record.Filling) {
			if tally, found := towns[f.Manifest.Offices[office].ID]; found {
				filling = rt.SealedTally(f, 0, office, tally)
			}
			return filling
		})
		wantWords(t, read(t, n, "TOP", results.Alone), want...)
	}
}
