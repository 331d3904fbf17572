package unlinkability

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// Each control is a relay or a voter with one defence off. They wrap the real
// ones, which have no switch for any of this.

const (
	controlVoters = 300
	// noFloor is so low that an office saves a deposited ballot which comes alone.
	noFloor = 2
	// topicShares is what a relay would use if it passed shares on.
	topicShares protocol.Topic = 200
)

// A chattyRelay passes some things to the office the moment that it has them.
type chattyRelay struct {
	simulation.Node
	host       host.Host
	manifest   *federation.Manifest
	pass       passer
	runs       map[host.Conn]shuffle.RunID
	recoveries map[shuffle.RunID]*shuffle.Recovery
}

// A passer returns what to tell the office of a voter's frame. The recovery may be nil.
type passer func(kind protocol.Kind, body []byte, recovery *shuffle.Recovery) (protocol.Topic, [][]byte)

func (r *chattyRelay) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if d, err := protocol.ParseDispatch(body); err == nil && kind == host.KindToRelay && d.Topic == protocol.TopicStatus {
		r.recoveries[d.Run] = must.Get(shuffle.NewRecovery(r.manifest, office, d.Items[0]))
	}
	r.Node.Peer(from, kind, body)
}

func (r *chattyRelay) Frame(conn host.Conn, frame []byte) {
	kind, body := protocol.Split(frame)
	if kind == protocol.KindWatch {
		r.runs[conn] = must.Get(protocol.ParseWatch(body)).Run
	}
	run := r.runs[conn]
	if topic, items := r.pass(kind, body, r.recoveries[run]); len(items) > 0 {
		d := protocol.Dispatch{Topic: topic, Run: run, Bundle: uint64(conn), Items: items}
		r.host.Send(federation.ReplicaID{Office: office}, host.KindToOffice, d.Encode())
	}
	r.Node.Frame(conn, frame)
}

func withChattyRelays(s setting, pass passer) *vote {
	s.calm, s.wrapRelay = true, func(v *vote, h host.Host, node simulation.Node) simulation.Node {
		return &chattyRelay{node, h, v.Manifest, pass, map[host.Conn]shuffle.RunID{}, map[shuffle.RunID]*shuffle.Recovery{}}
	}
	return hold(s)
}

// A caster is a voter who sends its envelope itself, once it knows that the run is
// issued, wherever the real one would claim the reply.
type caster struct {
	deposits bool // as the real one does; otherwise its deposit is empty

	envelope []byte // as a frame
	issued   bool
	owes     bool // it is to send the envelope once the run is issued
	link     voter.Link
}

func (c *caster) filter(effects []voter.Effect) (out []voter.Effect) {
	claimed := false
	for _, e := range effects {
		switch sentKind(e) {
		case protocol.KindWatch:
			c.link = e.Link
		case protocol.KindDeposit:
			d := must.Get(protocol.ParseDeposit(e.Data[1:]))
			if c.envelope, c.issued = d.Envelopes[0].Frame(protocol.KindEnvelope), false; !c.deposits {
				e.Data = protocol.Deposit{Place: d.Place, Pass: d.Pass}.Frame()
			}
		case protocol.KindClaim:
			claimed = true
			continue
		}
		out = append(out, e)
		c.issued = c.issued || reports(e, voter.Issued)
		claimed = claimed || reports(e, voter.Issued) && !c.deposits
	}
	if c.owes = c.owes || claimed; c.owes && c.issued {
		c.owes, out = false, append(out, voter.Effect{Action: voter.Send, Link: c.link, Data: c.envelope})
	}
	return out
}

func reports(e voter.Effect, stage voter.Stage) bool {
	return e.Action == voter.Report && e.Progress.Stage == stage
}

func casters(deposits bool) wrapper {
	all := map[int]*caster{}
	return func(_ *vote, who *simulation.Voter, s simulation.Session) simulation.Session {
		if all[who.Number] == nil {
			all[who.Number] = &caster{deposits: deposits}
		}
		return filtered{s, all[who.Number].filter}
	}
}

// castAfterOutcome has voters deposit nothing, and cast when they hear the outcome.
func castAfterOutcome() wrapper { return casters(false) }

// castAgain has a voter who missed its reply send its envelope again.
func castAgain() wrapper { return casters(true) }

// keepListening has a voter hold a connection to its office for as long as its
// visit lasts, as it would if the office did not hang up after the vector.
func keepListening(_ *vote, _ *simulation.Voter, s simulation.Session) simulation.Session {
	dial := []voter.Effect{{Action: voter.Dial, Link: math.MaxInt16, Leg: protocol.Relayed, To: federation.ReplicaID{Office: office}}}
	return filtered{s, func(effects []voter.Effect) []voter.Effect {
		if slices.ContainsFunc(effects, func(e voter.Effect) bool { return reports(e, voter.Joined) }) {
			effects, dial = append(effects, dial...), nil
		}
		return effects
	}}
}

// withListeners has voters keep listening, and cast again when they come back.
var withListeners = sync.OnceValue(func() *vote {
	again := castAgain()
	return hold(setting{voters: controlVoters, calm: true, wrapVoter: func(v *vote, who *simulation.Voter, s simulation.Session) simulation.Session {
		return again(v, who, keepListening(v, who, s))
	}})
})

// withoutDeposits has voters cast after the outcome, and relays forward each envelope as it comes.
func withoutDeposits() *vote {
	return withChattyRelays(setting{voters: controlVoters, wrapVoter: castAfterOutcome(), floor: noFloor}, func(kind protocol.Kind, body []byte, _ *shuffle.Recovery) (protocol.Topic, [][]byte) {
		if kind != protocol.KindEnvelope {
			return 0, nil
		}
		return protocol.TopicBundle, [][]byte{must.Get(protocol.ParseParcel(body)).Body}
	})
}

