package replica

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"referendum/federation"
	"referendum/wire"
)

// The names of a replica's files.
const (
	LogFile     = "log"
	EffectsFile = "effects"
	WitnessFile = "witness"
	ProofFile   = "proofs"
)

const (
	fileVersion = 1
	frameSize   = 8 // a record's length and checksum
	maxRecord   = MaxEntry + 64
	bufferSize  = 32 << 10
)

// ErrDamaged is wrapped by the error of a read that found a wrong checksum.
var ErrDamaged = errors.New("a record is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A record is the unit of every file. Its payload comes in two parts, so that a
// large body is never copied behind its small head.
type record struct{ head, body []byte }

func (rec record) size() int64 { return int64(frameSize + len(rec.head) + len(rec.body)) }

// checksum covers the offset too, so a record written to the wrong place fails.
func (rec record) checksum(offset int64) uint32 {
	sum := crc32.Checksum(binary.BigEndian.AppendUint64(nil, uint64(offset)), castagnoli)
	return crc32.Update(crc32.Update(sum, castagnoli, rec.head), castagnoli, rec.body)
}

// A recordFile is an append-only file of checksummed records. The first is a
// label that binds the file to a format, a manifest and a replica.
type recordFile struct {
	name     string
	file     File
	label    record
	size     int64 // when it was opened
	labelled bool  // whether it then had its label

	out *bufio.Writer // nil before the first write
}

func openRecords(disk Disk, name string, m *federation.Manifest, id federation.ReplicaID) (*recordFile, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, fmt.Errorf("opening the replica's %s: %w", name, err)
	}
	f := &recordFile{name: name, file: file, label: record{
		head: wire.AppendU8([]byte("referendum "+name+"\x00"), fileVersion),
		body: wire.AppendU8(wire.AppendU32(m.Hash[:], id.Office), id.Replica),
	}}
	if err := f.checkLabel(); err != nil {
		return nil, errors.Join(f.wrap(err), file.Close())
	}
	return f, nil
}

// checkLabel refuses a sound label that is not ours. A damaged one is no error:
// the file then counts as empty.
func (f *recordFile) checkLabel() (err error) {
	if f.size, err = f.file.Size(); err != nil {
		return err
	}
	label, err := f.scanFrom(0).next(nil)
	if err != nil || label == nil {
		return err
	}
	owner, ok := bytes.CutPrefix(label, f.label.head)
	const hashSize = len(federation.Manifest{}.Hash)
	switch {
	case !ok:
		return errors.New("it has a format that this version does not know")
	case !bytes.HasPrefix(owner, f.label.body[:hashSize]):
		return errors.New("it belongs to another manifest")
	case !bytes.Equal(owner, f.label.body):
		return errors.New("it belongs to another replica")
	}
	f.labelled = true
	return nil
}

func (f *recordFile) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the replica's %s file: %w", f.name, err)
}

func (f *recordFile) close() error { return f.wrap(f.file.Close()) }

// write puts records at offset, which is the end of the sound records.
func (f *recordFile) write(offset int64, records []record) error {
	if f.out == nil {
		if !f.labelled {
			offset, records = 0, slices.Insert(records, 0, f.label)
		}
		if err := f.dropTail(offset); err != nil {
			return f.wrap(err)
		}
		f.out = bufio.NewWriterSize(nil, bufferSize)
	}
	f.out.Reset(io.NewOffsetWriter(f.file, offset))
	for _, rec := range records {
		frame := wire.AppendU32(f.out.AvailableBuffer(), int(rec.size()-frameSize))
		frame = binary.BigEndian.AppendUint32(frame, rec.checksum(offset))
		for _, part := range [][]byte{frame, rec.head, rec.body} {
			if _, err := f.out.Write(part); err != nil {
				return f.wrap(err)
			}
		}
		offset += rec.size()
	}
	return f.wrap(f.out.Flush())
}

// dropTail cuts off what follows the sound records. It waits until the first
// write, so a replica that cannot recover leaves its damaged files as they were.
// The sync keeps a power cut from showing old records behind new ones.
func (f *recordFile) dropTail(offset int64) error {
	if f.size <= offset {
		return nil
	}
	if err := f.file.Truncate(offset); err != nil {
		return err
	}
	return f.file.Sync()
}

func (f *recordFile) writeAndSync(offset int64, records []record) error {
	if err := f.write(offset, records); err != nil {
		return err
	}
	return f.wrap(f.file.Sync())
}

// rewrite writes the bytes between two offsets over themselves. After a failed
// sync the kernel goes on showing bytes that it has given up writing, and the
// next sync succeeds without them, unless they were written again.
func (f *recordFile) rewrite(from, to int64) error {
	if !f.labelled {
		return nil
	}
	_, err := io.CopyN(io.NewOffsetWriter(f.file, from), io.NewSectionReader(f.file, from, to-from), to-from)
	return f.wrap(err)
}

// A place is where a record lies in its file.
type place struct{ offset, size int64 }

// read returns the payload of a record that is known to have been written.
func (f *recordFile) read(at place) ([]byte, error) {
	s := scanner{in: io.NewSectionReader(f.file, at.offset, at.size), offset: at.offset, end: at.offset + at.size}
	payload, err := s.next(nil)
	if err == nil && payload == nil {
		err = fmt.Errorf("%w at byte %d; start the replica again to repair it", ErrDamaged, at.offset)
	}
	return payload, f.wrap(err)
}

// A scanner reads records in order, up to the first that is not sound.
type scanner struct {
	in          io.Reader
	offset, end int64
}

// scan returns a scanner of the records that followed the label when the file
// was opened.
func (f *recordFile) scan() *scanner {
	if !f.labelled {
		return &scanner{offset: f.label.size()}
	}
	return f.scanAt(f.label.size())
}

// scanAt is scanFrom for many records.
func (f *recordFile) scanAt(offset int64) *scanner {
	s := f.scanFrom(offset)
	s.in = bufio.NewReaderSize(s.in, int(min(f.size, bufferSize)))
	return s
}

func (f *recordFile) scanFrom(offset int64) *scanner {
	return &scanner{in: io.NewSectionReader(f.file, offset, f.size-offset), offset: offset, end: f.size}
}

// next returns the next payload, in buf if it fits, or nil at the end of the
// sound records. Then s.offset is that end, and next must not be called again.
func (s *scanner) next(buf []byte) ([]byte, error) {
	var frame [frameSize]byte
	if s.end-s.offset < frameSize {
		return nil, nil
	}
	if _, err := io.ReadFull(s.in, frame[:]); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(frame[:]))
	if length == 0 || length > min(maxRecord, s.end-s.offset-frameSize) {
		return nil, nil
	}
	rec := record{body: slices.Grow(buf[:0], int(length))[:length]}
	if _, err := io.ReadFull(s.in, rec.body); err != nil {
		return nil, err
	}
	if rec.checksum(s.offset) != binary.BigEndian.Uint32(frame[4:]) {
		return nil, nil
	}
	s.offset += rec.size()
	return rec.body, nil
}
