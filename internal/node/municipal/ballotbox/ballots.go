package ballotbox

import (
	"slices"

	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Casting is a bundle after the log has dealt with it.
type Casting struct {
	Replica int
	Number  uint64
	// Saved are the casts whose ballots the box now holds, byte for byte.
	Saved []record.Cast
}

// standing is record.Box.Check, for a ballot of any referendum.
func (b *Box) standing(ballot *record.Ballot) (standing record.Standing, closed bool) {
	lane, held := b.lane(ballot.Referendum)
	if !held {
		return record.NoToken, false
	}
	return b.lanes[lane].Check(ballot), b.closed.Has(lane)
}

// Refuses returns why a ballot can never be saved, or 0 if it is saved or may
// yet be. It does not look at the signature. A refusal rests on what no later
// entry undoes, so a replica that lags cannot give a wrong one.
func (b *Box) Refuses(ballot *record.Ballot) protocol.Code {
	switch standing, closed := b.standing(ballot); {
	case standing == record.TokenUsed:
		return protocol.TokenUsed
	case standing == record.Fresh && closed:
		return protocol.Closed
	case standing != record.NoToken:
		return 0
	}
	if _, ended := b.Outcome(ballot.Run); !ended {
		return protocol.Unavailable
	}
	return protocol.BadBallot
}

// Holds reports whether that very ballot is saved.
func (b *Box) Holds(ballot *record.Ballot) bool {
	standing, _ := b.standing(ballot)
	return standing == record.Repeated
}

// Saved returns the number of a run's ballots that are saved in a referendum.
func (b *Box) Saved(run shuffle.RunID, referendum int) int {
	if lane, held := b.lane(referendum); held {
		return b.lanes[lane].Saved(run)
	}
	return 0
}

// LeastCrowd returns the fewest ballots of a run that make a crowd. It is well under
// the floor, or a few members who deposit junk could stop their batch.
func (b *Box) LeastCrowd() int { return b.manifest.Mixing.Floor / 2 }

// IsToken reports whether a run has issued a token, used or not.
func (b *Box) IsToken(run shuffle.RunID, referendum int, token sig.PublicKey) bool {
	standing, _ := b.standing(&record.Ballot{Run: run, Referendum: referendum, Token: token})
	return standing != record.NoToken
}

// judgeBundle takes well signed ballots, and returns those to add.
func (b *Box) judgeBundle(ballots []*record.Ballot) []byte {
	effect := head(kindBundle, len(ballots)*record.BallotSize)
	for _, ballot := range ballots {
		if standing, closed := b.standing(ballot); standing == record.Fresh && !closed {
			effect = ballot.Append(effect)
		}
	}
	return effect
}

// applyBundle adds the ballots of an effect. Of two by one token the first
// stays. With the entry at hand it also says which casts have earned a receipt.
func (b *Box) applyBundle(entry []byte, effect *wire.Reader) *Casting {
	added := 0
	for effect.Len() >= record.BallotSize {
		ballot := record.ReadBallot(effect)
		if lane, _ := b.lane(ballot.Referendum); b.lanes[lane].Add(&ballot) == record.Fresh {
			added++
		}
	}
	bundle, ok := parseBundle(entry)
	if !ok {
		return nil
	}
	// Each ballot added came from a cast of its own, so as a rule none need be looked up.
	saved := bundle.Casts
	if added < len(saved) {
		saved = slices.DeleteFunc(saved, func(c record.Cast) bool { return !b.Holds(&c.Ballot) })
	}
	return &Casting{Replica: bundle.Replica, Number: bundle.Number, Saved: saved}
}
