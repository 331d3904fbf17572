package line

import (
	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
)

// This file keeps one rule: a lane that closes while a punctual voter may still be outside says so in its seal.
// What it says depends on whose word the office has. If it knows that it has kept voters out, it calls all its
// other non-voters uncounted. If it has only signs, which a few voters or one door can feign, it says that its
// wait was cut short, and claims nothing of anybody.

// ownUp enters that in a close.
func (l *Line) ownUp(c *ballotbox.Close) {
	heard := l.heard().Has(c.Lane)
	switch {
	case !l.manifest.TakesVoters():
		c.Uncounted = true // no client even asks under an earlier release's manifest
	case !heard && l.knowsOfLostTime():
		c.Uncounted = true
	case !heard, l.heardInDoubt().Has(c.Lane), l.stragglers.count >= fewestMissed && l.straggling(l.Host.Now()):
		c.CutShort = true
	}
}

// knowsOfLostTime reports whether the office is cut off from the others, or has yet to make up time that it knows it has lost.
func (l *Line) knowsOfLostTime() bool {
	return !l.troubles.silent.IsZero() || l.Host.Now() < l.lost.knownUntil()
}

// heardInDoubt returns the lanes in which signs of an outage from before the hearing have outlasted timing.Doubt, and still stand.
func (l *Line) heardInDoubt() federation.Lanes {
	h, g := &l.hearing, &l.lost
	if h.at.IsZero() || l.Host.Now() >= g.backFrom(g.doubted, 0) {
		return h.cutShort
	}
	return h.cutShort | l.heardAt(h.at)&^l.heardAt(l.timeOf(g.doubted.Began))
}
