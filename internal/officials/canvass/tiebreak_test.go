package canvass_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The tie-break stands at 21 to 19, and a village has two unopened ballots.
func TestATieBreakIsOpenedOnlyIfBothTextsPass(t *testing.T) {
	t.Parallel()
	const tieBreak = int(federation.TieBreak)
	for forCounterProposal, want := range map[uint64][2]string{
		5:  {record.NotNeeded, "decides nothing"},
		20: {"must be counted first", "must be counted first"},
		35: {"those of M1 must be counted", "<nil>"},
	} {
		f := federationtest.New(federationtest.WithGroup(federationtest.Flat(900, 2)))
		n := publictest.Start(t, f)
		for referendum, yes := range []uint64{35, forCounterProposal, 21} {
			n.RollUp(referendum, func(office int) record.Filling {
				village := record.Tally{Counts: []uint64{0, 0}, Paper: 2}
				return [...]record.Filling{rt.Sealed(f, referendum, 0, yes, 40-yes), rt.SealedTally(f, referendum, 1, village), {}}[office]
			})
			unopened := rt.Uncounted(f, "M1", 2, "")
			unopened.Referendum = referendum
			n.File(rt.Returned(f, unopened))
		}
		c, err := canvass.DraftCertificate(t.Context(), n.Client(), tieBreak, "", time.Minute)
		got := [2]string{fmt.Sprint(err)}
		if err == nil {
			got[0] = c.Outcome
			book := must.Get(n.Client().Book(t.Context(), f.Manifest.Top, tieBreak, nil))
			must.Do(book.Judge(rt.Certified(f, c.Certificate), n.Offices[f.Manifest.Top].Referenda[tieBreak].Seal, nil))
		}
		opened := rt.Via(rt.Revised(rt.PaperCount(f, "M1", 2, 0), 2), f.Manifest.Top)
		opened.Referendum = tieBreak
		counter := canvass.Counter{Offices: n.Client(), Timeout: time.Minute}
		got[1] = fmt.Sprint(counter.CheckNeeded(t.Context(), must.Get(counter.Ask(t.Context(), nil)), []canvass.Draft{{Return: rt.Returned(f, opened).Return}}))
		if !strings.Contains(got[0], want[0]) || !strings.Contains(got[1], want[1]) {
			t.Errorf("with %d of 40 for the counter-proposal, certifying and opening give %q, want %q", forCounterProposal, got, want)
		}
		if err == nil {
			n.File(rt.Certified(f, c.Certificate))
			alone := must.Get(audit.Run(t.Context(), n.Client(), audit.Options{Referenda: []int{tieBreak}}))
			if !strings.Contains(fmt.Sprint(alone.Findings), "lapses") {
				t.Errorf("an audit of the tie-break alone finds %q", alone.Findings)
			}
		}
	}
}

// The tie-break stands at 21 to 20, and one late envelope is contested.
func TestALateEnvelopeIsAdmittedToATieBreakOnlyIfBothTextsPass(t *testing.T) {
	t.Parallel()
	const tieBreak = int(federation.TieBreak)
	for forCounterProposal, admitted := range map[uint64]bool{5: false, 35: true} {
		f := federationtest.New(federationtest.WithGroup(federationtest.Flat(900, 50)))
		n := publictest.Start(t, f)
		for referendum, yes := range []uint64{35, forCounterProposal, 21} {
			n.RollUp(referendum, func(office int) record.Filling {
				return [...]record.Filling{rt.Sealed(f, referendum, 0, 0, 0), rt.SealedTally(f, referendum, 1, record.Tally{Counts: []uint64{0, 0}, Paper: 42}), {}}[office]
			})
			count := rt.PaperCount(f, "M1", yes, 41-yes)
			count.Referendum, count.Registered, count.Received, count.Count.Contested = referendum, 42, 42, 1
			n.File(rt.Returned(f, count))
		}
		row := canvass.Row{
			Referendum: tieBreak, Town: rt.Town(f, "M1"), HandedTo: f.Manifest.Top, Received: 42, Count: &record.PaperCount{Options: []uint64{22, 20}}, Reason: "Admitted",
		}
		n.StopOffice(row.Town.Office)
		_, err := canvass.Counter{Offices: n.Client(), Timeout: time.Minute}.Prepare(t.Context(), []canvass.Row{row}, true)
		if (err == nil) != admitted || err != nil && !strings.Contains(err.Error(), "would show how those were cast") {
			t.Errorf("with %d of 41 for the counter-proposal, the recount gives %v", forCounterProposal, err)
		}
	}
}
