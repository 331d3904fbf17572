package main

import (
	"fmt"
	"strings"
	"testing"
)

// TestASmallFederationNeedsNoTree gives the commands of release 0.6.0's guide.
func TestASmallFederationNeedsNoTree(t *testing.T) {
	t.Parallel()
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	list := "id,name,office\n"
	for i := range 200 {
		list += fmt.Sprintf("%d,Anna Rossi,%s\n", i, []string{"ISLE", "HAMLET"}[i%2])
	}
	v.write("residents.csv", list)
	v.write("plan.toml", strings.NewReplacer(
		"online_percent = 8", "online_percent = 30", `accept = ["ISLE"]`, `count_with.HAMLET = "ISLE"`,
	).Replace(v.officials.take(t, "toml", "Write the plan")))
	const rolls = " --roll isle/roll --roll hamlet/roll"
	v.fingerprint = exampleFingerprint.FindString(v.run(`referendum roll import residents.csv --office ISLE --out isle >/dev/null
referendum roll import residents.csv --office HAMLET --out hamlet >/dev/null
referendum office ISLE --name Isle --parent LV --roll isle/roll --out isle/keys --address a:7100 --address b:7100 --address c:7100
referendum office HAMLET --name Hamlet --parent LV --roll hamlet/roll --out hamlet/keys
referendum keygen chair && referendum keygen clerk
referendum office LV --name Lanvale --official chair.pub --official clerk.pub --out lv/keys --address d:7100 --address e:7100 --address f:7100
mkdir entries && cp */keys/*.json entries
referendum manifest freeze plan.toml --entries entries --key chair.key` + rolls))
	v.expect(v.run("referendum manifest show --entry hamlet/keys/HAMLET.json"+rolls), "just as it was sent in")
	v.expect(v.run("referendum roll check residents.csv --manifest manifest"), "matches the list")
	for i := range 3 {
		line := fmt.Sprintf("referendum init isle/%d --secrets isle/keys/replica-%[1]d.secrets --fingerprint '%s'%s", i, v.fingerprint, rolls)
		v.expect(v.run(line), fmt.Sprint("is replica ISLE/", i))
	}

	// A correction, by an organiser who has lost the record, and at a machine with bare copies of the rolls.
	correct := "referendum manifest freeze plan.toml --entries entries --key chair.key" + rolls
	v.run(`sed -i.old 's/^question = "/&Now: /' plan.toml && mv manifest first && mkdir far && cp isle/roll far/isle && cp hamlet/roll far/hamlet`)
	v.expectFailure(correct, "a corrected manifest is a new vote")
	v.fingerprint = exampleFingerprint.FindString(v.run("referendum init lv/run --keys lv/keys --manifest first --fingerprint '" + v.fingerprint + "' >/dev/null\nrm chair.key.served\n" + correct))
	for _, with := range []string{"--keys lv/keys", "--secrets lv/run/replica-0/secrets", "--keys isle/keys --roll far/isle --roll far/hamlet"} {
		v.expectFailure(fmt.Sprintf("referendum init far/run %s --fingerprint '%s'", with, v.fingerprint), "a corrected manifest is a new vote")
	}

	// With new rolls it goes through, on the same keys. No replica ran, so there are no orders to keep.
	const newRolls = " --roll isle-2/roll --roll hamlet-2/roll"
	v.fingerprint = exampleFingerprint.FindString(v.run(`referendum roll import residents.csv --office ISLE --out isle-2 >/dev/null
referendum roll import residents.csv --office HAMLET --out hamlet-2 >/dev/null
printf '\n[earlier.%s]\nrail = "repeated as rail"\n' $(sha256sum first | cut -c 1-8) >>plan.toml
rm manifest chair.key.served && referendum manifest freeze plan.toml --entries entries --key chair.key --replaces first --without-orders LV` + newRolls))
	v.expect(v.run(fmt.Sprintf("referendum init lv/run-2 --keys lv/keys --fingerprint '%s'", v.fingerprint)), "is replica LV/0")
	// A town that was set up needs its keepers' word for that, which TestKeepersBearOutThatATownNeverRan gets.
	v.expectFailure(fmt.Sprintf("referendum init isle/run-2 --keys isle/keys --without-orders --fingerprint '%s'%s", v.fingerprint, newRolls), "needs the replaced manifest")
}
