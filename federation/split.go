package federation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"referendum/internal/base/group"
	"referendum/merkle"
	"referendum/wire"
)

// An audit must know how many of a shared box's paper voters live in each town, and must not learn the town of any key.
// So the manifest fixes a commitment to each key's town: a point that stands for the town, hidden by a secret multiple of G.
// Commitments can be added. The audit adds those of the keys that were registered for paper, and the office opens only that sum.
//
// For example, three keys of the town and one of its hamlet add up to 3·T₀ + T₁ + r·G. The office publishes 3, 1 and r.
// To publish other numbers with any r, it would have to know a logarithm that relates T₀, T₁ and G.

const splitVersion = 1

// CommitsToTowns reports whether the manifest fixes the town of each key on an office's roll.
func (m *Manifest) CommitsToTowns(office int) bool {
	return m.Version >= LineageVersion && len(m.Offices[office].Places) > 0
}

func townPoint(town int) *group.Point { return group.HashPoint("town " + strconv.Itoa(town)) }

// blinding hides the town of the key at an index. To guess it takes the town of every key.
func (r *Roll) blinding(index int) *group.Number {
	return new(group.HashNumber(r.townsSecret, "town blinding", r.keys[index][:]))
}

// TownCommitments returns the file with a commitment for each key of the electorate and the reserve. The roll must know its towns.
func (r *Roll) TownCommitments() []byte {
	var points []*group.Point
	for town := range 1 + int(slices.Max(r.towns)) {
		points = append(points, townPoint(town))
	}
	file := make([]byte, r.firstTestCode()*group.Size)
	merkle.Spread(r.firstTestCode(), func(from, to int) {
		for i := from; i < to; i++ {
			p := group.TimesBase(r.blinding(i))
			encoded := group.Encode(p.Add(p, points[r.Town(i)]))
			copy(file[i*group.Size:], encoded[:])
		}
	})
	return file
}

// TownsHash returns what the manifest holds of [Roll.TownCommitments]. It is zero for a roll that knows no towns.
func (r *Roll) TownsHash() merkle.Hash {
	if !r.KnowsTowns() {
		return merkle.Hash{}
	}
	return sha256.Sum256(r.TownCommitments())
}

// CheckTownCommitments returns an error unless a file has the commitments that were frozen for an office.
func (m *Manifest) CheckTownCommitments(office int, file []byte) error {
	if o := &m.Offices[office]; sha256.Sum256(file) != o.TownsHash || uint64(len(file)) != (o.Electorate+o.Reserve)*group.Size {
		return fmt.Errorf("these are not the towns that the manifest holds for the voters of %s", o.ID)
	}
	return nil
}

// A Split says how some keys of a shared box are divided among its towns, and opens the sum of their commitments.
type Split struct {
	ByTown   []uint64 // in the order of [Office.Sharers]
	blinding group.Number
}

// NewSplit returns the split of no keys.
func NewSplit(o *Office) *Split { return &Split{ByTown: make([]uint64, 1+len(o.Places))} }

// Add counts the key at an index of a roll that knows its towns.
func (s *Split) Add(roll *Roll, index int) {
	s.ByTown[roll.Town(index)]++
	s.blinding.Add(&s.blinding, roll.blinding(index))
}

// Encode returns the split as it is published.
func (s *Split) Encode() []byte {
	appendCount := func(b []byte, keys uint64) []byte { return wire.AppendU32(b, int(keys)) }
	return group.AppendNumber(wire.AppendList([]byte{splitVersion}, s.ByTown, appendCount), &s.blinding)
}

// ParseSplit reads what Encode wrote for an office.
func ParseSplit(o *Office, encoded []byte) (*Split, error) {
	r := wire.NewReader(encoded)
	r.Version(splitVersion)
	byTown := wire.ReadList(r, 1+MaxPlaces, func(r *wire.Reader) uint64 { return uint64(r.U32()) })
	number, blinding := r.Take(group.Size), make([]group.Number, 1)
	if r.Done() != nil || len(byTown) != 1+len(o.Places) || !group.DecodeNumbers(blinding, number) {
		return nil, fmt.Errorf("this is no split among the towns of %s", o.ID)
	}
	return &Split{byTown, blinding[0]}, nil
}

// Check makes sure that the split is that of the chosen keys. The commitments have passed [Manifest.CheckTownCommitments].
func (s *Split) Check(commitments []byte, isChosen func(index int) bool) error {
	var chosen []byte
	for i := range len(commitments) / group.Size {
		if isChosen(i) {
			chosen = append(chosen, commitments[i*group.Size:][:group.Size]...)
		}
	}
	points, valid := group.DecodePoints(chosen)
	rest := group.TimesBase(&s.blinding)
	for town, keys := range s.ByTown {
		rest.Add(rest, new(group.Point).Mul(townPoint(town), group.Factor(group.Small(keys))))
	}
	for _, p := range points {
		rest.Sub(rest, p)
	}
	if !valid || !rest.IsIdentity() {
		return errors.New("the paper voters are not divided among the towns as it says")
	}
	return nil
}
