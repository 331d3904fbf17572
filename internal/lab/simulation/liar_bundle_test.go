package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/relay"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// These lies try for a bundle that holds one ballot.

// skipHeld has voters send their vectors without the relay's word.
func skipHeld(l *liar) {
	l.client = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return meddler{Session: session, connected: func(now time.Duration, link voter.Link) []voter.Effect {
			return session.Frame(now, link, protocol.Frame(protocol.KindHeld, nil))
		}}
	}
}

// The liar wants a bundle that holds only the first place's ballot.
func TestLeaderCannotThinABundleWithWrongPasses(t *testing.T) {
	despite(t, skipHeld, func(l *liar) bool {
		addHonest(l.s, 40, time.Second, 2*time.Second)
		l.alter = func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
			if l.about(d, protocol.TopicBegin) {
				for _, pass := range d.Items[1:] {
					pass[0]++
				}
			}
			return true
		}
		l.s.Run(60 * time.Second)
		return l.sawFew()
	})
}

// visitAgain has a voter who is told that its ballot is withheld come back. The real
// client then sends that ballot alone, so no lie of the office may bring that word about.
func (l *liar) visitAgain() {
	l.client = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return meddler{Session: session, frame: func(_ voter.Link, frame []byte) []voter.Effect {
			if frame[0] == byte(protocol.KindWithheld) {
				l.s.After(time.Second, func() { l.s.AddVoter(v.Plan).Wallet = v.Wallet })
			}
			return nil
		}}
	}
}

// A hastyRelay tells those who claim a reply that it is withheld, once a spare has not brought it.
type hastyRelay struct {
	simulation.Node
	host   host.Host
	claims []host.Conn
}

func withholdAtABadSpare(l *liar) {
	l.relay = func(_ federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return &hastyRelay{Node: node, host: h}
	}
}

func (r *hastyRelay) Frame(conn host.Conn, frame []byte) {
	if frame[0] == byte(protocol.KindClaim) {
		r.claims = append(r.claims, conn)
	}
	r.Node.Frame(conn, frame)
}

func (r *hastyRelay) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if d, err := protocol.ParseDispatch(body); err == nil && kind == host.KindToRelay && d.Topic == protocol.TopicSpare {
		for _, conn := range r.claims {
			r.host.After(time.Second, func() { r.host.Reply(conn, protocol.Frame(protocol.KindWithheld, nil)) })
		}
		r.claims = nil
	}
	r.Node.Peer(from, kind, body)
}

func TestLeaderCannotGetABallotAloneWithABadSpare(t *testing.T) {
	for name, lie := range map[string]func(*liar){
		"false":   func(l *liar) { l.skipSpare([]byte("junk")) },
		"missing": func(l *liar) { l.skipSpare(nil) },
		"for other members": func(l *liar) {
			var request protocol.Dispatch
			l.alter = func(relay federation.ReplicaID, d *protocol.Dispatch) bool {
				switch {
				case l.about(d, protocol.TopicPack):
					_, fewer, err := shuffle.StatusMembers(l.statusWithout(l.s.Voters[0].Credential.Public()))
					request, d.Items = *d, [][]byte{must.Get(fewer, err).Append(nil)}
				case l.about(d, protocol.TopicPacked):
					l.forgeSpare(relay, request, nil)
					return false
				case l.about(d, protocol.TopicSpare):
					d.Items = l.relayed[protocol.TopicPacked][:1]
				}
				return true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			despite(t, withholdAtABadSpare, func(l *liar) bool {
				l.visitAgain()
				l.addVictim(false)
				lie(l)
				l.s.Run(80 * time.Second)
				return l.sawFew()
			})
		})
	}
}

// The followers void the run. The liar goes on saying that its members are served,
// so they vote once it has gone.
func TestALeadersFalseSpareSpendsNoEntitlement(t *testing.T) {
	t.Parallel()
	for _, spare := range [][]byte{nil, []byte("junk")} {
		l := newLiar(t, federation.Version, true)
		voters := addHonest(l.s, 40, time.Second, 2*time.Second)
		l.skipSpare(spare)
		l.s.After(20*time.Second, l.s.Offices[leaf][0].Kill)
		for _, v := range voters {
			again := v.Plan
			again.Arrives += 30 * time.Second
			l.s.AddVoter(again)
		}
		l.s.Run(2 * time.Minute)
		_, err := simulation.NodeOn(l.s.Offices[leaf][1]).Transcript(l.roster.Run)
		if seal := l.s.Seal(leaf, 0); err == nil || seal.Ballots() != 40 || seal.Tokens != 40 {
			t.Errorf("%d ballots of %d tokens, and the first run's transcript: %v", seal.Ballots(), seal.Tokens, err)
		}
	}
}

// beginAnywhere has each relay take itself for the first of every run.
func beginAnywhere(l *liar) {
	l.relay = func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		alone := *l.s.Manifest
		alone.Offices = slices.Clone(alone.Offices)
		alone.Offices[leaf].Relays = []federation.ReplicaID{id}
		return standIn{node, relay.New(h, &alone, id, &l.s.Federation.Secrets[id.Office][id.Replica].Key)}
	}
}

// The liar has the second relay begin the run and pack its empty lockers. A false hello
// cannot drive a member there, since the named leg is closed. So the victim goes by itself.
func TestLeaderCannotGetABallotAloneWithAFalseHello(t *testing.T) {
	despite(t, beginAnywhere, func(l *liar) bool {
		l.visitAgain()
		victim := addHonest(l.s, 40, time.Second, 2*time.Second)[0]
		var began time.Duration
		l.alter = func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
			if !l.about(d, protocol.TopicPack) {
				return true
			}
			if began == 0 {
				began = l.s.Now()
				begin := protocol.Dispatch{Topic: protocol.TopicBegin, Run: d.Run, Items: [][]byte{make([]byte, len(protocol.Pass{}))}}
				l.send(l.relays()[1], host.KindToRelay, begin.Encode())
				l.send(l.relays()[1], host.KindToRelay, d.Encode())
				place := slices.IndexFunc(l.roster.Joins, func(join shuffle.Join) bool { return join.Credential == victim.Credential.Public() })
				hello := door.Note{Kind: door.Restart, Nonce: l.roster.Joins[place].Nonce}
				l.send(federation.ReplicaID{Office: leaf, Replica: 1}, host.KindDoor, door.EncodeNotes(l.roster.Term, []door.Note{hello}))
				l.cutOff(victim, began+time.Second, time.Minute)
			}
			return l.s.Now() > began+2*time.Second
		}
		moved := false
		victim.Watch = func(_ *simulation.Voter, p voter.Progress) {
			moved = moved || p.Stage == voter.Watching && p.Replica == l.relays()[1]
			if began != 0 && (p.Stage == voter.Joined || p.Stage == voter.Retrying && l.s.Now() < began+time.Second) {
				t.Error("the victim heeded the hello")
			}
		}
		if l.s.Run(60 * time.Second); !moved {
			t.Error("the victim never came to the second relay")
		}
		return l.sawFew()
	})
}
