package witness

import (
	"slices"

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

// IsReadAtStart reports whether the witnesses that have answered are enough for a starting replica.
func (r Rule) IsReadAtStart(answered smallset.Set, allReplicas bool) bool {
	if allReplicas && r.Panel.isEveryOffice(r.Panel.wholeOffices(answered)) {
		// Some may have lost their memory, but nobody is left who could know more.
		return true
	}
	return r.IsRead(answered, DepthFor(allReplicas))
}

// A CleanShutdown is what a disk says of the orderly stop that it ends with. It is zero for any other end.
type CleanShutdown struct {
	// Tenures is a digest of which process was the latest of each replica, as far as this one knew.
	Tenures uint64
	Term    uint64
	// SkippedOffices is [Lists.LatelySkippedOffices] of the disk's log.
	SkippedOffices smallset.Set
}

// A Restart is what a starting replica has learned, once all its peers have answered.
type Restart struct {
	Disks       []CleanShutdown // by replica
	LogTerm     uint64          // that of the last entry of the most advanced log
	ClaimedTerm uint64          // the highest that a witness has named
	Remembering smallset.Set    // the witnesses that have answered from a memory that they trust
}

// FollowsCleanShutdown reports whether all disks are of one clean shutdown, and the office
// has not gone on since. It may then start without a reading.
//
// If all disks name the same processes, no other ran beside those. So the office can have gone on
// only by an election in which no voter was sure. [Rule.IsElected] has the claim of such an election
// held by a reading or by wide witnesses, and wide witnesses meet both.
func (p Panel) FollowsCleanShutdown(s Restart) bool {
	var terms []uint64
	var skipped smallset.Set
	for _, disk := range s.Disks {
		if disk == (CleanShutdown{}) || disk.Tenures != s.Disks[0].Tenures {
			return false
		}
		terms = append(terms, disk.Term)
		skipped |= disk.SkippedOffices
	}
	// The stop may have cut short an election, whose term a majority had reached. One replica alone may have heard
	// of a later term from a witness. An election that did without that replica is two terms beyond the log.
	slices.Sort(terms)
	reachedByMajority := terms[len(terms)-majorityOf(len(terms))]
	lastExplained := max(s.LogTerm, min(s.LogTerm+1, reachedByMajority))
	return s.ClaimedTerm <= lastExplained && p.isWide(s.Remembering, skipped)
}
