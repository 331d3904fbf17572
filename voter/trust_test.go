package voter_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
)

// heldFor is how long a desk's leader has had the join that it confirms.
const heldFor = 4 * time.Second

// confirmation returns that of the voter's latest join, as some replicas sign it.
func (d *desk) confirmation(replicas ...int) []byte {
	m := d.config.Manifest
	c := protocol.Confirmation{Places: []protocol.Place{{Mark: protocol.MarkOf(m, new(d.join.Request(m))), Held: heldFor}}}
	s := federation.Statement{Office: home, Body: c.Body()}
	for _, replica := range replicas {
		s.Signatures = append(s.Signatures, lanvale.Signer(home, replica).Statement(protocol.PurposeConfirmation, s.Body).Signatures...)
	}
	return protocol.Frame(protocol.KindConfirmation, s.Append(nil))
}

func TestOnlyTwoReplicasKeepAVoterAtItsDoor(t *testing.T) {
	another := newDesk()
	another.join.Salt[0]++
	for name, confirmation := range map[string][]byte{
		"two replicas":      newDesk().confirmation(0, 1),
		"one replica":       newDesk().confirmation(0),
		"one replica twice": newDesk().confirmation(0, 0),
		"another join":      another.confirmation(0, 1),
	} {
		d := newDesk()
		first := d.dial.Link
		for ; d.now < timing.Unconfirmed+time.Second && d.dial.Link == first; d.now += 100 * time.Millisecond {
			d.say(protocol.Queued{Waiting: 1, Needed: 35}.Frame())
			if d.now == heldFor {
				d.say(confirmation)
			}
			d.note(d.Timer(d.now))
		}
		if stays := d.dial.Link == first; stays != (name == "two replicas") {
			t.Errorf("with the confirmation of %s, it stays: %v", name, stays)
		}
	}
}

func TestAVoterWhoseAnswerWasLostAnswersTheNextRun(t *testing.T) {
	d := newDesk()
	d.offerRun()
	d.hangUp()
	d.say(protocol.Queued{Waiting: 1, Needed: 35}.Frame())
	if d.offerRun() != bothLanes {
		t.Error("the voter does not answer the next run")
	}
}
