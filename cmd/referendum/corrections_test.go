package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/long"
)

// TestACorrectionGivesTheDeadNoLetter follows corrections.md on real processes, and tries to leave out each step.
// The register gains a newcomer, and is otherwise never brought up to date.
func TestACorrectionGivesTheDeadNoLetter(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	c := correcting{v, readGuide(t, "corrections.md")}
	v.morePlan = "[test]\nopens = 2020-01-01T08:00:00\ncloses = 2020-01-01T16:00:00\n" // which both votes have skipped
	v.prepare(12 * time.Hour)
	v.open()
	v.expectFailure("referendum admit reserve-4 --new --id 31 --name Anna"+northDesk+twoKeys, "had the id 31 at SOUTH")
	v.followDeskGuide()
	v.run("echo 9000001,Lea Caduff,ISLE,1 Quay Street >>residents.csv")
	c.cancelAndWithdraw()
	c.skipSteps()
	c.correct()
	c.checkTheNewVote()
	c.guide.checkAllRan(t)
}

// The organiser and the town both say that it has no orders to keep. Only its keepers can bear that out.
func TestAFalseWithoutOrdersGivesTheDeadNoLetter(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	v.prepare(12 * time.Hour)
	v.run("mkdir unused && cp -a lv south isle unused")
	v.open()
	v.run("referendum cancel " + dead + " --cause died" + northDesk + twoKeys)
	v.handInRolls("/voters", "/plain-voters")
	v.expectFailure(freezeAnew+"--key organiser.key --replaces manifest --without-orders LV", "is running the vote")
	servers := slices.Collect(maps.Keys(v.servers))
	v.stop("", syscall.SIGTERM)
	skip := v.freezeWithoutOrders()
	v.expectFailure(skip, "may have cancelled letters")
	v.run("mkdir other-hosts && mv north/replica-? other-hosts")
	v.expectFailure(skip, "may have cancelled letters")
	keepers := strings.Join(slices.DeleteFunc(servers, func(line string) bool { return strings.Contains(line, "north/") }), "")
	v.run(keepers)
	client := remote.NewClient(v.manifest, remote.ClientConfig{})
	defer client.Close()
	north, _ := v.manifest.OfficeIndex("NORTH")
	for _, keeper := range v.manifest.KeeperReplicas(north) {
		v.await("a keeper", func() bool {
			_, err := client.Status(t.Context(), keeper)
			return err == nil
		})
	}
	v.expectFailure(skip, "may have cancelled letters")

	// Keepers that begin anew know of nothing, but the town's own disks do.
	v.stop("", syscall.SIGKILL)
	v.run("mv other-hosts/* north\n" + strings.ReplaceAll(keepers, "serve ", "serve unused/"))
	v.await("the refusal", func() bool {
		printed, _ := v.try(skip)
		return strings.Contains(printed, "has run")
	})
}

func TestKeepersBearOutThatATownNeverRan(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	v.prepare(12 * time.Hour)
	v.handInRolls("/voters", "/plain-voters")
	skip := v.freezeWithoutOrders()
	v.expectFailure(skip, "Start that vote")
	for _, office := range []string{"lv", "south", "isle"} {
		for i := range 3 {
			v.run(fmt.Sprintf("referendum serve %s/replica-%d\n", office, i))
		}
	}
	v.await("the keepers' word", func() bool { return v.succeeds(skip) })

	// Those have run by now, so their own logs must bear them out.
	v.run("referendum serve north/replica-0\nreferendum serve north/replica-1\nreferendum serve north/replica-2\n")
	v.await("the replicas", func() bool { return v.succeeds("referendum check") })
	v.run("referendum cancel " + dead + " --cause died" + northDesk + twoKeys)
	v.follow(readGuide(t, "corrections.md"), "Withdraw the vote")
	v.run(strings.ReplaceAll(skip, "north/", "isle/"))
	v.expectFailure(strings.Replace(skip, "north/skipped", "north/again", 1), "has cancellations to keep")
}

