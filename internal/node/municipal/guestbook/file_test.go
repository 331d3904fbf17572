package guestbook

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/disklog"
	"referendum/internal/node/municipal/ballotbox"
)

func waiter(lanes federation.Lanes) record {
	return record{ballotbox.Waiter{Lanes: lanes, Request: federation.Request{Lanes: lanes}}, time.UnixMilli(1)}
}

func TestADamagedRecordCostsNoOther(t *testing.T) {
	disk := must.Get(disklog.Dir(t.TempDir()).Open(File))
	t.Cleanup(func() { _ = disk.Close() })
	read := func(seed uint32, content []byte) map[int]record {
		must.Get(disk.WriteAt(content, 0))
		found := map[int]record{}
		if err := (&file{disk: disk, seed: seed}).read(func(slot int, w record) { found[slot] = w }); err != nil {
			t.Fatal(err)
		}
		return found
	}
	f := &file{seed: 1}
	whole := slices.Concat(f.encode(waiter(1)), f.encode(waiter(2)), f.encode(waiter(4)), []byte{version})
	for at := recordSize; at < 2*recordSize; at++ {
		damaged := slices.Clone(whole)
		damaged[at] ^= 1
		if got := read(1, damaged); !maps.Equal(got, map[int]record{0: waiter(1), 2: waiter(4)}) {
			t.Errorf("with byte %d damaged, the file has %v", at, got)
		}
	}
	if got := read(2, whole); len(got) > 0 {
		t.Errorf("another vote reads %v", got)
	}
}

func FuzzFile(f *testing.F) {
	book := &file{}
	f.Add(book.encode(waiter(3)))
	f.Fuzz(func(t *testing.T, b []byte) {
		if w, isSound := book.parse(b); isSound && !bytes.Equal(b, book.encode(w)) {
			t.Errorf("%v is not the record", w)
		}
	})
}
