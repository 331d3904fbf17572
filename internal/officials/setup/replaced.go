package setup

import (
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/sig"
)

// A succession holds for one manifest, and an office's entry still names the old key. So each command that
// learns of one adds that key to a record in its folder, and no later manifest is frozen or set up there with it.
var replacedOfficials = folderRecord{name: "officials.served", header: "referendum replaced officials v1", of: "replaced officials"}

// officialOf is what follows the hash of a manifest in a line of the record.
func officialOf(id string, key sig.PublicKey) string {
	return fmt.Sprintf("%s %x", federation.FoldID(id), key[:])
}

// NoteReplaced adds the keys that some boards have replaced to a folder's record, if that can be written.
func NoteReplaced(m *federation.Manifest, folder string, boards ...federation.LoggedBoard) error {
	var lines []string
	for _, board := range boards {
		for _, s := range board.Successions {
			lines = append(lines, fmt.Sprintf("%x %s", m.Hash, officialOf(m.Offices[board.Office].ID, s.Old)))
		}
	}
	return replacedOfficials.add(folder, lines)
}

// CheckNoneReplaced refuses a new manifest that names an official whom the record in one of some folders has as replaced.
func CheckNoneReplaced(m *federation.Manifest, folders ...string) error {
	replaced := map[string]bool{}
	for _, folder := range folders {
		lines, err := replacedOfficials.read(folder)
		if err != nil {
			return err
		}
		for _, line := range lines {
			// The vote in which a key was replaced still names it, and may have offices left to set up.
			if vote, official, _ := strings.Cut(line, " "); vote != fmt.Sprintf("%x", m.Hash) {
				replaced[official] = true
			}
		}
	}
	var faults []string
	for i := range m.Offices {
		faults = append(faults, unseatedAmong(m.Offices[i].ID, m.Offices[i].Officials, replaced)...)
	}
	return listFaults(faults)
}

// unseatedAmong returns a fault for each of an office's officials who is in a set of replaced ones, by [officialOf].
func unseatedAmong(id string, officials []sig.PublicKey, replaced map[string]bool) (faults []string) {
	for seat, key := range officials {
		if replaced[officialOf(id, key)] {
			faults = append(faults, fmt.Sprintf("%s: key %d under \"officials\" in its entry was replaced in an earlier vote, so the office runs `secrets renew` with an --official for each present one", id, seat+1))
		}
	}
	return faults
}

// checkNotReplaced refuses a key that the record in one of some folders has as that of an office's replaced official.
func checkNotReplaced(id string, keys []sig.PublicKey, folders ...string) error {
	for _, folder := range folders {
		lines, err := replacedOfficials.read(folder)
		if err != nil {
			return err
		}
		for i, key := range keys {
			if slices.ContainsFunc(lines, func(line string) bool { return strings.HasSuffix(line, " "+officialOf(id, key)) }) {
				return fmt.Errorf("official %d of %d has been replaced: name each present one with --official", i+1, len(keys))
			}
		}
	}
	return nil
}
