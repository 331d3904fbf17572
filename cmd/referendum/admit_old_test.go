package main

import (
	"encoding/base64"
	"fmt"
	"testing"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/record/recordtest"
)

func TestAnAdmissionWithoutASenderCanBeRepeated(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	const firstSpare = 40
	spec := federationtest.Flat(firstSpare, 1, 1)
	spec.Offices[0].Reserve = 2
	f, v := livetest.StartAmong(t, spec, federation.DraftReferendum{ID: "rail", Question: "Rail?"}), &vote{shell: newShell(t)}
	book := "id,name,key\n"
	for place := range firstSpare + 2 {
		if key := f.Rolls[livetest.Home].Key(place); place < firstSpare {
			book += fmt.Sprintf("%d,Ann,%x\n", place, key[:])
		} else {
			book += fmt.Sprintf("reserve-%d,,%x\n", place-firstSpare+1, key[:])
		}
	}
	v.write("pollbook.csv", book)
	v.write("second.csv", book)
	v.write("manifest", string(f.Frozen))
	for i, name := range []string{"chair.key", "clerk.key"} {
		seed := f.Officials[f.Manifest.Top][i].Seed()
		v.write(name, "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Official: true})
	defer client.Close()
	must.Do(client.Order(t.Context(), livetest.Home, recordtest.NewDesk(f.Federation, livetest.Home, 0).Admission(firstSpare, nil)))

	v.expect(v.run("referendum admit reserve-1 --new --id N1 --name Lea --office M0"+twoKeys), "Hand out no letter")
	v.expect(v.run("referendum list not-voted --referendum rail --office M0"), "N1,Lea")
	v.expect(v.run("referendum admit reserve-2 --new --id N2 --name Tom --office M0"+twoKeys), "is now good")
	v.expectFailure("referendum admit reserve-2 --new --id N3 --name Eva --office M0 --poll-book second.csv"+twoKeys, "has been issued already")
}
