package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/internal/timing"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

// A ballotOf is a receipt, and the resident to whom a device has given it.
type ballotOf struct {
	who     federation.Credential
	receipt *record.Receipt
}

// An attack is a receipt that must not pass, and the status with which `verify` exits.
type attack struct {
	ballotOf
	status int
}

// shuffleAlike has a batch vote no. Each device draws its ballots from the very same random numbers.
func shuffleAlike(t *testing.T, f *livetest.Federation) []ballotOf {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ballots, transport := make([]ballotOf, livetest.Batch), native.Transport{Manifest: f.Manifest}
	var all sync.WaitGroup
	for i := range ballots {
		who := f.Resident()
		config := must.Get(voter.NewConfig(f.Manifest, who))
		foyer := voter.NewFoyer(config, transport)
		must.Get(foyer.Enquire(ctx, nil))
		foyer.Close()
		config.Keys, config.Choices[0], config.Work = foyer.Keys(), 1, timing.Slow
		rigged := config
		rigged.Rand = rand.NewChaCha8([32]byte{1})
		config.Preparation = voter.NewPreparation(rigged, 0)
		all.Go(func() {
			ballots[i] = ballotOf{who, must.Get(voter.Vote(ctx, config, transport, new(voter.Memory), nil))[0].Receipt}
		})
	}
	all.Wait()
	return ballots
}

// Every office is honest here, and only the voters' devices cheat or are broken. Every victim wants to vote no.
func TestVerifyCallsNoBallotOnesOwnThatIsNot(t *testing.T) {
	long.Only(t)
	t.Run("manifest 6", func(t *testing.T) { verifyCheatedVoters(t, federation.LineageVersion) })
	t.Run("a new vote", func(t *testing.T) { verifyCheatedVoters(t, federation.Version) })
}

func verifyCheatedVoters(t *testing.T, version int) {
	const yes, no = 0, 1
	f := livetest.StartLodgingUnder(t, version, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	f.Bustle()
	lodge := func(who federation.Credential, secret *record.Secret) ballotOf {
		return ballotOf{who, f.LodgeAs(who, no, secret)}
	}
	shuffled := shuffleAlike(t, f)
	if shuffled[0].receipt.Lodged != nil {
		t.Fatal("the batch has lodged")
	}
	ann, bob, eve := f.Resident(), f.Resident(), f.Resident()
	honest := lodge(ann, f.SecretOf(ann))
	clashing := lodge(bob, f.SecretOf(ann))
	unbound := lodge(f.Resident(), &record.Secret{Seed: f.SecretOf(ann).Seed})
	f.LodgeAs(f.Resident(), yes, f.SecretOf(eve)) // under an accomplice's letter
	f.Lodge(2 * livetest.Batch)
	displaced := lodge(eve, f.SecretOf(eve))
	f.CloseVote()
	awaitTotals(t, f.Manifest)

	exits, _ := commandsOf(t, f, "")
	verify := func(status int, file []byte, args ...string) string {
		t.Helper()
		path := filepath.Join(t.TempDir(), "receipts")
		must.Do(os.WriteFile(path, file, 0o600))
		return printedBy(t, func() { exits(status, "verify", append(args, path)...) })
	}
	plain := func(b ballotOf) []byte { return voter.EncodeReceipts(f.Manifest, []voter.Result{{Receipt: b.receipt}}) }

	own := append([]ballotOf{honest}, shuffled...)
	attacks := map[string]attack{"a yes that was lodged with her token": {displaced, exitNo}}
	forgetful := map[ballotOf]int{honest: 0, displaced: exitFailure}
	if version >= federation.SteadyVersion { // both ballots of her token count
		own, forgetful[displaced] = append(own, displaced), 0
		clear(attacks)
	}
	for _, b := range own {
		said := verify(0, f.Download(b.who, b.receipt), "--code", b.who.Code())
		if !strings.HasPrefix(said, "rail=no\n") || !strings.Contains(said, "counted in the total") || !strings.Contains(said, "is your own") {
			t.Errorf("of a voter's own ballot, it says:\n%s", said)
		}
	}
	client := remote.NewClient(f.Manifest, remote.ClientConfig{})
	defer client.Close()
	if total := must.Get(client.WaitSeal(t.Context(), f.Manifest.Top, 0)); total.Counts[no] != uint64(len(own)) {
		t.Errorf("%d voters have found their no in a total that has %d", len(own), total.Counts[no])
	}

	maps.Copy(attacks, map[string]attack{
		"one seed for two voters":         {clashing, exitFailure},
		"the same, in the form of 0.10.0": {unbound, exitFailure},
		"a stranger's receipt of a run":   {ballotOf{bob, shuffled[0].receipt}, exitFailure},
		"a stranger's lodged receipt":     {ballotOf{bob, honest.receipt}, exitFailure},
	})
	for name, attack := range attacks {
		for _, file := range [][]byte{f.Download(attack.who, attack.receipt), plain(attack.ballotOf)} {
			if said := verify(attack.status, file, "--code", attack.who.Code()); strings.Contains(said, "counted in the total") {
				t.Errorf("%s passes:\n%s", name, said)
			}
		}
	}

	// Without the code, or without the secret, nothing says whose a ballot is.
	for _, said := range []string{verify(0, plain(honest)), verify(exitNotKnown, f.Download(bob, shuffled[0].receipt.Evidence()), "--code", bob.Code())} {
		if heading, _, _ := strings.Cut(said, "\n"); !strings.Contains(heading, "may be anybody's") || strings.Contains(said, "is your own") {
			t.Errorf("it claims too much:\n%s", said)
		}
	}

	// A voter who gives her code is never told that all is well on the strength of a stranger's proof or evidence.
	proofs := t.TempDir()
	verify(0, plain(honest), "--proofs", proofs)
	for _, file := range [][]byte{must.Get(os.ReadFile(filepath.Join(proofs, "rail.proof"))), plain(ballotOf{bob, shuffled[0].receipt.Evidence()})} {
		verify(0, file)
		verify(exitNotKnown, file, "--code", bob.Code())
	}

	// Her check code tells her own download, which has no choice, from a stranger's that is locked under her code.
	codeOf := func(b ballotOf) string {
		code, _ := b.receipt.CheckCode()
		return code.Text()
	}
	for _, b := range []ballotOf{honest, shuffled[0]} {
		said := verify(0, f.Download(b.who, must.Get(b.receipt.WithoutChoice(f.Manifest))), "--code", b.who.Code(), "--check-code", codeOf(b))
		if !strings.HasPrefix(said, "rail: an encrypted choice\n") || !strings.Contains(said, "is your own") {
			t.Errorf("of a voter's own download, it says:\n%s", said)
		}
	}
	for _, b := range []ballotOf{shuffled[0], shuffled[1]} { // a cheat may show her either check code
		said := verify(exitNotKnown, f.Download(shuffled[1].who, shuffled[0].receipt.Evidence()), "--code", shuffled[1].who.Code(), "--check-code", codeOf(b))
		if !strings.Contains(said, "may be anybody's") || strings.Contains(said, "is your own") {
			t.Errorf("it claims too much:\n%s", said)
		}
	}

	// A receipt that has forgotten its choice still leads to the very ballot, and to no other.
	for b, status := range forgetful {
		b.receipt = must.Get(b.receipt.WithoutChoice(f.Manifest))
		if said := verify(status, plain(b)); strings.Contains(said, "=no") || strings.Contains(said, "provided that") {
			t.Errorf("without its choice, it says:\n%s", said)
		}
	}
}
