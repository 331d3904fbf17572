package setup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// asking returns a vote whose questions are given as "id=text".
func asking(questions string) *federationtest.Federation {
	spec := federationtest.Flat(1)
	for question := range strings.FieldsSeq(questions) {
		id, text, _ := strings.Cut(question, "=")
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: id, Question: text})
	}
	return federationtest.New(spec)
}

// freezeAfter freezes some questions with the plan's tables of earlier votes.
func freezeAfter(papers Papers, questions, tables string) (*federation.Manifest, error) {
	p, err := parsePlan([]byte("version = 4\n" + tables))
	if err != nil {
		return nil, err
	}
	f := asking(questions)
	if f.Draft.Earlier, err = p.Earlier.lineage(&f.Draft, papers); err != nil {
		return nil, err
	}
	if old := papers.Correction.Replaces; old != nil {
		f.Draft.Replaces = old.Hash
	}
	frozen, err := f.Draft.Freeze(f.Organiser)
	if err != nil {
		return nil, err
	}
	return federation.ParseManifest(frozen)
}

func correcting(old *federation.Manifest) Papers {
	return Papers{Correction: Correction{Replaces: old}}
}

func tableOf(m *federation.Manifest, lines string) string {
	return "[earlier." + tableName(m.Hash) + "]\n" + lines + "\n"
}

func fatesOf(m *federation.Manifest) string {
	var fates []string
	for _, vote := range m.Earlier {
		for _, q := range vote.Questions {
			fates = append(fates, strings.TrimSpace(fmt.Sprintf("%s %v %s", q.ID, q.Fate, q.As)))
		}
	}
	return strings.Join(fates, ", ")
}

