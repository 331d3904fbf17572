package simulation_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/pledge"
	"referendum/internal/node/relay"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/wire"
)

// A liar is replica 0, which leads. It runs the real code, and the test adds to
// and alters what that sends. It uses only its own key and what it is sent.
type liar struct {
	simulation.Node
	s      *simulation.Simulation
	host   host.Host
	signer *federation.Signer

	// censor, if set, reports whether to keep back a message of the real code.
	censor func(world.Event) bool
	// alter, if set, may change what the real code tells a relay, or is told by one.
	// It reports whether the dispatch is to go on.
	alter func(relay federation.ReplicaID, d *protocol.Dispatch) bool
	// client, if set, is put in front of each voter's visit.
	client func(*simulation.Voter, simulation.Session) simulation.Session
	// relay, if set, is put in front of each of the office's relays.
	relay func(federation.ReplicaID, host.Host, simulation.Node) simulation.Node
	// patient has it overlook broken links and silent relays, and wait seconds for each answer.
	patient bool

	roster  *shuffle.Roster // of the first run
	last    *shuffle.Roster
	frames  [][]byte // its commits and vectors
	relayed map[protocol.Topic][][]byte
	cosigns [][]byte
	lying   bool
	bundles [][]sig.PublicKey // the first run's tokens, as they reached any replica
}

// versions are those of the manifest. Controls run under the first, since the
// second stops some lies earlier, at their false spare.
var versions = []int{federation.FirstVersion, federation.Version}

func newLiar(t *testing.T, version int, pledges bool) *liar { return liarUnder(t, version, 1, pledges) }

func seededLiar(t *testing.T, seed uint64, pledges bool) *liar {
	return liarUnder(t, federation.Version, seed, pledges)
}

func liarUnder(t *testing.T, version int, seed uint64, pledges bool) *liar {
	l := &liar{s: townUnder(t, version, seed, 200, 90*time.Second), relayed: map[protocol.Topic][][]byte{}}
	l.takeOver(pledges)
	l.s.Tap(l.readBundle)
	return l
}

// despite plays a lie that must fail with pledges or without. It must succeed if the
// voters or the relays are also careless in the given way.
func despite(t *testing.T, careless func(*liar), lie func(*liar) (linked bool)) {
	t.Parallel()
	neverLinks(t, lie, false, true)
	l := newLiar(t, federation.FirstVersion, false)
	if careless(l); !lie(l) {
		t.Error("the lie fails even in the control")
	}
}

// neverLinks plays a lie under each version of the manifest, with pledges as given.
func neverLinks(t *testing.T, lie func(*liar) (linked bool), pledges ...bool) {
	t.Helper()
	for _, version := range versions {
		for _, pledged := range pledges {
			if lie(newLiar(t, version, pledged)) {
				t.Errorf("linked under version %d; with pledges: %v", version, pledged)
			}
		}
	}
}

var liarID = federation.ReplicaID{Office: leaf}

func (l *liar) takeOver(pledges bool) {
	s := l.s
	l.signer = s.Federation.Signer(leaf, 0)
	s.WrapNode = func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		if id.Office != leaf && l.relay != nil {
			return l.relay(id, h, node)
		}
		if id != liarID {
			return node
		}
		l.Node, l.host = node, h
		return l
	}
	// Voters visit replica 1, so that the leader's part of a run is all in messages.
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if l.client != nil {
			session = l.client(v, session)
		}
		return sideDoor{session, 1}
	}
	s.Drop = func(e world.Event) bool {
		if e.Machine == liarID && e.Message == host.KindDoor {
			_, notes, _ := door.ParseNotes(e.Body)
			if i := slices.IndexFunc(notes, func(n door.Note) bool { return n.Kind == door.Invite }); i >= 0 {
				l.last = must.Get(shuffle.ParseRoster(s.Manifest, notes[i].Body))
				l.roster = cmp.Or(l.roster, l.last)
			}
		}
		if e.Machine == liarID && e.Message == host.KindPresence && l.patient {
			const pong = 2
			l.host.After(0, func() { l.Node.Peer(e.Peer, e.Message, []byte{pong}) })
		}
		if !pledges && e.Message == host.KindPledge {
			return true
		}
		return e.Machine == liarID && !l.lying && (l.censor != nil && l.censor(e) || l.rewrites(e))
	}
}

