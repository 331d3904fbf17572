package setup

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
)

// changed returns a ceremony in which a function has edited each office's entry.
func changed(t *testing.T, change func(o *federation.DraftOffice, number int)) ceremony {
	c := newCeremony(t)
	for number, file := range must.Get(ListFiles(c.entries)) {
		entry := must.Get(ReadEntry(file))
		change(&entry, number)
		put(t, filepath.Join(c.entries, filepath.Base(file)), must.Get(encodeEntry(entry)))
	}
	return c
}

func runOn(host string) func(*federation.DraftOffice, int) {
	return func(o *federation.DraftOffice, number int) {
		for i := range o.Replicas {
			o.Replicas[i].Address = fmt.Sprint(host, ":", 7100+10*number+i)
		}
	}
}

func TestFreezeRefusesEachRiskThatThePlanDoesNotWaive(t *testing.T) {
	same := []sig.PublicKey{person(7), person(8)}
	unchanged := func(*federation.DraftOffice, int) {}
	for _, c := range []struct {
		waiver, top, cause string
		change             func(*federation.DraftOffice, int)
	}{
		{"shared-hosts", "", "M0 and a holder of its keys both run on one.example", runOn("one.example")},
		{"shared-providers", "", `"cloud" has machines of both M0 and`, func(o *federation.DraftOffice, _ int) { o.Providers = []string{"cloud"} }},
		{"shared-providers", "", `"alp" has machines of both M0 and`, func(o *federation.DraftOffice, _ int) {
			if o.ID == "M0" {
				o.Operator = "alp"
			} else {
				o.Providers = []string{"alp"}
			}
		}},
		{"shared-backups", "", "could open the backups of M0 and", func(o *federation.DraftOffice, _ int) { o.Officials = same }},
		{"second-page", "page = 'https://vote.example/'\n", "at vote.example", unchanged},
		{"second-page", "page = 'https://vote.example/'\nsecond_page = 'https://WWW.Vote.example:8443/check'\n", "at vote.example", unchanged},
	} {
		ceremony, plan := changed(t, c.change), c.top+samplePlan
		if _, err := ceremony.freeze(t, plan); !strings.Contains(fmt.Sprint(err), c.cause) || !strings.Contains(fmt.Sprint(err), c.waiver) {
			t.Errorf("without %s: %v", c.waiver, err)
		}
		var others []string
		for _, w := range waivers {
			if w.name != c.waiver {
				others = append(others, fmt.Sprintf("%q", w.name))
			}
		}
		if _, err := ceremony.freeze(t, "waive = ["+strings.Join(others, ", ")+"]\n"+plan); err == nil {
			t.Errorf("other waivers stand in for %s", c.waiver)
		}
		m, err := ceremony.freeze(t, fmt.Sprintf("waive = [%q]\n", c.waiver)+plan)
		if err != nil || len(Waived(m)) != 1 || !strings.HasPrefix(Waived(m)[0], c.waiver) {
			t.Errorf("with %s: %v", c.waiver, err)
		}
		practice := changed(t, func(o *federation.DraftOffice, number int) {
			c.change(o, number)
			runOn("127.0.0.1")(o, number)
		})
		if _, err := practice.freeze(t, plan); err != nil {
			t.Errorf("a practice needs %s: %v", c.waiver, err)
		}
	}
	if _, err := newCeremony(t).freeze(t, "waive = ['all']\n"+samplePlan); !strings.Contains(fmt.Sprint(err), "shared-hosts") {
		t.Errorf("an unknown waiver gives %v", err)
	}
}

func TestNoLetterSendsTheCheckToTheVotingPagesHost(t *testing.T) {
	const page = "https://vote.example/"
	m := must.Get(newCeremony(t).freeze(t, samplePlan))
	for typed, allowed := range map[string]bool{"": false, page + "check": false, "https://check.example/": true} {
		if second, err := SecondPage(m, page, typed); err == nil != allowed || allowed && second != typed {
			t.Errorf("%q gives %q and %v", typed, second, err)
		}
	}
	m = must.Get(newCeremony(t).freeze(t, "second_page = 'https://check.example/'\n"+samplePlan))
	if _, err := SecondPage(m, page, "https://other.example/"); err == nil {
		t.Error("a typed address stands in for the manifest's")
	}
	if _, err := SecondPage(m, "https://check.example/vote", ""); err == nil {
		t.Error("voters are sent to the second page's host to vote")
	}
}

func TestNoTwoPeopleOpenTheBackupsOfATownAndItsHolder(t *testing.T) {
	m, folder := federationtest.New(federationtest.Flat(30, 30)).Manifest, t.TempDir()
	var people []sig.PublicKey
	for i := range 5 {
		people = append(people, person(byte(i)))
	}
	if CheckLockers(m, 0, append(people[:1:1], m.Offices[m.Top].Officials[:2]...), folder) == nil {
		t.Error("two officials of a holder can open its town's backup")
	}
	must.Do(NoteLockers(m, 0, people[:3], folder))
	for _, holder := range m.Holders(0) {
		if CheckLockers(m, holder, people[1:4], folder) == nil {
			t.Errorf("two who can open the town's backup can open that of office %d", holder)
		}
		must.Do(CheckLockers(m, holder, people[2:], folder))
	}
	must.Do(CheckLockers(m, 0, people[:3], folder))
	m.Waivers = federation.SharedBackups
	must.Do(CheckLockers(m, 1, people[:3], folder))
}

// The holder's operator has a spare host, which the manifest does not name.
func TestNoMovePutsATownWithItsHoldersOperator(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	holder := &f.Manifest.Offices[f.Manifest.Holders(0)[0]]
	holder.Operator = "alpit"
	spare := "spare." + holder.Replicas[0].Host()
	for operator, allowed := range map[string]bool{"": false, "Alp IT": false, holder.ID: false, holder.Name: false, "M0": true, "Bay": true} {
		if _, err := directoryOf(t, f, 0).RequestAmendment(spare+":7100", operator, federationtest.Opens); err == nil != allowed {
			t.Errorf("a move to %q gives %v", operator, err)
		}
	}
}

// A province runs its towns' machines, and has its own run by another.
func TestATownMovesToASpareHostOfItsOwnOperator(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	holder := &f.Manifest.Offices[f.Manifest.Holders(0)[0]]
	holder.Operator, f.Manifest.Offices[0].Operator = "alpit", federation.FoldOperator(holder.ID)
	if _, err := directoryOf(t, f, 0).RequestAmendment("spare.example:7100", holder.ID, federationtest.Opens); err != nil {
		t.Error(err)
	}
}

func TestAManifestNamesTheOperatorThatAnOfficeSentIn(t *testing.T) {
	c := changed(t, func(o *federation.DraftOffice, _ int) { o.Operator = "it" + strings.ToLower(o.ID) })
	m, sent := must.Get(c.freeze(t, samplePlan)), must.Get(ReadEntry(filepath.Join(c.entries, "TOP.json")))
	if office := must.Get(CheckEntry(m, sent)); m.Offices[office].Operator != "ittop" {
		t.Errorf("the manifest has %q", m.Offices[office].Operator)
	}
	sent.Operator = "another"
	if _, err := CheckEntry(m, sent); err == nil {
		t.Error("an office takes a manifest with another operator for it")
	}
}

func person(seed byte) sig.PublicKey {
	key := sig.NewKey([32]byte{seed})
	return key.Public()
}
