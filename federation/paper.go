package federation

import (
	"io"

	"referendum/sig"
)

// paperMark starts the key of a resident who took a paper ballot in the vote that a manifest corrects.
// Nobody can find the secret of a key with 16 chosen bytes, so that resident has no code.
const paperMark = "votes on paper: "

// NewPaperKey returns what stands on a corrected roll for a resident who has a paper ballot.
func NewPaperKey(random io.Reader) sig.PublicKey {
	key := sig.PublicKey(sig.Random(random))
	copy(key[:], paperMark)
	return key
}

// IsPaperKey reports whether [NewPaperKey] made a key.
func IsPaperKey(key sig.PublicKey) bool { return string(key[:len(paperMark)]) == paperMark }

// Paper returns how many of the electorate vote on paper from the start.
func (r *Roll) Paper() int { return r.size.Paper }

// OnPaper reports whether the resident at a place votes on paper from the start.
func (r *Roll) OnPaper(place int) bool { return r.size.Paper > 0 && IsPaperKey(r.keys[place]) }

func countPaper(keys []sig.PublicKey) (count int) {
	for _, key := range keys {
		if IsPaperKey(key) {
			count++
		}
	}
	return count
}