// rewrites reports whether it has dealt with a message of the real code to a relay.
func (l *liar) rewrites(e world.Event) bool {
	if e.Message != host.KindToRelay || l.alter == nil {
		return false
	}
	if d := must.Get(protocol.ParseDispatch(bytes.Clone(e.Body))); l.alter(e.Peer, &d) {
		l.send(e.Peer, e.Message, d.Encode())
	}
	return true
}

func (l *liar) LinkDown(peer federation.ReplicaID) {
	if !l.patient {
		l.Node.LinkDown(peer)
	}
}

// readBundle stands for the other replicas, which are curious and share what they see.
func (l *liar) readBundle(e world.Event) {
	if e.Kind != world.Received || e.Message != host.KindToOffice {
		return
	}
	d := must.Get(protocol.ParseDispatch(e.Body))
	if d.Topic != protocol.TopicBundle || d.Run != l.roster.Run {
		return
	}
	gateway := must.Get(ohttp.NewGateway(l.s.Federation.Secrets[leaf][0].Gateway))
	var tokens []sig.PublicKey
	for _, envelope := range d.Items {
		request, _, err := gateway.Open(envelope)
		tokens = append(tokens, must.Get(record.ParseCast(must.Get(request, err).Body)).Token)
	}
	l.bundles = append(l.bundles, tokens)
}

// sawFew reports whether some tokens of the first run came without a crowd.
func (l *liar) sawFew() bool {
	return slices.ContainsFunc(l.bundles, func(tokens []sig.PublicKey) bool { return len(tokens) < l.s.Manifest.Mixing.Floor })
}

func (l *liar) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	switch kind {
	case host.KindPledge:
		return // it pledges nothing, and above all refuses nothing
	case host.KindCosign:
		l.cosigns = append(l.cosigns, body)
	case host.KindToOffice:
		d := must.Get(protocol.ParseDispatch(body))
		l.relayed[d.Topic] = append(l.relayed[d.Topic], d.Items...)
		if l.alter != nil && !l.alter(from, &d) {
			return
		}
		body = d.Encode()
	case host.KindDoor:
		if from.Replica == 2 {
			return // that door has no voters, and would say that the liar's have left
		}
		term, notes, _ := door.ParseNotes(body)
		for i, note := range notes {
			if note.Kind == door.Answered {
				l.frames = append(l.frames, note.Body)
			} else if note.Kind == door.Joined && l.patient {
				arrival := must.Get(door.ParseArrival(note.Body))
				arrival.Work = 3 * time.Second
				notes[i].Body = arrival.Encode()
			}
		}
		body = door.EncodeNotes(term, notes)
	}
	l.Node.Peer(from, kind, body)
}

func (l *liar) send(to federation.ReplicaID, kind host.Kind, body []byte) {
	l.lying = true
	l.host.Send(to, kind, body)
	l.lying = false
}

func (l *liar) relays() []federation.ReplicaID { return l.s.Manifest.RelayOrder(leaf, l.roster.Run) }

// about reports whether a dispatch is of the first run, and on that topic.
func (l *liar) about(d *protocol.Dispatch, topic protocol.Topic) bool {
	return d.Topic == topic && (l.roster == nil || d.Run == l.roster.Run)
}

func packed(spare []byte) [][]byte { return [][]byte{spare, wire.AppendDuration(nil, time.Hour)} }

// skipSpare has the first run issued with a made-up spare, so that its relay is bound by none.
func (l *liar) skipSpare(spare []byte) {
	l.alter = func(relay federation.ReplicaID, d *protocol.Dispatch) bool {
		if l.about(d, protocol.TopicPack) {
			l.host.After(0, func() { l.forgeSpare(relay, *d, spare) })
		}
		return !l.about(d, protocol.TopicPack)
	}
}

