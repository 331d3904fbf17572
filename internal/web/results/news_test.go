package results_test

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/figure"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// closingIn serves an hour's vote in which only O-0-0 and O-1-0 have sealed.
func closingIn(t *testing.T, left time.Duration) *publictest.Network {
	spec, closes := federationtest.Tree(100, 2, 2), time.Now().Add(left)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	n := publictest.Start(t, federationtest.New(spec))
	n.RollUp(0, func(office int) (f record.Filling) {
		if id := n.Manifest.Offices[office].ID; id == "O-0-0" || id == "O-1-0" {
			f = recordtest.Sealed(n.Federation, 0, office, 30, 20, 0)
		}
		return f
	})
	return n
}

func TestThePublicIsToldHowTheVoteStands(t *testing.T) {
	for left, want := range map[time.Duration][]string{
		2 * time.Hour: {"Voting has not opened yet", "It opens on", `"voting": "not_open"`, "!waits"},
		time.Minute:   {"Voting is open", "It closes on", `"voting": "open"`, "!waits"},
		-time.Minute:  {"Voting has closed", "in line are still served", "waits for:\n  Office O-0-1 (O-0-1)", "Office O-1-1 (O-1-1)"},
		-time.Hour:    {"Voting has closed", "!still served", `"waits_for"`},
	} {
		wantWords(t, read(t, closingIn(t, left), "TOP", results.Alone), want...)
	}
	n := closingIn(t, -time.Hour)
	n.StopOffice(n.Office("O-1"))
	wantWords(t, read(t, n, "TOP", results.Alone), "Office O-1 (O-1)  ", "Cannot be reached", "!O-1-1")
	wantWords(t, read(t, n, "O-1", results.Alone), "not known whether its count is out", `"cause": "no_reply"`)
}

// The silent replicas answer only once a question to them is given up, so a
// reader that waited for one would be told that the office cannot be reached.
func TestNoReaderWaitsForOneSilentReplica(t *testing.T) {
	n := closingIn(t, -time.Hour)
	for office := range n.Offices {
		n.Wrap(federation.ReplicaID{Office: office, Replica: office % 3}, func(http.Handler) http.Handler {
			return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		})
	}
	for office := range n.Offices {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // less than any replica is given
		r, err := results.NewReader(results.Live(n.Client())).Read(ctx, 0, office, results.Descendants)
		if cancel(); err != nil || r.Office.State == results.Unknown {
			t.Fatalf("%v: %+v", err, r.Office)
		}
	}
}

func TestServersThatRunAnotherVoteAreNamedAsTheCause(t *testing.T) {
	n := closingIn(t, time.Minute)
	for seed, want := range []string{"The servers now run another vote", "The servers now have other keys"} {
		spec := federationtest.Tree(100, 2, 2)
		spec.Seed = uint64(seed)
		client := remote.NewClient(federationtest.New(spec).Manifest, remote.ClientConfig{Dial: n.Dial})
		defer client.Close()
		r := must.Get(results.NewReader(results.Live(client)).Read(t.Context(), 0, 0, results.Children))
		wantWords(t, r, want, "from its archive", "!is false")
	}
}

func TestAnArchiveGivesTheSameResultsWithoutAServer(t *testing.T) {
	n, dir := start(t, "O-0-0", ""), filepath.Join(t.TempDir(), "archive")
	for _, o := range n.Offices { // each still takes notices, and has none
		o.Change(func() {
			o.Standing = []api.ReferendumStatus{{ID: "rail", KeptOut: &api.KeptOutStatus{Until: time.Now().Add(time.Hour)}}}
		})
	}
	var live, archived strings.Builder
	must.Do(results.WriteJSON(&live, read(t, n, "TOP", results.Descendants)))
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{Referenda: []int{0}}))
	for office := range n.Offices {
		n.StopOffice(office)
	}
	all := must.Get(results.NewReader(results.Archived(must.Get(audit.OpenArchive(dir)))).ReadEach(t.Context(), nil, results.District, results.Descendants))
	if must.Do(results.WriteJSON(&archived, all[0])); live.String() != archived.String() {
		t.Errorf("live:\n%s\nfrom the archive:\n%s", &live, &archived)
	}
	wantWords(t, all[1], "Not in this archive")
}

