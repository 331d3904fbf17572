package setup

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/unicode/norm"

	"referendum/internal/base/plaintext"
)

// checkOnce refuses two keys of a table that differ only in case. The library takes both for one setting, and keeps the last.
func checkOnce(value any) error {
	var inner []any
	switch value := value.(type) {
	case []any:
		inner = value
	case map[string]any:
		seen := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, twice := seen[strings.ToLower(key)]; twice {
				return fmt.Errorf("%q and %q are one setting: keep one", other, key)
			}
			seen[strings.ToLower(key)], inner = key, append(inner, value[key])
		}
	}
	for _, value := range inner {
		if err := checkOnce(value); err != nil {
			return err
		}
	}
	return nil
}

// decodeTOML fills a struct, and explains a mistake to someone who knows no TOML.
func decodeTOML(file []byte, into any) error {
	text, err := plaintext.ToUTF8(file)
	if err != nil {
		return err
	}
	text = norm.NFC.Bytes(text) // some editors store an accent apart from its letter
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("a setting is unknown:\n%s", unknown.String())
	}
	if err == nil {
		var tables map[string]any
		if err := toml.Unmarshal(text, &tables); err != nil {
			return err
		}
		return checkOnce(tables)
	}
	broken, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	number, column := broken.Position()
	var line string
	if lines := strings.Split(string(text), "\n"); 0 < number && number <= len(lines) {
		line = lines[number-1]
	}
	// The library names only the first byte of a character, as if that were one.
	met, _ := utf8.DecodeRuneInString(line[min(max(column-1, 0), len(line)):])
	switch {
	case strings.Contains(err.Error(), "cannot decode") && strings.HasPrefix(strings.TrimSpace(line), "official_number"):
		return fmt.Errorf("line %d: an official_number takes quotation marks, since it may begin with a zero", number)
	case strings.Contains(err.Error(), "cannot decode"): // the rest names Go's types
		return fmt.Errorf("line %d: the value is of the wrong kind. Texts and durations take quotation marks, "+
			"numbers take none, and lists take brackets", number)
	case strings.ContainsRune(curlyQuotes, met), strings.ContainsAny(line, curlyQuotes) && strings.Count(line, `"`)%2 == 1:
		return fmt.Errorf(`line %d has curly quotation marks, as a word processor writes them: put straight ones (") around each text`, number)
	case met >= utf8.RuneSelf && met != utf8.RuneError:
		return fmt.Errorf("line %d: the character %q (%U) can stand only between quotation marks", number, met, met)
	case strings.Contains(strings.TrimSuffix(line, "\r"), "\r"):
		return errors.New("the lines end in a bare carriage return: save the file with Windows or Unix line endings")
	}
	return fmt.Errorf("line %d: %w", number, err)
}

const curlyQuotes = "“”„‟‘’‚«»‹›"
