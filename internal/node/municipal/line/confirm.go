package line

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

// This file shows voters that their door has passed their joins on. A voter does not know who
// leads, so the leader's signature would not do alone: a follower signs beside it.

// A confirmation is one that the followers have been asked to sign.
type confirmation struct {
	voters []*voter
	asked  time.Duration
}

// confirm gets a confirmation for those of some voters who are due one.
func (l *Line) confirm(voters []*voter) {
	now := l.Host.Now()
	voters = slices.DeleteFunc(voters, func(v *voter) bool {
		// At a busy office most are served before they could miss one.
		isDue := now-v.joined+v.waited >= timing.QueuedEvery && (v.confirmed == 0 || now-v.confirmed >= timing.ConfirmEvery)
		return !v.wary || !isDue
	})
	for group := range slices.Chunk(voters, protocol.MaxPlaces) {
		var c protocol.Confirmation
		for _, v := range group {
			// A finer age would show the others when this voter came.
			c.Places = append(c.Places, protocol.Place{Mark: protocol.MarkOf(l.manifest, &v.request), Held: (now - v.joined).Truncate(timing.QueuedEvery)})
		}
		body := c.Body()
		l.confirming[string(body)] = confirmation{group, now}
		if protocol.Confirmers(l.office) == 1 {
			l.sendConfirmation(body)
		}
		l.askToConfirm(body)
	}
}

func (l *Line) askToConfirm(body []byte) {
	for to := range l.office.Replicas {
		if to != l.Signer.ID().Replica {
			l.Outbox.Add(to, door.Note{Kind: door.Confirm, Body: body})
		}
	}
}

// takeConfirmed takes a follower's signature. The first that is true will do.
func (l *Line) takeConfirmed(from int, note []byte) {
	s := federation.ReadStatement(wire.NewReader(note))
	l.takePresent(from, s.Body)
	_, wanted := l.confirming[string(s.Body)]
	isSenders := s.Office == l.Signer.ID().Office && len(s.Signatures) == 1 && s.Signatures[0].Replica == from
	if wanted && isSenders && l.manifest.CheckSigned(protocol.PurposeConfirmation, s, nil) == nil {
		l.sendConfirmation(s.Body, s.Signatures...)
	}
}

func (l *Line) sendConfirmation(body []byte, others ...federation.ReplicaSignature) {
	c, s := l.confirming[string(body)], l.Signer.Statement(protocol.PurposeConfirmation, body)
	delete(l.confirming, string(body))
	for _, v := range c.voters {
		v.confirmed = c.asked
	}
	s.Signatures = append(s.Signatures, others...)
	l.note(door.Tell, protocol.Frame(protocol.KindConfirmation, s.Append(nil)), c.voters...)
}

// forgetUnconfirmed gives up on those that no follower has signed. Their voters are in later ones.
func (l *Line) forgetUnconfirmed() {
	maps.DeleteFunc(l.confirming, func(_ string, c confirmation) bool { return l.Host.Now()-c.asked > timing.Forgotten })
}
