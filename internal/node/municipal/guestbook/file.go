package guestbook

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/wire"
)

// File is the name of a [Book] on a replica's disk. The README of package replica gives its format.
const File = "joins"

const version, recordSize = 1, 1 + 4 + federation.RequestSize + 4

// A file holds records of one size, so a torn one costs no other. All that come during a sync share the next.
type file struct {
	host host.Host
	disk disklog.File
	seed uint32 // of the checksums. It keeps out the records of another vote
	end  int64

	queued   []byte
	waiting  []func() // for the queued records, or else for those that are being written
	writing  bool
	obsolete bool // the log has all that was written, so the next write starts the file afresh
	failing  bool
}

// Open reads the book on a disk.
func Open(config Config, disk disklog.Disk) (*Book, error) {
	opened, err := disk.Open(File)
	if err != nil {
		return nil, err
	}
	m := config.Signer.Manifest()
	b := &Book{
		Config: config, file: &file{host: config.Host, disk: opened, seed: crc32.ChecksumIEEE(m.Hash[:])}, office: &m.Offices[config.Signer.ID().Office],
		lanes: map[int]federation.Lanes{}, leader: replica.NoLeader, complaints: map[int]time.Duration{},
	}
	some, err := b.file.read()
	if err != nil {
		config.Host.Log().Warn("cannot read all the joins that this door has seen", "error", err)
	}
	for _, w := range some {
		if voter, onRoll := b.Roll.Index(w.Request.Credential); onRoll {
			b.keep(voter, w, 0) // the log has yet to be replayed, so it cannot say which are needed
		}
	}
	return b, nil
}

// Close closes the file.
func (b *Book) Close() error { return b.file.disk.Close() }

func (f *file) encode(w ballotbox.Waiter) []byte {
	b := w.Request.Append(wire.AppendU32([]byte{version}, int(w.Lanes)))
	return wire.AppendU32(b, int(crc32.Update(f.seed, crc32.IEEETable, b)>>1))
}

// parse returns the sound records.
func (f *file) parse(b []byte) (some []ballotbox.Waiter) {
	for ; len(b) >= recordSize; b = b[recordSize:] {
		r := wire.NewReader(b)
		r.Version(version)
		w := ballotbox.Waiter{Lanes: federation.Lanes(r.U32()), Request: federation.ReadRequest(r)}
		if r.Err() == nil && bytes.Equal(f.encode(w), b[:recordSize]) {
			some = append(some, w)
		}
	}
	return some
}

func (f *file) read() ([]ballotbox.Waiter, error) {
	size, err := f.disk.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	f.end = size - size%recordSize
	b, err := io.ReadAll(io.NewSectionReader(f.disk, 0, f.end))
	return f.parse(b), err
}

func (f *file) append(w ballotbox.Waiter) { f.queued = append(f.queued, f.encode(w)...) }

func (f *file) afterSync(fn func()) {
	if f.writing || len(f.queued) > 0 {
		f.waiting = append(f.waiting, fn)
	} else {
		fn()
	}
}

func (f *file) empty() { f.obsolete = true }

func (f *file) write() {
	if f.writing || len(f.queued) == 0 {
		return
	}
	records, before, afresh := f.queued, f.waiting, f.obsolete
	if afresh {
		f.end = 0
	}
	at := f.end
	f.queued, f.waiting, f.writing, f.obsolete, f.end = nil, nil, true, false, at+int64(len(records))
	var err error
	f.host.Work(func() { err = f.put(records, at, afresh) }, func() {
		if err != nil && !f.failing && !errors.Is(err, os.ErrClosed) {
			f.host.Log().Warn("cannot write down the joins that this door has seen", "error", err)
		}
		f.writing, f.failing = false, err != nil
		if len(f.queued) == 0 {
			before, f.waiting = append(before, f.waiting...), nil
		}
		f.write()
		for _, fn := range before {
			fn()
		}
	})
}

func (f *file) put(records []byte, at int64, afresh bool) error {
	if afresh {
		if err := f.disk.Truncate(0); err != nil {
			return fmt.Errorf("emptying %s: %w", File, err)
		}
	}
	if _, err := f.disk.WriteAt(records, at); err != nil {
		return err
	}
	return f.disk.Sync()
}
