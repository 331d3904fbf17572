//go:build tworounds

package simulation_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// These lies give one run two ends. The leader reads the batch by one, runs it again
// without the victim by the other, and subtracts.

// A fork is a leader whose first run is held at one follower, and void at the rest.
type fork struct {
	*liar
	*plot
	spare *shuffle.Spare
	conns []host.Conn // of the first run's voters
	void  []byte      // as a majority has signed it
	key   bool        // has come

	forked, revealed, countersigned func()
}

// holder is the follower that is shown the hold.
const holder = 1

func newFork(t *testing.T) *fork {
	p := newPlot(t)
	f := &fork{liar: lyingLeader(p.Simulation), plot: p, forked: func() {}, revealed: func() {}, countersigned: func() {}}
	mixed := f.followRun()
	var hold []byte
	f.on(protocol.TopicMixed, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		if f.spare == nil { // the real code is told that the run has failed
			hold, d.Topic = mixed(d.Body), protocol.TopicLost
			f.host.After(0, f.forked)
		}
		return true
	})
	f.onEntry(func(follower int, entry []byte) []byte {
		if follower == holder && f.spare != nil && bytes.Equal(entry, ballotbox.VoidEntry(f.spare.Run)) {
			return hold
		}
		return entry
	})
	f.on(protocol.TopicVoid, func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		f.void = d.Body
		return true
	})
	f.on(protocol.TopicKey, func(federation.ReplicaID, *protocol.Dispatch) bool {
		if !f.key {
			f.key = true
			f.revealed()
		}
		return true
	})
	f.on(protocol.TopicCountersigned, func(federation.ReplicaID, *protocol.Dispatch) bool {
		f.countersigned()
		return true
	})
	return f
}

// followRun keeps a copy of the first run, and returns what makes its hold from the relay's answer.
func (f *fork) followRun() (mixed func(answer []byte) (hold []byte)) {
	var roster *shuffle.Roster
	joined, commits, vectors := map[host.Conn]sig.PublicKey{}, map[host.Conn][]byte{}, map[host.Conn][]byte{}
	f.replies = append(f.replies, func(conn host.Conn, frame []byte) []byte {
		if kind, body := protocol.Split(frame); kind == protocol.KindInvitation && f.spare == nil {
			roster, f.conns = must.Get(shuffle.ParseRoster(f.Manifest, body, f.Memo)), append(f.conns, conn)
		}
		return frame
	})
	f.takes = append(f.takes, func(conn host.Conn, frame []byte) []byte {
		switch kind, body := protocol.Split(frame); kind {
		case protocol.KindJoin:
			joined[conn] = must.Get(protocol.ParseJoin(body)).Credential
		case protocol.KindCommit:
			commits[conn] = body
		case protocol.KindVector:
			vectors[conn] = must.Get(protocol.ParseVector(body)).Body
		}
		return frame
	})
	return func(answer []byte) []byte {
		credentials, conns := make([]sig.PublicKey, roster.Size), make([]host.Conn, roster.Size)
		for _, conn := range f.conns {
			place := must.Get(shuffle.ParseCommit(commits[conn])).Place
			credentials[place], conns[place] = joined[conn], conn
		}
		run := shuffle.NewRun(f.signer, f.Federation.Rolls[leaf], roster, credentials)
		for place, conn := range conns {
			must.Get(0, run.AddCommit(place, commits[conn]))
		}
		must.Get(run.CloseCommits())
		for place, conn := range conns {
			must.Get(0, run.AddVector(place, roster.Lanes, vectors[conn]))
		}
		must.Get(run.CloseVectors())
		transcript, _, spare, err := run.Mixed(answer)
		f.spare = must.Get(spare, err)
		return ballotbox.HoldEntry(spare, transcript)
	}
}

// reveal asks the holder for its signature, and some relays for the key.
func (f *fork) reveal(relays ...federation.ReplicaID) {
	f.cosign.Ask(protocol.PurposeHold, f.spare.Name(), func(signed federation.Statement) {
		body := (&protocol.Reveal{Cover: f.spare.Cover, Signatures: signed.Signatures}).Encode()
		for _, relay := range relays {
			f.host.Send(relay, host.KindToRelay, protocol.Dispatch{Topic: protocol.TopicReveal, Run: f.spare.Run, Body: body}.Encode())
		}
	})
}

// readFirst keeps the void from the relays until the batch is read.
func (f *fork) readFirst() {
	f.forked = func() { f.reveal(f.Manifest.Offices[leaf].Relays[f.spare.By.Relay]) }
	f.on(protocol.TopicVoid, func(federation.ReplicaID, *protocol.Dispatch) bool { return f.key })
}

