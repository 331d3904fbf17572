// Package texts reads the words of the voting page and of the results in each
// language: one JSON file for each, from a key to a text with {placeholders}.
package texts

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/plaintext"
)

// Texts are the words of one language, by key.
type Texts map[string]string

// Original is the language from which the others are translated.
const Original = "en"

var (
	languageTag = regexp.MustCompile(`^[a-z]{2,3}(-[A-Z][a-z]{3})?(-[A-Z]{2})?$`)
	placeholder = regexp.MustCompile(`\{\w+\}`)
)

// English returns the file that a translation starts from. A program's own files lie in its folder "texts".
func English(builtIn fs.FS) []byte {
	file, _ := fs.ReadFile(builtIn, "texts/"+Original+".json") // it is compiled in
	return file
}

// Read returns the texts by language. The files of extra, which may be nil, add to
// the built-in ones or overrule them. What a translation lacks is English. It may
// still have the retired keys of an earlier release, which are ignored.
func Read(builtIn, extra fs.FS, retired ...string) (map[string]Texts, error) {
	var english Texts
	if err := json.Unmarshal(English(builtIn), &english); err != nil {
		return nil, err
	}
	own, err := fs.Sub(builtIn, "texts")
	if err != nil {
		return nil, err
	}
	languages := map[string]Texts{}
	if err := add(languages, english, own, nil); err != nil || extra == nil {
		return languages, err
	}
	return languages, add(languages, english, extra, retired)
}

func add(languages map[string]Texts, english Texts, folder fs.FS, retired []string) error {
	names, err := fs.Glob(folder, "*.json")
	if err != nil || len(names) == 0 {
		return errors.Join(errors.New("the directory of texts holds no .json file"), err)
	}
	for _, name := range names {
		language := strings.TrimSuffix(name, ".json")
		if languages[language] == nil {
			languages[language] = maps.Clone(english)
			languages[language]["language.name"] = language
		}
		file, err := fs.ReadFile(folder, name)
		if err != nil {
			return err
		}
		if err := languages[language].translate(language, file, retired); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// OfferWordings adds the languages into which only the questions are translated.
// The page's own texts are then English.
func OfferWordings(languages map[string]Texts, m *federation.Manifest) {
	for i := range m.Referenda {
		for _, wording := range m.Referenda[i].Wordings() {
			primary, _, _ := strings.Cut(strings.ToLower(wording.Language), "-")
			if primary != "" && languages[primary] == nil && languages[wording.Language] == nil {
				languages[wording.Language] = Texts{}
			}
		}
	}
}

// translate replaces texts with those in a file. One that dropped {option}
// would hide a voter's choice from them, so placeholders must stay the same.
func (t Texts) translate(language string, file []byte, retired []string) error {
	if !languageTag.MatchString(language) {
		return errors.New("the name must be a language tag, as in de.json or pt-BR.json")
	}
	file, err := plaintext.ToUTF8(file)
	if err != nil {
		return err
	}
	var translated Texts
	err = json.Unmarshal(file, &translated)
	if broken, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d is not JSON: %w", 1+bytes.Count(file[:broken.Offset], []byte("\n")), err)
	} else if err != nil {
		return err
	}
	for _, key := range retired {
		delete(translated, key)
	}
	for key, text := range translated {
		original, known := t[key]
		if !known {
			return fmt.Errorf("the English original has no text %q", key)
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
