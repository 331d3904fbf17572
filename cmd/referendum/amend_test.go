package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/long"
	"referendum/internal/officials/setup"
	"referendum/sig"
	"referendum/voter"
)

// amending is a vote in which docs/guides/amendments.md is followed. The commands that must find amendments
// by themselves use a copy of the manifest that has none beside it.
type amending struct {
	keeping
	steps []string
}

const bareManifest = " --manifest bare"

func startAmending(t *testing.T, open time.Duration) amending {
	k, guide := startKeeping(t, open), readGuide(t, "amendments.md")
	k.run("cp manifest bare")
	defer guide.checkAllRan(t)
	return amending{k, strings.SplitAfter(strings.ReplaceAll(guide.take(t, "sh", "Amend a server"), "\\\n", " "), "\n")}
}

// request takes the guide's first step for a directory, and returns its second. The host is empty for a server that stays.
func (a amending) request(dir, host string) (sign string) {
	address := ""
	if host != "" {
		address = "--address " + host + ".example.org:7100"
	}
	printed := a.run("rm -f north.request\n" + strings.NewReplacer("north/new", dir, "--address north9.example.org:7100", address).Replace(a.steps[0]))
	return exampleFingerprint.ReplaceAllString(a.steps[1], strings.ReplaceAll(exampleFingerprint.FindString(printed), " ", ""))
}

func (a amending) amend(dir, host string) { a.expect(a.run(a.request(dir, host)), "has a new key") }

func (a amending) awaitAllReady() {
	a.awaitWords("referendum monitor"+bareManifest, "Replicas ready 12 of 12")
}

func (a amending) voteLate(turn int, flags string) {
	a.code = a.codes("north")[votersPerTown+turn]
	a.expectFailure("referendum vote rail=no --lodge --code "+a.code+flags, "rail=no: held")
}

// Every key of NORTH is replaced in mid-vote, and so are two of its parent's.
func TestAmendmentsGuide(t *testing.T) {
	long.Only(t)
	a := startAmending(t, untilLastCall+lastCall)
	a.run("referendum init north/new --replace --secrets north/keys/replica-0.secrets " + ownRoll + " --fingerprint '" + a.fingerprint + "'")
	a.amend("north/new", "north9")
	a.run(a.steps[2])
	a.awaitAllReady()
	a.castBallots()
	for _, dir := range []string{"north/replica-1", "lv/replica-0", "north/replica-2", "lv/replica-1"} {
		a.amend(dir, "")
	}

	time.Sleep(time.Until(a.manifest.Referenda[0].Closes))
	a.await("the total", func() bool { return a.succeeds("referendum archive archive --patience 0s" + bareManifest) })
	const total = `90 +yes\s+45 +no\s+15 +blank`
	a.expect(a.run("referendum audit"+bareManifest), total, "NORTH/0 got a new key", "PASSED")
	a.expect(a.run("referendum results"+bareManifest), "90 for “yes”", "new key during the vote: LV/0, LV/1, NORTH/0, NORTH/1, NORTH/2")
	a.expect(a.run("referendum verify my.receipts --proofs proofs"+bareManifest), "counted in the total of Lanvale")
	a.expect(a.run("rm manifest.amendments\n"+a.steps[3]), "LV/1 got a new key")
	a.openCheckpoint()
	a.stop("", syscall.SIGKILL)
	a.expect(a.run("referendum verify proofs/rail.proof"+bareManifest), "counted in the total of Lanvale")
	a.expect(a.run("referendum vote --wallet my.wallet --receipts again.receipts --code "+a.code+bareManifest), "rail: saved")
	a.expect(a.run("referendum audit archive"), total, "PASSED")
	if _, err := os.Stat("../../verifier/node_modules"); err == nil {
		a.expect(a.run("node "+must.Get(filepath.Abs("../../verifier/recount.js"))+" archive"), total)
	}
	for i, found := range voter.VerifyArchived(t.Context(), must.Get(audit.OpenArchive(filepath.Join(a.dir, "archive"))), a.receipts) {
		if found.Err != nil || found.Standing != voter.Counted {
			t.Errorf("receipt %d of %d: %+v", i, len(a.receipts), found)
		}
	}
	a.expectFailure("truncate -s -1 archive/amendments && referendum audit archive", "altered.*amendments")
}

