package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/voter"
)

// The first question reaches its floor, and the second does not.
func TestLodgeAndVerify(t *testing.T) {
	long.Only(t)
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}, federation.DraftReferendum{ID: "park", Question: "Park?"})
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	exits, vote := commandsOf(t, f, dir)
	isHeld := func(file string) bool {
		return must.Get(voter.OpenReceipts(f.Manifest, must.Get(os.ReadFile(in(file)))))[0].Held()
	}
	ann, bob, cyd := f.Resident(), f.Resident(), f.Resident()

	annsCode := checkCodeIn(printedBy(t, func() { vote(exitHeld, ann, "ann", "rail=yes") }))
	if _, err := os.Stat(in("ann.choices")); !errors.Is(err, os.ErrNotExist) || !isHeld("ann.receipts") {
		t.Errorf("her choices outlive their answer, or her file does not say that it is held: %v", err)
	}
	vote(exitHeld, ann, "ann", "rail=no")
	vote(exitHeld, ann, "ann")
	if printed := printedBy(t, func() { vote(exitNotKnown, ann, "ann", "--timeout", "1ns") }); !strings.Contains(printed, "rail: held") {
		t.Errorf("from her wallet alone, she is told: %s", printed)
	}
	vote(exitNo, ann, "her other device", "rail=no")
	exits(exitNotKnown, "verify", in("ann.receipts"))
	vote(exitHeld, bob, "bob", "rail=no")
	cydsCode := checkCodeIn(printedBy(t, func() { vote(exitHeld, cyd, "cyd", "--lodge", "rail=no", "park=yes") }))

	stayed := make(chan struct{})
	go func() {
		defer close(stayed)
		vote(0, f.Resident(), "dee", "--stay", "rail=no")
	}()
	for i := range federation.MinFloor {
		who := f.Resident()
		if status := run(t.Context(), []string{"vote", "--manifest", f.ManifestFile, "--code", who.Code(), "--wallet", in(who.Code()), "--lodge", "rail=no"}); status != 0 && status != exitHeld {
			t.Errorf("neighbour %d exited with %d", i, status)
		}
	}
	<-stayed

	f.CloseVote()
	exits(0, "verify", "--wait", "2m", "--proofs", in("proofs"), "--evidence", in("evidence"), in("bob.receipts")) // he never came back
	awaitTotals(t, f.Manifest)
	exits(0, "verify", in("proofs/rail.proof"))
	exits(0, "verify", in("evidence"))
	exits(exitFailure, "verify", "--evidence", in("bob.receipts"), in("bob.receipts")) // which would lose his ballot
	if vote(0, ann, "ann"); isHeld("ann.receipts") {
		t.Error("after the close she gets no receipt")
	}
	if said := printedBy(t, func() { exits(0, "check-choice", "--code", ann.Code(), "--check-code", annsCode) }); !strings.HasPrefix(said, "rail=yes: lodged, and saved") {
		t.Errorf("her held ballot was changed:\n%s", said)
	}
	vote(exitNo, cyd, "cyd")
	exits(exitNo, "verify", in("cyd.receipts"))
	if said := printedBy(t, func() { exits(exitNo, "check-choice", "--code", cyd.Code(), "--check-code", cydsCode) }); !strings.Contains(said, "park=yes: not counted") {
		t.Errorf("of a ballot that has missed its floor, the check says:\n%s", said)
	}

	exits(0, "archive", in("archive"))
	exits(0, "verify", "--archive", in("archive"), in("bob.receipts"))
	exits(exitNo, "verify", "--archive", in("archive"), in("cyd.receipts"))

	// Without receipts, the archive shows what was done with a code.
	for _, c := range []struct {
		who    federation.Credential
		status int
		says   string
	}{
		{f.Resident(), 0, "rail: nobody voted with this code"},
		{bob, exitNo, "rail: somebody voted online with this code\npark: nobody voted"},
		{cyd, exitNo, "park: somebody asked to vote with this code"},
	} {
		if said := printedBy(t, func() { exits(c.status, "verify", "--archive", in("archive"), "--code", c.who.Code()) }); !strings.Contains(said, c.says) {
			t.Errorf("got %q, want %q", said, c.says)
		}
	}
	exits(exitFailure, "verify")
}
