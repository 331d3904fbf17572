package gateway

import (
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A relay knows whose each envelope is, and can read the sealed log. If it passed on
// one deposit of a batch and dropped the rest, that log would show it the voter's choice.
// So a deposit is taken only among a crowd: enough ballots of its lane, or nearly all
// the batch if few have chosen. A relay cannot make one up, since before the close only
// its voter knows a token.

// maxLacking is how many members may deposit junk without stopping a lane in which few
// have chosen. It is the most colluders that a batch is meant to withstand.
const maxLacking = 7

// A lane is one referendum's part of a run.
type lane struct {
	run        shuffle.RunID
	referendum int
}

// A crowd is what a bundle has shown of a lane, as far as it had to be counted.
type crowd struct {
	tokens  map[sig.PublicKey]bool
	ballots int // the other tokens came in blanks
	enough  bool
}

type crowds map[lane]*crowd

func (g *Gateway) crowdsOf(requests []request) crowds {
	found := crowds{}
	for i := range requests {
		shown := requests[i].shown()
		l := lane{shown.Run, shown.Referendum}
		c := found[l]
		if c == nil {
			c = &crowd{tokens: map[sig.PublicKey]bool{}, enough: g.Box.Saved(l.run, l.referendum) >= g.Box.LeastCrowd()}
			found[l] = c
		}
		if c.enough || c.tokens[shown.Token] || !g.hasToken(&requests[i]) {
			continue
		}
		if c.tokens[shown.Token] = true; requests[i].cast != nil {
			c.ballots++
		}
		outcome, _ := g.Box.Outcome(l.run)
		c.enough = c.ballots >= g.Box.LeastCrowd() || len(c.tokens) >= outcome.Members.Len()-maxLacking
	}
	return found
}

// hasToken reports whether a request shows a token that was issued. The box has been
// asked about each ballot, and has refused any that does not.
func (g *Gateway) hasToken(r *request) bool {
	shown := r.shown()
	return r.cast != nil && r.refusal == 0 || g.Box.IsToken(shown.Run, shown.Referendum, shown.Token)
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
	return r.deposited && !in[lane{shown.Run, shown.Referendum}].enough
}
