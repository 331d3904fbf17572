package ech_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/internal/web/ech"
	"referendum/internal/web/ech/echtest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

const federal, local = 0, 1

// cantonSpec has six towns under the canton TOP. M0 counts a hamlet, which has the local question.
func cantonSpec() federationtest.Spec {
	spec := federationtest.WithClasses(100, 10, 7, 100, 100, 100, 100, 100)
	for i := range spec.Offices {
		spec.Offices[i].Number = fmt.Sprint(12 + i)
	}
	town := &spec.Offices[0]
	town.Places = []federation.Place{{ID: "HAMLET", Name: "<Hamlet & " + strings.Repeat("ü", 90), Number: "3932"}}
	town.Cohorts = append(town.Cohorts, federation.Cohort{Place: 1, Headcount: federation.Headcount{Voters: 50}})
	for i := range spec.Referenda {
		ref := &spec.Referenda[i]
		ref.Language, ref.Opens, ref.Closes = "de-CH", time.Unix(1.7e9, 0), time.Date(2025, 2, 10, 0, 0, 0, 0, time.UTC)
	}
	spec.Referenda[federal].Level, spec.Referenda[federal].Number = "federal", "6770"
	spec.Referenda[local].Places, spec.Referenda[local].Question = []int{1}, "</voteTitle>\n\n"+strings.Repeat("ä", 900)
	return spec
}

// countedCanton has sealed 30, 20 and 1 in each town but M4, which has failed. M1's paper went to M2, M3's stays
// unopened, and M5 has yet to return its own.
func countedCanton(t *testing.T) *publictest.Network {
	f := federationtest.New(cantonSpec())
	n := publictest.Start(t, f)
	n.RollUp(federal, func(office int) record.Filling {
		switch o := &f.Manifest.Offices[office]; {
		case o.ID == "M4":
			return rt.Failed(f, federal, office, "flooded")
		case o.ID == "M5":
			return rt.SealedTally(f, federal, office, record.Tally{Tokens: 51, Counts: []uint64{30, 20, 1}, Paper: 9})
		case o.Municipal():
			return rt.Sealed(f, federal, office, 30, 20, 1)
		}
		return record.Filling{}
	})
	own, guest := rt.PaperCount(f, "M0", 10, 30, 0), rt.Uncounted(f, "M1", 3, "M2")
	own.Count.Blank, own.Count.Invalid, own.Count.Contested, own.Received, own.Registered = 4, 2, 1, 47, 47
	for _, figures := range []record.Figures{
		own, rt.PaperCount(f, "HAMLET", 15, 15, 0), guest, rt.Hosting(rt.PaperCount(f, "M2", 10, 30, 0), guest),
		rt.Uncounted(f, "M3", 2, ""), rt.Via(rt.PaperCount(f, "M4", 35, 15, 0), f.Manifest.Top),
	} {
		n.File(rt.Returned(f, figures))
	}
	return n
}

func deliver(t *testing.T, n *publictest.Network, canton string, version int) []byte {
	d := must.Get(ech.New(n.Manifest, n.Office(canton), nil))
	var out bytes.Buffer
	must.Do(d.Write(&out, version, must.Get(d.Read(t.Context(), results.NewReader(results.Live(n.Client())).Patient()))))
	echtest.Validate(t, version, out.Bytes())
	return out.Bytes()
}

func outline(votes []echtest.Vote) string {
	var text strings.Builder
	for _, v := range votes {
		fmt.Fprintln(&text, strings.Fields(fmt.Sprintln(v.ID, v.Main, v.Register, v.Number, v.Level, v.District, v.Majority, v.SubType)))
		for _, c := range v.Circles {
			fmt.Fprintln(&text, c.ID, c.Figures, c.Figures.Subtotals)
		}
	}
	return text.String()
}

const countedOutline = `[federal idBund 6770 CH 18 1 1]
12 128 of 160 (80.00%): 3 invalid, 5 blank, 120 valid, 55 to 65, complete true [150 10]
14 142 of 200 (71.00%): 0 invalid, 2 blank, 140 valid, 70 to 70, complete true [200]
15 53 of 100 (53.00%): 2 invalid, 1 blank, 50 valid, 30 to 20, complete true [100]
16 50 of 100 (50.00%): 0 invalid, 0 blank, 50 valid, 35 to 15, complete false [100]
17 51 of 100 (51.00%): 0 invalid, 1 blank, 50 valid, 30 to 20, complete false [100]
[local MU 3932 1 1]
3932 0 of 0 (0.00%): 0 invalid, 0 blank, 0 valid, 0 to 0, complete false []
`

func TestADeliveryHasEachBallotInOneCircleWithItsVoters(t *testing.T) {
	t.Parallel()
	n := countedCanton(t)
	for version, complete := range map[int]string{1: "fullyCountedTrue", 2: "isFullyCounted"} {
		delivery := deliver(t, n, "TOP", version)
		votes := echtest.Read(t, delivery)
		if got := outline(votes); got != countedOutline {
			t.Errorf("version %d has\n%s", version, got)
		}
		if title := []rune(votes[local].Titles[0]); len(title) != 700 || string(title[:14]) != "</voteTitle> ä" || votes[federal].Circles[1].Name != "Office M2 + Office M1" {
			t.Errorf("a title is %q, and a circle's name %q", string(title), votes[federal].Circles[1].Name)
		}
		for part, want := range map[string]int{"<" + complete: 5, "<resultData": 5, ">2025-02-09<": 3, ">contested<": 1, ">unopened<": 1, "Evoting>102<": 1, ">de<": 2} {
			if got := bytes.Count(delivery, []byte(part)); got != want {
				t.Errorf("version %d has %s %d times, want %d", version, part, got, want)
			}
		}
	}
}

