package main

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/sync/errgroup"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/long"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

const (
	residentsPerTown = 60
	votersPerTown    = 50
	// inHamlet of those whom SOUTH counts live in HAMLET, and they all vote.
	inHamlet    = 10
	ownRoll     = "--roll north/voters/roll"
	sharedRolls = "--roll south/voters/roll --roll hamlet/voters/roll"
	// A manifest's times are fixed before its servers start, so no test can wait longer on a slow machine.
	// untilLastCall is for all from the freeze to the votes. A quiet machine needs a tenth of it.
	untilLastCall = 55 * time.Second
	// lastCall replaces the twelve minutes of the guide's plan.
	lastCall = 8 * time.Second
)

// A vote is the running example of the guides, on real processes.
type vote struct {
	*shell
	officials, voters, auditors, results, replicas *guide

	manifest *federation.Manifest
	morePlan string // follows the guide's plan

	mu       sync.Mutex
	receipts []*record.Receipt // of the neighbours
}

// TestGuides holds a vote with the commands that the main guides give. On the
// way one replica dies and is replaced, and one office is lost for good.
func TestGuides(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{
		shell:     newShell(t),
		officials: readGuide(t, "officials.md"),
		voters:    readGuide(t, "command-line.md"),
		auditors:  readGuide(t, "../auditors.md"),
		results:   readGuide(t, "results.md"),
	}
	v.prepare(untilLastCall + lastCall)
	reference := readGuide(t, "../reference/setup.md")
	v.follow(reference, "Verifier keys")
	v.open()
	v.castBallots()
	v.loseMachines()
	v.seal()
	v.recount()
	v.holdTheNextVote()
	v.checkNothingLeaked()
	for _, g := range []*guide{v.officials, v.voters, v.auditors, v.results, v.replicas, reference} {
		g.checkAllRan(t)
	}
}

// follow runs one section of a guide, with some words exchanged.
func (v *vote) follow(g *guide, heading string, exchange ...string) string {
	v.t.Helper()
	return v.run(strings.NewReplacer(exchange...).Replace(g.take(v.t, "sh", heading)))
}

func (v *vote) expect(printed string, patterns ...string) {
	v.t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(printed) {
			v.t.Fatalf("%q is not in:\n%s", pattern, printed)
		}
	}
}

var towns = []string{"north", "south", "isle"}

// as turns the guide's commands for NORTH into those of another office.
func as(office string, more ...string) []string {
	return append(more, "north", office, "NORTH", strings.ToUpper(office), "North", strings.ToUpper(office[:1])+office[1:])
}

func (v *vote) prepare(open time.Duration) {
	list := "id,name,office,street\n"
	for i := range residentsPerTown * len(towns) {
		place := towns[i%len(towns)]
		if place == "south" && i < inHamlet*len(towns) {
			place = "hamlet"
		}
		list += fmt.Sprintf("%07d,Anna Rossi,%s,%d Quay Street\n", i, strings.ToUpper(place), i)
	}
	v.write("residents.csv", list)
	v.expect(v.follow(v.officials, "Check the list of residents"), `Residents: +180`)
	v.write("tree.csv", v.officials.take(v.t, "csv", "List the offices"))
	for _, town := range towns {
		v.expect(v.follow(v.officials, "Make a municipal office's keys", as(town)...), "is under: LV")
	}
	v.expect(v.follow(v.officials, "Make the keys of an office above"), "Under it are 4: NORTH, SOUTH, ISLE, HAMLET")
	v.handInRolls()

	now := time.Now().In(must.Get(time.LoadLocation("Europe/Zurich")))
	v.write("plan.toml", strings.NewReplacer(
		"2031-03-02T08:00:00", now.Format(time.RFC3339),
		"2031-03-02T20:00:00", now.Add(open).Format(time.RFC3339),
		`last_call = "12m"`, fmt.Sprintf("last_call = %q", lastCall),
		"batch = 100", fmt.Sprint("batch = ", votersPerTown),
		`accept = ["ISLE"]`, v.officials.take(v.t, "toml", "Count a village with a neighbour")+`accept = ["NORTH", "SOUTH", "ISLE"]`,
	).Replace(v.officials.take(v.t, "toml", "Write the plan"))+v.morePlan)
	v.fingerprint = exampleFingerprint.FindString(v.follow(v.officials, "Freeze the manifest"))
	for office, rolls := range map[string]string{"north": ownRoll, "south": sharedRolls, "isle": "--roll isle/voters/roll", "lv": ""} {
		printed := v.follow(v.officials, "Get the replicas ready", as(office, ownRoll, rolls)...)
		v.expect(printed, v.fingerprint, "just as it was sent in", `Hamlet \(HAMLET\), 10 voters, is counted with South Town`)
	}
	v.expect(v.follow(v.officials, "Print the letters"), "60 letters and 20 spares")
	v.expect(v.follow(v.officials, "Print the letters", as("hamlet", "--page", sharedRolls+" --page")...), "10 letters and 5 spares")
	var err error
	if v.manifest, err = setup.ReadManifest(filepath.Join(v.dir, "manifest")); err != nil {
		v.t.Fatal(err)
	}
}

