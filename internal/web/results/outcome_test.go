package results_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// wantWords checks the text, JSON and CSV of a result together for words, and for
// the absence of those that start with "!".
func wantWords(t *testing.T, r *results.Result, wanted ...string) {
	t.Helper()
	var out bytes.Buffer
	var err error
	for _, write := range []func(io.Writer, ...*results.Result) error{results.WriteText, results.WriteJSON, results.WriteCSV} {
		err = errors.Join(err, write(&out, r))
	}
	for _, words := range wanted {
		if words, absent := strings.CutPrefix(words, "!"); err != nil || strings.Contains(out.String(), words) == absent {
			t.Errorf("%v; %q should be absent: %v, in\n%s", err, words, absent, &out)
		}
	}
}

func TestAnOutcomeIsToldAsItIs(t *testing.T) {
	cast := func(counts ...uint64) *record.Tally { return &record.Tally{Counts: counts} }
	for name, c := range map[string]struct {
		version, quorum int
		town, village   *record.Tally // nil if it failed
		at              string
		want            []string
	}{
		"stranded voters": {0, 0, cast(22, 12, 0), &record.Tally{Counts: []uint64{0, 0, 0}, NotServed: 29}, "TOP", []string{
			"Passed (provisional).", "29 voters who asked in time and could not be served. They could have changed the outcome",
			"29 voters not served", `"not_served": 29`, `"not_served_could_change": true`, ",0,29,carried,true,0,0,0,,22,34,,,,,,false,,,0,0,0,0,0,0,false,0,,0,0,0\r\n",
		}},
		"too few stranded to matter": {0, 0, cast(22, 12, 0), &record.Tally{Counts: []uint64{0, 0, 0}, NotServed: 9, NoAnswer: 4}, "TOP", []string{
			"They could not have changed", "Gave no answer: 4.", "34 ballots", ",4,9,carried,false,0,0,0,,22,34,,,,,,false,,,0,0,0,0,0,0,false,0,,0,0,0\r\n",
		}},
		"only both groups matter": {0, 0, &record.Tally{Counts: []uint64{45, 0, 0}, NotServed: 5}, nil, "TOP", []string{
			"40 eligible voters in offices recorded as failed, and 5 voters", "Together they could have", `"gaps_could_change": false`,
		}},
		"paper could meet the quorum": {0, 50, &record.Tally{Counts: []uint64{20, 10, 0}, Paper: 60}, cast(0, 0, 0), "TOP", []string{
			"No outcome until the paper", `"binding": false`, `"passed": null`, ",awaits_paper,", "!Not passed", "!makes no difference",
		}},
		"too little paper to matter": {0, 0, &record.Tally{Counts: []uint64{20, 10, 0}, Paper: 9}, cast(0, 0, 0), "TOP", []string{"Passed (provisional).", `"binding": false`}},
		"blanks decide nothing":      {0, 0, cast(43, 37, 10), cast(0, 0, 0), "TOP", []string{"Passed (provisional).", "53.8% in favour", "!47.8%", `"share": 0.5375`}},
		"a missed quorum":            {0, 50, cast(40, 10, 0), cast(0, 0, 0), "TOP", []string{"too few people voted", "quorum is 70 ballots", "35.7%", "!Rejected"}},
		"no ballots":                 {0, 0, cast(0, 0, 0), cast(0, 0, 0), "TOP", []string{"no ballots were cast", "! tie", `"share": null`}},
		"no ballots here":            {0, 0, cast(1, 0, 0), cast(0, 0, 0), "M1", []string{"No ballots here", "! tie"}},
		"a shared box":               {0, 0, cast(1, 1, 0), cast(0, 0, 0), "M0", []string{"A tie, here", "at Office M0 + Isle", ",Office M0 + Isle,", `"id": "ISLE"`}},
		"an older vote":              {2, 0, cast(2, 1, 0), cast(0, 0, 0), "TOP", []string{`"not_served": null`, ",,,carried,", "!not served"}},
	} {
		t.Run(name, func(t *testing.T) {
			spec := federationtest.Flat(100, 40)
			if spec.Version = c.version; c.version == 0 {
				spec.Offices[0].Places = []federation.Place{{ID: "ISLE", Name: "Isle", Voters: 10}}
			}
			if c.quorum > 0 {
				spec.Referenda = []federation.DraftReferendum{{ID: "rail", Rule: federation.Rule{Quorum: federation.AtLeastPercent(c.quorum), Blank: []int{2}}}}
			}
			n := publictest.Start(t, federationtest.New(spec))
			n.RollUp(0, func(office int) record.Filling {
				if office == n.Manifest.Top {
					return record.Filling{}
				}
				if tally := []*record.Tally{c.town, c.village}[office]; tally != nil {
					return recordtest.SealedTally(n.Federation, 0, office, *tally)
				}
				return recordtest.Failed(n.Federation, 0, office, "flooded")
			})
			postNotices(n, time.Now(), map[string]int{"M0": 0, "M1": 0})
			wantWords(t, read(t, n, c.at, results.Children), c.want...)
		})
	}
}