// withSharesPassedOn has relays show the office who returned shares. Like the
// next control, it needs late voters who cast again, or there is no ballot to link.
func withSharesPassedOn() *vote {
	return withChattyRelays(setting{voters: 2 * controlVoters, wrapVoter: castAgain()}, func(kind protocol.Kind, body []byte, _ *shuffle.Recovery) (protocol.Topic, [][]byte) {
		if kind != protocol.KindShares {
			return 0, nil
		}
		return topicShares, [][]byte{body}
	})
}

// withKeysAtOnce has relays send each key on its twelfth share.
var withKeysAtOnce = sync.OnceValue(func() *vote {
	return withChattyRelays(setting{voters: 5 * controlVoters, wrapVoter: castAgain()}, func(kind protocol.Kind, body []byte, recovery *shuffle.Recovery) (protocol.Topic, [][]byte) {
		if kind != protocol.KindShares {
			return 0, nil
		}
		return protocol.TopicKeys, must.Get(recovery.AddShares(body))
	})
})

// withErrand has each voter, who is otherwise the given client, do something more
// at a stage. The errand is given the voter's envelope, as a frame.
func withErrand(client wrapper, stage voter.Stage, errand func(v *vote, who *simulation.Voter, run shuffle.RunID, envelope []byte)) *vote {
	envelopes := map[int][]byte{}
	return hold(setting{voters: controlVoters, calm: true, wrapVoter: func(v *vote, who *simulation.Voter, s simulation.Session) simulation.Session {
		s = filtered{s, func(effects []voter.Effect) []voter.Effect {
			for _, e := range effects {
				if sentKind(e) == protocol.KindDeposit {
					envelopes[who.Number] = must.Get(protocol.ParseDeposit(e.Data[1:])).Envelopes[0].Frame(protocol.KindEnvelope)
				} else if reports(e, stage) {
					errand(v, who, e.Progress.Run, envelopes[who.Number])
				}
			}
			return effects
		}}
		if client != nil {
			s = client(v, who, s)
		}
		return s
	}})
}

// call connects from a voter's address to a replica, and sends it some frames.
func (v *vote) call(who *simulation.Voter, to federation.ReplicaID, leg protocol.Leg, frames ...[]byte) {
	var link *world.Link
	link = v.Dial(to, leg, world.Client{
		Address: who.Number, RoundTrip: fastest, Frame: func([]byte) {}, Closed: func(error) {},
		Connected: func() {
			for _, frame := range frames {
				link.Send(frame)
			}
			link.Close()
		},
	})
}

// withoutRelay has voters also hand their envelopes to the office themselves.
func withoutRelay() *vote {
	return withErrand(nil, voter.Issued, func(v *vote, who *simulation.Voter, _ shuffle.RunID, envelope []byte) {
		v.call(who, federation.ReplicaID{Office: office}, protocol.Relayed, envelope)
	})
}

// withNearestRelay has voters also cast at a relay that they choose by where they
// live, which shows in their round trip.
func withNearestRelay() *vote {
	return withErrand(nil, voter.Issued, func(v *vote, who *simulation.Voter, run shuffle.RunID, envelope []byte) {
		relays := v.Manifest.RelayOrder(office, run)
		nearest := relays[int(math.Log10(float64(who.RoundTrip)/float64(fastest))*float64(len(relays)))]
		v.call(who, nearest, protocol.Relayed, protocol.Watch{Office: office, Run: run}.Frame(), envelope)
	})
}

// withReturnByName has a voter who comes back call at the office, and cast again.
func withReturnByName() *vote {
	return withErrand(castAgain(), voter.Resumed, func(v *vote, who *simulation.Voter, _ shuffle.RunID, _ []byte) {
		v.call(who, federation.ReplicaID{Office: office}, protocol.Named)
	})
}

// A rigged session draws its tokens and salts from a source of the test's choosing.
type rigged struct {
	simulation.Session
	source io.Reader
	usual  io.Reader
	rig    func() io.Reader
}

func (r *rigged) Read(b []byte) (int, error) { return r.source.Read(b) }

func (r *rigged) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if r.source = r.usual; frame[0] == byte(protocol.KindInvitation) {
		r.source = r.rig()
	}
	return r.Session.Frame(now, link, frame)
}

func withRandomness(version int, rig func(who *simulation.Voter, usual io.Reader) io.Reader) *vote {
	return hold(setting{voters: controlVoters, version: version, wrapVoter: func(v *vote, who *simulation.Voter, _ simulation.Session) simulation.Session {
		r := &rigged{usual: v.NewRand()}
		r.source, r.rig = r.usual, func() io.Reader { return rig(who, r.usual) }
		config := voter.Config{Manifest: v.Manifest, Office: office, Key: who.Credential, Choices: who.Choices, Rand: r}
		r.Session = must.Get(voter.NewSession(config, who.Wallet))
		return r
	}})
}

// withTokensReused has each voter bring the same token to every run. Only the first
// manifest lets it, since later tokens depend on their run.
func withTokensReused() *vote {
	return withRandomness(federation.FirstVersion, func(who *simulation.Voter, _ io.Reader) io.Reader { return rand.NewChaCha8(who.Credential.Seed()) })
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) { clear(b); return len(b), nil }

// withoutSalt has every salt be zero. A voter draws its token, and then its salt.
func withoutSalt() *vote {
	return withRandomness(federation.Version, func(_ *simulation.Voter, usual io.Reader) io.Reader {
		return io.MultiReader(io.LimitReader(usual, 32), io.LimitReader(zeros{}, 32), usual)
	})
}
