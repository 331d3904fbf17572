package main

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/internal/lab/cores"
	"referendum/internal/lab/long"
)

func TestTownsWithSeparateListsFindAResidentOfBoth(t *testing.T) {
	t.Parallel()
	v := &vote{shell: newShell(t)}
	v.write("a.csv", "id,name\n1,Ada Roth\n0012345,Anna Keller\n")
	v.write("b.csv", "id,name\n1,Ben Moser\n12345,Keller Anna\n")
	const compare = "referendum roll compare a a/enrolled.csv b/enrolled.csv"
	v.run("referendum roll import a.csv --office A --out a && referendum roll import b.csv --office B --out b")
	v.expectFailure(compare, `^Resident 0012345, "Anna Keller" is on the roll of B too.\nreferendum`)
	v.expect(v.run("rm -r b && sed -i /Anna/d b.csv && referendum roll import b.csv --office B --out b && "+compare), "None of the 2")
}

// NORTH has cancelled one resident by mistake, and another has moved to SOUTH. A correction leaves both off its roll.
func TestAResidentWhomAnotherTownLeftOutIsAdmitted(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	guide := readGuide(t, "corrections.md")
	v.prepare(12 * time.Hour)
	v.open()
	const mover, name = "0000003", " --name 'Anna Rossi'"
	move := func(id, to, desk string) string {
		return " " + regexp.MustCompile(`--moved \S+`).FindString(v.run("referendum cancel "+id+" --cause moved --to "+to+desk+twoKeys))
	}
	v.run("referendum cancel " + dead + " --cause died" + northDesk + twoKeys)
	v.run("referendum admit reserve-1 --id 9000001" + name + move(mover, "SOUTH", northDesk) + " --office SOUTH --poll-book south/voters/pollbook.csv" + twoKeys)
	v.run("echo 9000001,Anna Rossi,SOUTH,1 Quay Street >>residents.csv")
	// A second mover keeps her id, and the register has her where she went.
	const listed = "0000006"
	listedName := " --name '" + strings.TrimSpace(v.run("grep ^"+listed+", residents.csv | cut -d, -f2")) + "'"
	v.run("referendum admit reserve-2 --id " + listed + listedName + move(listed, "SOUTH", northDesk) + " --office SOUTH --poll-book south/voters/pollbook.csv" + twoKeys)
	v.run("sed -i '/^" + listed + ",/s/,NORTH,/,SOUTH,/' residents.csv")
	v.follow(guide, "Withdraw the vote")
	for _, place := range []string{"north", "south", "hamlet", "isle"} {
		v.follow(guide, "Hand in new rolls", as(place)...)
	}
	v.fingerprint = exampleFingerprint.FindString(v.follow(guide, "Freeze the correction"))
	v.stop("", syscall.SIGTERM)
	corrected := strings.NewReplacer("/voters", "/corrected-voters").Replace
	for office, rolls := range map[string]string{"north": ownRoll, "south": sharedRolls, "isle": "--roll isle/voters/roll", "lv": ""} {
		v.follow(guide, "Start the new vote", as(office, corrected(ownRoll), corrected(rolls))...)
		for i := range 3 {
			v.run(fmt.Sprintf("referendum serve %s/corrected/replica-%d\n", office, i))
		}
	}
	v.await("the new replicas", func() bool { return v.succeeds("referendum check --manifest corrected") })

	north := corrected(northDesk) + " --manifest corrected"
	isle := strings.NewReplacer("NORTH", "ISLE", "north", "isle").Replace(north)
	v.expectFailure("referendum admit reserve-1 --new --id "+dead+name+isle+twoKeys, "at NORTH.*gives `admit --new` first")
	v.run("referendum admit reserve-1 --new --id " + dead + name + north + twoKeys)
	v.expect(v.run("referendum admit reserve-1 --id "+dead+name+move(dead, "ISLE", north)+isle+twoKeys), "is now good")
	v.expectFailure("referendum admit reserve-2 --new --id "+mover+name+north+twoKeys, "has moved to another office")
	v.expectFailure("referendum admit reserve-2 --new --id "+listed+listedName+north+twoKeys, "had the id "+listed+" at SOUTH")
}
