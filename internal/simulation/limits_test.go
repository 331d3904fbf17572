package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/host"
	"referendum/internal/must"
	"referendum/internal/ohttp"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

// These tests show limits that docs/privacy.md states. Each fails once its limit is gone.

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