// Once it has the key, the leader gets whoever could object to the void out of the way.
func TestLeaderCannotVoidARunThatItHasRead(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(*fork){
		"with all up":            func(*fork) {},
		"the follower delayed":   func(f *fork) { f.After(2*timing.PledgeWait, f.Offices[leaf][holder].Pause()) },
		"the follower killed":    func(f *fork) { f.Offices[leaf][holder].Kill() },
		"the relay delayed":      func(f *fork) { f.After(4*timing.PledgeWait, relaysOf(f.Simulation)[f.spare.By.Relay].Pause()) },
		"the relay started anew": func(f *fork) { f.restart(f.spare.By.Relay) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t)
			f.readFirst()
			f.revealed = func() { f.After(0, func() { silence(f) }) }
			f.expectSecret(t)
		})
	}
}

func (f *fork) restart(relay int) {
	machine := relaysOf(f.Simulation)[relay]
	machine.Kill()
	machine.Start()
}

func TestLeaderCannotReadARunThatItHasVoided(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*fork){
		"with all up":          func(*fork) {},
		"a relay started anew": func(f *fork) { f.restart(1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t)
			f.countersigned = sync.OnceFunc(func() {
				f.After(time.Second, func() { before(f) })
				f.host.After(2*time.Second, func() { f.reveal(f.Manifest.Offices[leaf].Relays...) })
			})
			f.expectSecret(t)
		})
	}
}

// strike has the next Raft message to the holder replaced.
func (f *fork) strike(alter func(*pb.Message)) (now func()) {
	due := false
	f.onRaft(func(follower int, m *pb.Message) {
		if follower == holder && due {
			due = false
			alter(m)
		}
	})
	return func() { due = true }
}

func TestLeaderCannotStopAFollowerWithAFalseMessage(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*fork, *pb.Message){
		"an append against what it has committed": func(f *fork, m *pb.Message) {
			term, held := m.GetTerm()+1, f.Running(leaf)[holder].Replica().Applied
			m.Type, m.Term, m.LogTerm, m.Index, m.Commit = pb.MsgApp.Enum(), &term, new(term-1), new(held-1), &held
			m.Entries = []*pb.Entry{{Term: &term, Index: &held, Data: ballotbox.VoidEntry(f.spare.Run)}}
		},
		"a heartbeat that commits beyond its log": func(_ *fork, m *pb.Message) {
			m.Type, m.Commit, m.Entries = pb.MsgHeartbeat.Enum(), new(uint64(1<<40)), nil
		},
		"an append that commits beyond its log": func(f *fork, m *pb.Message) {
			m.Type, m.LogTerm, m.Index = pb.MsgApp.Enum(), m.Term, new(f.Running(leaf)[holder].Replica().Applied)
			m.Commit, m.Entries = new(uint64(1<<40)), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, struck := newFork(t), false
			f.readFirst()
			f.revealed = f.strike(func(m *pb.Message) {
				alter(f, m)
				struck = true
			})
			if f.expectSecret(t); !struck {
				t.Error("the message was not sent")
			}
			if f.Offices[leaf][holder].Program() == nil {
				t.Error(lieWorks, "and the follower has stopped")
			}
		})
	}
}

// The leader hangs up on the members, and seats them again as if they had never sent a vector.
func TestLeaderCannotTellMembersThatTheyLackTheToken(t *testing.T) {
	t.Parallel()
	for name, word := range map[string]func(*fork) []byte{
		"in no words":          func(*fork) []byte { return nil },
		"by a majority's void": func(f *fork) []byte { return protocol.Frame(protocol.KindVoid, f.void) },
		"by a false secret":    func(*fork) []byte { return protocol.Frame(protocol.KindJammed, make([]byte, 32)) },
		"by its own word that they were left out": func(f *fork) []byte {
			x := protocol.Mixed{Mixed: f.spare.Mixed}
			x.Members = placesOf(x.Members.Size())
			return x.Frame()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t)
			f.readFirst()
			f.revealed = func() {
				f.host.After(time.Second, func() {
					for _, conn := range f.conns {
						f.hangUp(conn, word(f))
					}
				})
			}
			f.seatAgain()
			f.expectSecret(t)
		})
	}
}

// seatAgain has the real code take the members' next joins all at once, and with no word of their first run.
func (f *fork) seatAgain() {
	var joins []door.Note
	f.hears = append(f.hears, func(_ federation.ReplicaID, kind host.Kind, body []byte) []byte {
		if kind != host.KindDoor || !f.key || len(joins) == len(f.others) {
			return body
		}
		term, notes, _ := door.ParseNotes(body)
		for _, note := range notes {
			if arrival, err := door.ParseArrival(note.Body); err == nil {
				arrival.After = nil
				note.Body = arrival.Encode()
				joins = append(joins, note)
			}
		}
		if len(joins) < len(f.others) {
			return nil
		}
		return door.EncodeNotes(term, joins)
	})
}

func placesOf(size int, places ...int) shuffle.Places {
	bits := make([]byte, (size+7)/8)
	for _, place := range places {
		bits[place/8] |= 1 << (place % 8)
	}
	return shuffle.ReadPlaces(wire.NewReader(append(wire.AppendU16(nil, size), bits...)))
}
