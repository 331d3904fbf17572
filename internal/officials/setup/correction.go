package setup

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"referendum/federation"
	"referendum/merkle"
)

// A Correction is what the organiser says of the manifest that a new one replaces.
type Correction struct {
	Replaces *federation.Manifest // from [ReadReplaced], or nil
	// WithoutOrders names places, and offices of any level, whose rolls in that manifest need no successor.
	WithoutOrders []string
}

// check makes sure that every roll of the replaced manifest is followed by a new one, which has thus kept its
// cancellations. It takes what each new roll follows, by its owner's id.
func (c Correction) check(follows map[string][]merkle.Hash) error {
	old := cmp.Or(c.Replaces, new(federation.Manifest)) // with nothing replaced, there is no roll to follow
	excused, err := c.excused(old)
	if err != nil {
		return err
	}
	var faults []string
	oldRolls, followed := handedIn(old), map[merkle.Hash]bool{}
	for id, roots := range follows {
		for _, root := range roots {
			followed[root] = true
			// A place that never set up a correction still has the cancellations of the vote before it.
			if skipped := excused[id] && old.Replaces != [32]byte{}; oldRolls[root] == "" && !skipped {
				faults = append(faults, fmt.Sprintf("the roll of %s was made for a correction, and --replaces does not name the manifest that it corrects", id))
			}
		}
	}
	for root, id := range oldRolls {
		// Only the roll of a place that was renamed or merged may be followed by another's.
		own, stays := follows[id]
		if kept := slices.Contains(own, root) || !stays && followed[root]; !kept && !excused[id] {
			faults = append(faults, fmt.Sprintf("no roll keeps the cancellations of %s: it must make one with `referendum roll import --corrects`", id))
		}
	}
	return listFaults(faults)
}

// excused returns the ids of all whom WithoutOrders names, and of all beneath them.
func (c Correction) excused(old *federation.Manifest) (map[string]bool, error) {
	excused := map[string]bool{}
	for _, id := range c.WithoutOrders {
		named, isOffice := old.OfficeIndex(id)
		if isOffice && !old.Offices[named].Municipal() && old.Replaces != [32]byte{} {
			return nil, fmt.Errorf("the vote to be replaced is a correction, so the rolls beneath %s keep earlier cancellations and paper ballots even if it never ran: "+
				"start it, withdraw it, and import with --corrects. Name only a town that is lost for good", id)
		}
		for i := range old.Offices {
			for _, place := range old.Offices[i].Sharers() {
				if place.ID == id || isOffice && old.Covers(named, i) {
					excused[place.ID] = true
				}
			}
		}
		if !isOffice && !excused[id] {
			return nil, fmt.Errorf("%q is no office or place of the manifest that --replaces names", id)
		}
	}
	return excused, nil
}

// goesWithout returns the replaced manifest's offices that have a place whose new roll follows none of its own. The correction has passed its check.
func (c Correction) goesWithout(follows map[string][]merkle.Hash) (offices []int) {
	if len(c.WithoutOrders) == 0 {
		return nil
	}
	oldRolls := handedIn(c.Replaces)
	for id, roots := range follows {
		kept := slices.ContainsFunc(roots, func(root merkle.Hash) bool { return oldRolls[root] != "" })
		if office, tookPart := c.Replaces.OfficeOfPlace(id); tookPart && !kept {
			offices = append(offices, office)
		}
	}
	slices.Sort(offices)
	return slices.Compact(offices)
}

// ReadReplaced reads a manifest that is to be corrected.
func ReadReplaced(path string) (*federation.Manifest, error) {
	m, err := ReadManifest(path)
	if err == nil && m.Version < federation.LodgingVersion {
		return nil, fmt.Errorf("%s is a manifest of version %d, whose vote cannot be withdrawn: set the next up as a new vote", path, m.Version)
	}
	return m, err
}

// CheckOrdersKept does not take the organiser's word that an office had no orders. If a record in one of some
// folders shows that the office set up the vote which a manifest replaces, each of its rolls must follow one of that vote.
func CheckOrdersKept(m *federation.Manifest, rolls []*federation.Roll, dirs ...string) error {
	anew := slices.IndexFunc(rolls, func(roll *federation.Roll) bool { return len(roll.Label().Follows) == 0 })
	if anew < 0 {
		return nil
	}
	for _, dir := range dirs {
		l, err := readRecord(servedPath(filepath.Join(dir, officeRecord)))
		if err != nil {
			return err
		}
		if l.knows(m.Replaces) {
			return fmt.Errorf("this office set up the vote that the manifest replaces, but the roll of %s was not made with `referendum roll import --corrects`, "+
				"so the dead and those with a paper ballot have new letters. "+
				"Give --without-orders only if that place is new, or its replicas never ran", rolls[anew].Label().Office)
		}
	}
	return nil
}

// checkNoneSkipped lets an office's rolls pass over a correction only if it never set that up. They must then follow the last vote that it did.
func checkNoneSkipped(m *federation.Manifest, rolls []*federation.Roll, dirs ...string) error {
	for _, dir := range dirs {
		l, err := readRecord(servedPath(filepath.Join(dir, officeRecord)))
		if err != nil {
			return err
		}
		due := l.lastCorrected(m)
		for _, roll := range rolls {
			follows := roll.Label().Follows
			if due == "" || l.knows(m.Replaces) && len(follows) == 0 { // the last is for CheckOrdersKept
				continue
			}
			if !slices.ContainsFunc(follows, func(root merkle.Hash) bool { return l.rolls[hexOf(root)].manifest == due }) {
				return fmt.Errorf("this office set up the vote whose fingerprint starts with %.4s, but the roll of %s does not keep its cancellations.\n%s",
					due, roll.Label().Office, HowToCorrect)
			}
		}
	}
	return nil
}

// CheckListed makes sure that a manifest names each of an office's rolls, so that every other office records them too.
func CheckListed(m *federation.Manifest, rolls []*federation.Roll) error {
	listed := rollsOf(m)
	unlisted := func(roll *federation.Roll) bool { return listed[roll.Root()] == "" }
	if m.Version >= federation.LodgingVersion && slices.ContainsFunc(rolls, unlisted) {
		return errors.New("the manifest does not list each roll of this shared box as it was handed in: do not use this manifest")
	}
	return nil
}