func TestACantonDeliversItsPartOfAFederalGroup(t *testing.T) {
	t.Parallel()
	spec := federationtest.WithGroup(federationtest.Tree(40, 2, 1), federation.Area{Office: 1, Weight: 2}, federation.Area{Office: 2, Weight: 1})
	spec.Offices[1].Number, spec.Referenda = "18", append(spec.Referenda, federation.DraftReferendum{ID: "own", District: "O-0"}, federation.DraftReferendum{ID: "other", District: "O-1"})
	for i := range spec.Referenda {
		spec.Referenda[i].Language = "rm"
	}
	n := publictest.Start(t, federationtest.New(spec))
	got := slices.DeleteFunc(strings.Split(outline(echtest.Read(t, deliver(t, n, "O-0", 2))), "\n"), func(line string) bool { return strings.HasPrefix(line, "O-0-0 ") })
	if want := "[cash-a CH TOP 5 1][cash-b cash-a CH TOP 5 2][cash-c cash-a CH TOP 5 3][own CT 18 1 1]"; strings.Join(got, "") != want {
		t.Errorf("got %q", got)
	}
	if _, err := ech.New(n.Manifest, n.Office("O-0"), []int{4}); !errors.Is(err, results.ErrNoPart) {
		t.Errorf("another canton's question: %v", err)
	}
}

func TestOnlyACantonWithLanguagesHasADelivery(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(*federationtest.Spec){
		"from 1 to 26":      func(spec *federationtest.Spec) { spec.Offices[6].Number = "27" },
		"of one canton":     func(spec *federationtest.Spec) { spec.Offices[6].Number = "" },
		"language of local": func(spec *federationtest.Spec) { spec.Referenda[local].Language = "gsw" },
	} {
		spec := cantonSpec()
		change(&spec)
		m := federationtest.New(spec).Manifest
		if _, err := ech.New(m, m.Top, nil); err == nil || !strings.Contains(err.Error(), want) || ech.Cantons(m) != nil {
			t.Errorf("got %v and the cantons %v, want %q", err, ech.Cantons(m), want)
		}
	}
}

func TestTheResultsPagesOfferEachCantonsDelivery(t *testing.T) {
	t.Parallel()
	site := web.Results(results.Live(countedCanton(t).Client()), must.Get(results.ReadTexts(nil)))
	get := func(path string) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		site.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		return answer
	}
	for format, version := range ech.Versions {
		file := "TOP." + format + ".xml"
		delivery := get("/" + file).Body.Bytes()
		if echtest.Validate(t, version, delivery); len(echtest.Read(t, delivery)) != 2 || !strings.Contains(get("/").Body.String(), `href="`+file) {
			t.Errorf("%s is not offered, or holds\n%s", file, delivery)
		}
		if status := get("/M0." + format + ".xml").Code; status != http.StatusNotFound {
			t.Errorf("a town's delivery has the status %d", status)
		}
	}
}

func TestAPluralityIsNeverDeliveredAsYesAndNo(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(100)
	sites := federation.DraftReferendum{ID: "site", Language: "en", Options: []string{"Harbour", "blank", "<Hill>", "Centre"}}
	sites.Rule = federation.Rule{Proposal: federation.Plurality, Blank: []int{1}}
	spec.Offices[1].Number, spec.Referenda = "18", []federation.DraftReferendum{sites}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(0, func(office int) record.Filling {
		return [...]record.Filling{rt.Sealed(f, 0, 0, 5, 2, 21, 9), {}}[office]
	})
	for _, version := range ech.Versions {
		text := strings.Join(strings.Fields(string(deliver(t, n, "TOP", version))), "")
		standard, extension, _ := strings.Cut(text, `<extension><pluralityxmlns="urn:referendum:plurality:1">`)
		if !strings.Contains(standard, ">site<") || strings.Contains(standard, "resultData") || strings.Contains(text, "YesVotes") || strings.Contains(text, "NoVotes") {
			t.Errorf("version %d has %s", version, text)
		}
		for _, want := range []string{"<position>3</position><name>&lt;Hill&gt;<", "<position>3</position><countOf>21<", "BlankVotes>2<", "ValidVotes>35<"} {
			if !strings.Contains(extension, want) {
				t.Errorf("the extension of version %d lacks %s: %s", version, want, extension)
			}
		}
	}
}

func TestADeliveryNamesTheBallotsThatWereDropped(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(100)
	spec.Offices[1].Number, spec.Referenda = "18", []federation.DraftReferendum{{ID: "rail", Language: "en"}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(0, func(office int) record.Filling {
		return [...]record.Filling{rt.SealedTally(f, 0, 0, record.Tally{Counts: []uint64{0, 0, 0}, NotServed: 11, Dropped: 11}), {}}[office]
	})
	if text := strings.Join(strings.Fields(string(deliver(t, n, "TOP", 2))), ""); !strings.Contains(text, "<elementName>dropped</elementName><countOf>11<") {
		t.Errorf("the delivery is %s", text)
	}
}
