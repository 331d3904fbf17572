package main

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

// openDesk writes the manifest, a poll book whose ids are the places on the roll, and a delegated key. It returns the cards.
func openDesk(tb testing.TB, f *livetest.Federation, dir string) (cards []string) {
	book := []byte("id,name,key,card,waiver\n")
	for place, credential := range f.Credentials[livetest.Home] {
		cards = append(cards, credential.Card())
		key, waiver := credential.LockedWaiver()
		book = fmt.Appendf(book, "%d,Ann,%x,%s,W%s\n", place, key[:], credential.Card(), must.Get(waiver.MarshalText()))
	}
	must.Do(os.WriteFile(filepath.Join(dir, "pollbook.csv"), book, 0o600))
	must.Do(os.WriteFile(filepath.Join(dir, "manifest"), f.Frozen, 0o600))
	secret, _, err := setup.CreateKey(filepath.Join(dir, "desk"))
	must.Do(err)
	desk, client := recordtest.NewDesk(f.Federation, livetest.Home, 0), remote.NewClient(f.Manifest, remote.ClientConfig{Official: true})
	defer client.Close()
	desk.Key = must.Get(setup.ReadKey(secret))
	must.Do(client.Order(tb.Context(), livetest.Home, desk.Delegation()))
	return cards
}

func withLatePaper() federation.DraftReferendum {
	return federation.DraftReferendum{ID: "rail", Question: "Rail?", PaperCloses: time.Now().Add(48 * time.Hour)}
}

// Forty residents vote online while their cards are scanned and a replica dies. After the online close all cards
// come again, in paper hours that officials have extended.
func TestNobodyCountsTwiceAtARealDesk(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	const first, racers, late = 100, 40, 5
	f, v := livetest.StartVillage(t, withLatePaper()), &vote{shell: newShell(t)}
	v.manifest = f.Manifest
	cards, floor := openDesk(t, f, v.dir), f.Manifest.Mixing.Floor
	f.Lodge(floor)

	const scan = "referendum desk scan --office M0 --key desk.key"
	var all sync.WaitGroup
	var votes [racers]error
	var onPaper [racers]bool
	memo, paper := sig.NewMemo(1<<16), 0
	for i := range racers {
		all.Go(func() {
			time.Sleep(time.Duration(i) * 20 * time.Millisecond)
			votes[i] = v.neighbour(f.Credentials[livetest.Home][first+i].Code(), "yes", memo)
		})
	}
	all.Go(func() { f.Kill(federation.ReplicaID{Office: livetest.Home}) })
	v.write("monday", strings.Join(cards[first:first+racers], "\r\n"))
	printed, _ := v.try(scan + " --list monday")
	all.Wait()
	for i := range racers {
		if onPaper[i] = strings.Contains(printed, fmt.Sprint("ACCEPT  ", first+i)); onPaper[i] {
			paper++
		}
		if onPaper[i] == (votes[i] == nil) {
			t.Errorf("resident %d is on paper: %v, and the vote gave: %v", first+i, onPaper[i], votes[i])
		}
	}

	f.CloseVote()
	awaitEmbargo(t, f.Manifest, livetest.Home)
	for i, name := range []string{"chair.key", "clerk.key"} {
		seed := f.Officials[f.Manifest.Top][i].Seed()
		v.write(name, "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	extend := "referendum extend M0 --referendum rail --reason Court --key chair.key --key clerk.key --until " + time.Now().Add(50*time.Hour).Format(time.RFC3339)
	v.expectFailure(extend, "give --paper")
	v.expect(v.run(extend+" --paper"), "open on paper until .* at 1 of 1 offices")
	f.SetAhead(49 * time.Hour)
	v.write("sunday", strings.Join(cards[first:first+racers+late], "\n")+"\n"+strings.ToLower(cards[first+racers])+"\n"+cards[1]+"\nC000000000000000012\n")
	for line, want := range map[string]map[string]int{
		scan + " --list monday": {"\nREPEAT": paper, "has voted online": racers - paper},
		scan + " <sunday":       {"\nACCEPT": late, "SECOND CARD": paper + 1, "has voted online": racers - paper + 1, "no such card": 1},
	} {
		printed, status := v.try(line)
		for words, n := range want {
			if got := strings.Count("\n"+printed, words); got != n || status == exitFailure {
				t.Errorf("%s exits with %d, and says %q %d times, want %d", line, status, words, got, n)
			}
		}
	}
	if v.succeeds("referendum audit --office M0 --patience 0s") {
		t.Error("the count is out while the desk takes cards")
	}
	f.SetAhead(51 * time.Hour)
	awaitTotals(t, f.Manifest)
	recounted := []string{fmt.Sprintf("from %d tokens", floor+racers-paper), "after the close: 5 registered for paper", "voting on paper was extended until", "PASSED"}
	v.expect(v.run("referendum archive archive\nreferendum audit archive"), recounted...)
	if _, err := os.Stat("../../verifier/node_modules"); err == nil {
		v.expect(v.run("node "+must.Get(filepath.Abs("../../verifier/recount.js"))+" archive"), recounted...)
	}
	v.expect(v.run("referendum list paper --office M0 --referendum rail --archive archive"), fmt.Sprintf(": %d of the", paper+late))
}

func TestAVoterWhoseHeldBallotWasWithdrawnByMistakeVotesAgain(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	f, dir := livetest.StartVillage(t, withLatePaper()), t.TempDir()
	exits, vote := commandsOf(t, f, dir)
	const place = 100
	ann, desk := f.Credentials[livetest.Home][place], recordtest.NewDesk(f.Federation, livetest.Home, 0)
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Official: true})
	defer client.Close()
	vote(exitHeld, ann, "ann", "rail=yes")
	must.Do(client.Order(t.Context(), livetest.Home, desk.Cancellation(place, record.Cancellation{Cause: record.Died})))
	must.Do(client.Order(t.Context(), livetest.Home, desk.Reinstatement(place, 0)))
	vote(exitHeld, ann, "ann", "rail=yes")
	f.Lodge(f.Manifest.Mixing.Floor)
	f.SetAhead(49 * time.Hour)
	awaitTotals(t, f.Manifest)
	exits(0, "verify", filepath.Join(dir, "ann.receipts"))
}