func TestTheRuleIsWordedAsTheOrganiserSawIt(t *testing.T) {
	for _, rule := range []federation.Rule{
		{Majority: federation.Share{Numerator: 2, Denominator: 3}, Quorum: federation.Share{Numerator: 335, Denominator: 1000, Exceed: true}},
		{Areas: []federation.Area{{Office: 1, Weight: 1}, {Office: 2, Weight: 1}}, AreaMajority: federation.MoreThanHalf},
		{Areas: []federation.Area{{Office: 1, Weight: 2}, {Office: 2, Weight: 1}}, AreaMajority: federation.AtLeastPercent(60)},
	} {
		spec := federationtest.Tree(100, 2)
		spec.Referenda = []federation.DraftReferendum{{ID: "rail", Rule: rule}}
		n := publictest.Start(t, federationtest.New(spec))
		wantWords(t, read(t, n, "TOP", results.Alone), "passes with "+n.Manifest.Referenda[0].Rule.String()+".")
	}
}

func TestAShareThatMissesItsThresholdIsNotShownAsIt(t *testing.T) {
	spec := federationtest.Flat(360, 40)
	rule := federation.Rule{Majority: federation.AtLeastPercent(55), Quorum: federation.Share{Numerator: 1, Denominator: 3}, Blank: []int{2}}
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Rule: rule}}
	n := publictest.Start(t, federationtest.New(spec))
	n.RollUp(0, func(office int) record.Filling {
		if office == n.Manifest.Top {
			return record.Filling{}
		}
		return recordtest.Sealed(n.Federation, 0, office, [][]uint64{{61, 50, 22}, {0, 0, 0}}[office]...)
	})
	wantWords(t, read(t, n, "TOP", results.Alone), "<33.3%", "<55.0%", "! 33.3%", "! 55.0%")
}

func TestResultsGiveTheShareThatShuffledJointly(t *testing.T) {
	spec := federationtest.Flat(100, 100)
	n := publictest.Start(t, federationtest.New(spec))
	n.RollUp(0, func(office int) record.Filling {
		if office == n.Manifest.Top {
			return record.Filling{}
		}
		return recordtest.SealedTally(n.Federation, 0, office, record.Tally{Counts: []uint64{50, 30, 0}, Lodged: 30})
	})
	wantWords(t, read(t, n, "TOP", results.Alone), "shuffled 62.5% of the ballots jointly", `"lodged": 60`, `"shuffled_jointly": 100`)
}

func TestAWithdrawnVoteHasNoOutcome(t *testing.T) {
	for name, c := range map[string]struct {
		withdrawn [2]bool
		want      string
	}{
		"everywhere":                   {[2]bool{true, true}, "No outcome: the vote was withdrawn"},
		"where it could not have told": {[2]bool{false, true}, "Passed (provisional)."},
	} {
		t.Run(name, func(t *testing.T) {
			n := publictest.Start(t, federationtest.New(federationtest.Flat(100, 40)))
			n.RollUp(0, func(office int) record.Filling {
				if office == n.Manifest.Top {
					return record.Filling{}
				}
				electorate := n.Manifest.Offices[office].Electorate
				seal := recordtest.SealedTally(n.Federation, 0, office, record.Tally{Counts: []uint64{electorate - 5, 0, 0}, Uncounted: 5}).Seal.Seal
				if c.withdrawn[office] {
					seal.Withdrawn = electorate
				}
				return record.Filling{Seal: recordtest.Sign(n.Federation, seal)}
			})
			wantWords(t, read(t, n, "TOP", results.Alone), c.want)
		})
	}
	n := closingIn(t, time.Minute)
	say(n, "O-0-1", api.ReferendumStatus{Withdrawn: true})
	wantWords(t, read(t, n, "O-0-1", results.Alone), "The vote was withdrawn", "!Voting is open")
}

func TestAResultSaysThatAnOfficeStoppedWaiting(t *testing.T) {
	t.Parallel()
	n := publictest.Start(t, federationtest.New(federationtest.Flat(100, 40)))
	n.RollUp(0, func(office int) record.Filling {
		if office == n.Manifest.Top {
			return record.Filling{}
		}
		seal := recordtest.SealedTally(n.Federation, 0, office, record.Tally{Counts: []uint64{35, 0, 0}}).Seal.Seal
		seal.CutShort = uint64(office)
		return record.Filling{Seal: recordtest.Sign(n.Federation, seal)}
	})
	total := read(t, n, "TOP", results.Alone)
	wantWords(t, total, "Passed (provisional).", "1 office closed while there were still signs", "They could have changed the outcome.")
	var sheet strings.Builder
	if err := results.WriteCSV(&sheet, total); err != nil || !strings.Contains(sheet.String(), ",carried,true,") || !strings.HasSuffix(strings.TrimSpace(sheet.String()), ",1,,false,0,,0,0,0") {
		t.Errorf("the CSV is %s, with the error %v", &sheet, err)
	}
	wantWords(t, read(t, n, n.Manifest.Offices[1].ID, results.Alone), "still signs", "!have changed")
	wantWords(t, read(t, n, n.Manifest.Offices[0].ID, results.Alone), "!still signs")
}
