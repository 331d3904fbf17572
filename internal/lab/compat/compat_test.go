package compat

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/base/pause"
	"referendum/internal/officials/setup"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

func TestEveryReleaseStillOpens(t *testing.T) {
	t.Parallel()
	manifests := must.Get(filepath.Glob("testdata/*/manifest"))
	if len(manifests) == 0 {
		t.Fatal("testdata holds no set")
	}
	for _, manifest := range manifests {
		set := filepath.Dir(manifest)
		t.Run(filepath.Base(set), func(t *testing.T) {
			t.Parallel() // a set spends its time waiting for new leaders
			checkSet(t, set)
		})
	}
}

// checkSet gives each check a copy of its own, since most of them write. They run
// side by side, since an office that restarts waits for its voters before it closes.
func checkSet(t *testing.T, set string) {
	var checks sync.WaitGroup
	for _, check := range []struct {
		name string
		run  func(*vote)
	}{
		{"officials' files", (*vote).checkOfficialsFiles},
		{"archive", func(v *vote) { v.auditArchive() }},
		{"voter's files", (*vote).checkVotersFiles},
		{"replicas", (*vote).finishVote},
		{"replicas from their logs alone", func(v *vote) {
			for _, cache := range must.Get(filepath.Glob(v.path("*", "replica-?", "data", "effects"))) {
				must.Do(os.Remove(cache))
			}
			v.finishVote()
		}},
		{"one disk of a town", func(v *vote) {
			for _, replica := range []int{0, 2} {
				must.Do(os.RemoveAll(filepath.Join(v.replicaDir("NORTH", replica), "data")))
			}
			v.finishVote()
		}},
	} {
		checks.Go(func() {
			t.Run(check.name, func(t *testing.T) {
				dir := t.TempDir()
				must.Do(os.CopyFS(dir, os.DirFS(set)))
				check.run(openVote(t, dir))
			})
		})
	}
	checks.Wait()
}

const acceptSmallRolls = `
[small_rolls]
accept = ["NORTH", "SOUTH", "ISLE"]
`

func (v *vote) checkOfficialsFiles() {
	organiser := must.Get(setup.ReadKey(v.path("organiser.key")))
	if plan := string(v.read("plan.toml")); !strings.Contains(plan, acceptSmallRolls) {
		v.write("plan.toml", []byte(plan+acceptSmallRolls)) // the upgrade step from 0.5.0
	}
	again := must.Get(setup.Freeze(setup.Papers{Plan: v.path("plan.toml"), Entries: v.entriesForToday(organiser)}, organiser))
	if again.Version != federation.Version {
		v.t.Error("the plan does not give a manifest of the newest version")
	}
	// Only the version and the choice of relays may differ from what was stored.
	for i := range again.Offices {
		again.Offices[i].Relays = v.m.Offices[i].Relays
	}
	again.Version = v.m.Version
	if !bytes.Equal(federationtest.SignAnew(organiser, again.Encode()), v.read("manifest")) {
		v.t.Error("the plan, the entries and the organiser's key give another manifest")
	}
	for index, office := range v.m.Offices {
		must.Get(setup.CheckEntry(v.m, must.Get(setup.ReadEntry(v.path("entries", office.ID+".json")))))
		for i := range office.Replicas {
			id := must.Get(v.m.CheckSecrets(must.Get(setup.ReadSecrets(v.secretsFile(office.ID, i)))))
			if id != (federation.ReplicaID{Office: index, Replica: i}) {
				v.t.Errorf("the secrets of %s/%d are those of %s", office.ID, i, v.m.ReplicaName(id))
			}
		}
		if office.Municipal() {
			must.Do(v.m.CheckRoll(index, must.Get(setup.ReadRoll(v.path(office.ID, "voters", "roll")))))
			must.Do(v.m.CheckRoll(index, must.Get(federation.NewRoll(federation.PublicKeys(v.credentials(office.ID))))))
		}
	}
	if !slices.Contains(v.m.Offices[v.m.Top].Officials, must.Get(setup.ReadPublicKey(v.path("chair.pub")))) {
		v.t.Error("the chair is no official")
	}
	if !v.signIsleFailed(park, v.path("isle.declaration"), "clerk").Complete() {
		v.t.Error("the chair's signature is not in the declaration")
	}
}

