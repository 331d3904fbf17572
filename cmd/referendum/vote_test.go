package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

type fullDisk struct{ voter.Memory }

var errFullDisk = errors.New("the disk is full")

func (*fullDisk) Save([]byte) error { return errFullDisk }

// awaitTotals returns once every replica of the top office has them. One can be moments behind another.
func awaitTotals(t *testing.T, m *federation.Manifest) {
	client := remote.NewClient(m, remote.ClientConfig{})
	defer client.Close()
	for referendum := range m.Referenda {
		for until := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			err := errors.Join(client.ReadEach(t.Context(), m.Top, func(r api.Reader) error {
				_, err := r.Seal(referendum)
				return err
			})...)
			if err == nil {
				break
			} else if time.Now().After(until) {
				t.Fatal(err)
			}
		}
	}
}

// commandsOf returns what runs any command in a vote, and what votes with a wallet in a directory. Both take the status to expect.
func commandsOf(t *testing.T, f *livetest.Federation, dir string) (exits func(int, string, ...string), vote func(int, federation.Credential, string, ...string)) {
	exits = func(want int, command string, args ...string) {
		t.Helper()
		if got := run(t.Context(), append([]string{command, "--manifest", f.ManifestFile}, args...)); got != want {
			t.Errorf("%s %v exited with %d, want %d", command, args, got, want)
		}
	}
	return exits, func(want int, who federation.Credential, wallet string, args ...string) {
		t.Helper()
		exits(want, "vote", append([]string{"--code", who.Code(), "--wallet", filepath.Join(dir, wallet)}, args...)...)
	}
}