// followDeskGuide runs desk.md at ISLE. It leaves one newcomer and one resident on paper, and one of SOUTH moved.
func (v *vote) followDeskGuide() {
	const isle = " --office ISLE --poll-book isle/voters/pollbook.csv"
	guide := readGuide(v.t, "desk.md")
	follow := func(heading string, exchange ...string) string {
		return v.follow(guide, heading, as("isle", exchange...)...)
	}
	v.expect(follow("Delegate a key"), `"post-1" can now register`)
	for range 2 {
		v.expect(follow("Add a newcomer"), "reserve-4 is now good")
	}
	v.expectFailure("referendum admit reserve-6 --new --id 9000001 --name Lea"+isle+twoKeys, "has a letter already")
	v.run("cp isle/voters/pollbook.csv second-desk.csv")
	const secondDesk = " --office ISLE --poll-book second-desk.csv"
	v.expectFailure("referendum admit reserve-4 --new --id 9000007 --name Tom"+secondDesk+twoKeys, "has been issued already")
	v.expectFailure("referendum list paper --referendum rail"+secondDesk, "names 0 of the 1 whom the office has admitted")
	v.expect(v.run("referendum admit reserve-4 --new --id 9000001 --name 'Lea Caduff'"+secondDesk+twoKeys), "is now good")
	v.expect(v.run("referendum list not-voted --referendum rail"+secondDesk), "9000001,Lea")
	v.run("grep -h reserve-4, isle/voters/pollbook.csv | grep -oE 'C[0-9]{18}' >card")
	v.expect(follow("Scan cards", "post-1.key", "post-1.key <card"), `ACCEPT  9000001, "Lea Caduff": votes on paper in rail`)

	v.run("referendum cancel 0000002 --cause lost --replacement reserve-1" + isle + twoKeys)
	v.write("tuesday.txt", "id\n0000002\n")
	v.expect(follow("Read a list", "deskbook", "pollbook"), "ACCEPT  0000002")
	v.expect(follow("Read a list", "deskbook", "pollbook"), "REPEAT  0000002")
	v.run("referendum keygen post-2 && referendum desk delegate post-2.pub --office ISLE" + twoKeys)
	v.write("tuesday.txt", "id\r\n0000002\r\n")
	v.expect(follow("Read a list", "deskbook", "pollbook", "post-1", "post-2"), "REPEAT  0000002")
	v.expectFailure("referendum reinstate 0000002"+isle+twoKeys, "cannot be undone")
	v.expect(follow("Revoke a key"), "has revoked")
	v.expectFailure("referendum desk scan --key post-1.key <card"+isle, "officials have revoked this key")

	for range 2 {
		v.run("referendum cancel 0000005 --cause died" + isle + twoKeys)
		v.expect(follow("Undo a cancellation", "0000009", "0000005"), "good again")
	}
	cancel, admit, _ := strings.Cut(guide.take(v.t, "sh", "A resident who has moved"), "\n")
	admit = strings.NewReplacer(as("isle")...).Replace(admit)
	key := strings.TrimSpace(v.run("grep ^0000031, south/voters/pollbook.csv | cut -d, -f3"))
	admit = regexp.MustCompile(`SOUTH/\S+`).ReplaceAllString(admit, "SOUTH/"+key)
	v.expectFailure(admit, "SOUTH has not cancelled")
	v.expect(v.run(strings.Replace(cancel, "NORTH", "ISLE", 1)), "--moved SOUTH/"+key)
	v.expect(v.run(admit), "reserve-5 is now good")
	v.expectFailure(strings.NewReplacer("reserve-5", "reserve-6", "9000002", "9000003").Replace(admit), "admitted already")
	v.expect(v.run("referendum list paper --referendum rail"+isle), "0000002,", "9000001,Lea", "2 of the 62")
	guide.checkAllRan(v.t)
}

// BenchmarkScan times the whole command on 10,000 new cards, with real replicas.
func BenchmarkScan(b *testing.B) {
	const pile = 10_000
	for b.Loop() {
		b.StopTimer()
		f, dir := livetest.StartAmong(b, federationtest.Flat(2*pile, 1, 1), withLatePaper()), b.TempDir()
		b.Chdir(dir)
		must.Do(os.WriteFile("cards", []byte(strings.Join(openDesk(b, f, dir)[:pile], "\n")), 0o600))
		b.StartTimer()
		printed := printedBy(b, func() { run(b.Context(), strings.Fields("desk scan --office M0 --key desk.key --list cards")) })
		if strings.Count(printed, "ACCEPT") != pile {
			b.Fatal("not all were accepted")
		}
	}
}
