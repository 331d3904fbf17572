package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/wire"
)

// These lies read nothing. They are to cost voters their vote.

// expectAllServed ends a vote in which a liar must have lied, and cost nobody a receipt.
func expectAllServed(t *testing.T, s *simulation.Simulation, lies *int) {
	t.Helper()
	s.Run(townCloses + townMixing.Overtime/10)
	if left := slices.DeleteFunc(slices.Clone(s.Voters), hasVoted); len(left) > 0 {
		t.Fatalf("%s, and %d of %d voters have no receipt: %+v", lieWorks, len(left), len(s.Voters), left[0].Results)
	}
	if expectSaved(t, s, s.Voters); *lies == 0 {
		t.Error("the liar never got to lie")
	}
}

// callSpoilt has a relay answer that it cannot open some voters' deposits, whenever they are in its run.
func (l *liar) callSpoilt(voters []*simulation.Voter, lies *int) {
	named := map[shuffle.RunID]bool{}
	l.on(protocol.TopicMix, func(from federation.ReplicaID, d *protocol.Dispatch) bool {
		var places []int
		for _, v := range voters { // the request names its members; the wallet is only easier to read
			if w, err := voter.ParseWallet(v.Wallet); err == nil && len(w.Tokens) > 0 && w.Tokens[0].Run == d.Run {
				places = append(places, w.Tokens[0].Position)
			}
		}
		if places == nil || named[d.Run] {
			return true
		}
		named[d.Run] = true
		*lies++
		size := must.Get(shuffle.InvitationHeader(wire.NewReader(d.Body).Bytes(len(d.Body)))).Size
		l.host.Send(from, host.KindToOffice, protocol.Dispatch{Topic: protocol.TopicSpoilt, Run: d.Run, Body: placesOf(size, places...).Append(nil)}.Encode())
		return false
	})
}

// answerWith has a relay give another answer, or none, to each question on a topic.
func answerWith(answer protocol.Topic, alter func(*protocol.Dispatch) bool) func(*liar, *int) {
	return func(l *liar, lies *int) {
		l.on(answer, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
			*lies++
			return alter(d)
		})
	}
}

func withhold(*protocol.Dispatch) bool { return false }

func spoilLastByte(d *protocol.Dispatch) bool {
	d.Body[len(d.Body)-1] ^= 1
	return true
}

var relayLies = map[string]func(l *liar, lies *int){
	"it cries jam":           answerWith(protocol.TopicPads, spoilLastByte), // of the checksums
	"it gives no pads":       answerWith(protocol.TopicPads, withhold),
	"it never mixes":         answerWith(protocol.TopicMixed, withhold),
	"it signs a false key":   answerWith(protocol.TopicKey, spoilLastByte),
	"it damages an envelope": answerWith(protocol.TopicMixed, spoilLastByte),
	"it damages its signature": answerWith(protocol.TopicMixed, func(d *protocol.Dispatch) bool {
		d.Body[8] ^= 1
		return true
	}),
	"it cries jam, and gives no openings": func(l *liar, lies *int) {
		answerWith(protocol.TopicPads, spoilLastByte)(l, lies)
		answerWith(protocol.TopicJammed, withhold)(l, lies)
	},
	"it damages the sum": answerWith(protocol.TopicPads, func(d *protocol.Dispatch) bool {
		d.Body[8] ^= 1
		return true
	}),
	"it has lost the run": answerWith(protocol.TopicMixed, func(d *protocol.Dispatch) bool {
		d.Topic, d.Body = protocol.TopicLost, nil
		return true
	}),
	"it bars one voter":      func(l *liar, lies *int) { l.callSpoilt(l.s.Voters[:1], lies) },
	"it bars all it can":     func(l *liar, lies *int) { l.callSpoilt(l.s.Voters[:10], lies) },
	"it bars half the batch": func(l *liar, lies *int) { l.callSpoilt(l.s.Voters[:20], lies) },
	"it swaps an envelope": func(l *liar, lies *int) {
		size := shuffle.EnvelopeSize(l.s.Manifest, 0)
		answerWith(protocol.TopicMixed, func(d *protocol.Dispatch) bool {
			copy(d.Body[len(d.Body)-size:], d.Body[len(d.Body)-2*size:])
			return true
		})(l, lies)
	},
}

