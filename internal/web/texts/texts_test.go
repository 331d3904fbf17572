package texts_test

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"referendum/internal/base/must"
	"referendum/internal/web/texts"
)

// Read refuses a text that is empty, or has other placeholders than the English one.
func TestBuiltInTranslationsAreWhole(t *testing.T) {
	keys := func(file []byte) []string {
		var all texts.Texts
		must.Do(json.Unmarshal(file, &all))
		return slices.Sorted(maps.Keys(all))
	}
	for _, site := range []string{"../page", "../results", "../../officials/letters", "../../officials/clerkpage"} {
		if got := slices.Sorted(maps.Keys(must.Get(texts.Read(os.DirFS(site), nil)))); !slices.Equal(got, []string{"de", "en", "fr", "it"}) {
			t.Errorf("%s has the languages %v", site, got)
		}
		for _, name := range must.Get(filepath.Glob(site + "/texts/*")) {
			if !slices.Equal(keys(must.Get(os.ReadFile(name))), keys(texts.English(os.DirFS(site)))) {
				t.Errorf("%s has other keys than en.json", name)
			}
		}
	}
}

func read(name, content string) (map[string]texts.Texts, error) {
	return texts.Read(os.DirFS("../page"), fstest.MapFS{name: {Data: []byte(content)}})
}

func TestOperatorsTranslations(t *testing.T) {
	languages := must.Get(read("pt-BR.json", `{"review.choice": "Sua escolha: {option}"}`))
	if got := languages["pt-BR"]; got["review.choice"] != "Sua escolha: {option}" || got["leave"] != languages["en"]["leave"] {
		t.Errorf("got %v", got)
	}
	for _, bad := range [][2]string{
		{"de.json", `{"review.choice": "Ihre Wahl"}`}, {"de.json", `{"reviews": "x"}`}, {"de.json", `{"leave": ""}`},
		{"de.json", `[`}, {"German.json", `{}`}, {"de.txt", `{}`},
	} {
		if _, err := read(bad[0], bad[1]); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

func TestATranslationAsWindowsSavesIt(t *testing.T) {
	if languages, err := read("de.json", "\ufeff{\r\n\"leave\": \"Zurück\"}"); err != nil || languages["de"]["leave"] != "Zurück" {
		t.Errorf("a byte-order mark: %v", err)
	}
	for file, want := range map[string]string{"{\n\"leave\": \"Zur\xfcck\"}": "line 2 is not UTF-8", "{\n\"leave\": \"x\",}": "line 2 is not JSON", "": "line 1 is not JSON"} {
		if _, err := read("de.json", file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", file, err, want)
		}
	}
}

func TestFiguresAreSpeltInTheLanguageAndValuesStayText(t *testing.T) {
	l := texts.NewLanguage(map[string]texts.Texts{"de": {"n": "{count} Stimmen in {name}", "n.one": "{count} Stimme in {name}"}}, "de")
	got := []string{l.Say("n", "name", "{count}", "count", uint64(12_345)), l.Say("n", "count", 1, "name", "A"), l.Decimals(">50.0%")}
	if want := []string{"12.345 Stimmen in {count}", "1 Stimme in A", ">50,0%"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