// entriesForToday returns a directory of entries that can be frozen. Those from before 0.9.0 must be
// refused, and here get the version of a new entry, and an exchange key if they have none.
func (v *vote) entriesForToday(organiser sig.PrivateKey) string {
	if v.m.Version >= federation.LodgingVersion {
		return v.path("entries")
	}
	_, err := setup.Freeze(setup.Papers{Plan: v.path("plan.toml"), Entries: v.path("entries")}, organiser)
	if !errors.Is(err, setup.ErrOldSecrets) {
		v.t.Errorf("old entries gave %v", err)
	}
	must.Do(os.Mkdir(v.path("new entries"), 0o700))
	for _, file := range must.Get(os.ReadDir(v.path("entries"))) {
		var entry map[string]any
		must.Do(json.Unmarshal(v.read(filepath.Join("entries", file.Name())), &entry))
		entry["version"] = 3
		if v.m.Version < federation.KeysVersion {
			entry["exchange"] = organiser.Public()
		}
		v.write(filepath.Join("new entries", file.Name()), must.Get(json.Marshal(entry)))
	}
	return v.path("new entries")
}

// auditArchive returns the seals of rail.
func (v *vote) auditArchive() []*record.SignedSeal {
	return v.audit(must.Get(audit.OpenArchive(v.path("archive"))), rail)
}

// deposited reports whether the unfinished voter's ballots left with its vector, as
// they do from release 0.3.0 on. That release brought version 2 of the wallet.
func (v *vote) deposited() bool {
	v.walletVersion = cmp.Or(v.walletVersion, v.read("unfinished.wallet")[0])
	return v.walletVersion >= 2
}

// takesVoters reports whether today's replicas still serve voters under the set's manifest.
func (v *vote) takesVoters() bool { return v.m.TakesVoters() }

func (v *vote) audit(source audit.Source, referendum int) []*record.SignedSeal {
	want, batches, missing := countedWithout, int64(2), v.m.Offices[v.office("ISLE")].Electorate
	if v.m.HasPools() {
		want, batches = countedWithLodgers, 4
	} else if v.deposited() {
		want = countedWith
	}
	report := must.Get(audit.Run(v.ctx, source, audit.Options{Referenda: []int{referendum}}))
	seals := report.Proven()
	if len(report.Findings) > 0 || len(seals) != len(running) || report.Batches != batches || report.Blames != 1 {
		v.t.Fatalf("the audit gave %+v", report)
	}
	total := seals[slices.IndexFunc(seals, func(s *record.SignedSeal) bool { return s.Office == v.m.Top })]
	if !slices.Equal(total.Counts, want) || total.Missing() != missing {
		v.t.Errorf("the total is %v with %d voters missing, want %v and %d", total.Counts, total.Missing(), want, missing)
	}
	return seals
}

func (v *vote) checkVotersFiles() {
	proof := must.Get(record.ParseProof(v.read("rail.proof")))
	if found := must.Get(voter.CheckProof(v.m, proof, nil)); found.Standing != voter.Counted {
		v.t.Errorf("the proof shows %+v", found)
	}
	receipts := must.Get(voter.OpenReceipts(v.m, v.read("finished.receipts")))
	archived := voter.VerifyArchived(v.ctx, must.Get(audit.OpenArchive(v.path("archive"))), receipts)[rail]
	if archived.Err != nil || archived.Standing != voter.Counted {
		v.t.Errorf("in the archive, the receipt leads to %+v", archived)
	}
	config := v.config("NORTH", finishedVoter)
	tokens := must.Get(config.OpenWallet(v.read("finished.wallet"))).Tokens
	if len(receipts) != 2 || len(tokens) != 2 || receipts[rail].Cast.Ballot != proof.Ballot {
		v.t.Fatalf("the receipts are %+v, the tokens %+v, and the proof is of %+v", receipts, tokens, proof.Ballot)
	}
	for i, token := range tokens {
		if ballot := receipts[i].Cast.Ballot; token.Choice != yes || token.Token != ballot.Token || token.Receipt.Cast != receipts[i].Cast {
			v.t.Errorf("the wallet's token %d is not that of the receipt %+v", i, ballot)
		}
	}
	config = v.config("NORTH", unfinishedVoter)
	unfinished := must.Get(config.OpenWallet(v.read("unfinished.wallet"))).Tokens
	if len(unfinished) != 2 || slices.ContainsFunc(unfinished, func(t voter.Token) bool { return t.Issued || t.Choice != yes || t.Run != proof.Ballot.Run }) {
		v.t.Errorf("the unfinished wallet holds %+v", unfinished)
	}
}