// freezeWithoutOrders returns the command by which NORTH would go along with that.
func (v *vote) freezeWithoutOrders() string {
	v.fingerprint = exampleFingerprint.FindString(v.run(freezeAnew + "--key organiser.key --replaces manifest --without-orders LV"))
	return "referendum init north/skipped --without-orders --keys north/keys --roll north/plain-voters/roll --manifest skipped --fingerprint '" + v.fingerprint + "'"
}

type correcting struct {
	*vote
	guide *guide
}

// Residents of NORTH, and one of HAMLET.
const dead, onPaper, lostLetter, lostAndOnPaper, late, onPaperInHamlet = "0000000", "0000003", "0000006", "0000009", "0000012", "0000001"

const (
	northDesk  = " --office NORTH --poll-book north/voters/pollbook.csv"
	twoKeys    = " --key chair.key --key clerk.key"
	freezeAnew = "referendum manifest freeze plan.toml --tree tree.csv --entries entries --rolls rolls --out skipped "
)

func (c correcting) cancelAndWithdraw() {
	for _, order := range []string{
		dead + " --cause died", onPaper + " --cause paper", lostLetter + " --cause lost --replacement reserve-1",
		lostAndOnPaper + " --cause lost --replacement reserve-2", lostAndOnPaper + " --cause paper",
	} {
		c.run("referendum cancel " + order + northDesk + twoKeys)
	}
	c.run("referendum cancel " + onPaperInHamlet + " --cause paper --office SOUTH --poll-book hamlet/voters/pollbook.csv" + twoKeys)
	c.expectFailure("referendum roll import residents.csv --office NORTH --corrects manifest --earlier north/voters --out early", "must first run `referendum withdraw`")
	c.run("referendum keygen late-desk && referendum desk delegate late-desk.pub --office NORTH" + twoKeys)
	for range 2 {
		c.expect(c.follow(c.guide, "Withdraw the vote"), "withdrawn at 3 of 3")
	}
	c.expectFailure("referendum cancel "+late+" --cause paper"+northDesk+twoKeys, "the vote is withdrawn")
	c.run("printf 'id\\n" + late + "\\n' > late.csv")
	c.expectFailure("referendum desk scan --list late.csv --key late-desk.key"+northDesk, "UNKNOWN .*: set it aside: officials have withdrawn the vote")
	c.expect(c.run("referendum voted "+late+northDesk), "has not voted")
	c.code = c.codes("north")[10]
	c.expectFailure("referendum vote rail=yes --manifest manifest --code "+c.code, "officials have withdrawn the vote")
	c.run("sed -i 's/coastal/mountain/' plan.toml")
}

func (c correcting) skipSteps() {
	c.handInRolls("/voters", "/plain-voters")
	c.expectFailure(freezeAnew+"--key organiser.key", "neither follows nor corrects")
	c.run(fmt.Sprintf(`cp plan.toml unstated.toml && printf '\n[earlier.%.4x]\nrail = "repeated as rail"\n' >>plan.toml`, c.manifest.Hash))
	c.expectFailure(freezeAnew+"--key organiser.key --replaces manifest", "no roll keeps the cancellations of HAMLET")
	// An organiser with another key has no record, and one may say that no office ran while none answers. The town knows better.
	lines := slices.Collect(maps.Keys(c.servers))
	c.stop("", syscall.SIGTERM)
	defer c.run(strings.Join(lines, ""))
	unstated := strings.Replace(freezeAnew, "plan.toml", "unstated.toml", 1)
	c.expectFailure(unstated+"--key clerk.key --replaces manifest --without-orders LV", `rail = "\.\.\."`)
	for freeze, refusal := range map[string]string{
		unstated + "--key deputy.key":                                          "neither follows nor corrects",
		freezeAnew + "--key clerk.key --replaces manifest --without-orders LV": "this office set up the vote",
	} {
		c.fingerprint = exampleFingerprint.FindString(c.run("rm -f skipped && " + freeze))
		c.expectFailure("referendum init north/skipped --keys north/keys --roll north/plain-voters/roll --manifest skipped --fingerprint '"+c.fingerprint+"'", refusal)
	}
}

