package voter

import (
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
)

// This file limits how long one door can keep a voter on its own word. A door could pass on no
// join, and make up all that the leader would say, but for a confirmation.

var errUnconfirmed = errors.New("the office has not confirmed that it has the voter in line")

// trust is what a voter knows of its place in the line.
type trust struct {
	mark   protocol.Mark // of its last join
	joined time.Duration // when a door took that
	until  time.Duration // when the chosen connection is given up, unless the join is confirmed

	putOffBy    federation.ReplicaID // the door that has had the voter ask again
	putOffUntil time.Duration        // for how long it may go on with that, or zero if none has
}

func (s *Session) takeConfirmation(body []byte) error {
	c, t := &s.config, &s.trust
	confirmation, err := protocol.CheckConfirmation(c.Manifest.InForce(), c.Office, body, c.Memo)
	i := slices.IndexFunc(confirmation.Places, func(p protocol.Place) bool { return p.Mark == t.mark })
	if i < 0 {
		return err
	}
	made := min(t.joined+confirmation.Places[i].Held, s.now)
	t.until, t.putOffUntil = max(t.until, made+timing.Unconfirmed+s.reach), 0
	return nil
}

// putOff returns where and when to ask again after a temporary refusal. That is at the same door
// and as late as it says, until it has put the voter off for timing.Forgotten.
func (s *Session) putOff(c *call, wait time.Duration) (replica int, _ time.Duration) {
	t, door := &s.trust, s.dialer.replicas[c.replica]
	if t.putOffUntil == 0 || t.putOffBy != door {
		t.putOffBy, t.putOffUntil = door, c.dialled+timing.Forgotten
	}
	left := t.putOffUntil - s.now
	if wait < left {
		return c.replica, wait
	}
	t.putOffUntil = 0
	return s.dialer.after(c.replica), min(wait, max(left, timing.RetryAfter))
}
