package record

import (
	"fmt"

	"referendum/merkle"
)

// fetchedBytes is how much of their fetched ballots all the sealed logs of one office keep in memory.
// That is all of them in nearly every office.
const fetchedBytes = 256 << 20

// slipsOf returns a lane's ballots, each from its token on.
func (l *SealedLog) slipsOf(lane *lane) ([]byte, error) {
	if lane.fetch == nil {
		return lane.plain, nil
	}
	if slips := lane.fetched.Load(); slips != nil {
		return *slips, nil
	}
	slips, err := lane.fetchSlips(l.seal.Referendum)
	// Voters ask for batches at random, and auditors for each once. So the first to be fetched are as good to keep as any.
	if err == nil && l.room.Add(-int64(len(slips))) >= 0 {
		lane.fetched.Store(&slips)
	}
	return slips, err
}

// fetchSlips takes only ballots that have the lane's leaves, so it returns what was sealed or nothing.
func (l *lane) fetchSlips(referendum int) ([]byte, error) {
	ballots, err := l.fetch()
	if err != nil {
		return nil, err
	}
	missing := make(map[merkle.Hash]int, l.len())
	for at, leaf := range l.leaves {
		missing[leaf] = at
	}
	slips := make([]byte, l.len()*l.slipSize())
	for _, ballot := range ballots {
		leaf := leafOf(l.Run, referendum, ballot)
		if at, isMissing := missing[leaf]; isMissing {
			copy(slips[at*l.slipSize():], ballot)
			delete(missing, leaf)
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("%d ballots of the batch %v are not where they were stored", len(missing), l.Run)
	}
	return slips, nil
}
