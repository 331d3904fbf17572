package results_test

import (
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/web/results"
)

func gazetteer() results.Gazetteer {
	return results.NewGazetteer(&federation.Manifest{Offices: []federation.Office{
		{ID: "FC-1", Name: "Forlì del Sannio", Electorate: 900},
		{ID: "FC-2", Name: "Forlì", Electorate: 800},
		{ID: "SA", Name: "Sant’Agapito", Places: []federation.Place{{ID: "TR", Name: "Tromsø"}}},
		{ID: "CB", Name: "Cedar Bay"},
		{ID: "NW", Name: "Northwood"},
		{ID: "ZH", Name: "Zürich-Nord"},
		{ID: "GI", Name: "Gießen"},
		{ID: "AT", Name: "Αθήνα"},
	}})
}

func TestATownIsFoundAsPeopleTypeIt(t *testing.T) {
	g := gazetteer()
	for query, want := range map[string]string{
		"forli": "Forlì, Forlì del Sannio", "SANNIO  for": "Forlì del Sannio", "Forli\u0300 d": "Forlì del Sannio", "fc-1": "Forlì del Sannio",
		"sant'aga": "Sant’Agapito", "tromso": "Tromsø", "giessen": "Gießen", "αθηνα": "Αθήνα", "ｆｏｒｌｉ ｄ": "Forlì del Sannio",
		"cedarbay": "Cedar Bay", "cedarb": "Cedar Bay", "north wood": "Northwood", "delsannio": "Forlì del Sannio", "santagapito": "Sant’Agapito",
		"Zuerich": "Zürich-Nord", "zurich n": "Zürich-Nord", "tromsoe": "Tromsø",
		"": "", " - ": "", "orli": "",
	} {
		var names []string
		for _, entry := range g.Find(query) {
			names = append(names, entry.Name)
		}
		if got := strings.Join(names, ", "); got != want {
			t.Errorf("%q finds %q, want %q", query, got, want)
		}
	}
}

func FuzzFind(f *testing.F) {
	f.Add("Sant’Agapito \xff\u0300")
	g := gazetteer()
	f.Fuzz(func(t *testing.T, query string) {
		if found := g.Find(query); len(found) > len(g) {
			t.Errorf("%d places of %d", len(found), len(g))
		}
	})
}
