package simulation_test

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/ballotbox"
	"referendum/internal/door"
	"referendum/internal/host"
	"referendum/internal/must"
	"referendum/internal/ohttp"
	"referendum/internal/pledge"
	"referendum/internal/relay"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/internal/wire"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/votertest"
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
	// patient has it overlook broken links, and wait seconds for each answer.
	patient bool

	roster  *shuffle.Roster // of the first run
	last    *shuffle.Roster
	frames  [][]byte // its commits and vectors
	relayed map[protocol.Topic][][]byte
	cosigns [][]byte
	lying   bool
	bundles [][]sig.PublicKey // the first run's tokens, as they reached any replica
}

func newLiar(t *testing.T, pledges bool) *liar { return seededLiar(t, 1, pledges) }

func seededLiar(t *testing.T, seed uint64, pledges bool) *liar {
	l := &liar{s: newTown(t, seed, 200, 90*time.Second), relayed: map[protocol.Topic][][]byte{}}
	l.takeOver(pledges)
	l.s.Tap(l.readBundle)
	return l
}

// eachWay plays a lie twice. With the followers' pledges it must fail. The control
// keeps those from being asked for, and shows that nothing else stops it.
func eachWay(t *testing.T, lie func(*liar) (linked bool)) {
	t.Parallel()
	for _, pledges := range []bool{false, true} {
		if linked := lie(newLiar(t, pledges)); linked == pledges {
			t.Errorf("linked: %v; with pledges: %v", linked, pledges)
		}
	}
}

// despite plays a lie that must fail with pledges or without. It must succeed if the
// voters or the relays are also careless in the given way.
func despite(t *testing.T, careless func(*liar), lie func(*liar) (linked bool)) {
	t.Parallel()
	for _, pledges := range []bool{false, true} {
		if lie(newLiar(t, pledges)) {
			t.Errorf("linked; with pledges: %v", pledges)
		}
	}
	l := newLiar(t, false)
	if careless(l); !lie(l) {
		t.Error("the lie fails even in the control")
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
			answer := protocol.Dispatch{Topic: protocol.TopicPacked, Run: d.Run, Items: packed(spare)}
			l.host.After(0, func() { l.Node.Peer(relay, host.KindToOffice, answer.Encode()) })
		}
		return !l.about(d, protocol.TopicPack)
	}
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
			v.Wallet = votertest.Undecided(v.Wallet)
		}
	}
	return victim
}

// againstEachVictim plays a lie that only pledges stop if the victim is undecided. The
// relay's own rules must keep back a ballot that was deposited.
func againstEachVictim(t *testing.T, lie func(l *liar, undecided bool) (linked bool)) {
	eachWay(t, func(l *liar) bool { return lie(l, true) })
	for _, pledges := range []bool{false, true} {
		if lie(newLiar(t, pledges), false) {
			t.Errorf("a deposited ballot was linked; with pledges: %v", pledges)
		}
	}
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

// issuing reports whether a message holds the entry that issues the first run,
// and where in it the outcome's kind stands.
func (l *liar) issuing(e world.Event) (kindAt int, found bool) {
	if e.Message != host.KindReplica || l.roster == nil {
		return 0, false
	}
	head := ballotbox.Claim{Run: l.roster.Run, Kind: record.Issued}.Entry()[2:][:len(l.roster.Run)+1]
	at := bytes.Index(e.Body, head)
	return at + len(l.roster.Run), at >= 0
}

// The liar has the victim's vector, and gets its key from the relay as well.
func TestLeaderCannotNameAMemberMissingAndCountIt(t *testing.T) {
	for name, delay := range map[string]time.Duration{"status first": 0, "outcome signed first": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			againstEachVictim(t, func(l *liar, undecided bool) bool {
				victim := l.addVictim(undecided)
				l.skipSpare(nil)
				var began time.Duration
				l.censor = func(e world.Event) bool {
					if _, found := l.issuing(e); began == 0 && (found || e.Message == host.KindPledge) {
						began = l.s.Now()
						l.s.After(delay, func() { l.tell(protocol.TopicStatus, l.statusWithout(victim.Credential.Public()), nil) })
					}
					early := began != 0 && l.s.Now() < began+800*time.Millisecond
					return e.Message == host.KindPledge || early && (e.Message == host.KindToRelay || delay == 0 && e.Message == host.KindReplica)
				}
				if delay > 0 {
					l.muffleFollowers()
				}
				// The others give up, so that the relay forgets which members it was told.
				for _, v := range l.s.Voters[1:] {
					v.Returns = time.Hour
					l.s.After(25*time.Second, v.Vanish)
				}
				l.s.Run(80 * time.Second)
				return len(l.relayed[protocol.TopicKeys]) > 0 && len(l.bundles) > 0
			})
		})
	}
}

