package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"referendum/federation"
	"referendum/merkle"
)

// ReadOwnRoll reads a roll that an office hands in, which must say whose it is.
func ReadOwnRoll(path string) (*federation.Roll, error) {
	roll, err := ReadRoll(path)
	if err == nil && roll.Label().Office == "" {
		return nil, fmt.Errorf("%s names no office, so it is a published roll or from before release 0.7.0. "+
			"A roll serves one vote: make a new one with `referendum roll import`", path)
	}
	return roll, err
}

// ListFiles returns all in a directory but the hidden files that desktops leave behind, and the records of served rolls.
// Anything else that was passed over could be an office left out of the vote.
func ListFiles(dir string) (paths []string, _ error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), ".") && !strings.HasSuffix(file.Name(), servedSuffix) {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths, err
}

// setRoll makes an entry describe a roll, in place of any other.
func setRoll(o *federation.DraftOffice, roll *federation.Roll) {
	o.RollSize, o.Reserve, o.RollRoot, o.Register = roll.Electorate(), roll.Reserve(), roll.Root(), roll.Label().Register
	o.Paper = roll.Paper()
}

// A handedRoll is what is kept in memory of a roll that was handed in. It is zero for one that only an entry describes.
type handedRoll struct {
	file      string
	label     federation.Label
	divisions []federation.Headcount
	read      func() (*federation.Roll, error) // gives the whole roll again
}

// handedRolls has the id of each office or place that takes votes.
type handedRolls map[string]handedRoll

// follows returns what each roll follows.
func (rolls handedRolls) follows() map[string][]merkle.Hash {
	roots := map[string][]merkle.Hash{}
	for id, roll := range rolls {
		roots[id] = roll.label.Follows
	}
	return roots
}

// takeRolls gives each office the roll that names it.
func takeRolls(offices []federation.DraftOffice, files []string) (handedRolls, error) {
	rolls, byID := handedRolls{}, map[string]*federation.DraftOffice{}
	for i := range offices {
		byID[federation.FoldID(offices[i].ID)] = &offices[i]
		if takesVotes(offices[i]) {
			rolls[offices[i].ID] = handedRoll{}
		}
	}
	var faults []string
	for _, file := range files {
		roll, err := ReadOwnRoll(file)
		if err != nil {
			return nil, err
		}
		switch o := byID[roll.Label().Office]; {
		case o == nil || !takesVotes(*o):
			faults = append(faults, fmt.Sprintf("%s is the roll of %s, but no office of that id takes votes", file, roll.Label().Office))
		case rolls[o.ID].file != "":
			faults = append(faults, fmt.Sprintf("%s has two rolls: %s and %s", o.ID, rolls[o.ID].file, file))
		default:
			rolls[o.ID] = handedRoll{file, roll.Label(), roll.Divisions(), func() (*federation.Roll, error) { return ReadRoll(file) }}
			setRoll(o, roll)
		}
	}
	return rolls, listFaults(append(faults, checkOwnRolls(offices)...))
}

// joinRolls gives each box that is shared, or has classes, the root of the roll that its replicas will hold.
// It reads those rolls again, so that only one box's are in memory at a time.
func joinRolls(draft *federation.Draft, rolls handedRolls) error {
	outline, err := draft.Outline()
	if err != nil {
		return err
	}
	for i := range draft.Offices {
		o := &draft.Offices[i]
		if len(o.JoinedRoots) == 0 {
			continue
		}
		parts, err := rolls.readBox(o)
		if err != nil {
			return err
		}
		joined, err := outline.JoinRolls(i, parts...)
		if err != nil {
			return fmt.Errorf("joining the rolls that %s counts: %w", o.ID, err)
		}
		o.RollRoot, o.TownsHash = joined.Root(), joined.TownsHash()
	}
	return nil
}

func (rolls handedRolls) readBox(o *federation.DraftOffice) (parts []*federation.Roll, _ error) {
	for place, id := range sharerIDs(o) {
		roll, err := rolls[id].read()
		if err != nil {
			return nil, err
		}
		if roll.Root() != o.JoinedRoots[place] {
			return nil, fmt.Errorf("%s has changed while the manifest was being frozen", rolls[id].file)
		}
		parts = append(parts, roll)
	}
	return parts, nil
}

// checkOwnRolls makes sure that each office that takes votes has a roll of its own.
func checkOwnRolls(offices []federation.DraftOffice) (faults []string) {
	owners := map[merkle.Hash]string{}
	for _, o := range offices {
		switch other, repeated := owners[o.RollRoot]; {
		case !takesVotes(o):
		case !hasRoll(o):
			faults = append(faults, fmt.Sprintf("%s has handed in no roll", o.ID))
		case repeated && other != o.ID:
			faults = append(faults, fmt.Sprintf("%s and %s have the same roll, so the residents of one could not vote", other, o.ID))
		default:
			owners[o.RollRoot] = o.ID
		}
	}
	return faults
}