func (c correcting) correct() {
	c.run("mv isle/voters/pollbook.csv.added lost")
	const early = "referendum roll import residents.csv --office ISLE --corrects manifest --earlier isle/voters --out early"
	c.expectFailure(early, "names nobody for")
	c.run("referendum admit reserve-4 --new --id 9000001 --name 'Lea Caduff' --office ISLE --poll-book isle/voters/pollbook.csv" + twoKeys)
	c.expect(c.run(early), "On paper: +2 residents")
	c.run("mv lost isle/voters/pollbook.csv.added")
	c.expect(c.follow(c.guide, "Hand in new rolls"), "On paper: +2 residents", "Left out: +1 resident whom", "59 voters of NORTH")
	for _, place := range []string{"south", "hamlet", "isle"} {
		c.follow(c.guide, "Hand in new rolls", as(place)...)
	}
	c.expectFailure(`sed -E 's/^(opens|closes|paper_closes) = 2.../\1 = 2020/' plan.toml >past.toml && rm -f skipped && `+
		strings.NewReplacer("plan.toml", "past.toml", "--rolls rolls", "--rolls corrected-rolls").Replace(freezeAnew)+"--key organiser.key --replaces manifest", "has closed already")
	c.fingerprint = exampleFingerprint.FindString(c.follow(c.guide, "Freeze the correction"))
	c.stop("", syscall.SIGTERM)
	corrected := strings.NewReplacer("/voters", "/corrected-voters").Replace
	for office, rolls := range map[string]string{"north": ownRoll, "south": sharedRolls, "isle": "--roll isle/voters/roll", "lv": ""} {
		c.follow(c.guide, "Start the new vote", as(office, corrected(ownRoll), corrected(rolls))...)
		for i := range 3 {
			c.run(fmt.Sprintf("referendum serve %s/corrected/replica-%d\n", office, i))
		}
	}
	c.await("the new replicas", func() bool { return c.succeeds("referendum check --manifest corrected") })
}

func (c correcting) checkTheNewVote() {
	letters := c.run("cat */corrected-voters/letters.csv")
	for id, want := range map[string]bool{
		dead: false, onPaper: false, lostAndOnPaper: false, onPaperInHamlet: false, lostLetter: true, late: true,
		"9000001": false, "0000002": false, "0000031": false, "0000005": true, // those of the desk's guide
	} {
		if got := strings.Contains(letters, id+",Anna"); got != want {
			c.t.Errorf("resident %s has a new letter: %v", id, got)
		}
	}
	c.expect(c.follow(c.officials, "Print the letters", "north/", "north/corrected-", "--manifest manifest", "--manifest corrected"), "57 letters")
	const desk = " --office NORTH --poll-book north/corrected-voters/pollbook.csv --manifest corrected"
	for _, cause := range []string{"paper", "lost --replacement reserve-1"} {
		c.expectFailure("referendum cancel "+onPaper+" --cause "+cause+desk+twoKeys, `cancelled earlier, with the cause "paper"`)
	}
	c.run("referendum cancel " + onPaper + " --cause died" + desk + twoKeys)
	c.expect(c.run("referendum voted "+onPaper+desk), `with the cause "died"`)
	for range 2 {
		c.expect(c.run("referendum reinstate "+onPaper+desk+twoKeys), "has no letter", "stays registered for paper")
	}
	c.run("referendum cancel " + late + " --cause paper" + desk + twoKeys)
	c.expect(c.run("referendum list paper --referendum rail"+desk), onPaper, "3 of the 59 residents")

	// A second correction keeps the cancellations of both votes.
	c.expectFailure("rm -f skipped && "+freezeAnew+"--key organiser.key --replaces corrected --without-orders LV", "keep earlier cancellations")
	c.follow(c.guide, "Withdraw the vote", "--manifest manifest", "--manifest corrected")
	again := c.run("referendum roll import residents.csv --office NORTH --corrects corrected --earlier north/corrected-voters --out third")
	c.expect(again, "On paper: +3 residents", "Left out: +1 resident whom")

	const withNewcomer = "referendum roll import residents.csv --office NORTH --corrects corrected --earlier north/corrected-voters --out fourth"
	c.run("echo 9000007,Ugo Bass,NORTH,2 Quay Street >>residents.csv")
	c.write("newcomers.csv", "id\n9000007\n")
	c.expectFailure(withNewcomer, "had no such resident")
	c.expect(c.run(withNewcomer+" --newcomers newcomers.csv"), "60 voters of NORTH")
}

