package federation

import (
	"crypto/sha256"
	"errors"
	"slices"

	"referendum/sig"
)

// The published roll of a shared box does not say in which town a key's resident lives, since that would show who of a hamlet
// has voted. The office knows it from the rolls that were handed in. Its replicas keep it beside the roll, and never serve it.

const townsHeader = "referendum towns 1\n"

// WithTowns returns a copy of a shared box's roll that knows each key's town. It takes the roll of each of [Office.Sharers].
func (r *Roll) WithTowns(handedIn []*Roll) *Roll {
	with := *r
	towns := make([]uint8, r.Len())
	for town, roll := range handedIn {
		for i := range roll.Len() {
			if index, found := r.Index(roll.Key(i)); found {
				towns[index] = uint8(town)
			}
		}
	}
	with.setTowns(towns)
	return &with
}

// setTowns leaves the test codes out of the secret, so that the commitments are the same with and without them.
func (r *Roll) setTowns(towns []uint8) {
	secret := sha256.New()
	secret.Write([]byte(townsHeader))
	for i := range r.firstTestCode() {
		secret.Write(r.keys[i][:])
		secret.Write(towns[i : i+1])
	}
	r.towns, r.townsSecret = towns, sig.Digest(secret.Sum(nil))
}

// withTownsOf is [Roll.WithTowns] for rolls in any order. It returns the roll itself unless the office [Office.NeedsTowns].
func (r *Roll) withTownsOf(o *Office, rolls []*Roll) *Roll {
	if !o.NeedsTowns() || len(rolls) != len(o.JoinedRoots) {
		return r
	}
	handedIn := make([]*Roll, len(rolls))
	for _, roll := range rolls {
		town := slices.Index(o.JoinedRoots, roll.Root())
		if town < 0 || handedIn[town] != nil {
			return r
		}
		handedIn[town] = roll
	}
	return r.WithTowns(handedIn)
}

// NeedsTowns reports whether the office's replicas must know each key's town, to check that town's return.
func (o *Office) NeedsTowns() bool { return len(o.JoinedRoots) > 1 }

// KnowsTowns reports whether [Roll.Town] can be asked.
func (r *Roll) KnowsTowns() bool { return r.towns != nil }

// Town returns the position among [Office.Sharers] of the town that handed in the key at an index.
func (r *Roll) Town(index int) int { return int(r.towns[index]) }

// EncodeTowns returns a byte for each key, between a header and a checksum that ties them to the roll.
func (r *Roll) EncodeTowns() []byte {
	root, file := r.Root(), append([]byte(townsHeader), r.towns...)
	checksum := sha256.Sum256(slices.Concat(root[:], file))
	return append(file, checksum[:]...)
}

// ParseTowns returns a copy of an office's roll that knows what [Roll.EncodeTowns] wrote.
func (r *Roll) ParseTowns(o *Office, file []byte) (*Roll, error) {
	errOther := errors.New("these are not the towns of the office's roll")
	if len(file) != len(townsHeader)+r.Len()+sha256.Size {
		return nil, errOther
	}
	with := *r
	with.setTowns(slices.Clone(file[len(townsHeader):][:r.Len()]))
	unknown := func(town uint8) bool { return int(town) > len(o.Places) }
	if !slices.Equal(with.EncodeTowns(), file) || slices.ContainsFunc(with.towns, unknown) {
		return nil, errOther
	}
	return &with, nil
}
