package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

func TestAWalletAndItsReceiptsForgetTheChoice(t *testing.T) {
	long.Only(t)
	f := livetest.StartLodging(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	dir := t.TempDir()
	exits, vote := commandsOf(t, f, dir)
	// A program has voted and has not shown the answer, so the wallet still has the secret.
	wallets := map[string]ballotOf{}
	keep := func(name string, b ballotOf) {
		config, store := must.Get(voter.NewConfig(f.Manifest, b.who)), must.Get(native.OpenFile(filepath.Join(dir, name)))
		defer store.Close()
		must.Do(config.KeepReceipts(store, []*record.Receipt{b.receipt}))
		wallets[name] = b
	}
	lodge := func() ballotOf {
		who := f.Resident()
		return ballotOf{who, f.LodgeAs(who, 1, nil)}
	}
	show := func(name string, status int) {
		t.Helper()
		b := wallets[name]
		code, _ := b.receipt.CheckCode()
		if said := printedBy(t, func() { vote(status, b.who, name) }); !strings.HasPrefix(said, "rail=no: ") || !strings.Contains(said, code.Text()) {
			t.Errorf("the %s ballot's first answer should have its choice and check code:\n%s", name, said)
		}
	}
	keep("held", lodge())
	// One replica's denial makes a held ballot "not known", for which no check code is printed. It may count all the same.
	store := must.Get(native.OpenFile(filepath.Join(dir, "held")))
	forget(must.Get(voter.NewConfig(f.Manifest, wallets["held"].who)), store, []voter.Result{{State: voter.NotKnown}})
	store.Close()
	show("held", exitHeld)
	f.Bustle()
	keep("lodged", lodge())
	show("lodged", 0)
	keep("shuffled", shuffleAlike(t, f)[0])
	show("shuffled", 0)
	f.CloseVote()
	awaitTotals(t, f.Manifest)

	for name, b := range wallets {
		if said := printedBy(t, func() { vote(0, b.who, name, "rail=yes") }); !strings.HasPrefix(said, "rail: saved") || !strings.Contains(said, "earlier ballot") {
			t.Errorf("of the %s ballot, a later visit says:\n%s", name, said)
		}
		secret, file := b.receipt.Secret, filepath.Join(dir, name+".receipts")
		if b.receipt.Lodged != nil {
			secret = &b.receipt.Lodged.Secret.Secret
		}
		receipt := must.Get(voter.OpenReceipts(f.Manifest, must.Get(os.ReadFile(file))))[0]
		kept := append(must.Get(os.ReadFile(filepath.Join(dir, name))), receipt.Encode()...)
		if bytes.Contains(kept, secret.Seed[:]) || bytes.Contains(kept, secret.Origin.Code[:]) || receipt.ShowsChoice() {
			t.Errorf("the %s ballot's seed or check code is kept", name)
		}
		if _, err := os.Stat(filepath.Join(dir, name+".choices")); err == nil {
			t.Errorf("the %s ballot's choice is kept beside the wallet", name)
		}
		if said := printedBy(t, func() { exits(0, "verify", file) }); !strings.Contains(said, "counted in the total") || strings.Contains(said, "provided that") {
			t.Errorf("the %s ballot's receipt should lead to that very ballot:\n%s", name, said)
		}
	}
}

func TestACheckCodeThatCouldNotBePrintedIsKept(t *testing.T) {
	long.Only(t)
	f := livetest.StartLodging(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	_, vote := commandsOf(t, f, t.TempDir())
	ann := f.Resident()
	printedBy(t, func() {
		defer stdout.err.Store(nil)
		must.Do(os.Stdout.Close())
		vote(exitHeld, ann, "ann", "--lodge", "rail=no")
	})
	if said := printedBy(t, func() { vote(exitHeld, ann, "ann") }); !strings.HasPrefix(said, "rail=no: ") || !strings.Contains(said, "Your check code is") {
		t.Errorf("the next run should show the choice and the check code:\n%s", said)
	}
}
