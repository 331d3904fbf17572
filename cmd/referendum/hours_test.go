package main

import (
	"encoding/base64"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/internal/room"
)

func officialsOf(t *testing.T, f *livetest.Federation) *vote {
	v := &vote{shell: newShell(t)}
	v.write("manifest", string(f.Frozen))
	for i, name := range []string{"chair.key", "clerk.key"} {
		seed := f.Officials[f.Manifest.Top][i].Seed()
		v.write(name, "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	return v
}

func TestAnExtensionTakesAWholeGroupAlong(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	spec := federationtest.WithGroup(federationtest.Flat(40, 1, 1))
	questions := spec.Referenda
	spec.Referenda = nil
	f := livetest.StartAmong(t, spec, questions...)
	v, until := officialsOf(t, f), f.Manifest.Referenda[0].Closes.Add(time.Hour).Format(time.RFC3339)
	v.expect(v.run("referendum extend M0 --referendum cash-b --reason Court --until "+until+twoKeys), "cash-a is open", "cash-b is open", "cash-c is open")
}

func TestAnExtensionGivesVotersTheDeadlineThatOfficialsName(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	question := federation.DraftReferendum{ID: "rail", Question: "Rail?", Deadlines: federation.Deadlines{Firm: true}}
	f := livetest.StartAmong(t, federationtest.Flat(40, 1, 1), question)
	v, m := officialsOf(t, f), f.Manifest
	until := m.Local(m.Referenda[0].Closes.Add(time.Hour).Truncate(time.Second))
	printed := v.run("referendum extend M0 --referendum rail --reason Court --until " + until.Format(time.RFC3339) + twoKeys)
	v.expect(printed, "open until "+until.Add(m.Mixing.LastCall).Format("2006-01-02T15:04:05"), "deadline there is "+until.Format("2006-01-02T15:04:05"))
}

func TestNoLetterNamesAnotherPageThanTheManifest(t *testing.T) {
	t.Parallel()
	spec, v := federationtest.Flat(40), &vote{shell: newShell(t)}
	spec.WaitingRoom = "https://vote.example.org/" + room.FileName
	f := federationtest.New(spec)
	v.write("manifest", string(f.Frozen))
	v.fingerprint = f.Manifest.Fingerprint()
	v.expect(v.run("referendum manifest show manifest"), "Voting page: https://vote.example.org/")
	letters := "referendum letters print voters --address street --out letters --fingerprint '" + f.Manifest.Fingerprint() + "' --page "
	v.expectFailure(letters+"https://vote.exampel.org/", "the manifest names the voting page https://vote.example.org/")
	for _, page := range []string{"https://vote.example.org", "'https://vote.example.org/?lang=de'"} {
		v.expectFailure(letters+page, "which also serves the voting page")
		v.expectFailure(letters+page+" --second-page https://check.example.net/", "voters/roll") // which is what it reads next
	}
}
