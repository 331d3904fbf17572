package federation

import (
	"fmt"
	"slices"

	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

const (
	rollHeader = "referendum roll\n"
	// A published roll has the first of these versions that can hold it.
	plainRollVersion, reserveRollVersion, sectionsRollVersion, testedRollVersion = 1, 2, 5, 8
	// So has a roll that is handed in, with a label, the rolls that it follows, classes, and test codes.
	labelledRollVersion, correctedRollVersion, classesRollVersion, testCodesRollVersion = 3, 4, 6, 7

	// MaxFollowed bounds [Label].Follows.
	MaxFollowed = 32
	// maxRollStart bounds what stands before the keys, in any version.
	maxRollStart = 8<<10 + MaxTestCodes*len(sig.PublicKey{})
)

// MaxRollBytes bounds an encoded roll.
const MaxRollBytes = maxRollStart + MaxRoll*len(sig.PublicKey{})

// A Label says whose a roll is. It stands in the file that an office makes and hands in, and
// not in the one that replicas publish.
type Label struct {
	Office string // folded id; empty if the roll has no label
	// Register is the start of the fingerprint of the residents for whom the roll was drawn.
	Register uint64
	// Follows has the roots of the rolls, in a withdrawn vote, whose cancellations this one keeps.
	Follows []merkle.Hash
	// Classes has the folded id of each division's class. It is empty if the residents have none.
	Classes []string
	// TestCodes has the keys that the office offers for a test. They are no part of this roll or of its
	// root, and [Manifest.JoinRolls] adds them only in a vote that has a test.
	TestCodes []sig.PublicKey
}

// ParseRoll reads a roll with or without a label. [Manifest.CheckRoll] tells whether
// it is the roll that the manifest froze.
func ParseRoll(data []byte) (*Roll, error) {
	const keySize = len(sig.PublicKey{})
	r, version := readHeader(data, rollHeader, testedRollVersion)
	roll := &Roll{label: readLabel(r, version)}
	divisions := max(len(roll.label.Classes), 1)
	if version == testedRollVersion {
		roll.testCodes = r.Count(MaxRoll)
	}
	if version == sectionsRollVersion || version == testedRollVersion {
		divisions = r.Count(MaxCohorts)
	}
	for range divisions {
		room := MaxRoll - roll.size.Voters - roll.size.Reserve
		voters, reserve := r.Count(room), 0
		if version != plainRollVersion {
			reserve = r.Count(room - voters)
		}
		roll.addDivision(voters, reserve)
	}
	if divisions == 0 || version != rollVersion(roll.label, roll.testCodes, roll.divisions) {
		r.Fail("it lacks what its version is for")
	}
	raw := r.Take((roll.firstTestCode() + roll.testCodes) * keySize)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a roll: %w", err)
	}
	roll.keys = make([]sig.PublicKey, len(raw)/keySize)
	for i := range roll.keys {
		roll.keys[i] = sig.PublicKey(raw[i*keySize:])
	}
	return roll.finish()
}

func readLabel(r *wire.Reader, version int) (label Label) {
	if version < labelledRollVersion || version == sectionsRollVersion || version == testedRollVersion {
		return label
	}
	label.Office, label.Register = readFoldedID(r), r.U64()
	if version >= correctedRollVersion {
		label.Follows = readRoots(r, MaxFollowed)
	}
	if version >= classesRollVersion {
		label.Classes = wire.ReadList(r, MaxClasses, readFoldedID)
	}
	if version >= testCodesRollVersion {
		label.TestCodes = wire.ReadList(r, MaxTestCodes, readKey)
	}
	if repeats(label.Classes) {
		r.Fail("its label names a class twice")
	}
	return label
}

func readFoldedID(r *wire.Reader) string {
	id := string(r.Bytes(MaxIDBytes))
	if CheckID(id) != nil || FoldID(id) != id {
		r.Fail("an id in its label is malformed")
	}
	return id
}

func rollVersion(label Label, testCodes int, divisions []Headcount) int {
	switch {
	case testCodes > 0:
		return testedRollVersion
	case len(label.TestCodes) > 0:
		return testCodesRollVersion
	case len(label.Classes) > 0:
		return classesRollVersion
	case len(label.Follows) > 0:
		return correctedRollVersion
	case label.Office != "":
		return labelledRollVersion
	case len(divisions) > 1:
		return sectionsRollVersion
	case divisions[0].Reserve > 0:
		return reserveRollVersion
	}
	return plainRollVersion
}

// Encode returns the roll as replicas store and publish it, without its label.
func (r *Roll) Encode() []byte {
	b := slices.Grow(rollStart(Label{}, r.testCodes, r.divisions), r.Len()*len(sig.PublicKey{}))
	for _, key := range r.keys {
		b = appendKey(b, key)
	}
	return b
}

// RollStart returns what stands before the sorted keys in an encoded roll of one or
// more divisions, for a writer that cannot hold them all in memory.
func RollStart(label Label, divisions ...Headcount) []byte { return rollStart(label, 0, divisions) }

func rollStart(label Label, testCodes int, divisions []Headcount) []byte {
	version := rollVersion(label, testCodes, divisions)
	b := header(rollHeader, version)
	if label.Office != "" {
		b = wire.AppendU64(appendText(b, label.Office), label.Register)
	}
	switch version {
	case plainRollVersion:
		return wire.AppendU32(b, divisions[0].Voters)
	case sectionsRollVersion:
		b = wire.AppendU32(b, len(divisions))
	case correctedRollVersion:
		b = appendRoots(b, label.Follows)
	case classesRollVersion:
		b = wire.AppendList(appendRoots(b, label.Follows), label.Classes, appendText)
	case testCodesRollVersion:
		b = wire.AppendList(appendRoots(b, label.Follows), label.Classes, appendText)
		b = wire.AppendList(b, label.TestCodes, appendKey)
	case testedRollVersion:
		b = wire.AppendU32(wire.AppendU32(b, testCodes), len(divisions))
	}
	for _, count := range divisions {
		b = wire.AppendU32(wire.AppendU32(b, count.Voters), count.Reserve)
	}
	return b
}
