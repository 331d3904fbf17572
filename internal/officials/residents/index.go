package residents

import (
	"maps"
	"slices"
	"strings"
)

// mostQueryWords bounds the work of a search. Further words are ignored.
const mostQueryWords = 8

// A NameIndex finds names in a long list by the beginnings of their words.
type NameIndex struct {
	names   int
	words   []string  // sorted, in each of their spellings
	holders [][]int32 // for each word, the places of the names that have it, in no order and perhaps twice
}

// NewNameIndex makes the index of a list.
func NewNameIndex(names []string) *NameIndex {
	written := map[string][]int32{} // since many names share a part, which is then spelt only once
	for place, name := range names {
		for part := range strings.FieldsSeq(name) {
			written[part] = append(written[part], int32(place))
		}
	}
	holders := map[string][]int32{}
	for part, places := range written {
		for _, word := range wordsToFind(part) {
			holders[word] = append(holders[word], places...)
		}
	}
	x := &NameIndex{names: len(names), words: slices.Sorted(maps.Keys(holders))}
	for _, word := range x.words {
		x.holders = append(x.holders, holders[word])
	}
	return x
}

// wordsToFind returns each word of a name in each of its spellings.
func wordsToFind(name string) (all []string) {
	for _, spelt := range spellings(name) {
		all = slices.Concat(all, words(spelt), words(without(spelt, isApostrophe))) // so that "odowd" finds O'Dowd too
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Search returns the places of at most so many names, and how many there are in all, in which each word of the query begins
// a word. Order, capitals and accents do not matter, and "Mueller" finds Müller. The more of the query's words a name has
// whole, the earlier it comes, so that no Ann is lost among the Annas.
func (x *NameIndex) Search(query string, most int) (places []int, total int) {
	wanted := slices.Compact(slices.Sorted(slices.Values(words(query))))
	if wanted = wanted[:min(len(wanted), mostQueryWords)]; len(wanted) == 0 {
		return nil, 0
	}
	type score struct{ begun, whole uint8 } // how many of the query's first words a name has
	scores := make([]score, x.names)
	for nth, word := range wanted {
		for _, whole := range []uint8{1, 0} {
			both := spellings(word)
			for _, spelt := range slices.Compact(both[:]) {
				for _, holders := range x.holdersOf(spelt, whole == 1) {
					for _, place := range holders {
						if s := &scores[place]; int(s.begun) == nth {
							s.begun, s.whole = s.begun+1, s.whole+whole
						}
					}
				}
			}
		}
	}
	var ranks [mostQueryWords + 1][]int // the best first
	for place, s := range scores {
		if int(s.begun) == len(wanted) {
			if rank := &ranks[s.begun-s.whole]; len(*rank) < most {
				*rank = append(*rank, place)
			}
			total++
		}
	}
	places = slices.Concat(ranks[:]...)
	return places[:min(len(places), most)], total
}

// holdersOf returns those of one word, or of all words that begin with it.
func (x *NameIndex) holdersOf(word string, whole bool) [][]int32 {
	end := word + "\xff" // a byte that UTF-8 never has
	if whole {
		end = word + "\x00"
	}
	from, _ := slices.BinarySearch(x.words, word)
	to, _ := slices.BinarySearch(x.words, end)
	return x.holders[from:to]
}