func (v *vote) handInRolls(exchange ...string) {
	for _, town := range towns {
		v.follow(v.officials, "Hand in a roll", as(town, exchange...)...)
	}
	v.follow(v.officials, "Count a village with a neighbour", exchange...)
}

func (v *vote) open() {
	v.replicas = readGuide(v.t, "replicas.md")
	v.expectFailure("referendum check", `keys +FAILED`)
	for i := range 3 {
		for _, office := range append([]string{"lv"}, towns...) {
			v.follow(v.replicas, "Start a replica", as(office, "replica-0", fmt.Sprint("replica-", i))...)
		}
	}
	v.await("the replicas", func() bool { return v.succeeds("referendum check") })
	v.expect(v.follow(v.officials, "Check before opening"), "Ready to open")
	v.expectFailure("referendum check --browsers", `browsers +FAILED`)
}

func (v *vote) expectFailure(line, pattern string) {
	v.t.Helper()
	printed, status := v.try(line)
	if v.expect(printed, pattern); status == 0 {
		v.t.Fatalf("%s succeeded", line)
	}
}

func (v *vote) codes(town string) (codes []string) {
	if town == "south" {
		codes = v.codes("hamlet")
	}
	file, err := os.Open(filepath.Join(v.dir, town, "voters", "letters.csv"))
	if err != nil {
		v.t.Fatal(err)
	}
	defer file.Close()
	letters, err := csv.NewReader(file).ReadAll()
	if err != nil {
		v.t.Fatal(err)
	}
	for _, letter := range letters[1:] {
		codes = append(codes, letter[len(letter)-1])
	}
	return codes
}

// castBallots has each town cast 30 yes, 15 no and 5 blank. The
// guide's reader is the first voter of NORTH, and all others are simulated. The reader
// comes last, since a ballot that comes before the floor is only held.
func (v *vote) castBallots() {
	v.code = v.codes("north")[0]
	var neighbours errgroup.Group
	memo := sig.NewMemo(1 << 16)
	for _, town := range towns {
		for i, code := range v.codes(town)[:votersPerTown] {
			if code == v.code {
				continue
			}
			option := []string{"yes", "yes", "yes", "yes", "yes", "yes", "no", "no", "no", "blank"}[i%10]
			neighbours.Go(func() error { return v.neighbour(code, option, memo) })
		}
	}
	if err := neighbours.Wait(); err != nil {
		v.t.Fatal(err)
	}
	v.expect(v.follow(v.voters, "Vote with the command"), "rail=yes: saved")
	v.expectFailure("referendum check --office NORTH", `box +FAILED`)
}