func TestACorrectionSaysWhatBecameOfEachQuestion(t *testing.T) {
	first := asking("q1=railway q2=road").Manifest
	for _, c := range []struct{ questions, lines, want string }{
		{"q1=railway q2=road q3=dam", "", "q1 repeated q1, q2 repeated q2"},
		{"q1=tram q2=road", "", `q1 = "..."`},
		{"q1=tram q2=road", `q1 = "repeated as q1"`, "q1 repeated q1, q2 repeated q2"},
		{"q1=tram q2=road", `q1 = "dropped"`, "q1 dropped, q2 repeated q2"},
		{"q1=tram q2=road q3=railway", "", `q1 = "..."`},
		{"q1=street q2=tram", "", "q1 = \"...\"\nq2 = \"...\""},
		{"q1=street", "", "q1 = \"...\"\nq2 = \"...\""},
		{"q1=street", `q2 = "repeated as q1"`, `q1 = "..."`},
		{"q1=street", "q2 = 'repeated as q1'\nq1 = 'finished'", "q1 finished, q2 repeated q1"},
		{"q1=railway", "", `q2 = "..."`},
		{"q1=railway", `q2 = "repeated as q2"`, "no question of this vote"},
		{"q1=railway", `q2 = "gone"`, "must be"},
		{"q1=railway", `q3 = "dropped"`, "no question of that vote"},
	} {
		m, err := freezeAfter(correcting(first), c.questions, tableOf(first, c.lines))
		if err != nil && !strings.Contains(err.Error(), c.want) || err == nil && fatesOf(m) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestOtherOptionsMayMakeAnotherQuestion(t *testing.T) {
	first, next := asking("mayor=Who?").Manifest, asking("mayor=Who?").Draft
	next.Referenda[0].Options = []string{"Keller", "Rossi"}
	_, err := plannedFates{}.lineage(&next, correcting(first))
	wantError(t, err, `mayor = "..."`)
}

func TestASecondCorrectionLeadsEveryEarlierQuestionToItsOwn(t *testing.T) {
	first := asking("q1=railway q2=road").Manifest
	table := tableOf(first, "q2 = 'repeated as q1'\nq1 = 'dropped'")
	second := must.Get(freezeAfter(correcting(first), "q1=street", table))
	// The first table is left over in the plan.
	third := must.Get(freezeAfter(correcting(second), "lane=street", table+tableOf(second, "q1 = 'repeated as lane'")))
	if got := fatesOf(third); got != "q1 repeated lane, q1 dropped, q2 repeated lane" {
		t.Error(got)
	}
	// The railway may be coming back.
	for _, questions := range []string{"q1=street rail=railway", "q1=railway"} {
		_, err := freezeAfter(correcting(second), questions, "")
		wantError(t, err, `q1 = "..."`)
	}
	third = must.Get(freezeAfter(correcting(second), "q1=street rail=railway", tableOf(first, "q1 = 'repeated as rail'")))
	if got := fatesOf(third); got != "q1 repeated q1, q1 repeated rail, q2 repeated q1" {
		t.Error(got)
	}
}

func TestTheNextVoteTakesOnlyACountedQuestionForFinished(t *testing.T) {
	first := asking("q1=railway q2=road").Manifest
	papers := Papers{Sequel: Sequel{Follows: first, Counted: map[string]bool{"q1": true}}}
	_, err := freezeAfter(papers, "other=words", "")
	wantError(t, err, "]\n"+`q2 = "..."`)
	_, err = freezeAfter(papers, "other=words", tableOf(first, "q2 = 'repeated as other'"))
	wantError(t, err, "only a correction")
	_, err = freezeAfter(Papers{}, "other=words", tableOf(first, "q2 = 'dropped'"))
	wantError(t, err, "is of no vote")
	next := must.Get(freezeAfter(papers, "other=words", tableOf(first, "q2 = 'dropped'")))
	if got := fatesOf(next); got != "q1 finished, q2 dropped" || next.Follows() != first.Hash {
		t.Error(got)
	}
}

func TestAnExtendedQuestionKeepsItsServers(t *testing.T) {
	first := asking("rail=railway").Manifest
	sequel, closes := Sequel{Follows: first}, first.Referenda[0].Closes
	next := must.Get(freezeAfter(Papers{Sequel: sequel}, "road=road", tableOf(first, "rail = 'finished'")))
	next.Referenda[0].Opens, next.Referenda[0].Closes = closes.Add(time.Hour), closes.Add(2*time.Hour)
	must.Do(sequel.CheckServersFree(next, closes))
	sequel.LastPolls = map[string]time.Time{"rail": closes.Add(24 * time.Hour)}
	wantError(t, sequel.CheckServersFree(next, closes), "needs the server")
}

func TestARecordRefusesAManifestThatPassesOverItsLastVote(t *testing.T) {
	first := asking("rail=railway").Manifest
	after := func(served ...*federation.Manifest) *ledger {
		l := newLedger()
		for _, m := range served {
			must.Do(l.checkLineage(m))
			clear(l.rolls)
			clear(l.secrets)
			must.Do(l.serve(m, nil))
			l = must.Get(parseServed(l.encode()))
		}
		return l
	}
	following := func(old *federation.Manifest, questions string) *federation.Manifest {
		return must.Get(freezeAfter(Papers{Sequel: Sequel{Follows: old, Counted: map[string]bool{"rail": true, "park": true}}}, questions, ""))
	}
	reworded := tableOf(first, "rail = 'repeated as rail'")
	second, park := must.Get(freezeAfter(correcting(first), "rail=tram", reworded)), following(first, "park=park")
	sibling := must.Get(freezeAfter(correcting(first), "rail=train", reworded))
	wantError(t, after(first).checkLineage(asking("other=words").Manifest), "neither follows nor corrects")
	wantError(t, after(first, second).checkLineage(park), "neither follows nor corrects")
	wantError(t, after(first, park).checkLineage(following(first, "dam=dam")), "neither follows nor corrects")
	wantError(t, after(first, second).checkLineage(sibling), "corrected already")
	wantError(t, after(first, second).checkLineage(must.Get(freezeAfter(correcting(sibling), "rail=bus", tableOf(sibling, "rail = 'repeated as rail'")))), "corrected already")
	after(first, park, second, second, first, must.Get(freezeAfter(correcting(second), "rail=bus", tableOf(second, "rail = 'repeated as rail'"))))
	// The park's vote was frozen early, and stays the last when the one before it is corrected.
	after(first, park, second, following(park, "dam=dam"))
	wantError(t, after(first, park, second).checkLineage(following(second, "dam=dam")), "neither follows nor corrects")
	after(first, following(park, "dam=dam")) // an office need not take part in every vote

	old := must.Get(parseServed(fmt.Appendf(nil, "referendum served rolls v2\nquestion %x RAIL 0c 2\n", first.Hash)))
	wantError(t, old.checkLineage(asking("other=words").Manifest), "neither follows nor corrects")
	must.Do(old.checkLineage(park))
}