// muffleFollowers stands for good timing: the relay asks round the office once a
// second, and the liar acts between two of those questions.
func (l *liar) muffleFollowers() {
	drop := l.s.Drop
	l.s.Drop = func(e world.Event) bool {
		return drop(e) || e.Machine != liarID && e.Message == host.KindToRelay && l.s.Now() < 20*time.Second
	}
}

// The liar gives its two followers different entries, and has a majority for each.
func TestLeaderCannotGiveARunTwoOutcomes(t *testing.T) {
	for name, kind := range map[string]record.Kind{"void": record.Void, "blame": record.Blame} {
		t.Run(name, func(t *testing.T) {
			againstEachVictim(t, func(l *liar, undecided bool) bool {
				l.addVictim(undecided)
				l.skipSpare(nil)
				l.fork(kind, func(signed []byte) { l.tell(protocol.TopicOutcome, signed, l.roster.Seating()) })
				toldOthers := 0
				for _, v := range l.s.Voters[1:] {
					v.Watch = func(_ *simulation.Voter, p voter.Progress) {
						if p.Stage == voter.Voided {
							toldOthers++
						}
					}
				}
				l.s.Run(80 * time.Second)
				return toldOthers > 0 && len(l.bundles) > 0
			})
		})
	}
}

// fork has the first run issued at one follower, and end otherwise at the other. It hands
// that second outcome to use, and tells the relays nothing else for a while.
func (l *liar) fork(kind record.Kind, use func(signed []byte)) {
	l.muffleFollowers()
	forked := false
	l.censor = func(e world.Event) bool {
		if at, found := l.issuing(e); found && e.Peer.Replica == 2 {
			other := slices.Clone(e.Body)
			other[at], forked = byte(kind), true
			l.send(e.Peer, e.Message, other)
			l.s.After(100*time.Millisecond, func() { use(l.signOutcome(kind, 2)) })
			return true
		}
		return e.Message == host.KindPledge || forked && e.Message == host.KindToRelay && l.s.Now() < 20*time.Second
	}
}

// signOutcome adds the liar's signature to the one that a follower has offered.
func (l *liar) signOutcome(kind record.Kind, follower int) []byte {
	outcome := record.Outcome{Run: l.roster.Run, Kind: kind}
	signed := l.signer.Statement(record.PurposeOutcome, outcome.Encode())
	digest := l.s.Manifest.StatementDigest(record.PurposeOutcome, leaf, signed.Body)
	offer := l.cosigns[slices.IndexFunc(l.cosigns, func(b []byte) bool { return bytes.Contains(b, digest[:]) })]
	theirs := federation.ReplicaSignature{Replica: follower}
	wire.NewReader(offer[bytes.Index(offer, digest[:])+len(digest):]).Fill(theirs.Signature[:])
	signed.Signatures = append(signed.Signatures, theirs)
	return signed.Append(nil)
}

