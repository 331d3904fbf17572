package record

import (
	"bytes"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// An all-clear is a district's statement that the last poll of a referendum, online or paper, has closed
// in each of its towns, apart from those that are recorded as failed. It stays true, since a town never
// opens again. Nobody decrypts or publishes a count without it.

// PurposeAllClear labels the replicas' signatures on an all-clear.
const PurposeAllClear sig.Purpose = "all polls closed"

// AllClearBody returns what the replicas sign in a referendum's all-clear.
func AllClearBody(referendum int) []byte { return wire.AppendU32([]byte{version}, referendum) }

// IsAllClearOf reports whether a statement has the body of a referendum's all-clear, and is of an office that
// can give it: the district, or one beneath it that has all its voters. It checks no signature.
func IsAllClearOf(m *federation.Manifest, referendum int, s federation.Statement) bool {
	return m.HasOffice(s.Office) && m.HasAllVoters(s.Office, referendum) && bytes.Equal(s.Body, AllClearBody(referendum))
}

// CheckAllClear verifies an encoded all-clear of a referendum.
func CheckAllClear(m *federation.Manifest, referendum int, encoded []byte) error {
	s, err := parse("all-clear", encoded, federation.ReadStatement)
	if err != nil {
		return err
	}
	if !IsAllClearOf(m, referendum, s) {
		return inconsistent("the statement is not the district's all-clear")
	}
	return m.CheckMajority(PurposeAllClear, s, nil)
}

// LastExtension returns the latest time to which any poll of a referendum can be extended.
func LastExtension(m *federation.Manifest, referendum int) time.Time {
	return m.Referenda[referendum].LastPoll().Add(MaxExtension)
}

// EmbargoEnds returns the time from which a count needs no all-clear, because no order can keep a poll open for so long.
func EmbargoEnds(m *federation.Manifest, referendum int) time.Time {
	return LastExtension(m, referendum).Add(m.Mixing.Overtime)
}
