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
	v.write("plan.toml", strings.Replace(v.officials.take(t, "toml", "Freeze the manifest"), `accept = ["ISLE"]`, `count_with.HAMLET = "ISLE"`, 1))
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

	// A correction, at a machine with bare copies of the secrets and the rolls.
	v.fingerprint = exampleFingerprint.FindString(v.run(`sed -i.old 's/^question = "/&Now: /' plan.toml && mv manifest first
mkdir far && cp isle/keys/replica-0.secrets far/ && cp isle/roll far/isle && cp hamlet/roll far/hamlet
referendum manifest freeze plan.toml --entries entries --key chair.key` + rolls))
	far := fmt.Sprintf("referendum init far/0 --secrets far/replica-0.secrets --roll far/isle --roll far/hamlet --fingerprint '%s'", v.fingerprint)
	for _, place := range []string{"isle", "hamlet"} {
		v.expectFailure(far, "roll confirm")
		v.run(fmt.Sprintf("referendum roll confirm %s/roll --fingerprint '%s' && cp %[1]s/roll.served far/%[1]s.served", place, v.fingerprint))
	}
	v.expect(v.run(far), "is replica ISLE/0")
}
