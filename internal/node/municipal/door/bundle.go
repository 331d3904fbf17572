package door

import "iter"

// bundleBytes is about the most in one message of notes. A turn may bring hundreds of the
// largest answers, which together are more than a link carries.
const bundleBytes = 8 << 20

// Bundles is [EncodeNotes] in as many messages as it takes, and none for no notes.
func Bundles(term uint64, notes []Note) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		first, size := 0, 0
		for i, note := range notes {
			if size += note.size(); size < bundleBytes && i < len(notes)-1 {
				continue
			}
			if !yield(EncodeNotes(term, notes[first:i+1])) {
				return
			}
			first, size = i+1, 0
		}
	}
}

// size is that of the note's encoding.
func (n Note) size() int { return 9 + 8*len(n.Stays) + len(n.Body) }