func TestVoteAndVerify(t *testing.T) {
	f := livetest.Start(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}, federation.DraftReferendum{ID: "park", Question: "Park?"})
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	exits, vote := commandsOf(t, f, dir)
	// begin votes with the package, to stop where no flag of the command can.
	begin := func(ctx context.Context, who federation.Credential, store voter.Store, report func(voter.Progress)) error {
		config, _ := voter.NewConfig(f.Manifest, who)
		config.Choices[0] = 1
		_, err := voter.Vote(ctx, config, native.Transport{Manifest: f.Manifest}, store, report)
		return err
	}
	ann, bob := f.Resident(), f.Resident()
	stranger, _ := federation.NewCredential(f.Manifest.Offices[livetest.Home].ID, rand.Reader)

	exits(exitFailure, "vote", "--code", ann.Code()+"7", "--wallet", in("ann"), "rail=yes")
	vote(exitFailure, ann, "ann", "rail=maybe")
	vote(exitFailure, ann, "ann", "road=yes")
	vote(exitNo, ann, "ann")
	vote(exitFailure, ann, "ann", "--no-answer", "road")
	vote(exitNo, ann, "sides", "rail=yes", "--timeout", "1ns", "park=no")
	if kept := must.Get(os.ReadFile(in("sides.choices"))); !bytes.Contains(kept, []byte(`{"0":0,"1":1}`)) {
		t.Errorf("choices on both sides of a flag gave %s", kept)
	}
	vote(exitFailure, ann, "ann", "--no-answer", "rail", "rail=yes")
	vote(exitNo, ann, "ann", "--timeout", "1ns", "--no-answer", "park", "rail=yes")
	vote(exitNo, stranger, "stranger", "rail=yes")

	f.Bustle()
	stopNeighbours := f.KeepNeighbours()
	if err := begin(t.Context(), ann, new(fullDisk), nil); !errors.Is(err, errFullDisk) {
		t.Errorf("a full disk gave %v", err)
	}
	annsCode := checkCodeIn(printedBy(t, func() { vote(0, ann, "ann") })) // so none of that cost her the token, and her choice was kept
	if _, err := os.Stat(in("ann.choices")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("her choices outlive their answer: %v", err)
	}
	if receipts := must.Get(voter.OpenReceipts(f.Manifest, must.Get(os.ReadFile(in("ann.receipts"))))); len(receipts) != 2 {
		t.Errorf("her receipts are %+v", receipts)
	}
	said := printedBy(t, func() { exits(0, "check-choice", "--code", ann.Code(), "--check-code", annsCode) })
	if !strings.HasPrefix(said, "rail=yes: ") || !strings.Contains(said, "\npark (no answer): ") {
		t.Errorf("her ballots are:\n%s", said)
	}
	vote(exitNo, ann, "her other device", "rail=no")
	vote(exitFailure, bob, "ann", "rail=no")
	vote(exitFailure, bob, "bob", "--receipts", in("ann"), "rail=no")          // which would replace her wallet
	vote(exitFailure, bob, "bob", "--receipts", in("ann.receipts"), "rail=no") // or her receipts
	must.Do(syscall.Mkfifo(in("pipe"), 0o600))
	vote(exitFailure, bob, "bob", "--receipts", in("pipe"), "rail=no")
	must.Do(os.Symlink(in("."), in("here")))
	vote(exitFailure, bob, "bob", "--receipts", in("here/bob"), "rail=no") // or his own, which is not there yet
	exits(exitNotKnown, "verify", in("ann.receipts"))

	wallet, err := native.OpenFile(in("bob"))
	if err != nil {
		t.Fatal(err)
	}
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	err = begin(ctx, bob, wallet, func(p voter.Progress) {
		if p.Stage == voter.Mixing {
			kill()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("stopping gave %v", err)
	}
	vote(exitFailure, bob, "bob") // it is locked
	wallet.Close()
	vote(exitNotKnown, bob, "bob", "--timeout", "1ns")
	bobsCodes := checkCodeIn(printedBy(t, func() { vote(0, bob, "bob") }))
	bobsCodes += "," + checkCodeIn(printedBy(t, func() { vote(0, bob, "bob", "park=no") })) // which he had only left out

	withChoice := f.LodgeAs(f.Resident(), 1, nil)
	stopNeighbours()
	f.CloseVote()
	exits(0, "verify", "--wait", "2m", "--proofs", in("proofs"), in("bob.receipts"))
	awaitTotals(t, f.Manifest)
	exits(0, "verify", in("proofs/rail.proof"))
	exits(exitFailure, "verify", in("bob"))
	config := must.Get(voter.NewConfig(f.Manifest, bob))
	must.Do(os.WriteFile(in("download"), append([]byte("From the page.\n\n"), config.LockReceipts(must.Get(os.ReadFile(in("bob.receipts"))))...), 0o600))
	exits(exitFailure, "verify", "--code", ann.Code(), in("download"))
	exits(exitFailure, "verify", "--code", bob.Code(), "--evidence", in("ann"), in("download")) // which would replace her wallet
	exits(0, "verify", "--code", bob.Code(), "--check-code", bobsCodes, "--evidence", in("evidence"), in("download"))
	exits(0, "verify", in("evidence"))
	must.Do(os.WriteFile(in("with choice"), voter.EncodeReceipts(f.Manifest, []voter.Result{{Receipt: withChoice}}), 0o600))
	exits(exitFailure, "verify", "--evidence", in("ann.receipts"), in("bob.receipts")) // which would be gone
	exits(exitFailure, "verify", "--evidence", in("with choice"), in("with choice"))   // which would show no choice
	hers := must.Get(voter.NewConfig(f.Manifest, ann))
	must.Do(os.WriteFile(in("both"), slices.Concat(must.Get(os.ReadFile(in("download"))), hers.LockReceipts(must.Get(os.ReadFile(in("ann.receipts"))))), 0o600))
	exits(exitFailure, "verify", "--code", bob.Code(), in("both"))

	whole := must.Get(os.ReadFile(in("proofs/rail.proof")))
	exits(exitFailure, "verify", "--wait", "2m", "--proofs", in("proofs"), in("ann.receipts"))
	part := must.Get(record.ParseProof(whole))
	part.Seals = part.Seals[:1]
	left := must.Get(native.WriteProof(f.Manifest, in("proofs/rail.proof"), must.Get(voter.CheckProof(f.Manifest, part, nil))))
	if !left || !bytes.Equal(must.Get(os.ReadFile(in("proofs/rail.proof"))), whole) {
		t.Error("his whole proof was replaced")
	}
	must.Do(os.WriteFile(in("proofs/rail.proof"), part.Encode(), 0o600))
	exits(0, "verify", "--wait", "2m", "--proofs", in("proofs"), in("bob.receipts"))
	exits(0, "verify", in("proofs/rail.proof"))

	saved := must.Get(voter.NewSession(config, must.Get(os.ReadFile(in("bob"))))).Results()
	unkept := voteCmd{Wallet: in("gone/bob"), Receipts: in("gone/bob.receipts")}
	if err := unkept.conclude(config, saved, false); err == nil || !strings.Contains(err.Error(), "run the command again") {
		t.Errorf("receipts that are nowhere gave %v", err)
	}
	vote(exitNo, f.Resident(), "late", "rail=yes")
}