func TestAReplacedKeyNeverComesBack(t *testing.T) {
	long.Only(t)
	a := startAmending(t, 12*time.Hour)
	a.run("referendum init thief --replace --secrets north/keys/replica-0.secrets " + ownRoll + " --fingerprint '" + a.fingerprint + "'")
	const thief = "referendum serve thief --listen thief.example.org:7100"
	a.run(thief)
	a.awaitWords("referendum monitor", "two machines|another machine")
	a.stop("isle/", syscall.SIGKILL) // a keeper, which misses all that follows

	sign := a.request("north/replica-0", "")
	a.expectFailure(a.steps[1], "not the request with that fingerprint")
	a.expectFailure(strings.Replace(sign, "clerk.key", "mayor.key", 1), "not that of an official")
	a.expect(a.run(strings.Replace(sign, "--key clerk.key", "", 1)), "not sent yet")
	a.expect(a.run(strings.Replace(sign, "--key chair.key", "", 1)), "NORTH/0 has a new key", "did not answer.*ISLE/0")
	a.awaitWords("referendum monitor"+bareManifest, `(?s)NORTH/0 got a new key.*NORTH +North Town +3/3`)
	a.stop("thief", syscall.SIGKILL)
	a.run("rm thief/manifest.amendments || true")
	a.expectFailure(thief, "has replaced this server's key")
	a.amend("north/replica-1", "")

	// Every majority now has a new key. The file of receipts needs nobody to say so.
	a.voteLate(0, bareManifest+" --receipts first.receipts")
	a.stop("", syscall.SIGKILL)
	a.expect(a.run("referendum verify first.receipts"+bareManifest+" || true"), "lodged, and held by North")

	// NORTH is rebuilt from a backup with the first keys, and moves while it is down.
	a.burnNorth()
	a.run(strings.Split(a.guide.take(t, "sh", "Rebuild an office"), "referendum serve")[0])
	for i := range 3 {
		a.run(fmt.Sprintf("referendum serve lv/replica-%d\nreferendum serve south/replica-%[1]d\nreferendum serve isle/replica-%[1]d\n", i))
	}
	a.expectFailure("referendum serve north/rebuilt/replica-0", "has replaced this server's key")
	for i := range 3 {
		a.amend(fmt.Sprint("north/rebuilt/replica-", i), fmt.Sprint("moved", i))
	}
	for i := range 3 {
		a.run(fmt.Sprint("referendum serve north/rebuilt/replica-", i))
	}
	a.awaitAllReady()
	a.voteLate(1, " --receipts second.receipts")
	a.awaitWords("referendum monitor --office NORTH", "2 held")
	a.awaitWords("referendum check"+bareManifest, `(?s)amended: NORTH/2.*keys +ok`)
	a.amendWithASuccessor()
}

func (a amending) amendWithASuccessor() {
	a.run("referendum keygen successor\nreferendum replace-official LV --old chair.pub --new successor.pub --key chair.key --key clerk.key")
	sign := a.request("lv/replica-0", "")
	a.expectFailure(sign, "has been replaced at LV")
	a.expect(a.run(strings.Replace(sign, "chair.key", "successor.key", 1)), "LV/0 has a new key")
	a.awaitWords("referendum monitor"+bareManifest, "LV/0 got a new key")
	a.awaitAllReady()
	a.refuseTheReplacedOfficial()
}

// A thief has a program of his own, which does not ask who was replaced.
func (a amending) refuseTheReplacedOfficial() {
	m, server := a.manifest.Unamended(), must.Get(setup.Open(filepath.Join(a.dir, "lv/replica-2")))
	stolen := must.Get(federation.NewAmendment(m, &server.Secrets.Key, new(sig.NewKey([32]byte{1})), "thief.example.org:7100", time.Now()))
	for _, file := range []string{"chair.key", "clerk.key"} {
		must.Do(stolen.Sign(m, new(must.Get(setup.ReadKey(filepath.Join(a.dir, file))))))
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	ctx, cancel := context.WithTimeout(a.t.Context(), 2*time.Second)
	defer cancel()
	if _, err := client.Publish(ctx, stolen); err == nil || m.Knows(stolen) {
		a.t.Errorf("a server has taken the replaced official's amendment: %v", err)
	}
	a.signAgain(stolen)
}

// The officials had published the amendment just before it became void, so their file has it.
func (a amending) signAgain(void *federation.Amendment) {
	m := must.Get(setup.ReadManifest(filepath.Join(a.dir, "manifest")))
	must.Do(m.Amend(m.EncodeAmendments(void)))
	must.Do(setup.WriteAmendments(m, filepath.Join(a.dir, "manifest")))
	must.Do(os.WriteFile(filepath.Join(a.dir, "void.request"), m.EncodeAmendments(void), 0o600))
	fingerprint := strings.ReplaceAll(federation.Fingerprint(void.Hash(m)), " ", "")
	a.expectFailure("referendum amend sign void.request --key clerk.key --timeout 5s --fingerprint "+fingerprint, "LV/2 is void.*Make a new request")
}
