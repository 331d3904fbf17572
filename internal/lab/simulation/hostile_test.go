package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// A pest holds a credential, joins whenever it may, and does nothing else.
type pest struct {
	s          *simulation.Simulation
	credential sig.PrivateKey
	pad        *sig.ExchangeKey // for every join, if set
	promise    shuffle.Promise
	term       uint64        // in which it says that it has answered a run
	waited     time.Duration // for how long it says that it has tried
	again      bool          // dials again when it is hung up on
	open       int           // connections
	// frame, if set, answers the office's frames, or returns nil.
	frame func(protocol.Kind, []byte) []byte
}

// newPest takes its credential from the end of the roll, short of the floor who may fill the pool.
func newPest(s *simulation.Simulation, fromEnd int) *pest {
	return pestAt(s, len(s.Federation.Credentials[leaf])-s.Manifest.Mixing.Floor-1-fromEnd)
}

func pestAt(s *simulation.Simulation, place int) *pest {
	return &pest{s: s, credential: s.Federation.Credentials[leaf][place].Key()}
}

func (p *pest) dial() (link *world.Link) {
	link = p.s.Dial(federation.ReplicaID{Office: leaf}, p.join(), world.Client{
		RoundTrip: 2 * time.Millisecond,
		Connected: func() { p.open++ },
		Frame: func(frame []byte) {
			if kind, body := protocol.Split(frame); kind == protocol.KindAgain {
				link.Send(p.join())
			} else if kind == protocol.KindReceipts && !p.again {
				p.open--
				link.Goodbye()
			} else if p.frame != nil {
				if answer := p.frame(kind, body); answer != nil {
					link.Send(answer)
				}
			}
		},
		Closed: func(error) {
			if p.open--; p.again && p.s.Seal(leaf, 0) == nil {
				p.s.After(100*time.Millisecond, func() { p.dial() })
			}
		},
	})
	return link
}

func (p *pest) join() []byte {
	j := protocol.Join{Lanes: p.s.Manifest.Offices[leaf].Lanes(), Unsure: p.term > 0, Term: p.term, Waited: p.waited}
	j.Offer = shuffle.Offer{Pad: sig.NewExchange(sig.Random(p.s.NewRand())).Public, Promise: p.promise}
	if p.pad != nil {
		j.Offer.Pad = *p.pad
	}
	j.Sign(p.s.Manifest, leaf, &p.credential)
	return j.Frame()
}

// newColluder returns a pest who goes through one run, with a token and an envelope of its own making.
func newColluder(s *simulation.Simulation, fromEnd int, token sig.PublicKey, envelope shuffle.Envelope) *pest {
	p, stake := newPest(s, fromEnd), shuffle.NewStake(s.Manifest, shuffle.TagIn(s.Manifest, leaf, 0, token), s.NewRand(), s.Memo)
	stake.Enclose(envelope)
	member := shuffle.NewMember(shuffle.MemberConfig{
		Manifest: s.Manifest, Office: leaf, Credential: p.credential, KeySet: s.Keys(leaf).Hash(), Rand: s.NewRand(),
	}, shuffle.Stakes{stake})
	p.pad, p.promise = new(member.Offer().Pad), member.Offer().Promise
	p.frame = func(kind protocol.Kind, body []byte) []byte {
		if kind != protocol.KindInvitation {
			return nil
		}
		answer, _, err := member.Answer(body, federation.Lane(0))
		if err != nil {
			return nil
		}
		return protocol.Answer{Body: answer}.Frame()
	}
	s.Colluders = append(s.Colluders, p.credential.Public())
	return p
}

// They count toward the floor, and cost only their own vote.
func TestJunkEnvelopesLoseNoOtherBallot(t *testing.T) {
	t.Parallel()
	for _, honest := range []int{1, 14, 15} {
		s := newBusyTown(t, 1, 200, 20*time.Second)
		voters := addHonest(s, honest, time.Second, 2*time.Second)
		for i := range 40 - honest {
			s.After(time.Second, func() {
				newColluder(s, i, sig.Random(s.NewRand()), make(shuffle.Envelope, shuffle.EnvelopeSize(s.Manifest, 0))).dial()
			})
		}
		expectSaved(t, s, voters)
		expectSeal(t, s, 0, honest, 0)
	}
}

