package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/internal/web/ech"
	"referendum/internal/web/ech/echtest"
)

// TestACantonsRealDelivery holds the vote of Graubünden's delivery of 9 February 2025 again, on 303 processes. Some
// ballots are cast online, and the rest are entered as returns. It takes about four minutes.
func TestACantonsRealDelivery(t *testing.T) {
	if *echtest.Folder == "" {
		t.Skip("needs -swiss")
	}
	sample := filepath.Join(*echtest.Folder, "ech-0252-samples", "eCH-0252_sitrox_vote_GR_final_2025-02-09.xml")
	c := canton{&vote{shell: newShell(t), officials: readGuide(t, "officials.md")}, echtest.Read(t, must.Get(os.ReadFile(sample)))}
	c.handIn()
	c.freezeAndStart(2 * time.Minute)
	c.castOnline()
	c.registerCards()
	time.Sleep(time.Until(c.manifest.Referenda[0].Closes))
	c.await("the totals", func() bool { return c.succeeds("referendum audit --patience 0s") })
	c.returnAndCertify()
	c.compare("")
	c.expect(c.run("referendum archive archive\nreferendum audit archive"), "PASSED")
	c.stop("", syscall.SIGKILL)
	c.compare(" --archive archive")
}

type canton struct {
	*vote
	published []echtest.Vote // the federal question comes first
}

func (c canton) towns() []echtest.Circle { return c.published[0].Circles }

// figures returns a town's published figures, by referendum.
func (c canton) figures(town echtest.Circle) map[int]echtest.Result {
	all := map[int]echtest.Result{}
	for referendum, v := range c.published {
		if at := slices.IndexFunc(v.Circles, func(other echtest.Circle) bool { return other.ID == town.ID }); at >= 0 {
			all[referendum] = v.Circles[at].Figures
		}
	}
	return all
}

// onlineVoters is a tenth of a town's valid federal ballots, if that reaches the floor. They are the first on its list.
func onlineVoters(town echtest.Circle) int {
	if voters := town.Figures.Valid / 10; voters >= federation.DefaultMixing().Floor {
		return voters
	}
	return 0
}

func onlineYes(town echtest.Circle, r echtest.Result) int {
	return onlineVoters(town) * r.Yes / r.Valid
}

func (c canton) handIn() {
	tree := "id,parent,name,official_number\nGR,,Kanton Graubünden,18\n"
	for _, town := range c.towns() {
		tree += fmt.Sprintf("G%[1]s,GR,%q,%[1]s\n", town.ID, town.Name)
	}
	c.write("tree.csv", tree)
	c.follow(c.officials, "Make the keys of an office above", "LV", "GR", "lv", "gr")
	for _, town := range c.towns() {
		var byType [4]int
		for _, r := range c.figures(town) {
			for i, voterType := range r.Types {
				byType[voterType] = r.Subtotals[i]
			}
		}
		list, id := []byte("id,name,class\n"), 0
		for voterType, residents := range byType {
			for range residents {
				list, id = fmt.Appendf(list, "%d,Anna Rossi,%d\n", id, voterType), id+1
			}
		}
		c.write("residents.csv", string(list))
		c.follow(c.officials, "Make a municipal office's keys", as("g"+town.ID)...)
		c.follow(c.officials, "Hand in a roll", as("g"+town.ID, "--reserve 20", "--class 1=swiss --class 2=abroad --class 3=foreign")...)
	}
}

func (c canton) plan(open time.Duration) string {
	now := time.Now().UTC()
	plan := "version = 4\nname = \"Kanton Graubünden\"\ntime_zone = \"UTC\"\npaper_floor = 1\n[mixing]\nlast_call = \"8s\"\npatience = \"2s\"\n[small_rolls]\naccept = ["
	for _, town := range c.towns() {
		plan += fmt.Sprintf("%q,", "G"+town.ID)
	}
	plan += "]\n"
	for i, class := range []string{"swiss", "abroad", "foreign"} {
		plan += fmt.Sprintf("[[class]]\nid = %q\nname = %[1]q\nofficial_number = \"%d\"\n", class, i+1)
	}
	for _, v := range c.published {
		electorate := fmt.Sprintf("district = \"G%s\"\nclasses = [\"swiss\", \"foreign\"]", v.District)
		if v.Level == "CH" {
			electorate = fmt.Sprintf("district = \"GR\"\nclasses = [\"swiss\", \"abroad\"]\nlevel = \"federal\"\nofficial_number = %q", v.Number)
		}
		plan += fmt.Sprintf("[[referendum]]\nid = %q\nquestion = %q\nlanguage = \"de\"\noptions = [\"yes\", \"no\"]\n%s\nopens = %s\ncloses = %s\npaper_closes = %[5]s\n",
			v.ID, v.Titles[0], electorate, now.Format(time.RFC3339), now.Add(open).Format(time.RFC3339))
	}
	return plan
}

