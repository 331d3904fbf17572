//go:build tworounds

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
			if w, err := voter.ParseWallet(v.Wallet); err == nil && w.Seat != nil && w.Seat.Run == d.Run {
				places = append(places, w.Seat.Place)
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

// onSpare has a relay sign the spare that forge makes of the true one's parts.
func (l *liar) onSpare(lies *int, forge func(lanes [][]shuffle.Envelope) *federation.Signer) {
	l.s.FalseSpares = true
	l.on(protocol.TopicMixed, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		seeds, spare := spareIn(d.Body)
		key, _ := spare.Unwrap(leaf, spare.By.Relay, new(new(l.signer.Key()).Exchange()))
		lanes := must.Get(spare.Open(l.s.Manifest, leaf, key))
		checksums := sig.Digest(spare.Cover.Append(nil)[len(spare.Mixed.Append(nil))+2*len(lanes):])
		d.Body = shuffle.NewSpare(forge(lanes), leaf, spare.Mixed, checksums, lanes, l.host.Rand()).Append(seeds)
		*lies++
		return true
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
	"it cries jam":         answerWith(protocol.TopicMix, spoilLastByte), // of the sum
	"it never mixes":       answerWith(protocol.TopicMixed, withhold),
	"it damages the spare": answerWith(protocol.TopicMixed, spoilLastByte),
	"it withholds the key": answerWith(protocol.TopicKey, withhold),
	"it gives a false key": answerWith(protocol.TopicKey, spoilLastByte),
	"it has lost the run": answerWith(protocol.TopicMixed, func(d *protocol.Dispatch) bool {
		d.Topic, d.Body = protocol.TopicLost, nil
		return true
	}),
	"it bars one voter":      func(l *liar, lies *int) { l.callSpoilt(l.s.Voters[:1], lies) },
	"it bars all it can":     func(l *liar, lies *int) { l.callSpoilt(l.s.Voters[:10], lies) },
	"it bars half the batch": func(l *liar, lies *int) { l.callSpoilt(l.s.Voters[:20], lies) },
	"it swaps an envelope": func(l *liar, lies *int) {
		l.onSpare(lies, func(lanes [][]shuffle.Envelope) *federation.Signer {
			lanes[0][0] = lanes[0][1]
			return l.signer
		})
	},
	"it leaves the others no key": func(l *liar, lies *int) {
		answerWith(protocol.TopicKey, withhold)(l, lies)
		m := must.Get(federation.ParseManifest(l.s.Federation.Frozen))
		for _, id := range m.Offices[leaf].Relays[1:] {
			m.Offices[id.Office].Replicas[id.Replica].Key = l.s.Manifest.Replica(l.id).Key
		}
		l.onSpare(lies, func([][]shuffle.Envelope) *federation.Signer { return federation.NewSigner(m, l.id, l.signer.Key()) })
	},
}

// The liar gets the final batch, after which there is no other.
func TestALyingRelayCostsNobodyTheirVote(t *testing.T) {
	t.Parallel()
	for name, lie := range relayLies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, lies := newTown(t, 1, 200, townCloses), 0
			addFinalBatch(s)
			lie(lyingRelay(s), &lies)
			expectAllServed(t, s, &lies)
		})
	}
}

// The final batches take one relay each, so it is the liar's turn again when its batch is rerun.
func TestVotersWhomARelayBarsAreRerunAtAnother(t *testing.T) {
	t.Parallel()
	s, lies := newTown(t, 1, 1000, townCloses), 0
	voters := addHonest(s, 100*len(relaysOf(s)), townLastCall-time.Second, townLastCall)
	lyingRelay(s).callSpoilt(voters[:30], &lies)
	s.After(townLastCall-2*time.Second, func() { s.After(3*time.Second, stopRelays(s)) })
	expectAllServed(t, s, &lies)
}

// The batch loses its relay after the vectors, so its voters need a countersigned void.
func TestARelayThatRefusesEveryPledgeCostsNobodyTheirVote(t *testing.T) {
	t.Parallel()
	for name, refuse := range map[string]func(s *simulation.Simulation, answer *protocol.Dispatch) bool{
		"in silence": func(*simulation.Simulation, *protocol.Dispatch) bool { return false },
		"with a hold that one replica has signed": func(s *simulation.Simulation, answer *protocol.Dispatch) bool {
			answer.Body = s.Federation.Signer(leaf, 2).Statement(protocol.PurposeHold, answer.Run[:]).Append(nil)
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, lies := newTown(t, 1, 200, townCloses), 0
			l, relay := newLiar(s, s.Manifest.Offices[leaf].Relays[2]), firstRelay(s)
			addFinalBatch(s)
			l.on(protocol.TopicVoid, func(federation.ReplicaID, *protocol.Dispatch) bool { return false })
			l.on(protocol.TopicPledged, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
				lies++
				return refuse(s, d)
			})
			awaitDispatch(t, s, protocol.TopicMix)
			relay().Kill()
			expectAllServed(t, s, &lies)
		})
	}
}

// The door cannot see choices. It is told whom to refuse, as if it knew who would vote no.
func TestOneDoorThatAnswersClosedEndsNoBallot(t *testing.T) {
	t.Parallel()
	for _, code := range []protocol.Code{protocol.Closed, protocol.Served, protocol.NotOnRoll} {
		for _, replica := range []int{0, 2} {
			for name, at := range map[string]protocol.Kind{"join": protocol.KindJoin, "commit": protocol.KindCommit, "vector": protocol.KindVector} {
				t.Run(fmt.Sprintf("code %d from replica %d at the %s", code, replica, name), func(t *testing.T) {
					t.Parallel()
					s, lies := newTown(t, 1, 400, townCloses), 0
					l := newLiar(s, federation.ReplicaID{Office: leaf, Replica: replica})
					useDoor(s, replica)
					addHonest(s, 100, time.Second, 2*time.Second)
					addFinalBatch(s)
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