func TestTheResultsGiveTheVotersOwnDeadlines(t *testing.T) {
	spec, closes := federationtest.Flat(40, 40), time.Now().Add(time.Hour)
	spec.Referenda = []federation.DraftReferendum{{
		ID: "rail", Opens: closes.Add(-2 * time.Hour), Closes: closes, PaperCloses: closes.Add(3 * time.Hour),
		Deadlines: federation.Deadlines{Firm: true, PaperDeadline: closes.Add(time.Hour)},
	}}
	n := publictest.Start(t, federationtest.New(spec))
	wantWords(t, read(t, n, "TOP", results.Alone), "Voters must begin by", "Paper ballots must be handed in by", `"deadline"`, `"paper_deadline"`)
	wantWords(t, read(t, closingIn(t, time.Hour), "TOP", results.Alone), "!must begin", `!"deadline"`)
}

func TestOneTownsPaperDeadlineIsNotToldToAll(t *testing.T) {
	spec, closes := federationtest.Flat(40, 40), time.Now().Add(time.Hour).Truncate(time.Minute)
	deadline, paperCloses, extended := closes.Add(time.Hour), closes.Add(2*time.Hour), closes.Add(5*time.Hour)
	spec.Referenda = []federation.DraftReferendum{{
		ID: "rail", Opens: closes.Add(-2 * time.Hour), Closes: closes, PaperCloses: paperCloses, Deadlines: federation.Deadlines{PaperDeadline: deadline},
	}}
	n := publictest.Start(t, federationtest.New(spec))
	want := func(office, words string, at time.Time) {
		t.Helper()
		lines := read(t, n, office, results.Alone).News.Lines
		if !slices.ContainsFunc(lines, func(s figure.Sentence) bool { return strings.Contains(s.Words, words) && s.At.Equal(at) }) {
			t.Errorf("%s does not say %q of %v: %v", office, words, at, lines)
		}
	}
	say(n, "TOP", api.ReferendumStatus{PaperCloses: extended})
	say(n, "M0", api.ReferendumStatus{PaperCloses: extended})
	want("TOP", "must be handed in by", deadline)
	want("TOP", "In some places", extended.Add(-time.Hour))
	want("M0", "must be handed in by", extended.Add(-time.Hour))

	say(n, "M0", api.ReferendumStatus{Closes: extended})
	say(n, "TOP", api.ReferendumStatus{Extended: map[string]time.Time{"M0": extended}})
	want("TOP", "must be handed in by", deadline)
}

func TestAnExtensionIsNotToldAsAClose(t *testing.T) {
	n := closingIn(t, -time.Hour)
	town := n.Offices[n.Office("O-0-1")]
	town.Change(func() { town.Standing = []api.ReferendumStatus{{ID: "rail", Closes: time.Now().Add(time.Hour)}} })
	wantWords(t, read(t, n, "O-0-1", results.Alone), "Voting is open", "It was extended here, and closes on", `"voting": "open"`)
	wantWords(t, read(t, n, "TOP", results.Alone), "only where it was extended", "Voting was extended there", `"extended_until"`)
	wantWords(t, read(t, n, "O-1", results.Alone), "Voting has closed", "!extended")
}

func TestResultsSayForWhichHoldersAnOfficeWaits(t *testing.T) {
	n := closingIn(t, -time.Minute)
	town := n.Offices[n.Office("O-0-1")]
	holder := n.Manifest.Offices[n.Manifest.Holders(n.Office("O-0-1"))[1]]
	town.Change(func() { town.Standing = []api.ReferendumStatus{{ID: "rail", Holders: []string{holder.ID, "invented"}}} })
	wantWords(t, read(t, n, "O-0-1", results.Alone), "cannot count its ballots", "waits for "+holder.Name, "!invented", "!still served")
	wantWords(t, read(t, n, "TOP", results.Alone), "hold its keys: "+holder.Name, `"waits_for_holders"`)
}

