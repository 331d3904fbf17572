package simulation_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/door"
	"referendum/internal/host"
	"referendum/internal/must"
	"referendum/internal/ohttp"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

// These tests show limits that docs/privacy.md states. Each fails once its limit is gone.

// The relay loses power and is back before its voters miss it, so they send their vectors.
// A slow member's invitation comes after the restart, so its deposit is not too old.
func TestLimitALiarAndARelayThatRestartsUnnoticed(t *testing.T) {
	t.Parallel()
	l := newLiar(t, true)
	l.addSlowVictim()
	beginAgain := l.overlookRestarts()
	l.s.RunUntil(time.Minute, func() bool { return l.roster != nil })
	l.s.Run(300 * time.Millisecond)
	l.firstRelay().CutPower()
	l.firstRelay().Start()
	l.s.RunUntil(time.Minute, func() bool { return l.firstRelay().Program() != nil })
	beginAgain()
	if l.s.Run(60 * time.Second); !l.sawFew() {
		t.Errorf("the limit is gone: %d bundles", len(l.bundles))
	}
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
func TestLimitALiarAndARelayThatForgets(t *testing.T) {
	t.Parallel()
	l := newLiar(t, true)
	victim := addHonest(l.s, 40, time.Second, 2*time.Second)[0]
	victim.RoundTrip = time.Second
	beginAgain := l.overlookRestarts()
	l.s.RunUntil(time.Minute, func() bool { return l.roster != nil })
	invited := l.s.Now()
	l.cutOff(victim, invited, invited+56*time.Second)
	l.Node = &trickle{Node: l.Node, host: l.host}
	l.s.Run(56 * time.Second)
	beginAgain()
	if l.s.Run(20 * time.Second); !l.sawFew() {
		t.Errorf("the limit is gone: %d bundles", len(l.bundles))
	}
}

// The followers apply the entry without checking its spare, so the entitlements are spent.
func TestLimitAFalseSpareLosesABatch(t *testing.T) {
	t.Parallel()
	l := newLiar(t, true)
	voters := addHonest(l.s, 40, time.Second, 2*time.Second)
	l.skipSpare([]byte("junk"))
	l.s.Run(2 * time.Minute)
	_, err := simulation.NodeOn(l.s.Offices[leaf][1]).Transcript(l.roster.Run)
	if err != nil || len(l.bundles) > 0 || slices.ContainsFunc(voters, func(v *simulation.Voter) bool { return v.Done }) {
		t.Errorf("the limit is gone: %d bundles, and the transcript: %v", len(l.bundles), err)
	}
}

// published counts a referendum's ballots in the sealed log, and returns the choice of the last.
func published(s *simulation.Simulation, referendum int) (ballots, choice int) {
	log := must.Get(simulation.NodeOn(s.Offices[leaf][0]).Log(referendum))
	for _, v := range s.Voters {
		for _, token := range must.Get(voter.ParseWallet(v.Wallet)).Tokens {
			if proof, found := log.Prove(token.Run, token.Key.Public()); found {
				ballots, choice = ballots+1, proof.Ballot.Choice
			}
		}
	}
	return ballots, choice
}

// A deposit shows in which referenda its voter chose. If only one member chose in
// one of them, the sealed log shows the relay what.
func TestLimitARelaySeesWhoChoseInAReferendum(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, simulation.Config{Federation: newFederation(1, 3, 24, 0, 1, time.Minute, time.Minute)})
	voters := addHonest(s, 24, time.Second, 2*time.Second)
	for _, v := range voters[1:] {
		delete(v.Choices, 1)
	}
	var choosers []int
	s.Tap(func(e world.Event) {
		if kind, body := protocol.Split(e.Body); e.Kind == world.FrameIn && kind == protocol.KindDeposit && len(must.Get(protocol.ParseDeposit(body)).Envelopes) == 2 {
			choosers = append(choosers, e.Address)
		}
	})
	expectSaved(t, s, voters)
	if ballots, choice := published(s, 1); !slices.Equal(slices.Compact(choosers), []int{0}) || ballots != 1 || choice != voters[0].Choices[1] {
		t.Errorf("the limit is gone: %d ballots, of %v", ballots, choosers)
	}
}

// A pickyRelay confirms every deposit, and keeps only its victim's.
type pickyRelay struct {
	simulation.Node
	fromVictim *bool // the frame in hand
}

func (r pickyRelay) Frame(conn host.Conn, frame []byte) {
	if kind, body := protocol.Split(frame); kind == protocol.KindDeposit && !*r.fromVictim {
		deposit := must.Get(protocol.ParseDeposit(body))
		label := ohttp.LabelOf(deposit.Envelopes[0].Body)
		r.Node.Frame(conn, protocol.Deposit{Place: deposit.Place, Pass: deposit.Pass}.Frame())
		frame = protocol.Parcel{Body: label[:]}.Frame(protocol.KindClaim)
	}
	r.Node.Frame(conn, frame)
}

// The others are told that their ballots are withheld. Unless they visit again, the
// sealed log has one ballot of the batch.
func TestLimitALyingRelayReadsAChoiceFromTheSealedLog(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, time.Minute)
	victim, fromVictim := addHonest(s, 40, time.Second, 2*time.Second)[0], false
	s.Tap(func(e world.Event) { fromVictim = e.Address == victim.Number })
	s.WrapNode = func(_ federation.ReplicaID, _ host.Host, node simulation.Node) simulation.Node {
		return pickyRelay{node, &fromVictim}
	}
	s.Run(70 * time.Second)
	if ballots, choice := published(s, 0); ballots != 1 || choice != victim.Choices[0] {
		t.Errorf("the limit is gone: %d ballots", ballots)
	}
}

// Each pause after a false reply is random, but the shortest of many is close to the
// time of a dial. That tells a very slow member from the rest.
func TestLimitALiarSpoilsAReplyOverAndOver(t *testing.T) {
	t.Parallel()
	var shortest [2]time.Duration // by owner
	for owner := range shortest {
		l := newLiar(t, true)
		l.addSlowVictim()
		var spoilt time.Duration
		l.alter = func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
			if d.Topic == protocol.TopicReplies {
				token := must.Get(voter.ParseWallet(l.s.Voters[owner].Wallet)).Tokens[0].Key.Public()
				d.Items[slices.Index(l.bundles[len(l.bundles)-1], token)][0]++
				spoilt = l.s.Now()
			} else if d.Topic == protocol.TopicAsk && spoilt != 0 {
				shortest[owner], spoilt = min(cmp.Or(shortest[owner], time.Hour), l.s.Now()-spoilt), 0
			}
			return true
		}
		l.s.Run(20 * time.Minute)
	}
	if dial := 3 * 1500 * time.Millisecond; shortest[0] < dial || shortest[1] == 0 || shortest[1] > dial {
		t.Errorf("the limit is gone: the very slow owner took at least %v, and the other %v", shortest[0], shortest[1])
	}
}
