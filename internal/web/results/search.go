package results

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"referendum/federation"
)

// MaxQueryBytes bounds a search. No name is longer.
const MaxQueryBytes = federation.MaxNameBytes

// An Entry is a name that people may look for, and the office that counts it.
type Entry struct {
	Name   string
	Office int

	tails [][]byte // the name from each of its words on, without spaces, in each spelling
	id    [][]byte // as wordsOf gives it
}

// A Gazetteer finds the places of a federation by name.
type Gazetteer []Entry

// NewGazetteer lists a federation's places, the largest first.
func NewGazetteer(m *federation.Manifest) (g Gazetteer) {
	for i, o := range m.Offices {
		g = append(g, Entry{o.Name, i, tailsOf(o.Name), wordsOf(o.ID)})
		for _, place := range o.Places {
			g = append(g, Entry{place.Name, i, tailsOf(place.Name), wordsOf(place.ID)})
		}
	}
	slices.SortStableFunc(g, func(a, b Entry) int {
		return cmp.Compare(m.Offices[b.Office].Electorate, m.Offices[a.Office].Electorate)
	})
	return g
}

// Find returns the places whose name or office id is the query, and then those
// in whose name each word of the query starts a word. Case, accents, punctuation
// and the spaces between words make no difference.
func (g Gazetteer) Find(query string) []Entry {
	asked := wordsOf(query)
	if len(asked) == 0 {
		return nil
	}
	var exact, others []Entry
	joined := bytes.Join(asked, nil)
	for _, entry := range g {
		if len(entry.tails) > 0 && bytes.Equal(joined, entry.tails[0]) || slices.EqualFunc(asked, entry.id, bytes.Equal) {
			exact = append(exact, entry)
		} else if entry.has(asked...) || entry.has(joined) {
			others = append(others, entry)
		}
	}
	return append(exact, others...)
}

func (e Entry) has(starts ...[]byte) bool {
	for _, start := range starts {
		if !slices.ContainsFunc(e.tails, func(tail []byte) bool { return bytes.HasPrefix(tail, start) }) {
			return false
		}
	}
	return true
}

// speltOut writes a name as people do whose keyboard lacks its letters: Zürich as Zuerich, and Tromsø as Tromsoe.
var speltOut = strings.NewReplacer("ä", "ae", "ö", "oe", "ü", "ue", "ø", "oe", "å", "aa")

func tailsOf(name string) (tails [][]byte) {
	name = strings.ToLower(norm.NFC.String(name))
	for _, spelling := range slices.Compact([]string{name, speltOut.Replace(name)}) {
		for words := wordsOf(spelling); len(words) > 0; words = words[1:] {
			tails = append(tails, bytes.Join(words, nil))
		}
	}
	return tails
}

// wordsOf returns a collation key for each word. A loose key holds only the
// base letters, in order, so the key of a word's start is the start of its key.
func wordsOf(text string) (keys [][]byte) {
	collator, buffer := collate.New(language.Und, collate.Loose), new(collate.Buffer)
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M, unicode.N) }) {
		if key := collator.KeyFromString(buffer, word); len(key) > 0 {
			keys = append(keys, key)
		}
	}
	return keys
}
