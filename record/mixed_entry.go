package record

import (
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/lodging"
)

// This file holds a mixed batch of a sealed log to its transcript, for auditors and for its members.

// OpenMixed verifies all that the transcript of a mixed batch can show by itself: that it is this
// batch's, that its members are a crowd who signed, and both mixes. It also returns the true ballots.
func (b *Batch) OpenMixed(lane *lodging.Lane, transcript []byte) (*lodging.Transcript, Checked, error) {
	t, err := lodging.ParseTranscript(transcript)
	if err != nil {
		return nil, Checked{}, err
	}
	if b.Run != PoolRun(lane.Referendum(), t.Batch.First) || b.Lodgements != len(t.Batch.Members) {
		return nil, Checked{}, inconsistent("the transcript is of other positions of the pool")
	}
	if err := lane.CheckBatch(t.Batch); err != nil {
		return nil, Checked{}, err
	}
	ballots, err := CheckMixed(lane, t)
	return t, ballots, err
}

// Sum returns that of the ballots.
func (c Checked) Sum() elgamal.Sum { return c.sum }

// CheckLogged verifies that some ballots of a log have each of a mixed batch's true ones, or
// another true ballot of the same identity. Only the token's own voter can make such a second one.
func (c Checked) CheckLogged(m *federation.Manifest, lane *lodging.Lane, logged []Ballot) error {
	marks := make([]mark, len(logged))
	for i := range logged {
		marks[i] = markOf(logged[i].Identity(m))
	}
	for _, ballot := range c.ballots {
		at := slices.Index(marks, markOf(identityOf(m, ballot, true)))
		if at < 0 {
			return inconsistent("the log leaves out a true ballot")
		}
		if found := &logged[at]; found.Encrypted != string(ballot) && !found.trueIn(lane) {
			return inconsistent("the log has a false ballot in place of a true one")
		}
	}
	return nil
}

// trueIn checks a ballot's proof under the key of the path by which it came.
func (b *Ballot) trueIn(lane *lodging.Lane) bool {
	key := lane.Keys().Ballots
	if _, _, lodged := PoolOf(b.Run); lodged {
		key = lane.BallotKey()
	}
	_, bad := key.Verify([]elgamal.Ballot{elgamal.Ballot(b.Encrypted)})
	return bad == nil
}
