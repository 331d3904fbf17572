package audit_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// Of the town's 292 voters, two drop out of each of three runs and one does not cast.
const townBallots = 292 - 3*3

func provenIn(report *audit.Report) (names []string) {
	m := testFederation().Manifest
	for _, seal := range report.Proven() {
		names = append(names, fmt.Sprintf("%s/%s=%d", m.Referenda[seal.Referendum].ID, m.Offices[seal.Office].ID, seal.Ballots()))
	}
	return names
}

func TestRecountLiveAndFromAnArchive(t *testing.T) {
	n := finishedVote(t, townRuns()...)
	sources := map[string]audit.Source{"live": n.Client(), "archive": must.Get(audit.OpenArchive(download(t, n.Client())))}
	choices := map[record.Ballot]int{}
	for _, r := range townRuns() {
		for _, seat := range r.Seats {
			for _, ballot := range seat.Ballots {
				choices[ballot] = seat.Choice
			}
		}
	}
	for name, source := range sources {
		var mu sync.Mutex
		var counts [2][3]uint64
		var done, total int64
		report := must.Get(audit.Run(t.Context(), source, audit.Options{
			Batch: func(b audit.Batch) {
				mu.Lock()
				defer mu.Unlock()
				for _, ballot := range b.Ballots {
					counts[b.Referendum][choices[ballot]]++
				}
			},
			Progress: func(d, all int64) { done, total = d, all },
		}))

		wantFindings(t, report)
		want := []string{"federal/TOP=283", "federal/P=283", "federal/TOWN=283", "federal/VILLAGE=0", "federal/ISLAND=0", "local/TOWN=283"}
		if got := provenIn(report); !slices.Equal(got, want) {
			t.Errorf("%s: proved %v, want %v", name, got, want)
		}
		if total := report.Seals[0]; !slices.Equal(counts[federal][:], total.Counts) {
			t.Errorf("%s: saw the ballots %v, but the total is %v", name, counts[federal], total.Counts)
		}
		if report.Ballots != 2*townBallots || report.Batches != 6 || report.Blames != 1 || len(report.Notes) != 2 {
			t.Errorf("%s: %+v", name, report)
		}
		if done != total || total != 2*(townBallots+3) {
			t.Errorf("%s: progress ended at %d of %d", name, done, total)
		}
	}
}

func TestATranscriptIsReadOnceForAllItsReferenda(t *testing.T) {
	client := finishedVote(t, townRuns()...).Client()
	var apart, transcripts int64
	for _, referendum := range []int{federal, local} {
		apart += must.Get(audit.Run(t.Context(), client, audit.Options{Referenda: []int{referendum}})).Bytes
	}
	for _, r := range townRuns() {
		transcripts += int64(len(r.transcript))
	}
	shared := must.Get(audit.Run(t.Context(), finishedVote(t).Client(), audit.Options{Referenda: []int{local}})).Bytes // the roll and the evidence
	if transcripts <= shared {
		t.Fatalf("%d bytes of transcripts would be lost among %d others", transcripts, shared)
	}
	copied := must.Get(audit.Download(t.Context(), client, t.TempDir(), audit.Options{}))
	for name, both := range map[string]*audit.Report{"audit": recount(t, client), "download": copied} {
		if both.Bytes > apart-transcripts-shared/2 {
			t.Errorf("the %s read %d bytes for both referenda, and %d for each by itself", name, both.Bytes, apart)
		}
	}
}

func TestSharesAddUpToTheWhole(t *testing.T) {
	client := finishedVote(t, townRuns()...).Client()
	var joined audit.Report
	for share := range 3 {
		report := must.Get(audit.Run(t.Context(), client, audit.Options{Offices: func(office int) bool { return office%3 == share }}))
		wantFindings(t, report)
		joined.Seals, joined.Ballots = append(joined.Seals, report.Seals...), joined.Ballots+report.Ballots
	}
	if whole := recount(t, client); len(joined.Proven()) != len(whole.Proven()) || joined.Ballots != whole.Ballots {
		t.Errorf("the shares proved %v, and the whole %v", provenIn(&joined), provenIn(whole))
	}
}

func TestUnreachableIsNotAltered(t *testing.T) {
	n := finishedVote(t, townRuns()[0])
	n.StopOffice(island) // which is recorded as failed, and so is not waited for
	n.Stop(federation.ReplicaID{Office: town})
	patient := remote.NewClient(n.Manifest, remote.ClientConfig{Dial: n.Dial, Patience: time.Hour})
	defer patient.Close()
	wantFindings(t, recount(t, patient))

	n.StopOffice(village)
	report := recount(t, n.Client())
	wantFindings(t, report, "unreachable: office VILLAGE, referendum federal:")
	if got, want := provenIn(report), []string{"federal/TOWN=19", "local/TOWN=19"}; report.Wrong() || !slices.Equal(got, want) {
		t.Errorf("proved %v, want %v; wrong: %v", got, want, report.Wrong())
	}
}

func TestUnsealedIsNotAltered(t *testing.T) {
	n := finishedVote(t, townRuns()[0])
	n.Offices[town].Change(func() { n.Offices[town].Referenda[local].Seal = nil })
	wantFindings(t, recount(t, n.Client()), "not sealed: office TOWN, referendum local:")
}

