package unlinkability

import (
	"io"
	"math"
	"math/rand/v2"
	"time"

	"referendum/federation"
	"referendum/internal/host"
	"referendum/internal/must"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// Each control is a relay or a voter with one defence off. They wrap the real
// ones, which have no switch for any of this.

const (
	controlVoters = 300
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

func withChattyRelays(voters int, pass passer) *vote {
	return hold(setting{voters: voters, calm: true, wrapRelay: func(v *vote, h host.Host, node simulation.Node) simulation.Node {
		return &chattyRelay{node, h, v.Manifest, pass, map[host.Conn]shuffle.RunID{}, map[shuffle.RunID]*shuffle.Recovery{}}
	}})
}

// withoutHold has relays forward each envelope as it comes.
func withoutHold() *vote {
	return withChattyRelays(controlVoters, func(kind protocol.Kind, body []byte, _ *shuffle.Recovery) (protocol.Topic, [][]byte) {
		if kind != protocol.KindEnvelope {
			return 0, nil
		}
		return protocol.TopicBundle, [][]byte{must.Get(protocol.ParseParcel(body)).Body}
	})
}

// withSharesPassedOn has relays show the office who returned shares.
func withSharesPassedOn() *vote {
	return withChattyRelays(2*controlVoters, func(kind protocol.Kind, body []byte, _ *shuffle.Recovery) (protocol.Topic, [][]byte) {
		if kind != protocol.KindShares {
			return 0, nil
		}
		return topicShares, [][]byte{body}
	})
}

// withKeysAtOnce has relays send each key on its twelfth share.
func withKeysAtOnce() *vote {
	return withChattyRelays(5*controlVoters, func(kind protocol.Kind, body []byte, recovery *shuffle.Recovery) (protocol.Topic, [][]byte) {
		if kind != protocol.KindShares {
			return 0, nil
		}
		return protocol.TopicKeys, must.Get(recovery.AddShares(body))
	})
}

// withEffects has each voter's effects changed or added to by alter.
func withEffects(alter func(v *vote, who *simulation.Voter, e *voter.Effect)) *vote {
	return hold(setting{voters: controlVoters, calm: true, wrapVoter: func(v *vote, who *simulation.Voter, s simulation.Session) simulation.Session {
		return filtered{s, func(effects []voter.Effect) []voter.Effect {
			for i := range effects {
				alter(v, who, &effects[i])
			}
			return effects
		}}
	}})
}

// tellOffice connects from a voter's address to its own office, and sends a frame if there is one.
func (v *vote) tellOffice(who *simulation.Voter, leg protocol.Leg, frame []byte) {
	var link *world.Link
	link = v.Dial(federation.ReplicaID{Office: office}, leg, world.Client{
		Address: who.Number, RoundTrip: fastest, Frame: func([]byte) {}, Closed: func(error) {},
		Connected: func() {
			if frame != nil {
				link.Send(frame)
			}
			link.Close()
		},
	})
}

// withoutRelay has voters hand their envelopes to the office themselves.
func withoutRelay() *vote {
	return withEffects(func(v *vote, who *simulation.Voter, e *voter.Effect) {
		if sentKind(*e) == protocol.KindEnvelope {
			v.tellOffice(who, protocol.Relayed, e.Data)
		}
	})
}

// withNearestRelay has voters choose a relay by where they live, which shows in their round trip.
func withNearestRelay() *vote {
	runs := map[int]shuffle.RunID{}
	return withEffects(func(v *vote, who *simulation.Voter, e *voter.Effect) {
		if e.Action == voter.Report {
			runs[who.Number] = e.Progress.Run
		}
		makePlain(e) // or each relay would miss the rest of the batch, and pass its own on
		if e.Action == voter.Dial && e.Leg == protocol.Relayed {
			relays := v.Manifest.RelayOrder(office, runs[who.Number])
			e.To = relays[int(math.Log10(float64(who.RoundTrip)/float64(fastest))*float64(len(relays)))]
		}
	})
}

// withReturnByName has a voter who comes back call at the office first.
func withReturnByName() *vote {
	return withEffects(func(v *vote, who *simulation.Voter, e *voter.Effect) {
		if e.Action == voter.Report && e.Progress.Stage == voter.Resumed {
			v.tellOffice(who, protocol.Named, nil)
		}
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

func withRandomness(rig func(who *simulation.Voter, usual io.Reader) io.Reader) *vote {
	return hold(setting{voters: controlVoters, wrapVoter: func(v *vote, who *simulation.Voter, _ simulation.Session) simulation.Session {
		r := &rigged{usual: v.NewRand()}
		r.source, r.rig = r.usual, func() io.Reader { return rig(who, r.usual) }
		config := voter.Config{Manifest: v.Manifest, Office: office, Key: who.Credential, Choices: who.Choices, Rand: r}
		r.Session = must.Get(voter.NewSession(config, who.Wallet))
		return r
	}})
}

// withTokensReused has each voter bring the same token to every run.
func withTokensReused() *vote {
	return withRandomness(func(who *simulation.Voter, _ io.Reader) io.Reader { return rand.NewChaCha8(who.Credential.Seed()) })
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) { clear(b); return len(b), nil }

// withoutSalt has every salt be zero. A voter draws its token, and then its salt.
func withoutSalt() *vote {
	return withRandomness(func(_ *simulation.Voter, usual io.Reader) io.Reader {
		return io.MultiReader(io.LimitReader(usual, 32), io.LimitReader(zeros{}, 32), usual)
	})
}
