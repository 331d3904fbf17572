package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/record"
)

// The first question reaches its floor, and the second does not.
func TestVoteAndVerifySayWhatOfficialsHaveDone(t *testing.T) {
	long.Only(t)
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}, federation.DraftReferendum{ID: "park", Question: "Park?"})
	dir := t.TempDir()
	exits, _ := commandsOf(t, f, dir)
	type words []string
	// says runs a command, whose two outputs must have some words and lack others.
	says := func(status int, has, lacks words, command string, args ...string) {
		t.Helper()
		said := printedBy(t, func() {
			defer func(stderr *os.File) { os.Stderr = stderr }(os.Stderr)
			os.Stderr = os.Stdout
			exits(status, command, args...)
		})
		for i, w := range append(has, lacks...) {
			if strings.Contains(said, w) != (i < len(has)) {
				t.Errorf("%s %v is wrong about %q:\n%s", command, args, w, said)
			}
		}
	}
	wallet := func(who federation.Credential) string { return filepath.Join(dir, who.Code()) }
	vote := func(status int, has, lacks words, who federation.Credential, choices ...string) {
		t.Helper()
		says(status, has, lacks, "vote", append([]string{"--lodge", "--code", who.Code(), "--wallet", wallet(who)}, choices...)...)
	}
	verify := func(status int, has, lacks words, who federation.Credential) {
		t.Helper()
		says(status, has, lacks, "verify", "--code", who.Code(), wallet(who)+".receipts")
	}
	saved, held, onPaper, dead := f.Resident(), f.Resident(), f.Resident(), f.Resident()
	for range federation.MinFloor {
		f.LodgeAs(f.Resident(), 0, nil)
	}

	const floorless = "fewer than 20 have voted online on park"
	vote(exitNo, words{floorless}, words{"online on rail"}, held)
	vote(exitHeld, words{floorless}, nil, held, "park=yes")
	vote(0, words{"rail=yes: saved"}, words{"Warning"}, saved, "rail=yes")

	vote(exitHeld, nil, nil, onPaper, "park=yes")
	verify(exitNotKnown, words{"not known yet"}, nil, onPaper)
	f.Cancel(onPaper, record.Paper)
	f.Cancel(dead, record.Died)
	verify(exitNo, words{"not counted", "cancelled this code"}, words{"not known"}, onPaper)
	verify(exitNotKnown, words{"not known yet"}, nil, held)
	vote(exitNo, words{"cancelled this code"}, words{"Warning"}, dead)

	f.Withdraw()
	learnOfWithdrawal := func() {
		for who, choice := range map[*federation.Credential]string{&saved: "rail=yes", &held: "park=yes", new(f.Resident()): "rail=no"} {
			vote(exitNo, words{"withdrawn the vote", "vote again"}, words{"cancelled this", ": saved", ": held", "stands", "Warning"}, *who, choice)
		}
		vote(exitNo, words{"withdrawn the vote"}, words{"stands", "did not vote"}, f.Resident())
		verify(exitNo, words{"withdrew the vote"}, words{"not known"}, saved)
		verify(exitNo, words{"withdrew the vote"}, words{"not known", "fewer than"}, held)
	}
	learnOfWithdrawal()
	f.CloseVote()
	awaitTotals(t, f.Manifest)
	learnOfWithdrawal()
}
