package simulation_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/protocol"
	"referendum/sig"
	"referendum/voter"
)

// swapReceipts has a leader give each voter other frames in place of its run's receipts, or also its lodgement's, at every door.
func (l *liar) swapReceipts(lodged bool, swap func(sig.PublicKey, protocol.Void) [][]byte) {
	atOwn, atOthers := map[host.Conn]sig.PublicKey{}, map[door.Stay]sig.PublicKey{}
	voidOf := func(frame []byte) (protocol.Void, bool) {
		kind, body := protocol.Split(frame)
		if kind != protocol.KindReceipts {
			return protocol.Void{}, lodged && kind == protocol.KindLodged
		}
		return protocol.Void{Run: must.Get(protocol.ParseReceipts(body)).Run}, true
	}
	l.takes = append(l.takes, func(conn host.Conn, frame []byte) []byte {
		if kind, body := protocol.Split(frame); kind == protocol.KindJoin {
			atOwn[conn] = must.Get(protocol.ParseJoin(body)).Credential
		}
		return frame
	})
	l.replies = append(l.replies, func(conn host.Conn, frame []byte) []byte {
		void, swapped := voidOf(frame)
		if !swapped {
			return frame
		}
		for _, frame := range swap(atOwn[conn], void) {
			l.host.Reply(conn, frame)
		}
		return nil
	})
	both := func(_ federation.ReplicaID, kind host.Kind, body []byte) []byte {
		if kind != host.KindDoor {
			return body
		}
		term, notes, _ := door.ParseNotes(body)
		var passed []door.Note
		for _, note := range notes {
			void, swapped := protocol.Void{}, false
			if note.Kind.ForDoor() {
				void, swapped = voidOf(note.Body)
			} else if note.Kind == door.Joined {
				atOthers[note.Stays[0]] = must.Get(door.ParseArrival(note.Body)).Credential
			}
			if !swapped {
				passed = append(passed, note)
				continue
			}
			for _, stay := range note.Stays {
				for _, frame := range swap(atOthers[stay], void) {
					passed = append(passed, door.Note{Kind: door.Tell, Stays: []door.Stay{stay}, Body: frame})
				}
			}
		}
		return door.EncodeNotes(term, passed)
	}
	l.sends, l.hears = append(l.sends, both), append(l.hears, both)
}

// The leader has a run counted, and tells its voters through every door that it was void and that they cannot vote.
// They go on asking, and have their receipts once it stops lying.
func TestALeaderCannotCallABallotThatCountsNotSaved(t *testing.T) {
	t.Parallel()
	callBallotsNotSaved(t, false)
}

func callBallotsNotSaved(t *testing.T, lodged bool) {
	for _, code := range []protocol.Code{protocol.Stranded, protocol.Served, protocol.Cancelled} {
		s := newTown(t, 1, 200, townCloses)
		if !lodged {
			fillPoolFirst(t, s)
		}
		l, voters := lyingLeader(s), addLastCrowd(s)
		for _, v := range voters {
			v.Lodge = lodged
		}
		s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session { return hideVoids(session) }
		l.swapReceipts(lodged, func(credential sig.PublicKey, void protocol.Void) [][]byte {
			return [][]byte{void.Frame(), protocol.Refusal{Code: code, Subject: credential, Referenda: []int{0}}.Frame(l.signer)}
		})
		s.Run(townCloses + time.Minute)
		if !lodged {
			expectSeal(t, s, 0, len(voters), 0)
		} else if logged := s.Running(leaf)[1].Status().Referenda[0].TokensIssued; int(logged) != len(voters) {
			t.Fatalf("a follower's log has %d lodgements", logged) // there is no seal while their voters keep asking
		}
		for _, v := range voters {
			if v.Done {
				t.Fatalf("%s: after %q, a voter is told %+v", lieWorks, code, v.Results)
			}
		}
		s.WrapHost, s.WrapNode = nil, nil
		s.Offices[leaf][0].Kill()
		s.Offices[leaf][0].Start()
		s.Run(time.Minute)
		expectSaved(t, s, voters)
	}
}

// hideVoids keeps a false word of a void from the simulator, which holds an office to what it says.
func hideVoids(session simulation.Session) simulation.Session {
	return edited{session, func(e *voter.Effect) {
		if e.Action == voter.Report && e.Progress.Stage == voter.Voided {
			e.Action = 0
		}
	}}
}
