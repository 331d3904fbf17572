package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/wire"
)

// A pest holds a credential, answers every hello with a join, and does nothing else.
type pest struct {
	s          *simulation.Simulation
	credential sig.PrivateKey
	pad        *sig.ExchangeKey // for every join, if set
	again      bool             // dials again when it is hung up on
	open       int              // connections
}

// newPest takes its credential from the end of the roll.
func newPest(s *simulation.Simulation, fromEnd int) *pest {
	roll := s.Federation.Credentials[leaf]
	return &pest{s: s, credential: roll[len(roll)-1-fromEnd].Key()}
}

func (p *pest) dial() (link *world.Link) {
	link = p.s.Dial(federation.ReplicaID{Office: leaf}, protocol.Named, world.Client{
		RoundTrip: 2 * time.Millisecond,
		Connected: func() { p.open++ },
		Frame: func(frame []byte) {
			if kind, body := protocol.Split(frame); kind == protocol.KindHello {
				hello, _ := protocol.ParseHello(body)
				link.Send(protocol.Join{Nonce: hello.Nonce, Body: p.join(hello)}.Frame())
			}
		},
		Closed: func(error) {
			if p.open--; p.again {
				p.s.After(100*time.Millisecond, func() { p.dial() })
			}
		},
	})
	return link
}

func (p *pest) join(hello protocol.Hello) []byte {
	fresh := func() sig.ExchangeKey { return sig.NewExchange(sig.Random(p.s.NewRand())).Public }
	j := shuffle.Join{Credential: p.credential.Public(), Pad: fresh(), Mail: fresh(), Term: hello.Term, Nonce: hello.Nonce}
	if p.pad != nil {
		j.Pad = *p.pad
	}
	unsigned := j.Encode()[:len(j.Encode())-len(j.Signature)]
	j.Signature = p.credential.Sign(sig.Hash(p.s.Manifest.Hash, "join", wire.AppendU32(nil, leaf), unsigned))
	return j.Encode()
}

// A roster in which a key stands twice is not valid, so no such join may be queued.
func TestRepeatedKeysStopNobody(t *testing.T) {
	t.Parallel()
	for name, pests := range map[string]int{"a credential as a key": 1, "one key for two voters": 2} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 200, 30*time.Second)
			voters := addHonest(s, 40, 2*time.Second, 4*time.Second)
			pad := sig.NewExchange([32]byte{1: 1}).Public
			if pests == 1 {
				fits := func(v *simulation.Voter) bool { return v.Credential.Public()[31] < 0x7f }
				pad = voters[slices.IndexFunc(voters, fits)].Credential.Public()
			}
			for i := range pests {
				p := newPest(s, i)
				p.pad, p.again = &pad, true
				s.After(time.Second, func() { p.dial() })
			}
			expectSaved(t, s, voters)
		})
	}
}

// addFinalBatch has 40 voters come just before last call.
func addFinalBatch(s *simulation.Simulation) []*simulation.Voter {
	last := s.Manifest.Referenda[0].Closes.Sub(s.Wall()) - townMixing.LastCall
	return addHonest(s, 40, last-3*time.Second, last-time.Second)
}

func TestOneCheatCannotStrandTheFinalBatch(t *testing.T) {
	t.Parallel()
	for _, offence := range []shuffle.Offence{shuffle.WrongVector, shuffle.WrongShare} {
		t.Run(offence.String(), func(t *testing.T) {
			for seed := range uint64(3) {
				s := newTown(t, seed, 200, 15*time.Second)
				voters := addFinalBatch(s)
				voters[0].Offence = offence
				expectSaved(t, s, voters[1:])
			}
		})
	}
}

// The members of a void run are waited for, but not past the last start.
func TestAbsentMemberCannotStrandTheRerun(t *testing.T) {
	t.Parallel()
	const closes = 30 * time.Second
	s := newTown(t, 1, 82, closes)
	voters := addHonest(s, 80, 13*time.Second, 14*time.Second)
	slow := voters[0]
	for _, jammer := range voters[1:4] { // so that one of them shares its batch
		jammer.Offence = shuffle.WrongVector
	}
	slow.RoundTrip, slow.Returns = 1500*time.Millisecond, closes/2
	slow.Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Mixing {
			v.Vanish()
		}
	}
	expectSaved(t, s, voters[4:])
}

// The queue holds voters back for the final batch unless it expects enough others.
func TestOneVoterCannotPassForACrowd(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 1000, 40*time.Second)
	addHonest(s, 36, time.Second, 22*time.Second)
	addHonest(s, 5, 25*time.Second, 30*time.Second)
	p := newPest(s, 0)
	for at := 14 * time.Second; at < 24*time.Second; at += 100 * time.Millisecond {
		s.After(at, func() { s.After(50*time.Millisecond, p.dial().Close) })
	}
	expectSaved(t, s, s.Voters)
}

// Joins wait for the verdict on their voter's last run, but only one for each.
func TestJoinsDuringABlameDoNotPileUp(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, 40*time.Second)
	voters := addHonest(s, 40, time.Second, 2*time.Second)
	voters[0].Offence = shuffle.WrongVector
	p := &pest{s: s, credential: voters[0].Credential}
	s.Tap(func(e world.Event) {
		if kind, _ := protocol.Split(e.Body); kind == protocol.KindOutcome && e.Kind == world.FrameOut && p.open == 0 {
			p.dial()
		}
	})
	expectSaved(t, s, voters[1:])
	if p.open != 0 {
		t.Errorf("the office still holds %d of the jammer's connections", p.open)
	}
}

// A garbler spoils some of what its session sends, on both legs.
type garbler struct {
	simulation.Session
	s *simulation.Simulation
	// spoilt says that it has garbled a deposit, whose envelope the bundle may then lack.
	spoilt bool
}

func (g *garbler) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	session := g.Session
	if g.spoilt {
		session = expectingLies{session}
	}
	effects := session.Frame(now, link, frame)
	for i, e := range effects {
		if e.Action != voter.Send || g.s.Chance(0.6) {
			continue
		}
		g.spoilt = g.spoilt || e.Data[0] == byte(protocol.KindDeposit)
		switch at := g.s.Rand.IntN(len(e.Data)); g.s.Rand.IntN(3) {
		case 0:
			effects[i].Data = e.Data[:at+1]
		case 1:
			e.Data[at] ^= 1 << g.s.Rand.IntN(8)
		default:
			effects[i].Data = slices.Concat(e.Data, e.Data[at:])
		}
	}
	return effects
}

func TestGarbledFramesHarmOnlyTheirSender(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newTown(t, seed, 400, 40*time.Second)
		voters := addHonest(s, 160, time.Second, 15*time.Second)
		garblers, rest := voters[:30], voters[30:]
		s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
			if slices.Contains(garblers, v) {
				return &garbler{Session: session, s: s}
			}
			return session
		}
		s.After(35*time.Second, func() {
			for _, v := range garblers {
				v.Done = true // one that garbles its own ballot may never have an answer
			}
		})
		expectSaved(t, s, rest)
	}
}