func TestAPartDoesNotPassWithoutItsParent(t *testing.T) {
	n := finishedVote(t)
	n.StopOffice(province)
	report := must.Get(audit.Run(t.Context(), n.Client(), audit.Options{Offices: func(office int) bool { return office == town }}))
	wantFindings(t, report, "unreachable: office P, referendum federal:")
}

func TestAnInterruptedAuditGivesNoReport(t *testing.T) {
	n := finishedVote(t, townRuns()[0])
	ctx, cancel := context.WithCancel(t.Context())
	wrapOffice(n, town, func(r *http.Request) bool {
		if r.URL.Path == "/v1/roll" {
			cancel()
		}
		return true
	})
	if report, err := audit.Run(ctx, n.Client(), audit.Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, %v", report, err)
	}
}

func TestTwoSealsFromOneOffice(t *testing.T) {
	n := finishedVote(t, townRuns()[0])
	first := n.Offices[town].Referenda[federal].Seal
	sealRuns(n, town) // as if a new leader had lost the ballots
	wantFindings(t, recount(t, n.Client()), "invalid: office TOWN, referendum federal: *does not hold this seal")

	keepConflict(n, province, n.Offices[town].Referenda[federal].Seal)
	sealRuns(n, town, townRuns()[0])
	wantFindings(t, recount(t, n.Client()), fmt.Sprintf("invalid: office TOWN, referendum federal: signed two different seals: %x", first.Hash[:]))
}

func TestTwoSealsFromAnOfficeRecordedAsFailed(t *testing.T) {
	n := finishedVote(t)
	const want = "invalid: office ISLAND, referendum federal: signed two different seals"
	sealRuns(n, island, play(n.Federation, island, 0, 22, 1))
	wantFindings(t, recount(t, n.Client()), want)

	keepConflict(n, top, n.Offices[island].Referenda[federal].Seal)
	n.StopOffice(island)
	wantFindings(t, recount(t, n.Client()), want)
}

func TestParentThatMisquotesAChild(t *testing.T) {
	n := finishedVote(t, townRuns()[0])
	published := n.Offices[top].Referenda[federal]
	// The slot keeps the hash of the true seal, but one ballot changes sides.
	quoted := *published.Fillings[0].Seal
	quoted.Seal = new(*quoted.Seal)
	quoted.Counts = []uint64{quoted.Counts[0] + 1, quoted.Counts[1] - 1, quoted.Counts[2]}
	lie := must.Get(record.Combine(n.Manifest, federal, top, []record.Filling{{Seal: &quoted}, published.Fillings[1]}))
	n.Offices[top].Change(func() { published.Seal = recordtest.Sign(n.Federation, lie) })

	wantFindings(t, recount(t, n.Client()),
		"invalid: office P, referendum federal: *misquotes",
		"invalid: office TOP, referendum federal: the total is not the sum")
}

func TestParentThatCountsAChildTwiceOrNotAtAll(t *testing.T) {
	for name, change := range map[string]func([]record.Slot) []record.Slot{
		"twice":   func(slots []record.Slot) []record.Slot { return []record.Slot{slots[0], slots[0]} },
		"dropped": func(slots []record.Slot) []record.Slot { return slots[:1] },
	} {
		t.Run(name, func(t *testing.T) {
			n := finishedVote(t, townRuns()[0])
			published := n.Offices[province].Referenda[federal]
			lie := *published.Seal.Seal
			lie.Slots = change(lie.Slots)
			signed := n.Majority(province, record.PurposeSeal, lie.Text(n.Manifest))
			n.Offices[province].Change(func() { published.Seal = &record.SignedSeal{Statement: signed} })
			wantFindings(t, recount(t, n.Client()), "invalid: office P, referendum federal: *each once and in order")
		})
	}
}

func TestVerdictThatNamesAnHonestVoter(t *testing.T) {
	n := finishedVote(t)
	verdict, _ := jammedRun(testFederation())
	verdict.Cheats = slices.Clone(verdict.Cheats)
	verdict.Cheats[0].Credential = n.Rolls[village].Key(25)
	n.Offices[village].Change(func() { n.Offices[village].Judged = []record.Outcome{verdict} })
	wantFindings(t, recount(t, n.Client()), "invalid: office VILLAGE: *does not name the cheats")
}

func TestVerdictThatStandsTwice(t *testing.T) {
	n := finishedVote(t)
	o := n.Offices[village]
	o.Change(func() { o.Judged = slices.Repeat(o.Judged, 2) })
	wantFindings(t, recount(t, n.Client()), "invalid: office VILLAGE: *has two verdicts")
}

// The town answers only for its second question, as the last replica of an office does that failed in the first.
func TestASealThatCannotBeHadHidesNoOther(t *testing.T) {
	n := finishedVote(t, townRuns()[0])
	wrapOffice(n, town, func(r *http.Request) bool { return !strings.Contains(r.URL.Path, "/federal/") })
	const lacking = "unreachable: office TOWN, referendum federal:"
	wantFindings(t, recount(t, n.Client()), lacking)
	dir := t.TempDir()
	for range 2 { // the second time, only the archive has it
		wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})), lacking)
		n.StopOffice(town)
	}
	if proven := provenIn(recount(t, must.Get(audit.OpenArchive(dir)))); !slices.Contains(proven, "local/TOWN=19") {
		t.Errorf("the archive proves only %v", proven)
	}
}
