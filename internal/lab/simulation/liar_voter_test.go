package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// In these lies, voters send what no client would.

// castBy returns the token and a new envelope of a colluder's ballot.
func castBy(s *simulation.Simulation, secret elgamal.Secret, choice int) (sig.PublicKey, shuffle.Envelope) {
	ballot := record.Encrypt(s.Keys(leaf).Key(0), shuffle.RunID{}, 0, secret, choice)
	s.Tap(func(e world.Event) {
		if sent(protocol.TopicMix)(e) {
			ballot.Run = dispatchIn(e.Message, e.Body).Run
			s.Expect(ballot, choice)
		}
	})
	return ballot.Token, ballot.Envelope(s.Manifest, leaf, sig.NewSealer(s.NewRand(), s.Manifest.Offices[leaf].Gateway))
}

// Two colluders use one token, each with its own choice. A third repeats an envelope, and a fourth sends junk.
func TestAColludersSecondEnvelopeVoidsNoRun(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	counts := countStages(addLastCrowd(s))
	s.Run(townLastCall - time.Second)
	token, yes := castBy(s, elgamal.Secret{1}, 0)
	_, no := castBy(s, elgamal.Secret{1}, 1)
	for i, envelope := range []shuffle.Envelope{yes, no, yes, make(shuffle.Envelope, len(yes))} {
		newColluder(s, i, token, envelope).dial()
	}
	if s.Run(time.Minute); counts.most(voter.Invited) > 1 {
		t.Fatal(lieWorks, "and the batch was run again")
	}
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 0, len(s.Voters)+1, 0)
}

func TestATokenInTwoBatchesCountsOnce(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 1000, townCloses)
	addHonest(s, 99, 1100*time.Millisecond, 1200*time.Millisecond)
	s.AddFillers(leaf, 500, townMixing.Batch, townLastCall-4*time.Second, townLastCall-3*time.Second) // who show the leader a second crowd
	addLastCrowd(s)
	for i, at := range []time.Duration{1200 * time.Millisecond, townLastCall - time.Second} {
		s.Run(at - s.Now())
		token, envelope := castBy(s, elgamal.Secret{1}, i)
		newColluder(s, i, token, envelope).dial()
	}
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 0, len(s.Voters)+1, 0)
	if tokens := s.Seal(leaf, 0).Tokens; tokens != uint64(len(s.Voters)+len(s.Fillers)+2) {
		t.Errorf("%d tokens were issued, so a colluder was in no batch", tokens)
	}
}

// A leader stops using a relay whose jam names nobody. A voter who could cause one would retire them all.
func TestNoVoterJamsUnnamed(t *testing.T) {
	t.Parallel()
	p, one := append([]byte{0, 0x7f}, bytes.Repeat([]byte{0xff}, entrySize-2)...), append(make([]byte, entrySize-1), 1)
	const checksum, powers = 3, 27
	for name, c := range map[string]struct {
		lane, entry int
		add         []byte
	}{
		"a power plus p":                  {0, powers + 1, p},
		"a checksum plus p":               {0, checksum, p},
		"another random entry":            {0, 0, one},
		"a power in a lane not joined":    {1, powers, one},
		"a checksum in a lane not joined": {1, checksum, one},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := busyTownWith(t, 1, 200, hours{0, townCloses}, hours{0, townCloses})
			voters := addLastCrowd(s)
			jammer := voters[0]
			delete(jammer.Choices, 1)
			s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
				return edited{session, func(e *voter.Effect) {
					if kind, body := protocol.Split(e.Data); v == jammer && e.Action == voter.Send && kind == protocol.KindAnswer {
						frame := must.Get(protocol.ParseAnswer(body))
						a := must.Get(shuffle.ParseAnswer(frame.Body))
						addEntries(a.Vector[c.lane*shuffle.VectorSize(s.Manifest, 1)+c.entry*entrySize:], c.add)
						frame.Body = a.Sign(s.Manifest, leaf, &v.Credential)
						e.Data = frame.Frame()
					}
				}}
			}
			if s.Run(time.Minute); slices.ContainsFunc(voters[1:], func(v *simulation.Voter) bool { return !hasVoted(v) }) {
				t.Fatal(lieWorks, "and the others have no receipt")
			}
			expectRefusal(t, jammer, 0, protocol.Blamed)
			jammer.Offence = shuffle.WrongVector // so that the recount takes it for a cheat
			expectSaved(t, s, voters[1:])
		})
	}
}

// With one member more than the largest batch, any sum would decode.
func TestNoVoterAnswersARosterOverTheLargest(t *testing.T) {
	t.Parallel()
	answers := func(over int) int {
		s := newTown(t, 1, 200, townCloses)
		l := lyingDoor(s)
		answers := l.inviteAlone(s.Manifest.Mixing.Largest+over, func() uint64 { return l.Replica().Term })
		useDoor(s, l.id.Replica)
		addHonest(s, 3, 3*time.Second, 4*time.Second)
		s.Run(6 * time.Second)
		return *answers
	}
	if answers(0) == 0 {
		t.Fatal("nobody answers a roster of the largest size")
	}
	if answers(1) > 0 {
		t.Fatal(lieWorks)
	}
}

// A pad key need not be on the curve. If the relay and its owner's neighbours agreed on
// different pads with it, they would be blamed.
func TestAPadKeyOffTheCurveJamsNoRun(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	counts := countStages(addLastCrowd(s))
	for i := range 8 { // about half of all numbers are on the twist, and most of the rest outside the subgroup
		p := newPest(s, i)
		p.pad = &sig.ExchangeKey{byte(2 + i)}
		s.After(townLastCall-time.Second, func() { p.dial() })
	}
	s.Memo = nil // so that each voter makes its own agreements
	if expectSaved(t, s, s.Voters); counts.most(voter.Invited) != 1 {
		t.Errorf("a voter was in %d runs", counts.most(voter.Invited))
	}
}
