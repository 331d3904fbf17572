package keeping

import (
	"referendum/internal/base/smallset"
)

// StartNeedsReading reports whether the replicas that have answered a starting one,
// itself included, could all lack an entry that has counted.
func StartNeedsReading(replicas int, answered, sure smallset.Set) bool {
	if answered.Len() < replicas {
		// The starting replica may have lost an entry that it shared only with the missing ones.
		return true
	}
	// If the unsure are a minority, each majority that has synced an entry includes a sure replica.
	unsure := answered &^ sure
	return unsure.Len() >= majorityOf(replicas)
}

// IsReadAtStart reports whether the keepers that have answered are enough for a starting replica.
func (r Rule) IsReadAtStart(answered smallset.Set, allReplicas bool) bool {
	if allReplicas && r.isEverybody(answered) {
		// Some may have lost their memory, but nobody is left who could know more.
		return true
	}
	return r.IsRead(answered, DepthFor(allReplicas))
}

// IsReadAfterLoss is [Rule.IsReadAtStart] for an office that knows that its own disks have lost data. A keeper office
// that has lost its disks too may have been the only one to hold an entry, so it counts as heard only once an order has given it up.
func (r Rule) IsReadAfterLoss(answered smallset.Set, allReplicas bool) bool {
	return r.IsReadAtStart(r.withoutBlankOffices(answered), allReplicas)
}

// ExcusedBeforeLists returns the office that a log with entries and without a list need not hear, if any.
//
// Releases up to 0.7.0 wrote no lists, and their towns may have no officials to give an order. So one keeper
// that was gone by then would keep such a log shut for good. Whatever has counted beyond that log, up to its
// first list, is in two offices, and the others include one of those.
func (j Judge) ExcusedBeforeLists(silent smallset.Set) smallset.Set {
	offices := j.Panel.MajorityOffices(silent)
	if j.Manifest.Version >= provenVersion || len(j.Panel) <= copies || offices.Len() >= copies {
		return 0
	}
	return offices
}