// The organiser makes all anew, with other secrets, and never says that this corrects anything.
func TestACorrectionDoesNotPassForANewVote(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	v.prepare(12 * time.Hour)
	v.open()
	v.handInRolls("/voters", "/plain-voters")
	results := readGuide(t, "results.md")
	for _, office := range append([]string{"lv"}, towns...) {
		v.follow(results, "Hold the next vote", as(office)...)
	}
	const preview = freezeAnew + "--key organiser.key --preview"
	v.run(`sed -i 's/coastal/mountain/; s/"rail"/"train"/' plan.toml`)
	v.run(fmt.Sprintf(`cp plan.toml unstated.toml && printf '\n[earlier.%.4x]\nrail = "finished"\n' >>plan.toml`, v.manifest.Hash))
	v.expectFailure(preview+" --follows manifest", "needs the server at")
	const postpone = `sed -i -E 's/^(opens|closes|paper_closes) = 20/\1 = 21/' plan.toml`
	v.run(postpone + " && " + preview + " --follows manifest")
	v.run("mv unstated.toml plan.toml && " + postpone)
	refuse := func() {
		v.expectFailure(preview, "neither follows nor corrects")
		v.expectFailure(preview+" --follows manifest", "does not say what became of")
	}
	refuse()
	v.follow(readGuide(t, "corrections.md"), "Withdraw the vote")
	refuse()
	v.stop("", syscall.SIGTERM)
	refuse()
	first := v.manifest.Hash

	// With another key the organiser has no record, but the town's went along with its secrets.
	v.fingerprint = exampleFingerprint.FindString(v.run(freezeAnew + "--key deputy.key"))
	initNext := "referendum init north/next --keys north/next-keys --roll north/plain-voters/roll --manifest skipped --fingerprint '" + v.fingerprint + "'"
	v.expectFailure(initNext, "neither follows nor corrects")
	v.run(initNext + " --unrelated")

	v.run(fmt.Sprintf(`printf '\n[earlier.%.4x]\nrail = "dropped"\n' >>plan.toml`, first))
	v.expect(v.run(preview+" --follows manifest"), "rail of the vote .* is dropped")
}

func TestATownThatIsOffHidesNoWithdrawal(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	v.prepare(12 * time.Hour)
	v.open()
	const withdraw = "referendum withdraw NORTH --reason Misprint" + twoKeys
	v.stop("lv/", syscall.SIGKILL)
	v.await("the town's withdrawal", func() bool {
		printed, status := v.try(withdraw + " --timeout 10s")
		return status != 0 && strings.Contains(printed, "LV: it does not show the withdrawal of NORTH")
	})
	v.run("referendum serve lv/replica-0\nreferendum serve lv/replica-1\nreferendum serve lv/replica-2\n")
	v.await("the top office", func() bool { return v.succeeds(withdraw) })
	v.stop("north/", syscall.SIGKILL)
	v.await("the results", func() bool {
		printed, _ := v.try("referendum results")
		return strings.Contains(printed, "officials withdrew the vote")
	})
}