func TestATownShowsItsExtensionBeforeTheFirstClosingTime(t *testing.T) {
	n := closingIn(t, time.Minute)
	town := n.Offices[n.Office("O-0-1")]
	town.Change(func() { town.Standing = []api.ReferendumStatus{{ID: "rail", Closes: time.Now().Add(3 * time.Hour)}} })
	wantWords(t, read(t, n, "O-0-1", results.Alone), "Voting is open", "It was extended here, and closes on")
	wantWords(t, read(t, n, "O-1-1", results.Alone), "Voting is open", "!extended")
}

// say has an office tell how the referendum stands there.
func say(n *publictest.Network, id string, status api.ReferendumStatus) {
	office := n.Offices[n.Office(id)]
	status.ID = "rail"
	office.Change(func() { office.Standing = []api.ReferendumStatus{status} })
}

func TestThePagesAboveATownShowItsExtension(t *testing.T) {
	n, all, town := closingIn(t, time.Minute), time.Now().Add(time.Hour), time.Now().Add(3*time.Hour)
	say(n, "TOP", api.ReferendumStatus{Closes: all, Extended: map[string]time.Time{"O-0": town, "O-1": all}})
	say(n, "O-0", api.ReferendumStatus{Closes: all, Extended: map[string]time.Time{"O-0-1": town}})
	r := read(t, n, "TOP", results.Descendants)
	if lines := r.News.Lines; !lines[0].At.Equal(all) || !lines[1].At.Equal(town) {
		t.Errorf("the top's page says %v", lines)
	}
	if row := r.Beneath[2]; row.ID != "O-0-1" || !row.ExtendedUntil.Equal(town) {
		t.Errorf("its row is %+v", row)
	}
}

func TestASilentTownsExtensionIsKnownFromItsParent(t *testing.T) {
	n, sooner, later := closingIn(t, -time.Minute), time.Now().Add(time.Hour), time.Now().Add(3*time.Hour)
	say(n, "O-1-1", api.ReferendumStatus{Closes: sooner})
	n.StopOffice(n.Office("O-0-1"))
	wantWords(t, read(t, n, "TOP", results.Alone), "at least until")
	say(n, "O-0", api.ReferendumStatus{Extended: map[string]time.Time{"O-0-1": later}})
	if lines := read(t, n, "TOP", results.Alone).News.Lines; !lines[1].At.Equal(later) {
		t.Errorf("the top's page says %v", lines)
	}
}

func TestAVoteOfAnEarlierReleaseIsNotCalledOpen(t *testing.T) {
	spec := federationtest.Tree(100, 2)
	spec.Version = federation.KeysVersion
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(time.Hour)}}
	wantWords(t, read(t, publictest.Start(t, federationtest.New(spec)), "TOP", results.Alone), "cannot take votes", "!Voting is open")
}

func TestThePagesAboveATownShowItsWithdrawalBeforeTheyHaveACount(t *testing.T) {
	t.Parallel()
	n := closingIn(t, time.Minute)
	say(n, "O-0-1", api.ReferendumStatus{Withdrawn: true})
	wantWords(t, read(t, n, "TOP", results.Alone), "Voting is open", "officials withdrew the vote: 100", `"withdrawn_at"`, "!100..")
	wantWords(t, read(t, n, "O-0", results.Children), "Voting is open", "The vote was withdrawn")
	wantWords(t, read(t, n, "O-1", results.Alone), "!withdr")
	say(n, "O-0-0", api.ReferendumStatus{PaperWithdrawn: true})
	wantWords(t, read(t, n, "O-0", results.Alone), "The vote was withdrawn", "!Voting is open", `"voting": "closed"`)
}