// TestOpenedJoinsSeatedAgainGiveAwayANeighbour, in package shuffle, shows what the
// liar gains if such a run is issued.
func TestLeaderCannotSeatOpenedJoinsAgain(t *testing.T) {
	eachWay(t, func(l *liar) bool {
		first := addHonest(l.s, 40, time.Second, 2*time.Second)
		first[0].Offence = shuffle.WrongVector
		for _, v := range first {
			v.Returns, v.Watch = time.Hour, func(v *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Voided {
					l.s.After(0, v.Vanish)
				}
			}
		}
		issued := false
		for _, v := range addHonest(l.s, 40, 20*time.Second, 21*time.Second) {
			v.Watch = func(_ *simulation.Voter, p voter.Progress) { issued = issued || p.Stage == voter.Issued }
		}
		l.s.Run(22 * time.Second)
		l.s.Offices[leaf][0].Turn(func() { l.seatAgain(l.roster.Joins[:12]) })
		l.s.Run(60 * time.Second)
		if len(l.relayed[protocol.TopicOpenings]) == 0 || l.last.Size <= 40 {
			t.Error("no keys were opened, or their joins were not seated")
		}
		return issued
	})
}

func (l *liar) seatAgain(joins []shuffle.Join) {
	var notes []door.Note
	for _, join := range joins {
		place, _ := l.s.Federation.Rolls[leaf].Index(join.Credential)
		arrival := door.Arrival{Voter: place, Join: join}
		notes = append(notes, door.Note{Kind: door.Joined, Nonce: door.Nonce(join.Pad[:]), Body: arrival.Encode()})
	}
	l.Node.Peer(federation.ReplicaID{Office: leaf, Replica: 2}, host.KindDoor, door.EncodeNotes(l.roster.Term, notes))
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

// openAnywhere has voters open their keys at any relay that shows them a blame.
func openAnywhere(l *liar) {
	l.client = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return meddler{Session: session, frame: func(link voter.Link, frame []byte) []voter.Effect {
			kind, body := protocol.Split(frame)
			if outcome, err := record.OpenOutcome(l.s.Manifest, leaf, body, l.s.Memo); kind != protocol.KindOutcome || err != nil || outcome.Kind != record.Blame {
				return nil
			}
			config := shuffle.MemberConfig{Manifest: l.s.Manifest, Office: leaf, Credential: v.Credential}
			member := must.Get(shuffle.RestoreMember(config, must.Get(voter.ParseWallet(v.Wallet)).Member))
			return []voter.Effect{{Action: voter.Send, Link: link, Data: protocol.Frame(protocol.KindOpening, must.Get(member.Opening()))}}
		}}
	}
}

// With the keys and the bundle, the liar would link the whole batch. It shows the blame
// to every relay, and the members go on to the next when the first has no news.
func TestLeaderCannotHaveKeysOpenedAfterASpare(t *testing.T) {
	despite(t, openAnywhere, func(l *liar) bool {
		addHonest(l.s, 40, time.Second, 2*time.Second)
		l.fork(record.Blame, func(signed []byte) {
			for _, relay := range l.relays() {
				l.send(relay, host.KindToRelay, pledge.News(protocol.TopicOutcome, l.roster.Run, signed, l.roster.Seating()))
			}
		})
		l.s.Run(21 * time.Second)
		ask := protocol.Dispatch{Topic: protocol.TopicAsk, Run: l.roster.Run}
		l.s.Offices[leaf][0].Turn(func() { l.Node.Peer(l.relays()[0], host.KindToOffice, ask.Encode()) })
		l.s.Run(10 * time.Second)
		return len(l.relayed[protocol.TopicOpenings]) > 0 && len(l.bundles) > 0
	})
}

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
			l.alter = func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
				if l.about(d, protocol.TopicPack) {
					_, fewer, err := shuffle.StatusMembers(l.statusWithout(l.s.Voters[0].Credential.Public()))
					d.Items = [][]byte{must.Get(fewer, err).Append(nil)}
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

// undated is a visit whose deposits do not say how long ago the invitation came.
type undated struct{ simulation.Session }

func undateDeposits(l *liar) {
	l.client = func(_ *simulation.Voter, session simulation.Session) simulation.Session { return undated{session} }
}

func (u undated) Connected(now time.Duration, link voter.Link) []voter.Effect {
	effects := u.Session.Connected(now, link)
	for i, e := range effects {
		if kind, body := protocol.Split(e.Data); e.Action == voter.Send && kind == protocol.KindDeposit {
			deposit := must.Get(protocol.ParseDeposit(body))
			deposit.Since = 0
			effects[i].Data = deposit.Frame()
		}
	}
	return effects
}

// The relay restarts when only a slow member's vector is still to come. The liar begins the
// run there again, for a bundle that holds just that member's ballot.
func TestLeaderCannotThinABundleWhenItsRelayRestarts(t *testing.T) {
	despite(t, undateDeposits, func(l *liar) bool {
		l.addSlowVictim()
		beginAgain := l.overlookRestarts()
		l.s.RunUntil(time.Minute, func() bool { return len(l.frames) == 40+39 })
		l.firstRelay().Kill()
		l.firstRelay().Start()
		beginAgain()
		l.s.Run(30 * time.Second)
		return l.sawFew()
	})
}

// unpaused is a visit that draws only zeros while it takes a reply, and so does not
// pause after a false one.
type unpaused struct {
	simulation.Session
	usual  io.Reader
	zeroed bool
}

func skipPause(l *liar) {
	l.client = func(v *simulation.Voter, _ simulation.Session) simulation.Session {
		u := &unpaused{usual: l.s.NewRand()}
		config := voter.Config{Manifest: l.s.Manifest, Office: leaf, Key: v.Credential, Choices: v.Choices, Rand: u, Memo: l.s.Memo}
		u.Session = must.Get(voter.NewSession(config, v.Wallet))
		return u
	}
}

func (u *unpaused) Read(b []byte) (int, error) {
	if clear(b); u.zeroed {
		return len(b), nil
	}
	return u.usual.Read(b)
}

func (u *unpaused) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	u.zeroed = frame[0] == byte(protocol.KindReply)
	defer func() { u.zeroed = false }()
	return u.Session.Frame(now, link, frame)
}

