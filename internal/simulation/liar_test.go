package simulation_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/ballotbox"
	"referendum/internal/door"
	"referendum/internal/host"
	"referendum/internal/must"
	"referendum/internal/pledge"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/internal/wire"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// A liar is replica 0, which leads. It runs the real code, and the test adds to
// and alters what that sends. It uses only its own key and what it is sent.
type liar struct {
	simulation.Node
	s      *simulation.Simulation
	host   host.Host
	signer *federation.Signer

	// censor, if set, reports whether to keep back a message of the real code.
	censor  func(world.Event) bool
	roster  *shuffle.Roster // of the first run
	last    *shuffle.Roster
	frames  [][]byte // its commits and vectors
	relayed map[protocol.Topic][][]byte
	cosigns [][]byte
	lying   bool
}

// eachWay plays a lie twice. With the followers' pledges it must fail. The control
// keeps those from being asked for, and shows that nothing else stops it.
func eachWay(t *testing.T, lie func(*liar) (linked bool)) {
	t.Parallel()
	for _, control := range []bool{true, false} {
		l := &liar{s: newTown(t, 1, 200, 90*time.Second), relayed: map[protocol.Topic][][]byte{}}
		l.takeOver(control)
		if linked := lie(l); linked != control {
			t.Errorf("linked: %v; without pledges: %v", linked, control)
		}
	}
}

var liarID = federation.ReplicaID{Office: leaf}

func (l *liar) takeOver(control bool) {
	s := l.s
	l.signer = s.Federation.Signer(leaf, 0)
	s.WrapNode = func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		if id != liarID {
			return node
		}
		l.Node, l.host = node, h
		return l
	}
	// Voters visit replica 1, so that the leader's part of a run is all in messages.
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session { return sideDoor{session, 1} }
	s.Drop = func(e world.Event) bool {
		if e.Machine == liarID && e.Message == host.KindDoor {
			_, notes, _ := door.ParseNotes(e.Body)
			if i := slices.IndexFunc(notes, func(n door.Note) bool { return n.Kind == door.Invite }); i >= 0 {
				l.last = must.Get(shuffle.ParseRoster(s.Manifest, notes[i].Body))
				l.roster = cmp.Or(l.roster, l.last)
			}
		}
		return control && e.Message == host.KindPledge || e.Machine == liarID && !l.lying && l.censor != nil && l.censor(e)
	}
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
	case host.KindDoor:
		if from.Replica == 2 {
			return // that door has no voters, and would say that the liar's have left
		}
		_, notes, _ := door.ParseNotes(body)
		for _, note := range notes {
			if note.Kind == door.Answered {
				l.frames = append(l.frames, note.Body)
			}
		}
	}
	l.Node.Peer(from, kind, body)
}

func (l *liar) send(to federation.ReplicaID, kind host.Kind, body []byte) {
	l.lying = true
	l.host.Send(to, kind, body)
	l.lying = false
}

func (l *liar) tell(topic protocol.Topic, signed, seating []byte) {
	l.send(l.s.Manifest.RelayOrder(leaf, l.roster.Run)[0], host.KindToRelay, pledge.News(topic, l.roster.Run, signed, seating))
}

// addVictim sends a batch, whose first voter is away from its vector until the
// relay has forgotten the run. The result says whether that voter has cast.
func (l *liar) addVictim() (victim *simulation.Voter, cast *bool) {
	victim, cast = addHonest(l.s, 40, time.Second, 2*time.Second)[0], new(bool)
	victim.Returns = 50 * time.Second
	victim.Watch = func(v *simulation.Voter, p voter.Progress) {
		if *cast = *cast || p.Stage == voter.Cast && p.Run == l.roster.Run; p.Stage == voter.Mixing {
			v.Vanish()
		}
	}
	return victim, cast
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
			eachWay(t, func(l *liar) bool {
				victim, cast := l.addVictim()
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
				l.s.Run(80 * time.Second)
				return len(l.relayed[protocol.TopicKeys]) > 0 && *cast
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
			eachWay(t, func(l *liar) bool {
				_, cast := l.addVictim()
				l.muffleFollowers()
				forked, toldOthers := false, 0
				l.censor = func(e world.Event) bool {
					if at, found := l.issuing(e); found && e.Peer.Replica == 2 {
						other := slices.Clone(e.Body)
						other[at], forked = byte(kind), true
						l.send(e.Peer, e.Message, other)
						l.s.After(100*time.Millisecond, func() { l.tellOutcome(kind, 2) })
						return true
					}
					return e.Message == host.KindPledge || forked && e.Message == host.KindToRelay && l.s.Now() < 20*time.Second
				}
				for _, v := range l.s.Voters[1:] {
					v.Watch = func(_ *simulation.Voter, p voter.Progress) {
						if p.Stage == voter.Voided {
							toldOthers++
						}
					}
				}
				l.s.Run(80 * time.Second)
				return toldOthers > 0 && *cast
			})
		})
	}
}

// tellOutcome adds the liar's signature to the one that a follower has offered.
func (l *liar) tellOutcome(kind record.Kind, follower int) {
	outcome := record.Outcome{Run: l.roster.Run, Kind: kind}
	signed := l.signer.Statement(record.PurposeOutcome, outcome.Encode())
	digest := l.s.Manifest.StatementDigest(record.PurposeOutcome, leaf, signed.Body)
	offer := l.cosigns[slices.IndexFunc(l.cosigns, func(b []byte) bool { return bytes.Contains(b, digest[:]) })]
	theirs := federation.ReplicaSignature{Replica: follower}
	wire.NewReader(offer[bytes.Index(offer, digest[:])+len(digest):]).Fill(theirs.Signature[:])
	signed.Signatures = append(signed.Signatures, theirs)
	l.tell(protocol.TopicOutcome, signed.Append(nil), l.roster.Seating())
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
