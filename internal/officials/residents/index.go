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
// whole, the earlier it comes, so that no Ann is lost among the Annas. If that finds nobody, the words are
// joined or parted in other ways: "Mc Donald" finds McDonald, and "Deluca" finds De Luca.
func (x *NameIndex) Search(query string, most int) (places []int, total int) {
	typed := words(query)
	typed = typed[:min(len(typed), mostQueryWords)]
	if places, total = x.search(typed, most); total > 0 {
		return places, total
	}
	for _, reading := range x.otherReadings(typed) {
		if places, total = x.search(reading, most); total > 0 {
			break
		}
	}
	return places, total
}

// mostReadings bounds the work of a search that finds nobody as it is typed.
const mostReadings = 16

// otherReadings returns the queries that join some neighbouring words, or part a word after a whole one of the index.
// Those with the fewest changes come first, and each word of each begins one of the index.
func (x *NameIndex) otherReadings(typed []string) [][]string {
	known := func(word string, whole bool) bool {
		both := spellings(word)
		return len(x.holdersOf(both[0], whole))+len(x.holdersOf(both[1], whole)) > 0
	}
	type reading struct {
		words   []string
		changes int
	}
	upTo := make([][]reading, len(typed)+1) // by how many of the typed words they stand for
	upTo[0] = []reading{{}}
	extend := func(from, to, changes int, more ...string) {
		for _, r := range upTo[from] {
			upTo[to] = append(upTo[to], reading{slices.Concat(r.words, more), r.changes + changes})
		}
	}
	for i, word := range typed {
		for from := i; from >= 0; from-- {
			if joined := strings.Join(typed[from:i+1], ""); known(joined, false) {
				extend(from, i+1, i-from, joined)
			}
		}
		for cut := range word[:min(len(word), longestParted)] {
			if cut > 0 && known(word[:cut], true) && known(word[cut:], false) && len(word)-cut > 1 {
				extend(i, i+1, 1, word[:cut], word[cut:])
			}
		}
		slices.SortStableFunc(upTo[i+1], func(a, b reading) int { return a.changes - b.changes })
		upTo[i+1] = upTo[i+1][:min(len(upTo[i+1]), mostReadings)]
	}
	var all [][]string
	for _, r := range upTo[len(typed)] {
		if r.changes > 0 {
			all = append(all, r.words)
		}
	}
	return all
}

// longestParted is the most bytes of the first part of a word that is typed joined.
const longestParted = 40

func (x *NameIndex) search(query []string, most int) (places []int, total int) {
	wanted := slices.Compact(slices.Sorted(slices.Values(query)))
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
