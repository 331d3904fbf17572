package residents

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// A NameMatch says how a name in a clerk's list compares with the poll book's.
type NameMatch int

// The matches, from the worst to the best.
const (
	OtherName NameMatch = iota
	PartOfName
	WholeName
)

// A system that has only the plain alphabet either drops the marks of a letter, or spells them out.
var (
	marksDropped = strings.NewReplacer("ı", "i", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "æ", "ae", "œ", "oe", "þ", "th")
	marksSpelt   = strings.NewReplacer("ä", "ae", "ö", "oe", "ü", "ue", "å", "aa", "ø", "oe", "đ", "dj")
)

const apostrophes = "'’‘ʼʻ`"

// CompareNames requires every word of the listed name to be in the poll book's, since relatives
// share some words, and a cancellation cannot be undone. The order of the words does not matter,
// nor do case, accents, spaces and punctuation. A word may be left out, or cut to its initial.
func CompareNames(listed, inBook string) (match NameMatch) {
	for _, listed := range spellings(listed) {
		// The list's O'Dowd is one word and the book's is two, so that O is no initial, and ODOWD fits too.
		listed = without(listed, isApostrophe)
		for _, inBook := range spellings(inBook) {
			match = max(match, compareWords(words(listed), inBook))
		}
	}
	return match
}

func compareWords(listed []string, inBook string) NameMatch {
	unused := words(inBook)
	letters := strings.Join(slices.DeleteFunc(slices.Clone(listed), isInitial), "")
	if slices.Equal(listed, unused) {
		return WholeName
	} else if letters == "" {
		return OtherName
	}
	// The longest word is tried first, so that Anna is not taken for Ann and a rest.
	slices.SortFunc(unused, func(a, b string) int { return len(b) - len(a) })
	for letters != "" {
		i := slices.IndexFunc(unused, func(word string) bool { return strings.HasPrefix(letters, word) && joins(word, inBook) })
		if i < 0 {
			return OtherName
		}
		letters = letters[len(unused[i]):]
		unused = slices.Delete(unused, i, i+1)
	}
	match := WholeName
	for _, initial := range listed {
		if !isInitial(initial) {
			continue
		}
		i := slices.IndexFunc(unused, func(word string) bool { return strings.HasPrefix(word, initial) })
		if i < 0 {
			return OtherName
		}
		match, unused = PartOfName, slices.Delete(unused, i, i+1)
	}
	if len(unused) > 0 {
		return PartOfName
	}
	return match
}

// joins reports whether a word of a name may be written together with another. The O of O'Dowd may, and the A of Paul A. may not.
func joins(word, name string) bool {
	count := func(name string) int { // the words that are this one, which an apostrophe's neighbour no longer is without it
		return len(slices.DeleteFunc(words(name), func(other string) bool { return other != word }))
	}
	return !isInitial(word) || count(name) > count(without(name, isApostrophe))
}

// spellings returns the two ways to write a name without capitals and accents.
func spellings(name string) [2]string {
	if !strings.ContainsFunc(name, func(c rune) bool { return c >= utf8.RuneSelf }) {
		name = strings.ToLower(name)
		return [2]string{name, name}
	}
	// Only the accents of Latin, Greek and Cyrillic go. The marks of other scripts are their vowels.
	isAccent := func(c rune) bool { return c >= 0x300 && c <= 0x36f }
	plain := func(name string) string { return marksDropped.Replace(without(norm.NFD.String(name), isAccent)) }
	name = norm.NFKC.String(cases.Fold().String(name))
	return [2]string{plain(name), plain(marksSpelt.Replace(name))}
}

func words(name string) []string {
	return strings.FieldsFunc(name, func(c rune) bool {
		return isApostrophe(c) || !unicode.In(c, unicode.Letter, unicode.Mark, unicode.Digit)
	})
}

// isInitial is false for a character of a script without capitals, which can be a whole name.
func isInitial(word string) bool {
	first, size := utf8.DecodeRuneInString(word)
	return size == len(word) && unicode.IsLower(first)
}

func isApostrophe(c rune) bool { return strings.ContainsRune(apostrophes, c) }

func without(text string, unwanted func(rune) bool) string {
	return strings.Join(strings.FieldsFunc(text, unwanted), "")
}
