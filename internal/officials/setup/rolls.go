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

// takenRolls are what is kept in memory of the rolls that were handed in.
type takenRolls struct {
	shared  []*federation.Roll       // those that share a box
	follows map[string][]merkle.Hash // for each office or place that takes votes, what its roll follows
}

// takeRolls gives each office the roll that names it.
func takeRolls(offices []federation.DraftOffice, files []string, small smallRolls) (rolls takenRolls, _ error) {
	rolls.follows = map[string][]merkle.Hash{}
	byID, sharing, taken := map[string]*federation.DraftOffice{}, map[string]bool{}, map[string]string{}
	for i := range offices {
		byID[federation.FoldID(offices[i].ID)] = &offices[i]
		if takesVotes(offices[i]) {
			rolls.follows[offices[i].ID] = nil
		}
	}
	for place, host := range small.CountWith {
		sharing[place], sharing[host] = true, true
	}
	var faults []string
	for _, file := range files {
		roll, err := ReadOwnRoll(file)
		if err != nil {
			return rolls, err
		}
		switch o := byID[roll.Label().Office]; {
		case o == nil || !takesVotes(*o):
			faults = append(faults, fmt.Sprintf("%s is the roll of %s, but no office of that id takes votes", file, roll.Label().Office))
		case taken[o.ID] != "":
			faults = append(faults, fmt.Sprintf("%s has two rolls: %s and %s", o.ID, taken[o.ID], file))
		default:
			taken[o.ID], rolls.follows[o.ID] = file, roll.Label().Follows
			if setRoll(o, roll); sharing[o.ID] {
				rolls.shared = append(rolls.shared, roll)
			}
		}
	}
	return rolls, listFaults(append(faults, checkOwnRolls(offices)...))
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