// The others have set up a correction that NORTH, which has a cancellation, could not.
func TestAFalseWithoutOrdersBarsNoTrueCorrection(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	v.prepare(12 * time.Hour)
	v.open()
	v.run("referendum cancel " + dead + " --cause died" + northDesk + twoKeys)
	v.follow(readGuide(t, "corrections.md"), "Withdraw the vote")
	handIn := func(place, manifest, earlier, out string) {
		v.run(fmt.Sprintf("referendum roll import residents.csv --office %[1]s --corrects %[3]s --earlier %[2]s/%[4]s --out %[2]s/%[5]s && cp %[2]s/%[5]s/roll rolls/%[1]s",
			strings.ToUpper(place), place, manifest, earlier, out))
	}
	setUp := func(office, manifest string) string {
		rolls := map[string]string{"north": ownRoll, "south": sharedRolls, "isle": "--roll isle/voters/roll"}[office]
		return fmt.Sprintf("referendum init %[1]s/%[2]s --keys %[1]s/keys %[3]s --manifest %[2]s --fingerprint '%[4]s'",
			office, manifest, strings.ReplaceAll(rolls, "/voters", "/"+manifest+"-voters"), v.fingerprint)
	}
	handIn("north", "manifest", "voters", "true-voters")
	v.handInRolls("/voters", "/plain-voters")
	others := []string{"south", "hamlet", "isle"}
	for _, place := range others {
		handIn(place, "manifest", "voters", "stale-voters")
		handIn(place, "manifest", "voters", "skipped-voters")
	}
	v.stop("", syscall.SIGTERM)
	v.expectFailure(v.freezeWithoutOrders(), "may have cancelled letters")
	for _, office := range []string{"lv", "south", "isle"} {
		v.run(setUp(office, "skipped"))
	}
	freeze := strings.Replace(freezeAnew, "--out skipped", "--replaces skipped", 1)
	v.run("cp north/true-voters/roll rolls/NORTH")

	// A town that has set it up cannot pass over it.
	v.run("for p in south hamlet isle; do cp $p/stale-voters/roll rolls/$(echo $p | tr a-z A-Z); done")
	v.fingerprint = exampleFingerprint.FindString(v.run(freeze + "--out stale --key deputy.key --without-orders NORTH,SOUTH,ISLE"))
	v.expectFailure(setUp("isle", "stale")+" --without-orders", "does not keep its cancellations")

	for _, office := range []string{"lv", "south", "isle"} {
		for i := range 3 {
			v.run(fmt.Sprintf("referendum serve %s/skipped/replica-%d\n", office, i))
		}
	}
	for _, office := range []string{"LV", "SOUTH", "ISLE"} {
		v.await("the order", func() bool {
			return v.succeeds("referendum leave-out NORTH --manifest skipped --office " + office + twoKeys)
		})
	}
	for _, town := range []string{"SOUTH", "ISLE"} {
		v.await("the withdrawal", func() bool {
			return v.succeeds("referendum withdraw " + town + " --reason Misprint --manifest skipped" + twoKeys)
		})
	}
	for _, place := range others {
		handIn(place, "skipped", "skipped-voters", "true-voters")
	}
	freeze += "--out true --key organiser.key"
	v.expectFailure(freeze, "no roll keeps the cancellations of NORTH")
	v.fingerprint = exampleFingerprint.FindString(v.run(freeze + " --without-orders NORTH"))
	for _, office := range []string{"north", "lv", "south", "isle"} {
		v.run(setUp(office, "true"))
	}
}

// The organiser's folder has no record of the replacement, so only the last vote's offices can tell of it.
func TestALaterVoteLearnsOfAReplacedOfficialFromTheLastOne(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	v.prepare(12 * time.Hour)
	v.open()
	v.handInRolls("/voters", "/plain-voters")
	v.run("referendum keygen acting\nreferendum replace-official LV --old deputy.pub --new acting.pub" + twoKeys)
	for _, earlier := range []string{"--replaces manifest --without-orders LV", "--follows manifest"} {
		v.await("the refusal under "+earlier, func() bool {
			v.run("rm -f officials.served manifest.amendments")
			printed, _ := v.try(freezeAnew + "--key organiser.key --preview " + earlier)
			return strings.Contains(printed, "LV: key 3 under \"officials\" in its entry was replaced in an earlier vote")
		})
	}
}
