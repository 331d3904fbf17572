package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/internal/officials/clerk"
	"referendum/voter"
)

func wantPrinted(t *testing.T, words string, command func()) {
	t.Helper()
	if got := printedBy(t, command); !strings.Contains(got, words) {
		t.Errorf("%q is not in:\n%s", words, got)
	}
}

func printedBy(t testing.TB, command func()) string {
	file := must.Get(os.Create(filepath.Join(t.TempDir(), "stdout")))
	defer func(stdout *os.File) { os.Stdout, _ = stdout, file.Close() }(os.Stdout)
	os.Stdout = file
	command()
	return string(must.Get(os.ReadFile(file.Name())))
}

func TestANoticeGoesFromTheVoterToThePublic(t *testing.T) {
	long.Only(t)
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	dir, rail := t.TempDir(), &f.Manifest.Referenda[0]
	archive, walletFile := filepath.Join(dir, "archive"), filepath.Join(dir, "ann")
	exits, vote := commandsOf(t, f, dir)
	ann, bob := f.Resident(), f.Resident()
	f.Lodge(f.Manifest.Mixing.Floor)
	vote(exitNo, ann, "ann", "--timeout", "1ns", "rail=no")

	f.CloseVote()
	wallet := must.Get(voter.ParseWallet(must.Get(os.ReadFile(walletFile))))
	wallet.Attempts[0].Tried[0] -= rail.Closes.Sub(rail.Opens).Milliseconds() // as much time has passed for her as for the office
	must.Do(os.WriteFile(walletFile, wallet.Encode(), 0o600))
	awaitTotals(t, f.Manifest)
	f.Kill(federation.ReplicaID{Office: livetest.Home})
	for range 2 {
		wantPrinted(t, "have recorded your notice", func() { vote(exitNo, ann, "ann", "rail=no") })
		if said := printedBy(t, func() { vote(exitNo, bob, "bob", "rail=no") }); strings.Contains(said, "in time") {
			t.Errorf("a latecomer is told %q", said)
		}
	}

	const words = "1 voter says that they began in time"
	wantPrinted(t, words, func() { exits(0, "results") })
	wantPrinted(t, "kept out of rail: 1", func() { run(t.Context(), []string{"monitor", "--manifest", f.ManifestFile}) })
	exits(0, "archive", archive)
	wantPrinted(t, words, func() { exits(0, "results", "--archive", archive, "--format", "record") })
	exits(0, "results", "--archive", archive, "--static", filepath.Join(dir, "site"))
	if page := must.Get(os.ReadFile(filepath.Join(dir, "site", "rail", "TOP"))); !strings.Contains(string(page), words) {
		t.Errorf("the static page says:\n%s", page)
	}
	wantPrinted(t, "which nobody can check: 1.", func() { exits(0, "audit", archive) })

	var residents []clerk.Row
	for _, who := range f.Credentials[livetest.Home] {
		residents = append(residents, clerk.Row{Key: new(who.Key()).Public()})
	}
	list := listCmd{Who: clerk.KeptOut, Office: f.Manifest.Offices[livetest.Home].ID, Referendum: "rail", Archive: archive}
	for i, part := range must.Get(list.parts(t.Context(), must.Get(list.source()), residents)) {
		isAnn := f.Credentials[livetest.Home][i].Code() == ann.Code()
		if must.Get(part.On(clerk.KeptOut)) != isAnn || isAnn && !must.Get(part.On(clerk.NotVoted)) {
			t.Errorf("resident %d is listed as %s", i, part)
		}
	}
}