func (c canton) freezeAndStart(open time.Duration) {
	c.write("plan.toml", c.plan(open))
	c.fingerprint = exampleFingerprint.FindString(c.run("referendum manifest freeze plan.toml --tree tree.csv --entries entries --rolls rolls --key chair.key"))
	c.manifest = must.Get(setup.ReadManifest(filepath.Join(c.dir, "manifest")))
	var serve string
	for _, o := range c.manifest.Offices {
		dir, roll := strings.ToLower(o.ID), ""
		if o.Municipal() {
			roll = "--roll rolls/" + o.ID
		}
		c.run(fmt.Sprintf("referendum init %s --keys %[1]s/keys %s --fingerprint %q", dir, roll, c.fingerprint))
		for i := range o.Replicas {
			serve += fmt.Sprintf("referendum serve %s/replica-%d\n", dir, i)
		}
	}
	c.run(serve)
}

func (c canton) castOnline() {
	var towns errgroup.Group
	towns.SetLimit(8)
	for _, town := range c.towns() {
		figures := c.figures(town)
		codes := c.codes("g" + town.ID)[:onlineVoters(town)]
		towns.Go(func() error {
			return c.voteTogether(codes, func(turn, referendum int) int {
				if turn < onlineYes(town, figures[referendum]) {
					return 0
				}
				return 1
			})
		})
	}
	if err := towns.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// registerCards has as many vote on paper in each town as its busiest question needs.
func (c canton) registerCards() {
	c.run("referendum keygen desk")
	for _, town := range c.towns() {
		voters, list := 0, []string{"id"}
		for _, r := range c.figures(town) {
			voters = max(voters, r.Received)
		}
		for id := onlineVoters(town); id < voters; id++ {
			list = append(list, strconv.Itoa(id))
		}
		c.write("cards.csv", strings.Join(list, "\n"))
		c.run("referendum desk delegate desk.pub --office G" + town.ID + twoKeys)
		c.run(fmt.Sprintf("referendum desk scan --list cards.csv --office G%s --poll-book g%[1]s/voters/pollbook.csv --key desk.key", town.ID))
	}
}

func (c canton) returnAndCertify() {
	sheet, totals := "town,referendum,received,yes,no,blank,invalid\n", make([][2]int, len(c.published))
	for _, town := range c.towns() {
		for referendum, r := range c.figures(town) {
			online, yes := onlineVoters(town), onlineYes(town, r)
			sheet += fmt.Sprintf("G%s,%s,%d,%d,%d,%d,%d\n", town.ID, c.published[referendum].ID, r.Received-online, r.Yes-yes, r.No-(online-yes), r.Empty, r.Invalid)
			totals[referendum] = [2]int{totals[referendum][0] + r.Yes, totals[referendum][1] + r.No}
		}
	}
	c.write("returns.csv", sheet)
	c.run("referendum return --sheet returns.csv" + twoKeys)
	for referendum, total := range totals {
		c.run(fmt.Sprintf("referendum certify %s --count yes=%d --count no=%d%s", c.published[referendum].ID, total[0], total[1], twoKeys))
	}
}

func (c canton) compare(from string) {
	for format, version := range ech.Versions {
		c.run("referendum results --sender 4-146499-7 --format " + format + from + " > delivery.xml")
		delivery := must.Get(os.ReadFile(filepath.Join(c.dir, "delivery.xml")))
		echtest.Validate(c.t, version, delivery)
		got, want := circleLines(echtest.Read(c.t, delivery)), circleLines(c.published)
		for _, line := range want {
			if !slices.Contains(got, line) {
				c.t.Errorf("%s%s lacks %s", format, from, line)
			}
		}
		if c.t.Logf("%s%s has %d circles", format, from, len(got)); len(got) != len(want) {
			c.t.Errorf("the canton has published %d", len(want))
		}
	}
}

// circleLines leaves out a subtotal of nobody or of everybody, which the canton gives only in some questions.
func circleLines(votes []echtest.Vote) (lines []string) {
	for _, v := range votes {
		for _, circle := range v.Circles {
			line := fmt.Sprintln(v.ID, v.Register, v.Number, v.Level, v.District, v.Majority, v.SubType, v.Titles[0], circle.ID, circle.Name, circle.Figures)
			for i, voters := range circle.Figures.Subtotals {
				if voters > 0 && voters < circle.Figures.Voters {
					line += fmt.Sprintln(voters, "of type", circle.Figures.Types[i])
				}
			}
			lines = append(lines, line)
		}
	}
	return lines
}