// spoil falsifies the first reply to a voter's token. It returns how much later
// another relay asks about the run.
func (l *liar) spoil(owner *simulation.Voter) time.Duration {
	var spoilt, asked time.Duration
	l.alter = func(from federation.ReplicaID, d *protocol.Dispatch) bool {
		if d.Topic == protocol.TopicReplies && spoilt == 0 {
			token := must.Get(voter.ParseWallet(owner.Wallet)).Tokens[0].Key.Public()
			d.Items[slices.Index(l.bundles[0], token)][0]++
			spoilt = l.s.Now()
		} else if d.Topic == protocol.TopicAsk && from != l.relays()[0] {
			asked = cmp.Or(asked, l.s.Now())
		}
		return true
	}
	l.s.RunUntil(80*time.Second, func() bool { return owner.Done })
	return asked - spoilt
}

// The owner of a spoilt reply claims it at the next relay. Without a pause, that
// relay's first question would come a few of the owner's round trips later.
func TestLeaderCannotTimeTheOwnerOfASpoiltReply(t *testing.T) {
	t.Parallel()
	const votes = 12
	// told returns the share of pairs in which the very slow owner took longer than an ordinary one.
	told := func(prepare func(*liar)) (share float64) {
		var delays [2][]time.Duration // by owner
		for seed := range 2 * votes {
			l, owner := seededLiar(t, uint64(seed), true), seed%2
			prepare(l)
			l.addSlowVictim()
			delay, results := l.spoil(l.s.Voters[owner]), l.s.Voters[owner].Results
			if delay <= 0 || len(results) == 0 || results[0].State != voter.Saved {
				t.Fatalf("seed %d: the next relay asked after %v, and the owner has %v", seed, delay, results)
			}
			delays[owner] = append(delays[owner], delay)
		}
		for _, slow := range delays[0] {
			for _, ordinary := range delays[1] {
				if slow > ordinary {
					share++
				}
			}
		}
		return share / votes / votes
	}
	// Guessing gives a half, and passes nine tenths once in 2,000 times.
	usual, control := told(func(*liar) {}), told(skipPause)
	if t.Logf("defended: %.2f; control: %.2f", usual, control); usual > 0.9 || control < 1 {
		t.Error("the delay tells the owner, or fails to even in the control")
	}
}