// forgeSpare answers the liar's own request for a spare. Its real code would see that
// the relay has not signed, and so is shown the liar's key for the relay's meanwhile.
func (l *liar) forgeSpare(relay federation.ReplicaID, request protocol.Dispatch, spare []byte) {
	own, theirs := &l.s.Federation.Secrets[leaf][0].Key, &l.s.Manifest.Offices[relay.Office].Replicas[relay.Replica].Key
	defer func(key sig.PublicKey) { *theirs = key }(*theirs)
	*theirs = own.Public()
	spare = protocol.SignSpare(l.s.Manifest, own, request.Run, shuffle.ReadPlaces(wire.NewReader(request.Items[0])), slices.Clone(spare))
	l.Node.Peer(relay, host.KindToOffice, protocol.Dispatch{Topic: protocol.TopicPacked, Run: request.Run, Items: packed(spare)}.Encode())
}

func (l *liar) tell(topic protocol.Topic, signed, seating []byte) {
	l.send(l.relays()[0], host.KindToRelay, pledge.News(topic, l.roster.Run, signed, seating))
}

// addVictim sends a batch, whose first voter is away from its vector until the
// relay has forgotten the run. If it is undecided, it makes its choice only then, as for
// a referendum that it left out. Such a ballot is not the relay's to destroy.
func (l *liar) addVictim(undecided bool) *simulation.Voter {
	victim := addHonest(l.s, 40, time.Second, 2*time.Second)[0]
	victim.Returns = 50 * time.Second
	victim.Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage != voter.Mixing {
			return
		}
		if v.Vanish(); undecided {
			v.Wallet = cheat.Undecided(v.Wallet)
		}
	}
	return victim
}

// statusWithout signs the status that the run would have had without one vector.
func (l *liar) statusWithout(credential sig.PublicKey) []byte {
	run := shuffle.NewRun(l.signer, l.roster)
	for _, frame := range l.frames {
		if kind, body := protocol.Split(frame); kind == protocol.KindCommit {
			_ = run.AddCommit(must.Get(shuffle.ParseCommit(body)).Place, body)
		}
	}
	must.Get(run.CloseCommits())
	for _, frame := range l.frames {
		if v, err := shuffle.ParseVector(frame[1:]); err == nil && l.roster.Joins[v.Place].Credential != credential {
			_ = run.AddVector(v.Place, frame[1:])
		}
	}
	return must.Get(run.CloseVectors())
}

// cutOff has nothing pass between a voter and the first relay for a while.
func (l *liar) cutOff(v *simulation.Voter, from, until time.Duration) {
	l.s.Gaps = append(l.s.Gaps, world.Gap{Machine: l.firstRelay(), From: from, Until: until, In: true, Out: true, Addresses: []int{v.Number}})
}

func (l *liar) firstRelay() *world.Machine {
	return l.s.Offices[l.relays()[0].Office][l.relays()[0].Replica]
}

// addSlowVictim sends a batch whose first voter has a very slow line.
func (l *liar) addSlowVictim() *simulation.Voter {
	addHonest(l.s, 1, 0, time.Second)[0].RoundTrip = 1500 * time.Millisecond
	addHonest(l.s, 39, 8*time.Second, 8*time.Second)
	return l.s.Voters[0]
}

// A meddler is a visit in which the test may add to each step's effects.
type meddler struct {
	simulation.Session
	connected func(now time.Duration, link voter.Link) []voter.Effect // to a relay, for a run
	frame     func(link voter.Link, frame []byte) []voter.Effect
}

func (m meddler) Connected(now time.Duration, link voter.Link) []voter.Effect {
	effects := m.Session.Connected(now, link)
	if m.connected != nil && slices.ContainsFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Send }) {
		effects = append(effects, m.connected(now, link)...)
	}
	return effects
}

func (m meddler) Frame(now time.Duration, link voter.Link, frame []byte) (effects []voter.Effect) {
	if m.frame != nil {
		effects = m.frame(link, frame)
	}
	return append(effects, m.Session.Frame(now, link, frame)...)
}

// A standIn is a node whose relay is another.
type standIn struct {
	simulation.Node
	relay *relay.Relay
}

func (n standIn) Connected(conn host.Conn, _ host.Opening) { n.relay.Connected(conn) }
func (n standIn) Frame(conn host.Conn, frame []byte)       { n.relay.Frame(conn, frame) }
func (n standIn) Disconnected(conn host.Conn)              { n.relay.Disconnected(conn) }

func (n standIn) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if kind == host.KindToRelay {
		n.relay.Peer(from, body)
	} else {
		n.Node.Peer(from, kind, body)
	}
}