// Whoever gets the earlier place with another's pad key would have that voter answer there.
func TestACopiedPadKeyStopsNobody(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newBusyTown(t, seed, 200, 30*time.Second)
		voters, p := addHonest(s, 40, time.Second, 2*time.Second), newPest(s, 0)
		voters[0].Offence = shuffle.WrongVector
		s.Tap(func(e world.Event) { // the rosters of one run are all that a voter learns of others' keys
			if kind, body := protocol.Split(e.Body); e.Kind == world.FrameOut && kind == protocol.KindInvitation && p.pad == nil {
				p.pad = &must.Get(shuffle.ParseRoster(s.Manifest, body, s.Memo)).Pads[0]
				p.dial()
			}
		})
		expectSaved(t, s, voters[1:])
	}
}

func TestRepeatedKeysStopNobody(t *testing.T) {
	t.Parallel()
	for name, pests := range map[string]int{"a credential as a key": 1, "one key for two voters": 2} {
		t.Run(name, func(t *testing.T) {
			s := newBusyTown(t, 1, 200, 30*time.Second)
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

func TestOneCheatCannotStrandTheLastRun(t *testing.T) {
	t.Parallel()
	for _, offence := range []shuffle.Offence{shuffle.WrongVector, shuffle.WrongCommitment, cheat.SpoiltDeposit} {
		t.Run(offence.String(), func(t *testing.T) {
			for seed := range uint64(3) {
				s := newBusyTown(t, seed, 200, 15*time.Second)
				voters := addLastCrowd(s)
				voters[0].Offence = offence
				expectSaved(t, s, voters[1:])
			}
		})
	}
}

func TestAbsentMemberCannotStrandTheRerun(t *testing.T) {
	t.Parallel()
	const closes = 30 * time.Second
	s := newBusyTown(t, 1, 82, closes)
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

// The office has voters wait for a run only if it expects enough others.
func TestOneVoterCannotPassForACrowd(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 1000, 40*time.Second)
	addHonest(s, 36, time.Second, 22*time.Second)
	addHonest(s, 5, 25*time.Second, 30*time.Second)
	p := newPest(s, 0)
	for at := 14 * time.Second; at < 24*time.Second; at += 100 * time.Millisecond {
		s.After(at, func() { s.After(50*time.Millisecond, p.dial().Close) })
	}
	times := timeStages(s, s.Voters...)
	expectSaved(t, s, s.Voters)
	for _, v := range s.Voters {
		times.expectWithin(t, v, voter.Lodging, v.Arrives, 2*time.Second)
	}
}

func TestJoinsDuringABlameDoNotPileUp(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, 40*time.Second)
	voters := addHonest(s, 40, time.Second, 2*time.Second)
	voters[0].Offence = shuffle.WrongVector
	p := &pest{s: s, credential: voters[0].Credential}
	dials := 0
	s.Tap(func(e world.Event) {
		if kind, _ := protocol.Split(e.Body); kind == protocol.KindVoid && e.Kind == world.FrameOut && p.open == 0 {
			dials++
			p.dial()
		}
	})
	expectSaved(t, s, voters[1:])
	if p.open != 0 || dials == 0 {
		t.Errorf("the office still holds %d of the jammer's %d connections", p.open, dials)
	}
}

// A garbler spoils some of what its session sends.
func garbler(s *simulation.Simulation, session simulation.Session) simulation.Session {
	return edited{session, func(e *voter.Effect) {
		if e.Action != voter.Send && e.Action != voter.Dial || s.Chance(0.6) {
			return
		}
		switch at := s.Rand.IntN(len(e.Data)); s.Rand.IntN(3) {
		case 0:
			e.Data = e.Data[:at+1]
		case 1:
			e.Data[at] ^= 1 << s.Rand.IntN(8)
		default:
			e.Data = slices.Concat(e.Data, e.Data[at:])
		}
	}}
}

func TestGarbledFramesHarmOnlyTheirSender(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newBusyTown(t, seed, 400, 40*time.Second)
		voters := addHonest(s, 160, time.Second, 15*time.Second)
		garblers, rest := voters[:30], voters[30:]
		s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
			if slices.Contains(garblers, v) {
				return garbler(s, session)
			}
			return session
		}
		s.After(35*time.Second, func() {
			for _, v := range garblers {
				v.Done = true // one that garbles its frames may never have an answer
			}
		})
		expectSaved(t, s, rest)
	}
}
