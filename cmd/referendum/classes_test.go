package main

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

var holdArosa = flag.Bool("arosa", false, "also hold the vote of classes.md on real processes, which takes over a minute")

// Arosa's numbers are those of 9 February 2025. Those of the other two places are made up.
var grisons = []struct {
	place, class string
	residents    int
}{{"AROSA", "citizen", 2016}, {"AROSA", "Auslandschweizer", 105}, {"AROSA", "foreign", 166}, {"PRADEN", "citizen", 245}, {"CHUR", "citizen", 560}}

// The places, among Arosa's letters, of a citizen abroad and of a foreign resident who loses a letter. Neither is among the crowd.
const livesAbroad, losesLetter = 2020, 2200

const arosaRolls = "--roll arosa/voters/roll --roll praden/voters/roll"

func TestTheGuideToClasses(t *testing.T) {
	t.Parallel()
	v := classedVote{&vote{shell: newShell(t), officials: readGuide(t, "officials.md")}, readGuide(t, "classes.md")}
	v.setUp()
	v.expectFailure("referendum vote school=yes --code "+v.codes("arosa")[livesAbroad], `"school" is not one of your referenda, which are federal\n`)
	v.expectFailure("referendum vote --no-answer school --code "+v.codes("praden")[0], "not one of your referenda")
	if *holdArosa {
		v.hold()
		v.guide.checkAllRan(t)
	}
	v.expect(v.follow(v.officials, "Print the letters", as("praden", "--page", arosaRolls+" --page")...), "245 letters and")
	v.expect(v.run(`grep -oh 'dig a well\|build a school\|federal initiative' praden/letters/* | sort | uniq -c`), `^ *255 dig a well\n *255 federal initiative\n$`)
}

type classedVote struct {
	*vote
	guide *guide
}

func (v classedVote) setUp() {
	list, id := "id,name,office,class,street\n", 0
	for _, group := range grisons {
		for range group.residents {
			list, id = list+fmt.Sprintf("%07d,Anna Rossi,%s,%s,Poststrasse\n", id, group.place, group.class), id+1
		}
	}
	v.write("residents.csv", list)
	v.write("tree.csv", "id,parent,name\nGR,,Grisons\nAROSA,GR,Arosa\nPRADEN,GR,Praden\nCHUR,GR,Chur\n")
	v.follow(v.officials, "Make the keys of an office above", "LV", "GR", "lv", "gr")
	for _, place := range []string{"arosa", "praden", "chur"} {
		if place != "praden" {
			v.follow(v.officials, "Make a municipal office's keys", as(place)...)
		}
		v.follow(v.guide, "Give each resident a class", "AROSA", strings.ToUpper(place), "arosa", place)
	}
	now := time.Now().In(must.Get(time.LoadLocation("Europe/Zurich")))
	v.write("plan.toml", strings.NewReplacer(
		"2031-03-02T08:00:00", now.Format(time.RFC3339), "2031-03-02T20:00:00", now.Add(untilLastCall+lastCall).Format(time.RFC3339),
		"[small_rolls]", fmt.Sprintf("[mixing]\nlast_call = %q\npatience = \"2s\"\n[small_rolls]", lastCall),
	).Replace(v.guide.take(v.t, "toml", "Say who votes on what")))
	v.run("referendum keygen organiser")
	printed := v.follow(v.guide, "Say who votes on what")
	v.expect(printed, `Grisons \(GR\), 2926 voters`, `Arosa \(AROSA\), 2182 voters`, `Praden \(AROSA\), 245 voters`, "the question well at AROSA has 245 voters", "matches the list")
	v.fingerprint, v.manifest = exampleFingerprint.FindString(printed), must.Get(setup.ReadManifest(filepath.Join(v.dir, "manifest")))
	for office, rolls := range map[string]string{"arosa": arosaRolls, "chur": "--roll chur/voters/roll", "gr": ""} {
		v.follow(v.officials, "Get the replicas ready", as(office, ownRoll, rolls)...)
	}
	v.follow(readGuide(v.t, "../reference/setup.md"), "Verifier keys", as("arosa")...)
}