// Only the district's page is read, after the close, so nothing else makes the reader ask another office.
func TestARunningReaderLearnsWhereASilentDistrictHasMoved(t *testing.T) {
	t.Parallel()
	n := closingIn(t, -30*24*time.Hour)
	own, top := n.Manifest.Unamended(), n.Office("TOP")
	client := remote.NewClient(own, remote.ClientConfig{Dial: n.Dial})
	defer client.Close()
	reader := results.NewReader(results.Live(client))
	n.StopOffice(top)
	moved, _ := n.Amendment(federation.ReplicaID{Office: top}, own.Offices[top].Replicas[0].Address)
	must.Do(n.Manifest.Amend(n.Manifest.EncodeAmendments(moved)))
	for deadline := time.Now().Add(time.Minute); !own.Knows(moved); time.Sleep(50 * time.Millisecond) {
		if must.Get(reader.Read(t.Context(), 0, top, results.Alone)); time.Now().After(deadline) {
			t.Fatal("the reader has not learned of the move")
		}
	}
}

func TestThePagesAboveATownShowItsWithdrawalOnceItIsOff(t *testing.T) {
	n := closingIn(t, time.Minute)
	say(n, "O-0-1", api.ReferendumStatus{Withdrawn: true})
	say(n, "TOP", api.ReferendumStatus{WithdrawnAt: []string{"O-0-1"}}) // as in TestATownThatIsOffHidesNoWithdrawal, on real processes
	n.StopOffice(n.Office("O-0-1"))
	if read(t, n, "TOP", results.Alone).WithdrawnAt == nil {
		t.Error("the withdrawal is not shown")
	}
}

func TestNoOpeningOfAWithdrawnVoteIsAnnounced(t *testing.T) {
	n := closingIn(t, 2*time.Hour)
	say(n, "TOP", api.ReferendumStatus{WithdrawnAt: []string{"O-0-0", "O-0-1", "O-1-0", "O-1-1"}})
	wantWords(t, read(t, n, "TOP", results.Alone), "withdrawn", "!It opens on")
}

func TestAnOnlineExtensionMovesEveryDeadlineThatItPasses(t *testing.T) {
	spec, closes := federationtest.Flat(40, 40), time.Now().Add(time.Hour).Truncate(time.Minute)
	spec.Referenda = []federation.DraftReferendum{{
		ID: "rail", Opens: closes.Add(-2 * time.Hour), Closes: closes, PaperCloses: closes.Add(2 * time.Hour), Deadlines: federation.Deadlines{Firm: true, PaperDeadline: closes},
	}}
	n, extended := publictest.Start(t, federationtest.New(spec)), closes.Add(time.Hour)
	say(n, "M0", api.ReferendumStatus{Closes: extended})
	say(n, "TOP", api.ReferendumStatus{Extended: map[string]time.Time{"M0": extended}})
	for office, words := range map[string]string{"M0": "must be handed in by", "TOP": "extended in some places"} {
		lines := read(t, n, office, results.Alone).News.Lines
		if !slices.ContainsFunc(lines, func(s figure.Sentence) bool {
			return strings.Contains(s.Words, words) && s.At.Equal(extended.Add(-n.Manifest.Mixing.LastCall))
		}) {
			t.Errorf("%s says %v", office, lines)
		}
	}
}

func TestAPaperDeadlineThatHasMovedEverywhereIsToldToAll(t *testing.T) {
	known.Bug(t, "district-keeps-its-paper-deadline", "gives another deadline")
	spec, closes := federationtest.Flat(40, 40), time.Now().Add(time.Hour).Truncate(time.Minute)
	spec.Referenda = []federation.DraftReferendum{{
		ID: "rail", Opens: closes.Add(-2 * time.Hour), Closes: closes, PaperCloses: closes.Add(2 * time.Hour), Deadlines: federation.Deadlines{PaperDeadline: closes.Add(time.Hour)},
	}}
	n, extended := publictest.Start(t, federationtest.New(spec)), closes.Add(5*time.Hour)
	for _, office := range []string{"TOP", "M0", "M1"} {
		say(n, office, api.ReferendumStatus{PaperCloses: extended})
	}
	for _, line := range read(t, n, "TOP", results.Alone).News.Lines {
		if strings.Contains(line.Words, "must be handed in by") && !line.At.Equal(extended.Add(-time.Hour)) {
			t.Errorf("the district gives another deadline than all its towns: %v", line)
		}
	}
}
