package record_test

import (
	"bytes"
	"errors"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
	"referendum/wire"
)

// bySuccessor returns the replacement of a lost letter, which the first official's successor has signed with the second.
func bySuccessor() (*federationtest.Federation, *federation.Board, *record.Order) {
	f := newCanton(false, nil).Federation
	board := federationtest.Succeed(f.Manifest.FirstBoard(1), 0, federationtest.Successor(0), f.Officials[1][1:]...)
	order := rt.NewDesk(f, f.Office("A"), 0).Replacement(0, 200)
	rt.SignAnew(f, &order.Document, board, federationtest.Successor(0), f.Officials[1][1])
	return f, board, order
}

func TestAnOldKeyAndItsSuccessorAreNoQuorum(t *testing.T) {
	t.Parallel()
	f, board, order := bySuccessor()
	if err := order.Sign(f.Manifest, &f.Officials[1][0]); !errors.Is(err, record.ErrNotOfficial) {
		t.Errorf("the old key signs beside the new: %v", err)
	}
	begun := must.Get(record.NewCancellation(f.Manifest, order.Office, *order.Cancel))
	must.Do(begun.Sign(f.Manifest, &f.Officials[1][0]))
	if err := begun.UseBoard(f.Manifest, board); !errors.Is(err, federation.ErrReplaced) {
		t.Errorf("the new key signs beside the old: %v", err)
	}
	for seat := range 4 {
		order.Signatures[1] = record.OfficialSignature{Official: seat, Signature: begun.Signatures[0].Signature}
		if _, err := record.OpenOrder(f.Manifest, order.Encode()); err == nil {
			t.Errorf("the old key counts in seat %d", seat)
		}
	}
}

func FuzzOrderOfASuccessor(f *testing.F) {
	vote, board, order := bySuccessor()
	shown := order.Replacement()
	read := federation.ReadReplacement(wire.NewReader(shown.Append(nil)))
	if !read.Issues(vote.Manifest, order.Office, order.Cancel.Replacement) {
		f.Fatal("a relay does not take a letter that a successor has issued")
	}
	f.Add(order.Encode())
	f.Add(shown.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		opened, err := record.OpenOrder(vote.Manifest, data)
		if (err == nil) != bytes.Equal(data, order.Encode()) || err == nil && opened.CheckSeated(vote.Manifest, board) != nil {
			t.Errorf("%q gives %v", data, err)
		}
		r := wire.NewReader(data)
		if read := federation.ReadReplacement(r); r.Done() == nil && !bytes.Equal(read.Append(nil), data) {
			t.Errorf("%x is a second form of a replacement", data)
		}
	})
}
