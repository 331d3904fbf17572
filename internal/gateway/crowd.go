package gateway

import (
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A relay knows whose each envelope is, and can read the sealed log. If it passed on
// one deposit of a batch and dropped the rest, that log would show it the voter's choice.
// So a deposited ballot is taken only among a crowd of its lane's tokens, in its bundle
// or saved already. A relay cannot make one up: before the close only its voter knows a token.

// A lane is one referendum's part of a run.
type lane struct {
	run        shuffle.RunID
	referendum int
}

// crowds holds the tokens that a bundle has shown, in ballots and in blanks.
type crowds map[lane]map[sig.PublicKey]bool

// leastCrowd is well under the floor, or a few members who deposit junk could stop their batch.
func (g *Gateway) leastCrowd() int { return g.Signer.Manifest().Mixing.Floor / 2 }

// crowdsOf stops counting a lane once it has its crowd.
func (g *Gateway) crowdsOf(requests []request) crowds {
	found := crowds{}
	for i := range requests {
		shown := requests[i].shown()
		l := lane{shown.Run, shown.Referendum}
		if len(found[l]) < g.leastCrowd() && g.Box.IsToken(shown.Run, shown.Referendum, shown.Token) {
			if found[l] == nil {
				found[l] = map[sig.PublicKey]bool{}
			}
			found[l][shown.Token] = true
		}
	}
	return found
}

// shown returns the token of a ballot or a blank, and otherwise one that no run has.
func (r *request) shown() protocol.ProofQuery {
	if r.cast != nil {
		return protocol.ProofQuery{Referendum: r.cast.Referendum, Run: r.cast.Run, Token: r.cast.Token}
	}
	return r.blank
}

// exposed reports whether saving a ballot could show its choice to the relay. A blank,
// and a ballot that is saved, are judged alike, or a voter's next step would show the relay which it had.
func (g *Gateway) exposed(r *request, in crowds) bool {
	shown := r.shown()
	return r.deposited && max(len(in[lane{shown.Run, shown.Referendum}]), g.Box.Saved(shown.Run, shown.Referendum)) < g.leastCrowd()
}
