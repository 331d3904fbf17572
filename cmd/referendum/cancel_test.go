package main

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/internal/officials/clerk"
	"referendum/record"
	"referendum/sig"
)

// A counter is a clerk's files, at a running office with two questions.
type counter struct {
	*livetest.Federation
	t         *testing.T
	dir, home string
	keys      []string
}

func newCounter(t *testing.T) *counter {
	f := livetest.Start(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}, federation.DraftReferendum{ID: "park", Question: "Park?"})
	c := &counter{Federation: f, t: t, dir: t.TempDir(), home: f.Manifest.Offices[livetest.Home].ID}
	for i, official := range f.Officials[f.Manifest.Top][:federation.OfficialsQuorum] {
		seed := official.Seed()
		c.keys = append(c.keys, c.write(fmt.Sprint(i, ".key"), "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:])))
	}
	book := "id,name,key\n"
	for i, key := range federation.PublicKeys(f.Credentials[livetest.Home]) {
		book += fmt.Sprintf("%d,Anna Rossi,%x\n", i, key[:])
	}
	c.write("pollbook.csv", book)
	return c
}

func (c *counter) write(name, text string) string {
	path := filepath.Join(c.dir, name)
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// succeeds runs a command that two officials sign.
func (c *counter) succeeds(line string) bool {
	return run(c.t.Context(), slices.Concat(strings.Fields(line), []string{"--manifest", c.ManifestFile, "--key", c.keys[0], "--key", c.keys[1]})) == 0
}

// closeAllBut extends some referenda, and moves the clocks past the manifest's close.
func (c *counter) closeAllBut(flags string) {
	until := c.Manifest.Referenda[0].Closes.Add(24 * time.Hour).Format(time.RFC3339)
	if !c.succeeds(fmt.Sprintf("extend %s %s --reason Court --until %s", c.home, flags, until)) {
		c.t.Fatal("voting was not extended")
	}
	c.CloseVote()
}

func (c *counter) toPaper(who string) bool {
	return c.succeeds(fmt.Sprintf("cancel %s --cause paper --office %s --poll-book %s/pollbook.csv", who, c.home, c.dir))
}

func awaitSeal(t *testing.T, client *remote.Client, office int) {
	(&shell{t: t}).await("the seal of rail", func() bool {
		_, err := client.Seal(t.Context(), office, 0)
		return err == nil
	})
}

// awaitEmbargo waits until an office has closed rail online, and keeps its count back.
func awaitEmbargo(t *testing.T, m *federation.Manifest, office int) {
	client := remote.NewClient(m, remote.ClientConfig{})
	defer client.Close()
	(&shell{t: t}).await("the close of rail", func() bool {
		status, err := client.Status(t.Context(), federation.ReplicaID{Office: office, Replica: 2})
		said := status.Referendum("rail")
		return err == nil && said != nil && said.Embargoed
	})
}

// Each success of the command hands out a paper ballot.
func TestTwoClerksCannotBothSendOneResidentToThePaperBallot(t *testing.T) {
	c := newCounter(t)
	for resident := range 11 {
		var successes atomic.Int32
		var clerks sync.WaitGroup
		for range 2 {
			clerks.Go(func() {
				if c.toPaper(fmt.Sprint(resident)) {
					successes.Add(1)
				}
			})
			if resident == 0 { // one after the other
				clerks.Wait()
			}
		}
		if clerks.Wait(); successes.Load() != 1 {
			t.Errorf("%d clerks succeeded for resident %d", successes.Load(), resident)
		}
	}
}

func TestPaperIsOnlyForQuestionsThatAreStillOpen(t *testing.T) {
	long.Only(t)
	c := newCounter(t)
	c.closeAllBut("--referendum park")
	client := remote.NewClient(c.Manifest, remote.ClientConfig{})
	defer client.Close()
	awaitSeal(t, client, livetest.Home)
	if c.toPaper("1") || c.toPaper("1 --referendum rail") || !c.toPaper("1 --referendum park") {
		t.Error("there must be a paper ballot for park, and for park only")
	}
	book := must.Get(clerk.ReadPollBook(filepath.Join(c.dir, "pollbook.csv")))
	for id, want := range map[string]clerk.Part{"rail": clerk.NotVoted, "park": clerk.OnPaper} {
		referendum, _ := c.Manifest.ReferendumIndex(id)
		if parts := must.Get(clerk.PresentParts(t.Context(), client, livetest.Home, referendum, book.Rows[1:2], time.Minute)); parts[0] != want {
			t.Errorf("in %s the resident is listed as %s", id, parts[0])
		}
	}
}

func TestEveryRepeatedQuestionIsExtendedAndEveryListedResidentCancelled(t *testing.T) {
	long.Only(t)
	c := newCounter(t)
	c.closeAllBut("--referendum rail --referendum park")
	if c.toPaper("--list " + c.write("list.csv", "id\n1\nnobody\n")) {
		t.Error("a list with a stranger on it was taken")
	}
	client := remote.NewClient(c.Manifest, remote.ClientConfig{})
	defer client.Close()
	// By the time that the neighbour has sealed, a question that was not extended would have closed.
	awaitSeal(t, client, livetest.Home+1)
	// The order is refused unless both questions are open.
	if !c.toPaper("2") || c.toPaper("--list "+c.write("list.csv", "Name;ID\nAnna;1\nAnna;2\nAnna;3\n")) {
		t.Error("one of the list has a paper ballot already, which must show in the exit status")
	}
	for _, key := range federation.PublicKeys(c.Credentials[livetest.Home][1:4]) {
		(&shell{t: t}).await("a cancellation", func() bool {
			order, _ := client.Cancellation(t.Context(), livetest.Home, key)
			return order != nil && order.Cancel.Cause == record.Paper
		})
	}
}

// The first run's order takes effect, and the clerk cannot be told.
func TestAClerkWhoRunsCancelAgainLearnsWhatTheFirstRunDid(t *testing.T) {
	long.Only(t)
	c := newCounter(t)
	cancel := func(flags, redirect string) (printed string, ok bool) {
		printed, status := newShell(t).try(fmt.Sprintf("referendum cancel 1 --cause paper --office %s --poll-book %s/pollbook.csv --manifest %s --key %s %s %s",
			c.home, c.dir, c.ManifestFile, c.keys[0], flags, redirect))
		return printed, status == 0
	}
	if printed, ok := cancel("--file "+c.dir+"/order", ""); ok {
		t.Errorf("with one signature, the command succeeds: %s", printed)
	}
	second := "--key " + c.keys[1]
	if _, ok := cancel(second, ">/dev/full"); ok {
		t.Error("the command succeeds though it said nothing")
	}
	if printed, ok := cancel(second+" --sent "+c.dir+"/another", ""); ok {
		t.Errorf("another desk is told: %s", printed)
	}
	c.closeAllBut("--referendum park")
	client := remote.NewClient(c.Manifest, remote.ClientConfig{})
	defer client.Close()
	awaitSeal(t, client, livetest.Home)
	if printed, ok := cancel(second, ""); !ok || !strings.Contains(printed, "Hand out the paper ballot for park") || !strings.Contains(printed, "rail has closed since") {
		t.Errorf("the second run says: %s", printed)
	}
	if printed, ok := cancel(second, ""); ok {
		t.Errorf("the third run says: %s", printed)
	}
}

// Two ids lead to one credential, as a resident's does with that of the letter which replaced hers.
func TestAListHandsOutOnePaperBallotForOneCredential(t *testing.T) {
	c := newCounter(t)
	key := federation.PublicKeys(c.Credentials[livetest.Home][:1])[0]
	book := c.write("twice.csv", fmt.Sprintf("id,name,key\n0,Anna Rossi,%x\nreserve-1,,%[1]x\n", key[:]))
	printed, status := newShell(t).try(fmt.Sprintf("referendum cancel --list %s --cause paper --office %s --poll-book %s --manifest %s --key %s --key %s",
		c.write("list.csv", "id\n0\nreserve-1\n"), c.home, book, c.ManifestFile, c.keys[0], c.keys[1]))
	if status == 0 || strings.Count(printed, "Hand out the paper ballot for rail") != 1 || !strings.Contains(printed, "NOT DONE") {
		t.Errorf("it exits with %d, and prints:\n%s", status, printed)
	}
}

// The town and the village each number their residents from 0, and have one family name.
func TestAListOfASharedBoxCancelsInEachPollBookOnlyItsOwn(t *testing.T) {
	long.Only(t)
	first, second := newCounter(t), newCounter(t)
	s := newShell(t)
	desk := func(c *counter) (list, cancel string) {
		keys := federation.PublicKeys(c.Credentials[livetest.Home])
		for place, keys := range map[string][]sig.PublicKey{"town": keys[3:], "village": keys[:3]} {
			book := "id,name,key\n"
			for i, key := range keys {
				book += fmt.Sprintf("%d,%s Rossi,%x\n", i, place, key[:])
			}
			s.write(place, book)
		}
		flags := fmt.Sprintf(" --office %s --manifest %s", c.home, c.ManifestFile)
		return "referendum list died --referendum rail --poll-book town --poll-book village" + flags,
			fmt.Sprintf("referendum cancel --cause died --sent %s/sent --key %s --key %s", c.dir, c.keys[0], c.keys[1]) + flags
	}
	list, cancel := desk(first)
	s.run(cancel + " --poll-book town 1\n" + cancel + " --poll-book village 2\n" + list + " --out died.csv")
	_, cancel = desk(second)
	if printed, status := s.try("mkdir desk && cp village desk/town && cd desk && " + cancel + " --list ../died.csv --poll-book town"); status == 0 || !strings.Contains(printed, "and not of") {
		t.Errorf("the town's line was taken for the village: %s", printed)
	}
	for book, want := range map[string]string{"town": `resident 1, "town Rossi"`, "./village": `resident 2, "village Rossi"`} {
		if printed := s.run(cancel + " --list died.csv --poll-book " + book); strings.Count(printed, "has cancelled") != 1 || !strings.Contains(printed, want) {
			t.Errorf("with %s: %s", book, printed)
		}
	}
}

func TestARefusalOfPaperNamesTheQuestionsThatAreLeft(t *testing.T) {
	c := newCounter(t)
	c.Lodge(c.Manifest.Mixing.Floor)
	v := &vote{shell: newShell(t), manifest: c.Manifest}
	must.Do(v.neighbour(c.Credentials[livetest.Home][0].Code(), "yes", nil))
	line := fmt.Sprintf("referendum cancel 0 --cause paper --office %s --poll-book %s/pollbook.csv --manifest %s --key %s --key %s", c.home, c.dir, c.ManifestFile, c.keys[0], c.keys[1])
	v.expectFailure(line, "has voted in rail. For a paper ballot in the rest, add --referendum park\n")
	v.expect(v.run(line+" --referendum park"), "Hand out the paper ballot for park")
}
