package door

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"referendum/internal/node/host"
	"referendum/protocol"
)

func FuzzNotes(f *testing.F) {
	want := []Note{{Tell, []Stay{1, 1 << 62}, []byte("frame")}, {Answered, []Stay{2}, answer}}
	if term, got, err := ParseNotes(EncodeNotes(3, want)); err != nil || term != 3 || !reflect.DeepEqual(got, want) {
		f.Fatalf("got %+v of term %d, %v", got, term, err)
	}
	f.Add(EncodeNotes(3, want))
	f.Add(EncodeNotes(0, []Note{{Kind: Drain}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if term, notes, err := ParseNotes(data); err == nil && !bytes.Equal(EncodeNotes(term, notes), data) {
			t.Errorf("%x has two encodings", data)
		}
	})
}

func FuzzArrival(f *testing.F) {
	want := Arrival{Join: joinOf(7, both), Voter: 7, RoundTrip: time.Millisecond}
	want.Waited, want.Ticket, want.Term = time.Hour, protocol.Ticket{Lanes: 1, Asked: 5}, 9
	if got, err := ParseArrival(want.Encode()); err != nil || !reflect.DeepEqual(got, want) {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(want.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := ParseArrival(data); err == nil && !bytes.Equal(a.Encode(), data) {
			t.Errorf("%x has two encodings", data)
		}
	})
}

// FuzzGuest has two voters and a leader say anything in any order.
func FuzzGuest(f *testing.F) {
	f.Add([]byte{0, 2, 6, 4, 8, 2, 1, 3, 10, 12, 14, 0}, answer)
	f.Fuzz(func(t *testing.T, moves, junk []byte) {
		p := newPorch(t)
		var stays []Stay
		for _, move := range moves[:min(len(moves), 200)] {
			conn, join := p.conns-host.Conn(move%2), joinOf(int(move%2), both)
			[]func(){
				func() { p.connect() },
				func() { p.Frame(conn, join.Frame()) },
				func() { p.Frame(conn, junk) },
				func() { p.Note(Note{Tell, stays, invitation}) },
				func() { p.Note(Note{Kind: Restart, Stays: stays}) },
				func() { p.Follow(int(move%2)*2-1, uint64(move)) },
				func() { p.Disconnected(conn, host.Broken) },
				func() { p.world.Run(time.Second) },
			}[move/2%8]()
			for _, note := range p.Outbox.Take(leader) {
				if note.Kind == Joined {
					stays = append(stays, note.Stays...)
				} else if note.Kind == Answered && !slices.Contains(stays, note.Stays[0]) {
					t.Fatal("the leader got an answer from a voter who had not joined")
				}
			}
		}
		if p.world.Run(time.Minute); len(p.guests)+len(p.byConn)+len(p.byStay) > 0 {
			t.Error("the door keeps a voter whom nobody serves")
		}
	})
}
