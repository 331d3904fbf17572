package disklog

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
	LogFile       = "log"
	EffectsFile   = "effects"
	OldKeeperFile = "witness"
	ProofFile     = "proofs"
)

// MaxEntry is the size in bytes of the largest entry. A record has room for that and a short head.
const MaxEntry = 25 << 20

const (
	fileVersion = 1
	frameSize   = 8 // a record's length and checksum
	maxRecord   = MaxEntry + 128
	bufferSize  = 32 << 10
)

// ErrDamaged is wrapped by the error of a read that found a wrong checksum.
var ErrDamaged = errors.New("a record is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Record is the unit of every file. Its payload comes in two parts, so that a
// large body is never copied behind its small head.
type Record struct{ Head, Body []byte }

// Size returns how many bytes the record takes in a file.
func (rec Record) Size() int64 { return int64(frameSize + len(rec.Head) + len(rec.Body)) }

// checksum covers the offset too, so a record written to the wrong place fails.
func (rec Record) checksum(offset int64) uint32 {
	sum := crc32.Checksum(binary.BigEndian.AppendUint64(nil, uint64(offset)), castagnoli)
	return crc32.Update(crc32.Update(sum, castagnoli, rec.Head), castagnoli, rec.Body)
}

func (rec Record) appendFrame(b []byte, offset int64) []byte {
	return binary.BigEndian.AppendUint32(wire.AppendU32(b, int(rec.Size()-frameSize)), rec.checksum(offset))
}

// A RecordFile is an append-only file of checksummed records. The first is a
// label that binds the file to a format, a manifest and a replica.
type RecordFile struct {
	name     string
	file     File
	label    Record
	size     int64 // when it was opened
	labelled bool  // whether it then had its label

	out *bufio.Writer // nil before the first write
}

// OpenRecords opens one of a replica's files, and refuses one that is another's.
func OpenRecords(disk Disk, name string, m *federation.Manifest, id federation.ReplicaID) (*RecordFile, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, fmt.Errorf("opening the replica's %s: %w", name, err)
	}
	f := &RecordFile{name: name, file: file, label: Record{
		Head: wire.AppendU8([]byte("referendum "+name+"\x00"), fileVersion),
		Body: wire.AppendU8(wire.AppendU32(m.Hash[:], id.Office), id.Replica),
	}}
	if err := f.checkLabel(); err != nil {
		return nil, errors.Join(f.Wrap(err), file.Close())
	}
	return f, nil
}

// checkLabel refuses a sound label that is not ours. A damaged one is no error:
// the file then counts as empty.
func (f *RecordFile) checkLabel() (err error) {
	if f.size, err = f.file.Size(); err != nil {
		return err
	}
	label, err := f.scanFrom(0).Next(nil)
	if err != nil || label == nil {
		return err
	}
	owner, ok := bytes.CutPrefix(label, f.label.Head)
	const hashSize = len(federation.Manifest{}.Hash)
	switch {
	case !ok:
		return errors.New("it has a format that this version does not know")
	case !bytes.HasPrefix(owner, f.label.Body[:hashSize]):
		return errors.New("it belongs to another manifest")
	case !bytes.Equal(owner, f.label.Body):
		return errors.New("it belongs to another replica")
	}
	f.labelled = true
	return nil
}

// OpeningSize returns the size that the file had when it was opened.
func (f *RecordFile) OpeningSize() int64 { return f.size }

// Start returns the offset of the first record behind the label.
func (f *RecordFile) Start() int64 { return f.label.Size() }

// Wrap adds the file's name to an error, if there is one.
func (f *RecordFile) Wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the replica's %s file: %w", f.name, err)
}

// Close closes the file.
func (f *RecordFile) Close() error { return f.Wrap(f.file.Close()) }

// Write puts records at offset, which is the end of the sound records.
func (f *RecordFile) Write(offset int64, records []Record) error {
	if f.out == nil {
		if !f.labelled {
			offset, records = 0, slices.Insert(records, 0, f.label)
		}
		if err := f.dropTail(offset); err != nil {
			return f.Wrap(err)
		}
		f.out = bufio.NewWriterSize(nil, bufferSize)
	}
	f.out.Reset(io.NewOffsetWriter(f.file, offset))
	for _, rec := range records {
		frame := rec.appendFrame(f.out.AvailableBuffer(), offset)
		for _, part := range [][]byte{frame, rec.Head, rec.Body} {
			if _, err := f.out.Write(part); err != nil {
				return f.Wrap(err)
			}
		}
		offset += rec.Size()
	}
	return f.Wrap(f.out.Flush())
}

// dropTail cuts off what follows the sound records. It waits until the first
// write, so a replica that cannot recover leaves its damaged files as they were.
func (f *RecordFile) dropTail(offset int64) error {
	if f.size <= offset {
		return nil
	}
	return f.Cut(offset)
}

