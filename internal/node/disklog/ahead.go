package disklog

import (
	"fmt"
	"io"
	"runtime"
	"slices"
)

const (
	// Reading ahead takes twice the CPU, since its blocks overflow the caches. So it needs a large file and enough processors.
	largeFile, enoughProcessors = 64 << 20, 3

	blockSize   = 1 << 20
	blocksAhead = 8
)

// Skim shows each record that followed the label when the file was opened, up to the first that is not
// sound, and returns where that begins. Each payload is good only until see returns. An error of see ends it.
//
// It reads and checks a large file several blocks at a time, which keeps the disk's queue full and uses more processors.
func (f *RecordFile) Skim(see func(payload []byte, at Place) error) (end int64, _ error) {
	s, reused := f.Scan(), []byte(nil)
	next := func() (_ []byte, err error) {
		reused, err = s.Next(reused)
		return reused, err
	}
	if _, isReal := f.file.(*osFile); isReal && f.labelled && f.size >= largeFile && runtime.GOMAXPROCS(0) >= enoughProcessors {
		next = newReadAhead(f.file, f.Start(), f.size, blockSize).next
	}
	for end = f.Start(); ; {
		payload, err := next()
		if payload == nil {
			return end, f.Wrap(err)
		}
		at := Place{end, Record{Body: payload}.Size()}
		if err := see(payload, at); err != nil {
			return end, f.Wrap(fmt.Errorf("the record at byte %d: %w", end, err))
		}
		end += at.Size
	}
}

// A readAhead does what a [Scanner] does. It needs no closing, since each goroutine reads one block and ends.
type readAhead struct {
	file           io.ReaderAt
	end, blockSize int64

	asked   int64        // where the next block begins
	first   chan int64   // gives the offset of the first record from there on
	coming  []chan block // in order
	current block
}

// A block is the records that begin in one stretch of the file.
type block struct {
	room     []byte   // the file's bytes from that stretch's start
	payloads [][]byte // in the room, up to the first unsound record
	isLast   bool     // there is one, or an error
	err      error
}

func newReadAhead(file io.ReaderAt, from, end, blockSize int64) *readAhead {
	r := &readAhead{file: file, end: end, blockSize: blockSize, asked: from, first: make(chan int64, 1)}
	r.first <- from
	for range blocksAhead {
		r.ask(nil)
	}
	return r
}

// next is [Scanner.Next], whose payload is good until it is called again.
func (r *readAhead) next() (payload []byte, _ error) {
	for len(r.current.payloads) == 0 {
		if r.current.isLast || len(r.coming) == 0 {
			return nil, r.current.err
		}
		r.ask(r.current.room)
		r.current, r.coming = <-r.coming[0], r.coming[1:]
	}
	payload, r.current.payloads = r.current.payloads[0], r.current.payloads[1:]
	return payload, nil
}

// ask begins on the next block, in some room that is no longer needed.
//
// Only the block before can say where its first record begins. That waits for nothing but the lengths, so all blocks are read and checked at once.
func (r *readAhead) ask(room []byte) {
	if r.asked >= r.end {
		return
	}
	start, first, following, done := r.asked, r.first, make(chan int64, 1), make(chan block, 1)
	r.asked, r.first, r.coming = start+r.blockSize, following, append(r.coming, done)
	go func() {
		b := block{room: room[:0]}
		b.fill(r.file, start, min(start+r.blockSize+frameSize, r.end))
		at := <-first
		var places []Place
		for !b.isLast && at < start+r.blockSize && at < r.end {
			size := recordSize(b.room[at-start:], r.end-at)
			if b.isLast = size == 0; !b.isLast {
				places, at = append(places, Place{at, size}), at+size
			}
		}
		if b.isLast {
			following <- r.end
		} else {
			following <- at
		}
		if places != nil {
			b.fill(r.file, start, at)
		}
		b.check(start, places)
		done <- b
	}()
}

// fill reads what the room lacks of the file between two offsets.
func (b *block) fill(file io.ReaderAt, start, end int64) {
	had := len(b.room)
	if lacking := int(end-start) - had; lacking > 0 {
		b.room = slices.Grow(b.room, lacking)[:had+lacking]
		_, b.err = file.ReadAt(b.room[had:], start+int64(had))
		b.isLast = b.isLast || b.err != nil
	}
}

// check takes the payloads at some places, for as long as they are sound.
func (b *block) check(start int64, places []Place) {
	for _, at := range places {
		record := b.room[at.Offset-start:][:at.Size]
		if b.err != nil || !isSound(record[:frameSize], record[frameSize:], at.Offset) {
			b.isLast = true
			return
		}
		b.payloads = append(b.payloads, record[frameSize:])
	}
}