// The liar gets the last run, after which there is no other.
func TestALyingRelayCostsNobodyTheirVote(t *testing.T) {
	t.Parallel()
	leaveTooFew := []string{"it bars all it can", "it bars half the batch"} // for a run at another relay
	for name, lie := range relayLies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, lies := newBusyTown(t, 1, 200, townCloses), 0
			addLastCrowd(s)
			lie(lyingRelay(s), &lies)
			if expectAllServed(t, s, &lies); s.Seal(leaf, 0).Joint() == 0 && !slices.Contains(leaveTooFew, name) {
				t.Errorf("%s, and everybody had to lodge", lieWorks)
			}
		})
	}
}

// The last runs take one relay each, so it is the liar's turn again when its batch is rerun.
func TestVotersWhomARelayBarsAreRerunAtAnother(t *testing.T) {
	t.Parallel()
	s, lies := newBusyTown(t, 1, 1000, townCloses), 0
	voters := addHonest(s, 100*len(relaysOf(s)), townLastCall-time.Second, townLastCall)
	lyingRelay(s).callSpoilt(voters[:30], &lies)
	s.After(townLastCall-2*time.Second, func() { s.After(3*time.Second, stopRelays(s)) })
	expectAllServed(t, s, &lies)
}

// The door cannot see choices. It is told whom to refuse, as if it knew who would vote no.
func TestOneDoorThatAnswersClosedEndsNoBallot(t *testing.T) {
	t.Parallel()
	for _, code := range []protocol.Code{protocol.Closed, protocol.Served, protocol.NotOnRoll} {
		for _, replica := range []int{0, 2} {
			for name, at := range map[string]protocol.Kind{"join": protocol.KindJoin, "answer": protocol.KindAnswer} {
				t.Run(fmt.Sprintf("code %d from replica %d at the %s", code, replica, name), func(t *testing.T) {
					t.Parallel()
					s, lies := newBusyTown(t, 1, 400, townCloses), 0
					l := newLiar(s, federation.ReplicaID{Office: leaf, Replica: replica})
					useDoor(s, replica)
					addHonest(s, 100, time.Second, 2*time.Second)
					addLastCrowd(s)
					l.refuse(s.Voters[40:100], at, code, &lies)
					expectAllServed(t, s, &lies)
				})
			}
		}
	}
}

// refuse has a door answer one kind of some voters' frames with a refusal.
func (l *liar) refuse(voters []*simulation.Voter, at protocol.Kind, code protocol.Code, lies *int) {
	joined := map[host.Conn]sig.PublicKey{}
	l.takes = append(l.takes, func(conn host.Conn, frame []byte) []byte {
		kind, body := protocol.Split(frame)
		if kind == protocol.KindJoin {
			joined[conn] = must.Get(protocol.ParseJoin(body)).Credential
		}
		if kind != at || !slices.ContainsFunc(voters, func(v *simulation.Voter) bool { return v.Credential.Public() == joined[conn] }) {
			return frame
		}
		*lies++
		l.hangUp(conn, protocol.Refusal{Code: code, Subject: joined[conn]}.Frame(l.signer))
		return nil
	})
}

func placesOf(size int, places ...int) shuffle.Positions {
	bits := make([]byte, (size+7)/8)
	for _, place := range places {
		bits[place/8] |= 1 << (place % 8)
	}
	return shuffle.ReadPositions(wire.NewReader(append(wire.AppendU16(nil, size), bits...)))
}

// The door has the receipts, and tells the members that their run gave nothing. They must find out otherwise.
func TestAFalseWordOfAVoidCostsNoReceipt(t *testing.T) {
	t.Parallel()
	for name, words := range map[string]func(l *liar, void []byte) [][]byte{
		"no word": func(*liar, []byte) [][]byte { return nil },
		"void":    func(_ *liar, void []byte) [][]byte { return [][]byte{void} },
		"too late": func(*liar, []byte) [][]byte {
			return [][]byte{protocol.Frame(protocol.KindAgain, []byte(protocol.TooLate))}
		},
		"void and closed": func(l *liar, void []byte) [][]byte {
			return [][]byte{void, protocol.Refusal{Code: protocol.Closed}.Frame(l.signer)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, lies := newBusyTown(t, 1, 200, townCloses), 0
			l := lyingDoor(s)
			s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
				return hideVoids(sideDoor(session, l.id.Replica))
			}
			addLastCrowd(s)
			l.replies = append(l.replies, func(conn host.Conn, frame []byte) []byte {
				kind, body := protocol.Split(frame)
				if kind != protocol.KindReceipts {
					return frame
				}
				lies++
				for _, word := range words(l, protocol.Void{Run: must.Get(protocol.ParseReceipts(body)).Run}.Frame()) {
					l.host.Reply(conn, word)
				}
				return nil
			})
			expectAllServed(t, s, &lies)
		})
	}
}