// Cut ends the file at an offset. It syncs, so that no power cut shows old records behind or among new ones.
func (f *RecordFile) Cut(offset int64) error {
	if err := f.file.Truncate(offset); err != nil {
		return err
	}
	return f.file.Sync()
}

// WriteAndSync is Write, and returns once the whole file is durable.
func (f *RecordFile) WriteAndSync(offset int64, records []Record) error {
	if err := f.Write(offset, records); err != nil {
		return err
	}
	return f.Wrap(f.file.Sync())
}

// Rewrite writes the bytes between two offsets over themselves. After a failed
// sync the kernel goes on showing bytes that it has given up writing, and the
// next sync succeeds without them, unless they were written again.
func (f *RecordFile) Rewrite(from, to int64) error {
	if !f.labelled {
		return nil
	}
	_, err := io.CopyN(io.NewOffsetWriter(f.file, from), io.NewSectionReader(f.file, from, to-from), to-from)
	return f.Wrap(err)
}

// MendLabel keeps the records from a damaged label up to an offset. The first write would otherwise take the file for empty.
func (f *RecordFile) MendLabel(end int64) error {
	if f.labelled || end == f.Start() {
		return nil
	}
	f.labelled = true
	if err := f.Write(end, nil); err != nil { // which drops only a torn tail
		return err
	}
	return f.Write(0, []Record{f.label})
}

// Find returns where a short record next lies from an offset on, or 0. It tries every byte, and so sees past damage.
func (f *RecordFile) Find(rec Record, from int64) (int64, error) {
	in := bufio.NewReader(io.NewSectionReader(f.file, from, max(0, f.size-from)))
	payload := slices.Concat(rec.Head, rec.Body)
	for offset := from; ; offset++ {
		b, err := in.Peek(int(rec.Size()))
		if errors.Is(err, io.EOF) {
			return 0, nil
		}
		if err != nil {
			return 0, f.Wrap(err)
		}
		if bytes.Equal(b[frameSize:], payload) && bytes.Equal(b[:frameSize], rec.appendFrame(nil, offset)) {
			return offset, nil
		}
		_, _ = in.Discard(1) // it has just been peeked at
	}
}

// A Place is where a record lies in its file.
type Place struct{ Offset, Size int64 }

// Read returns the payload of a record that is known to have been written.
func (f *RecordFile) Read(at Place) ([]byte, error) {
	s := Scanner{in: io.NewSectionReader(f.file, at.Offset, at.Size), offset: at.Offset, end: at.Offset + at.Size}
	payload, err := s.Next(nil)
	if err == nil && payload == nil {
		err = fmt.Errorf("%w at byte %d; start the replica again to repair it", ErrDamaged, at.Offset)
	}
	return payload, f.Wrap(err)
}

// A Scanner reads records in order, up to the first that is not sound.
type Scanner struct {
	in          io.Reader
	offset, end int64
}

// Offset returns where the next record begins.
func (s *Scanner) Offset() int64 { return s.offset }

// Scan returns a scanner of the records that followed the label when the file
// was opened.
func (f *RecordFile) Scan() *Scanner {
	if !f.labelled {
		return &Scanner{offset: f.Start()}
	}
	return f.ScanAt(f.Start())
}

// ScanAt returns a scanner of the records from an offset on, even if the label is damaged.
func (f *RecordFile) ScanAt(offset int64) *Scanner {
	s := f.scanFrom(offset)
	s.in = bufio.NewReaderSize(s.in, int(min(f.size, bufferSize)))
	return s
}

func (f *RecordFile) scanFrom(offset int64) *Scanner {
	return &Scanner{in: io.NewSectionReader(f.file, offset, f.size-offset), offset: offset, end: f.size}
}

// Next returns the next payload, in buf if it fits, or nil at the end of the
// sound records. Then Offset gives that end, and Next must not be called again.
func (s *Scanner) Next(buf []byte) ([]byte, error) {
	var frame [frameSize]byte
	if s.end-s.offset < frameSize {
		return nil, nil
	}
	if _, err := io.ReadFull(s.in, frame[:]); err != nil {
		return nil, err
	}
	size := recordSize(frame[:], s.end-s.offset)
	if size == 0 {
		return nil, nil
	}
	payload := slices.Grow(buf[:0], int(size-frameSize))[:size-frameSize]
	if _, err := io.ReadFull(s.in, payload); err != nil {
		return nil, err
	}
	if !isSound(frame[:], payload, s.offset) {
		return nil, nil
	}
	s.offset += size
	return payload, nil
}

// recordSize returns the size that a frame gives its record, or 0 if no record has that with so many bytes left.
func recordSize(frame []byte, left int64) int64 {
	if left < frameSize {
		return 0
	}
	length := int64(binary.BigEndian.Uint32(frame))
	if length == 0 || length > min(maxRecord, left-frameSize) {
		return 0
	}
	return frameSize + length
}

func isSound(frame, payload []byte, offset int64) bool {
	return Record{Body: payload}.checksum(offset) == binary.BigEndian.Uint32(frame[4:])
}