func (v classedVote) hold() {
	for _, office := range []string{"gr", "arosa", "chur"} {
		for i := range 3 {
			v.run(fmt.Sprintf("referendum serve %s/replica-%d\n", office, i))
		}
	}
	v.await("the replicas", func() bool { return v.succeeds("referendum check") })
	replace := v.guide.take(v.t, "sh", "Letters and orders")
	v.expectFailure(strings.Replace(replace, "reserve-foreign", "reserve-citizen", 1), "other questions")
	v.run(replace)
	v.crowd("chur", "praden")
	v.stop("arosa/replica-0", syscall.SIGKILL)
	v.crowd("arosa")
	v.expectFailure("referendum vote school=no --code "+v.codes("arosa")[losesLetter], "cancelled")
	v.expect(v.run(`referendum vote school=no --code "$(grep reserve-foreign-1, arosa/voters/reserve.csv | cut -d, -f3)"`), "school=no: saved")
	v.expect(v.run("referendum vote federal=no --code "+v.codes("arosa")[livesAbroad]), "federal=no: saved")
	v.expect(v.run("referendum monitor || true"), `federal .* 14.3%`, `school .* 14.3%`, `well .* 14.3%`)
	v.run("referendum admit reserve-foreign-1 --new --id 9 --name 'Eva Frei' --office AROSA --poll-book praden/voters/pollbook.csv" + twoKeys)
	const newcomer = ` --code "$(grep reserve-foreign-1, praden/voters/reserve.csv | cut -d, -f3)"`
	v.expectFailure("referendum vote federal=no"+newcomer, "which are well\n")
	v.expect(v.run("referendum vote well=no"+newcomer), "well=no: saved")
	v.moveToPraden()

	time.Sleep(time.Until(v.manifest.Referenda[0].Closes))
	v.await("the totals", func() bool { return v.succeeds("referendum audit --patience 0s") })
	totals := []string{`418 +yes\s+1 +no[^=]*?electorate of 2926\n`, `312 +yes\s+1 +no[^=]*?electorate of 2182\n`, `35 +yes\s+2 +no[^=]*?electorate of 245\n`}
	v.expect(v.run("referendum archive archive\nreferendum audit archive"), append(totals, "turnout: 313 of 2182, with 219 needed", "well, at Praden", "PASSED")...)
	v.expect(v.run("node "+must.Get(filepath.Abs("../../verifier/recount.js"))+" archive"), totals...)
	v.expect(v.run("referendum results --format json --office AROSA federal | tr -d '[:space:]'"), `"electorate":245}\],"parent":"GR","electorate":2366`)
	const list = "referendum list not-voted --office AROSA --poll-book arosa/voters/pollbook.csv --poll-book praden/voters/pollbook.csv --out list.csv --referendum "
	v.expect(v.run(list+"school"), "1,?869 of the 2,?182", `in arosa/\S+ 1869\.`, `in praden/\S+ 0\.`)
}

// moveToPraden has a citizen abroad settle in the village that shares Arosa's box.
func (v classedVote) moveToPraden() {
	left := v.run("referendum cancel 0002021 --cause moved --to AROSA --office AROSA --poll-book arosa/voters/pollbook.csv" + twoKeys)
	departure := regexp.MustCompile(`--moved \S+`).FindString(left)
	v.run("referendum admit reserve-citizen-1 " + departure + " --id 0002021 --name 'Anna Rossi' --office AROSA --poll-book praden/voters/pollbook.csv" + twoKeys)
	v.expect(v.run(`referendum vote well=no --code "$(grep reserve-citizen-1, praden/voters/reserve.csv | cut -d, -f3)"`), "well=no: saved")
	v.expectFailure("referendum vote federal=no --code "+v.codes("arosa")[2021], "cancelled")
}

// crowd has every seventh resident of some places vote yes on all of their questions.
func (v classedVote) crowd(places ...string) {
	var codes []string
	for _, place := range places {
		for seven := range slices.Chunk(v.codes(place), 7) {
			codes = append(codes, seven[0])
		}
	}
	if err := v.voteTogether(codes, func(_, _ int) int { return 0 }); err != nil {
		v.t.Fatal(err)
	}
}

// voteTogether has some residents answer all of their questions at once, and waits for the receipts.
func (v *vote) voteTogether(codes []string, choose func(turn, referendum int) int) error {
	var crowd errgroup.Group
	memo := sig.NewMemo(1 << 16)
	for turn, code := range codes {
		config := must.Get(voter.NewConfig(v.manifest, must.Get(federation.ParseCredential(code))))
		config.Memo, config.Work, config.Stay = memo, 300*time.Millisecond, true
		for _, referendum := range config.Referenda() {
			config.Choices[referendum] = choose(turn, referendum)
		}
		crowd.Go(func() error {
			_, err := voter.Vote(v.t.Context(), config, native.Transport{Manifest: v.manifest}, new(voter.Memory), func(voter.Progress) {})
			return err
		})
	}
	return crowd.Wait()
}
