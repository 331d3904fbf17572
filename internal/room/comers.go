package room

import (
	"slices"
	"time"

	"referendum/protocol"
)

// This file is what a leader learns from each voter who joins: whether she has come in her turn, and how long after her call.

// mostSkippers is the share of voters out of turn from which the billboard is taken not to reach them.
const mostSkippers = 0.2

// A comer is a voter at her first join.
type comer struct {
	at, turn time.Time
	late     bool
}

// Admit takes in a voter's first join, and reports false if she is to be sent back to the waiting room. It allows for a sheet that
// a cache kept, and for a door's dating. A refusal wastes a handshake, so nobody is refused once many come out of turn.
func (c *Caller) Admit(began, turn time.Time) bool {
	const slack, remembered = 3 * time.Second, 200
	early := c.Holds() && turn.After(c.highest.Add(slack))
	c.skippers -= c.skippers / remembered
	if early && began.After(c.setAt.Add(slack)) {
		if c.skippers += 1.0 / remembered; c.skippers < mostSkippers {
			return false
		}
	}
	if !early {
		delay := c.delayOf(began, turn)
		if !c.strained { // a wait at the doors is no part of the way
			c.delay += time.Duration(float64(delay-c.delay) / (c.Rate() * memory.Seconds()))
		}
		c.comers = append(c.comers, comer{c.now, turn, delay > memory})
		c.density.comers++
	}
	return true
}

// delayOf returns how long ago a voter who joins now could first have dialled, by the sheets that are remembered.
func (c *Caller) delayOf(began, turn time.Time) time.Duration {
	i := slices.IndexFunc(c.offered, func(s protocol.Sheet) bool { return !turn.After(calledBy(s, s.At)) })
	if i < 0 {
		return 0
	}
	return min(c.now.Sub(c.offered[i].At), c.now.Sub(began))
}

// way returns how long it takes until those whom a new sheet calls join.
func (c *Caller) way() time.Duration { return max(c.delay, way) }

// prompt returns how many have joined in the last second without being late, and how many were late.
func (c *Caller) prompt() (prompt, late int) {
	for _, v := range c.comers {
		switch {
		case c.now.Sub(v.at) > time.Second:
		case v.late:
			late++
		default:
			prompt++
		}
	}
	return prompt, late
}
