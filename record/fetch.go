package record

import (
	"fmt"

	"referendum/elgamal"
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
	byLeaf := make(map[merkle.Hash]elgamal.Ballot, len(ballots))
	for _, ballot := range ballots {
		byLeaf[leafOf(l.Run, referendum, ballot)] = ballot
	}
	slips := make([]byte, 0, l.len()*l.slipSize())
	for _, leaf := range l.leaves {
		ballot, found := byLeaf[leaf]
		if !found {
			return nil, fmt.Errorf("a ballot of the batch %v is not where it was stored", l.Run)
		}
		slips = append(slips, ballot...)
	}
	return slips, nil
}
