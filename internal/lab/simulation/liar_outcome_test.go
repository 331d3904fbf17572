package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/pledge"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/voter"
	"referendum/wire"
)

// These lies give one run two stories, to have a member's keys and its ballot as well.

// eachWay plays a lie that the followers' pledges must stop. The control
// keeps those from being asked for, and shows that nothing else stops it.
func eachWay(t *testing.T, lie func(*liar) (linked bool)) {
	t.Parallel()
	neverLinks(t, lie, true)
	if !lie(newLiar(t, federation.FirstVersion, false)) {
		t.Error("the lie fails even in the control")
	}
}

// againstEachVictim plays a lie that only pledges stop if the victim is undecided. The
// liar has no true spare, so the relay's own rules must keep back a ballot that was deposited.
func againstEachVictim(t *testing.T, lie func(l *liar, undecided bool) (linked bool)) {
	eachWay(t, func(l *liar) bool { return lie(l, true) })
	neverLinks(t, func(l *liar) bool { return lie(l, false) }, false, true)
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
				l.skipSpare(nil)
				return l.tellTwoOutcomes(kind, undecided)
			})
		})
	}
}

// With a true spare, which every replica accepts, only pledges stop the lie.
func TestLeaderCannotVoidARunThatItIssues(t *testing.T) {
	t.Parallel()
	for _, undecided := range []bool{false, true} {
		lie := func(l *liar) bool { return l.tellTwoOutcomes(record.Void, undecided) }
		if neverLinks(t, lie, true); !lie(newLiar(t, federation.Version, false)) {
			t.Error("the lie fails even in the control")
		}
	}
}

func (l *liar) tellTwoOutcomes(kind record.Kind, undecided bool) (linked bool) {
	l.addVictim(undecided)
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
