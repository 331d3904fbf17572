package page

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"referendum/federation"
)

// texts are the page's words in one language, by key.
type texts map[string]string

var (
	languageTag = regexp.MustCompile(`^[a-z]{2,3}(-[A-Z][a-z]{3})?(-[A-Z]{2})?$`)
	placeholder = regexp.MustCompile(`\{\w+\}`)
)

// English returns the file that a translation starts from.
func English() []byte {
	file, _ := embedded.ReadFile("texts/en.json") // it is compiled in
	return file
}

// readTexts returns the texts by language. What a translation lacks is English.
func readTexts(extra fs.FS) (map[string]texts, error) {
	var english texts
	if err := json.Unmarshal(English(), &english); err != nil {
		return nil, err
	}
	builtIn, given := map[string][]byte{}, map[string][]byte{}
	if err := readFiles(builtIn, embedded, "texts/*.json"); err != nil {
		return nil, err
	}
	if extra != nil {
		if err := readFiles(given, extra, "*.json"); err != nil {
			return nil, err
		}
		if len(given) == 0 {
			return nil, errors.New("the directory of texts holds no .json file")
		}
	}
	languages := map[string]texts{}
	for _, files := range []map[string][]byte{builtIn, given} {
		for name, file := range files {
			language := strings.TrimSuffix(name, ".json")
			if languages[language] == nil {
				languages[language] = maps.Clone(english)
				languages[language]["language.name"] = language
			}
			if err := languages[language].translate(language, file); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return languages, nil
}

// offerWordings adds the languages into which only the questions are translated.
// The page's own texts are then English.
func offerWordings(languages map[string]texts, m *federation.Manifest) {
	for i := range m.Referenda {
		for _, wording := range m.Referenda[i].Wordings() {
			primary, _, _ := strings.Cut(strings.ToLower(wording.Language), "-")
			if primary != "" && languages[primary] == nil && languages[wording.Language] == nil {
				languages[wording.Language] = texts{}
			}
		}
	}
}

// translate replaces texts with those in a file. One that dropped {option}
// would hide a voter's choice from them, so placeholders must stay the same.
func (t texts) translate(language string, file []byte) error {
	if !languageTag.MatchString(language) {
		return errors.New("the name must be a language tag, as in de.json or pt-BR.json")
	}
	var translated texts
	if err := json.Unmarshal(file, &translated); err != nil {
		return err
	}
	for key, text := range translated {
		original, known := t[key]
		if !known {
			return fmt.Errorf("the page has no text %q", key)
		}
		if want := placeholders(original); text == "" || !slices.Equal(placeholders(text), want) {
			return fmt.Errorf("the text %q must not be empty, and must have the placeholders %v", key, want)
		}
		t[key] = text
	}
	return nil
}

func placeholders(text string) []string {
	return slices.Compact(slices.Sorted(slices.Values(placeholder.FindAllString(text, -1))))
}
