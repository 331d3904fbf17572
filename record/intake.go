package record

import (
	"bytes"
	"slices"

	"referendum/elgamal"
	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// This file takes a run's ballots into a box in three steps. CheckBallots is costly
// and needs no box, Admit is quick and changes nothing, and Save keeps the result.
// An office saves only its inventory, and that is all that a restart repeats.

// Checked is some ballots of one referendum whose proofs are true.
type Checked struct {
	ballots []elgamal.Ballot
	sum     elgamal.Sum
}

// CheckBallots returns those of the ballots that are true under a key. Whether their
// tokens were issued is for the caller to check.
func CheckBallots(key *elgamal.Key, ballots []elgamal.Ballot) Checked {
	sum, bad := key.Verify(ballots)
	ballots = slices.Clone(ballots)
	for _, i := range slices.Backward(bad) {
		ballots = slices.Delete(ballots, i, i+1)
	}
	return Checked{ballots, sum}
}

// AlreadyChecked returns ballots that the caller knows to be true, given their sum.
func AlreadyChecked(ballots []elgamal.Ballot, sum elgamal.Sum) Checked { return Checked{ballots, sum} }

// Ballots returns the ballots, as they stand under a run's batch.
func (c Checked) Ballots(run shuffle.RunID, referendum int) []Ballot {
	ballots := make([]Ballot, len(c.ballots))
	for i, encrypted := range c.ballots {
		ballots[i] = ballotOf(run, referendum, encrypted)
	}
	return ballots
}

// An Intake is what one batch adds to a box.
type Intake struct {
	ballots []byte      // end to end, by ascending token
	sum     elgamal.Sum // of the whole box, with them
}

// Admit returns what the box would save of one batch's ballots: the first of each
// token that is issued, unless the box has a ballot of that token already. The intake is good until
// the box saves another.
func (b *Box) Admit(issued func(token sig.PublicKey) bool, parts ...Checked) Intake {
	return b.admit(issued, elgamal.Ballot.Token, parts...)
}

// admit takes the first ballot of each identity.
func (b *Box) admit(issued func(token sig.PublicKey) bool, identity func(elgamal.Ballot) [tokenSize]byte, parts ...Checked) Intake {
	var ballots []elgamal.Ballot
	sums := []elgamal.Sum{b.sum}
	for _, part := range parts {
		ballots, sums = append(ballots, part.ballots...), append(sums, part.sum)
	}
	all := len(ballots)
	ballots = slices.DeleteFunc(firstOfEach(ballots, identity), func(x elgamal.Ballot) bool { return !issued(x.Token()) || b.tokens.Has(identity(x)) })
	if len(ballots) < all {
		sums = sums[:1]
		for _, ballot := range ballots {
			sums = append(sums, ballot.Sum())
		}
	}
	return Intake{slices.Concat(ballots...), must.Get(elgamal.Add(sums...))} // every point has been decoded before
}

// firstOfEach sorts ballots by token, in place, and drops the later ones of each identity.
func firstOfEach(ballots []elgamal.Ballot, identity func(elgamal.Ballot) [tokenSize]byte) []elgamal.Ballot {
	slices.SortStableFunc(ballots, func(x, y elgamal.Ballot) int { return bytes.Compare(x[:tokenSize], y[:tokenSize]) })
	seen := make(map[mark]bool, len(ballots))
	return slices.DeleteFunc(ballots, func(x elgamal.Ballot) (isRepeat bool) {
		own := markOf(identity(x))
		isRepeat, seen[own] = seen[own], true
		return isRepeat
	})
}

// Ballots returns its ballots, as they stand under a run's batch.
func (in *Intake) Ballots(run shuffle.RunID, referendum int) (ballots []Ballot) {
	for encrypted := range slices.Chunk(in.ballots, in.ballotSize()) {
		ballots = append(ballots, ballotOf(run, referendum, encrypted))
	}
	return ballots
}

// Len returns the number of its ballots.
func (in *Intake) Len() int { return len(in.ballots) / in.ballotSize() }

func (in *Intake) ballotSize() int { return elgamal.BallotSize(in.sum.Choices()) }

// Append appends the intake.
func (in *Intake) Append(b []byte) []byte {
	b = append(wire.AppendU8(b, in.sum.Choices()), in.sum...)
	return append(wire.AppendU16(b, in.Len()), in.ballots...)
}

// ReadIntake reads what Append wrote, and goes on using those bytes.
func ReadIntake(r *wire.Reader) (in Intake) {
	choices := r.U8()
	in.sum = r.Take(elgamal.SumSize(choices))
	count := r.U16()
	if count > lodging.MaxBatch {
		r.Fail("%d ballots in one batch", count)
	}
	in.ballots = r.Take(count * elgamal.BallotSize(choices))
	return in
}

// Save issues a batch and keeps its ballots, unless the box has its run already.
func (b *Box) Save(batch Batch, in Intake) { b.SaveInventory(b.Inventory(batch, in), in.inMemory()) }

// inMemory returns the Fetch of a copy of its ballots.
func (in *Intake) inMemory() Fetch {
	ballots, size := elgamal.Ballot(slices.Clone(in.ballots)), in.ballotSize()
	return func() ([]elgamal.Ballot, error) { return slices.Collect(slices.Chunk(ballots, size)), nil }
}

// Tokens is a set of tokens, each with the number of its batch. It keeps the first half of
// each, since matching that half of somebody else's token is as hard as finding its secret.
type Tokens map[mark]uint32

type mark [tokenSize / 2]byte

const tokenSize = len(sig.PublicKey{})

func markOf(token sig.PublicKey) mark { return mark(token[:]) }

// Has reports whether the token is in the set.
func (t Tokens) Has(token sig.PublicKey) bool {
	_, has := t[markOf(token)]
	return has
}

// Batch returns the number with which a token was added, if it was.
func (t Tokens) Batch(token sig.PublicKey) (batch int, has bool) {
	number, has := t[markOf(token)]
	return int(number), has
}

// Add puts a token in the set.
func (t Tokens) Add(token sig.PublicKey, batch int) { t[markOf(token)] = uint32(batch) }
