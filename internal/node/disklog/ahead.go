package disklog

import (
	"io"
	"slices"
)

const (
	// LargeFile is the size from which several processors read a file sooner than one.
	LargeFile = 64 << 20

	blockSize   = 2 << 20
	blocksAhead = 8
)

// Skim is Scan for a caller that keeps no payload: each is good only until the next.
//
// It reads a large file several blocks at a time. That keeps a disk's queue full, and
// lets other processors copy from the kernel, which takes longer than the checksums.
func (f *RecordFile) Skim() *Scanner {
	s := f.Scan()
	if _, isReal := f.file.(*osFile); isReal && f.labelled && f.size >= LargeFile {
		s.take = newReadAhead(f.file, s.offset, s.end, blockSize).take
		return s
	}
	var reused []byte
	s.take = func(n int) ([]byte, error) {
		reused = slices.Grow(reused[:0], n)[:n]
		_, err := io.ReadFull(s.in, reused)
		return reused, err
	}
	return s
}

// A readAhead gives a file's bytes in order. It needs no closing, since each goroutine reads one block and ends.
type readAhead struct {
	file       io.ReaderAt
	asked, end int64        // how far reads have begun, and are to go
	coming     []chan block // in order
	current    []byte       // the block that is being taken
	taken      int          // of that
	joined     []byte       // for what lies in two blocks or more
}

type block struct {
	bytes []byte
	err   error
}

func newReadAhead(file io.ReaderAt, from, end int64, blockSize int) *readAhead {
	r := &readAhead{file: file, asked: from, end: end}
	for range blocksAhead {
		r.ask(make([]byte, blockSize))
	}
	return r
}

// ask begins to read the next block into some room.
func (r *readAhead) ask(room []byte) {
	room = room[:min(int64(len(room)), r.end-r.asked)]
	if len(room) == 0 {
		return
	}
	offset, done := r.asked, make(chan block, 1)
	r.asked, r.coming = r.asked+int64(len(room)), append(r.coming, done)
	go func() {
		_, err := r.file.ReadAt(room, offset)
		done <- block{room, err}
	}()
}

// take returns the next n bytes, which are good until it is called again.
func (r *readAhead) take(n int) ([]byte, error) {
	if n <= len(r.current)-r.taken {
		r.taken += n
		return r.current[r.taken-n : r.taken], nil
	}
	for r.joined = append(r.joined[:0], r.current[r.taken:]...); len(r.joined) < n; {
		if r.ask(r.current); len(r.coming) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		next := <-r.coming[0]
		if next.err != nil {
			return nil, next.err
		}
		r.coming, r.current, r.taken = r.coming[1:], next.bytes, min(len(next.bytes), n-len(r.joined))
		r.joined = append(r.joined, r.current[:r.taken]...)
	}
	return r.joined, nil
}