// finishVote starts the replicas from their disks, and takes the vote to its end.
func (v *vote) finishVote() {
	v.start(v.m.Referenda[rail].Closes.Add(time.Hour))
	for _, stored := range v.auditArchive() {
		if seal := must.Get(v.client.WaitSeal(v.ctx, stored.Office, rail)); seal.Hash != stored.Hash {
			v.t.Errorf("the seal is now\n%s\nand was\n%s", seal.Text(v.m), stored.Text(v.m))
		}
	}
	v.checkNoSecondToken()
	late, lodged := v.resume(), v.returnLodgers()
	v.checkTurnedAway(v.closeAndSeal(park))
	v.audit(v.client, park)
	for _, receipt := range slices.Concat(must.Get(voter.OpenReceipts(v.m, v.read("finished.receipts"))), late, lodged) {
		// A town hears of the seals above it up to half a second late.
		found := must.Get(voter.Verify(v.ctx, v.m, receipt, v.transport(), nil))
		for try := 0; try < 30 && found.Standing == voter.Pending && pause.For(v.ctx, 100*time.Millisecond) == nil; try++ {
			found = must.Get(voter.Verify(v.ctx, v.m, receipt, v.transport(), nil))
		}
		if found.Standing != voter.Counted {
			v.t.Errorf("the receipt of %+v leads to %+v", receipt.Cast.Ballot, found)
		}
	}
}

// checkTurnedAway makes sure that a total owns up to the voters whom an upgrade in mid-vote has kept out.
func (v *vote) checkTurnedAway(total *record.SignedSeal) {
	if v.takesVoters() || v.m.Version < federation.KeysVersion {
		return
	}
	if want := v.m.Offices[v.m.Top].Electorate - total.Missing() - total.Tokens; total.Uncounted+total.NotServed != want {
		v.t.Errorf("%d could not vote, and the total has %+v", want, total.Tally)
	}
}

// returnLodgers has both lodgers come back with their wallets, and returns their stored receipts and their new ones.
func (v *vote) returnLodgers() (receipts []*record.Receipt) {
	if !v.m.HasPools() {
		return nil
	}
	for name, line := range map[string]int{"held": heldVoter, "lodged": lodgedVoter} {
		stored := must.Get(voter.OpenReceipts(v.m, v.read(name+".receipts")))
		wallet := &voter.Memory{Wallet: v.read(name + ".wallet")}
		results := must.Get(voter.Vote(v.ctx, v.config("NORTH", line), v.transport(), wallet, nil))
		if len(stored) != 2 || stored[rail].Held() != (line == heldVoter) {
			v.t.Fatalf("the %s receipts are %+v", name, stored)
		}
		if len(results) != 2 || results[rail].State != voter.Saved || results[park].State != voter.Saved {
			v.t.Fatalf("the %s wallet gave %+v", name, results)
		}
		receipts = append(append(receipts, stored...), results[rail].Receipt, results[park].Receipt)
	}
	return receipts
}

func (v *vote) checkNoSecondToken() {
	config := v.config("NORTH", finishedVoter)
	config.Choices[park] = no
	result := must.Get(voter.Vote(v.ctx, config, v.transport(), new(voter.Memory), nil))[0]
	refusal, _ := errors.AsType[protocol.Refusal](result.Err)
	if v.takesVoters() && refusal.Code != protocol.Served || !v.takesVoters() && !errors.Is(result.Err, voter.ErrOldVote) {
		v.t.Errorf("a voter who came again without a wallet got %+v", result)
	}
}

// resume returns the receipts that the unfinished voter can still get. Before 0.3.0 it had cast no ballot yet.
func (v *vote) resume() (receipts []*record.Receipt) {
	want := voter.NotSaved
	if v.deposited() {
		want = voter.Saved
	}
	wallet := must.Get(native.OpenFile(v.path("unfinished.wallet")))
	defer wallet.Close()
	results := must.Get(voter.Vote(v.ctx, v.config("NORTH", unfinishedVoter), v.transport(), wallet, nil))
	if len(results) != 2 || results[rail].State != want || results[park].State != want {
		v.t.Fatalf("the unfinished wallet gave %+v", results)
	}
	if want == voter.Saved {
		receipts = append(receipts, results[rail].Receipt, results[park].Receipt)
	}
	return receipts
}
