package main

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
)

func TestABallotThatWasHandedOutIsNoLongerOwed(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	spec := federationtest.Flat(40, 1, 1)
	spec.Replaces, spec.Offices[0].Paper = [32]byte{1}, 1
	f, v := livetest.StartAmong(t, spec, federation.DraftReferendum{ID: "rail", Question: "Rail?"}), &vote{shell: newShell(t)}
	book, roll := "id,name,key,owed\n", f.Rolls[livetest.Home]
	for place := range roll.Electorate() {
		id, owed, key := fmt.Sprint(place), "", roll.Key(place)
		if roll.OnPaper(place) {
			id, owed = "owed", "rail"
		}
		book += fmt.Sprintf("%s,Ann,%x,%s\n", id, key[:], owed)
	}
	v.write("pollbook.csv", book)
	v.write("manifest", string(f.Frozen))
	for i, name := range []string{"chair.key", "clerk.key"} {
		seed := f.Officials[f.Manifest.Top][i].Seed()
		v.write(name, "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	const ask, advice = "referendum voted owed --office M0\nreferendum list paper --referendum rail --office M0", "hands it out"
	before := v.run(ask)
	v.run("referendum cancel owed --cause paper --office M0" + twoKeys)
	if after := v.run(ask); strings.Count(before, advice) != 2 || strings.Contains(after, advice) {
		t.Errorf("before:\n%safter:\n%s", before, after)
	}
}
