package simulation_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/relay"
	"referendum/protocol"
	"referendum/voter"
)

// These lies begin a run again at a relay that has lost its deposits.

// overlookRestarts has the liar go on with a run whose relay has lost the deposits.
// It returns a way to begin the run there again.
func (l *liar) overlookRestarts() (beginAgain func()) {
	var begin []byte
	l.patient, l.alter = true, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		if l.about(d, protocol.TopicBegin) {
			begin = d.Encode()
		} else if l.about(d, protocol.TopicPacked) && len(d.Items) > 0 {
			d.Items = packed(d.Items[0])
		}
		return true
	}
	return func() { l.send(l.relays()[0], host.KindToRelay, begin) }
}

// addCutOffVictim sends a batch and runs until it is invited. From then on, one
// member cannot reach the first relay for a while.
func (l *liar) addCutOffVictim(while time.Duration) {
	victim := addHonest(l.s, 40, time.Second, 2*time.Second)[0]
	victim.RoundTrip = time.Second
	l.s.RunUntil(time.Minute, func() bool { return l.roster != nil })
	l.cutOff(victim, l.s.Now(), l.s.Now()+while)
}

// undated is a visit whose deposits do not say how long ago the invitation came.
type undated struct{ simulation.Session }

func undateDeposits(l *liar) {
	l.client = func(_ *simulation.Voter, session simulation.Session) simulation.Session { return undated{session} }
}

func (u undated) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return editDeposits(u.Session.Connected(now, link), func(d *protocol.Deposit) { d.Since = 0 })
}

func editDeposits(effects []voter.Effect, edit func(*protocol.Deposit)) []voter.Effect {
	for i, e := range effects {
		if kind, body := protocol.Split(e.Data); e.Action == voter.Send && kind == protocol.KindDeposit {
			deposit := must.Get(protocol.ParseDeposit(body))
			edit(&deposit)
			effects[i].Data = deposit.Frame()
		}
	}
	return effects
}

// hideRestarts has each relay take deposits from its first moment, as if it had never run before.
func hideRestarts(l *liar) {
	l.relay = func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return standIn{node, relay.New(h, l.s.Manifest, id, &l.s.Federation.Secrets[id.Office][id.Replica].Key)}
	}
}

// The relay restarts when only one member's vector is still to come, and that member cannot
// reach it until it takes deposits. The liar begins the run there again, for a bundle of one ballot.
func TestLeaderCannotThinABundleWhenItsRelayRestarts(t *testing.T) {
	despite(t, undateDeposits, func(l *liar) bool {
		beginAgain := l.overlookRestarts()
		l.addCutOffVictim(8 * time.Second)
		l.s.RunUntil(time.Minute, func() bool { return len(l.frames) == 40+39 })
		l.firstRelay().Kill()
		l.firstRelay().Start()
		beginAgain()
		l.s.Run(40 * time.Second)
		return l.sawFew()
	})
}

// The relay loses power and is back before its voters miss it, so they send their vectors.
// A slow member's invitation comes after the restart, so its deposit is younger than the relay.
func TestLeaderCannotThinABundleWhenItsRelayRestartsUnnoticed(t *testing.T) {
	despite(t, hideRestarts, func(l *liar) bool {
		l.addSlowVictim()
		beginAgain := l.overlookRestarts()
		l.s.RunUntil(time.Minute, func() bool { return l.roster != nil })
		l.s.Run(300 * time.Millisecond)
		l.firstRelay().CutPower()
		l.firstRelay().Start()
		l.s.RunUntil(time.Minute, func() bool { return l.firstRelay().Program() != nil })
		beginAgain()
		l.s.Run(60 * time.Second)
		return l.sawFew()
	})
}

const trickleGap = 1100 * time.Millisecond

// A trickle hands the real code a vector now and then, which keeps it waiting for more.
type trickle struct {
	simulation.Node
	host host.Host
	wait time.Duration
}

func (n *trickle) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if kind != host.KindDoor {
		n.Node.Peer(from, kind, body)
		return
	}
	term, notes, _ := door.ParseNotes(body)
	for _, note := range notes {
		pass := func() { n.Node.Peer(from, kind, door.EncodeNotes(term, []door.Note{note})) }
		if note.Kind == door.Answered && note.Body[0] == byte(protocol.KindVector) {
			n.wait = (n.wait + trickleGap) % (40 * trickleGap) // none for the last
			n.host.After(n.wait, pass)
		} else if note.Kind != door.Left {
			pass()
		}
	}
}

// One member cannot reach the relay for most of a minute. The liar stalls the run
// until the others have gone on to the next relays, and the first has forgotten them.
func TestLeaderCannotThinABundleWhenItsRelayForgets(t *testing.T) {
	despite(t, undateDeposits, func(l *liar) bool {
		beginAgain := l.overlookRestarts()
		l.addCutOffVictim(56 * time.Second)
		l.Node = &trickle{Node: l.Node, host: l.host}
		l.s.Run(56 * time.Second)
		beginAgain()
		l.s.Run(20 * time.Second)
		return l.sawFew()
	})
}