func (v *vote) neighbour(code, option string, memo *sig.Memo) error {
	credential, err := federation.ParseCredential(code)
	if err != nil {
		return err
	}
	config, err := voter.NewConfig(v.manifest, credential)
	if err != nil {
		return err
	}
	// All neighbours compute at once on this machine, so each is a slow device.
	config.Memo, config.Work = memo, 300*time.Millisecond
	config.Stay = true
	if err := config.Choose("rail", option); err != nil {
		return err
	}
	var story strings.Builder
	results, err := voter.Vote(v.t.Context(), config, native.Transport{Manifest: v.manifest}, new(voter.Memory), narrate(&story, v.manifest))
	if err != nil || results[0].State != voter.Saved {
		return fmt.Errorf("a neighbour's ballot was not saved: %v, %w\n%s", results, err, &story)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.receipts = append(v.receipts, results[0].Receipt)
	return nil
}

// loseMachines ends with NORTH's majority resting on the replacement, so that
// its seal shows that the replacement has every ballot.
func (v *vote) loseMachines() {
	v.stop("isle/", syscall.SIGKILL)
	v.stop("north/replica-0", syscall.SIGKILL)
	v.follow(v.replicas, "Replace a dead replica")
	client := remote.NewClient(v.manifest, remote.ClientConfig{})
	defer client.Close()
	north, _ := v.manifest.OfficeIndex("NORTH")
	v.await("the replacement", func() bool {
		status, err := client.Status(v.t.Context(), federation.ReplicaID{Office: north})
		return err == nil && status.Ready
	})
	v.stop("north/replica-1", syscall.SIGTERM)
}

func (v *vote) seal() {
	// The officials of a parent can act only once its own clocks have passed the close.
	time.Sleep(time.Until(v.manifest.Referenda[0].Closes))
	v.expect(v.follow(v.results, "Record an office as failed"), "not sent yet", "LV has recorded ISLE as failed")
	v.await("the seal of NORTH", func() bool { return v.succeeds("referendum audit --office NORTH --patience 0s") })
	v.await("the total", func() bool { return v.succeeds("referendum audit --patience 0s") })
	v.expectFailure("referendum declare-failed NORTH --referendum rail --reason Slow --key chair.key --key deputy.key", "seal of NORTH reached LV first")
}

func (v *vote) recount() {
	total := []string{`60 +yes\s+30 +no\s+10 +blank`, "60 +voters are in offices recorded as failed", `"yes" is CARRIED`, "PASSED"}
	v.expect(v.follow(v.voters, "Check your receipts"), "counted in the total of Lanvale")
	v.expect(v.follow(v.results, "Results"), `Passed \(provisional\)\. 60 for “yes” and 30 against`, "Recorded as failed: Flooded", `30 for “yes” and 15 against`)
	v.expect(v.run("cat rail.csv"), `rail,SOUTH,South Town \+ Hamlet,LV,sealed,60,,yes,30,`)
	v.expect(v.follow(readGuide(v.t, "election-day.md"), "Watch the vote"), `down +ISLE`, `NORTH +North Town +2/3`)
	v.expect(v.follow(v.auditors, "Recount from the offices"), total...)
	v.expect(v.follow(v.auditors, "Recount a part"), `"yes": 30`, `"passed": true`, `"decisions": {}`)
	v.follow(v.auditors, "Download an archive")
	v.openCheckpoint()
	v.stop("", syscall.SIGTERM)
	v.expect(v.follow(v.auditors, "Recount an archive"), total...)
	const list = "referendum list voted --archive archive --referendum rail --office SOUTH --poll-book south/voters/pollbook.csv"
	v.expectFailure(list, "that of each place which shares the box")
	v.expect(v.run(list+" --poll-book hamlet/voters/pollbook.csv"), "0000001,Anna Rossi", "50 of the 60 residents")
}

// holdTheNextVote starts one replica of NORTH under a new manifest, at the same
// address but with a new key and a new roll, and then checks a receipt of the vote before.
func (v *vote) holdTheNextVote() {
	before := v.fingerprint
	v.run(`sed 's/"rail"/"park"/' plan.toml > next.toml`)
	const freeze = "referendum manifest freeze next.toml --tree tree.csv --entries entries --rolls rolls --out next --key "
	v.expectFailure(freeze+"organiser.key", "NORTH: this roll belongs to the vote that opens")
	// An organiser with a new key has no record, but the office has its own.
	v.fingerprint = exampleFingerprint.FindString(v.run(freeze + "deputy.key"))
	initNext := "referendum init north/next --keys north/keys --manifest next --fingerprint '" + before + "' --roll north/"
	v.expectFailure(initNext+"voters/roll", "A roll serves one vote")

	v.run("rm next && sed -i '2s/Anna/Anne/' residents.csv")
	v.expectFailure("referendum roll check residents.csv --manifest manifest", "NORTH has as many residents .* but not the same")
	v.handInRolls("/voters", "/next-voters")
	v.expectFailure(freeze+"organiser.key", "(?s)LV: its secrets belong to the vote .*secrets renew")
	v.fingerprint = exampleFingerprint.FindString(v.run(freeze + "clerk.key"))
	v.expectFailure(initNext+"next-voters/roll", "Secrets serve one vote")

	v.run("rm next")
	for _, office := range append([]string{"lv"}, towns...) {
		v.follow(v.results, "Hold the next vote", as(office)...)
	}
	v.expectFailure(freeze+"organiser.key", "neither follows nor corrects")
	v.fingerprint = exampleFingerprint.FindString(v.follow(v.results, "Freeze the next vote"))
	v.expectFailure(initNext+"next-voters/roll", "with other secrets")
	initNext = strings.Replace(initNext, "north/keys", "north/next-keys", 1)
	v.expectFailure(initNext+"voters/roll", "holds another roll")
	v.expectFailure(strings.Replace(v.officials.take(v.t, "sh", "Print the letters"), "--manifest manifest", "--manifest next", 1), "not the roll that the manifest holds")
	v.run(initNext + "next-voters/roll\nreferendum serve north/next/replica-0\n")
	v.await("verify to name the next vote", func() bool {
		printed, status := v.try("referendum verify my.receipts")
		return status == exitNotKnown && strings.Contains(printed, "runs another vote") && strings.Contains(printed, v.fingerprint)
	})
	v.expect(v.follow(v.voters, "Check your receipts in an archive"), before, "counted in the total of Lanvale")
}

// openCheckpoint reads a checkpoint as another C2SP program would, with the keys
// that the command prints.
func (v *vote) openCheckpoint() {
	var verifiers []note.Verifier
	for key := range strings.FieldsSeq(v.run("referendum manifest keys NORTH --referendum rail")) {
		verifiers = append(verifiers, must.Get(note.NewVerifier(key)))
	}
	checkpoint := v.run("find archive -path '*/NORTH/*/rail/checkpoint' -exec cat {} +")
	if n, err := note.Open([]byte(checkpoint), note.VerifierList(verifiers...)); err != nil || len(n.Sigs) < 2 {
		v.t.Errorf("the keys do not open %q: %v", checkpoint, err)
	}
}

// checkNothingLeaked looks for names and codes wherever servers or the public
// could see them.
func (v *vote) checkNothingLeaked() {
	v.write("logs", v.logs)
	v.write("private", strings.Join(append(v.codes("north"), "Anna Rossi", "Quay Street"), "\n"))
	if found, status := v.try("grep -rlFf private logs manifest entries rolls */replica-? */replacement-? archive"); status != 1 {
		v.t.Errorf("grep exited with %d:\n%s", status, found)
	}
}
