package residents

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A sorter holds sortWorkers+1 chunks while it is filled, and then a buffer for
// each chunk that it wrote: 4 MB for every GB of records.
const (
	chunkBytes  = 4 << 20
	sortWorkers = 3
	mergeBuffer = 16 << 10

	lengthBytes = 2 // before each record, which must fit in mergeBuffer
)

// A sorter sorts more records than fit in memory: chunk by chunk into a scratch
// file, whose chunks it then merges. The zero value is ready; close ends it.
type sorter struct {
	chunk   chunk
	scratch *os.File
	written []io.Reader
	size    int64
	workers errgroup.Group
	err     error
}

// A chunk is records, each behind its length, and where they start.
type chunk struct {
	data   []byte
	starts []uint32
}

// add takes the record that is parts joined. Errors wait for each.
func (s *sorter) add(parts ...string) {
	c := &s.chunk
	start := len(c.data)
	c.data, c.starts = append(c.data, 0, 0), append(c.starts, uint32(start))
	for _, part := range parts {
		c.data = append(c.data, part...)
	}
	binary.BigEndian.PutUint16(c.data[start:], uint16(len(c.data)-start-lengthBytes))
	if len(c.data) > chunkBytes-mergeBuffer {
		s.spill()
		s.chunk = chunk{make([]byte, 0, chunkBytes), make([]uint32, 0, cap(c.starts))}
	}
}

func (s *sorter) spill() {
	if s.scratch == nil && s.err == nil {
		s.workers.SetLimit(sortWorkers)
		s.scratch, s.err = newScratch()
	}
	if s.err != nil {
		return
	}
	c, at := s.chunk, s.size
	s.size += int64(len(c.data))
	s.written = append(s.written, io.NewSectionReader(s.scratch, at, s.size-at))
	s.workers.Go(func() error { return c.writeSorted(io.NewOffsetWriter(s.scratch, at)) })
}

// newScratch makes a file of mode 0600 that has no name, so that the names in
// it cannot outlive the process. /tmp is no place for it, being often in memory.
func newScratch() (*os.File, error) {
	file, err := os.CreateTemp(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "referendum-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// stored returns the record at a start, with its length.
func (c chunk) stored(start uint32) []byte {
	return c.data[start:][:lengthBytes+binary.BigEndian.Uint16(c.data[start:])]
}

func (c chunk) writeSorted(w io.Writer) error {
	slices.SortFunc(c.starts, func(a, b uint32) int {
		return bytes.Compare(c.stored(a)[lengthBytes:], c.stored(b)[lengthBytes:])
	})
	buffered := bufio.NewWriterSize(w, 4*mergeBuffer)
	for _, start := range c.starts {
		_, _ = buffered.Write(c.stored(start)) // Flush reports it
	}
	return buffered.Flush()
}

// each visits the records in byte order. A record is valid during its visit.
func (s *sorter) each(ctx context.Context, visit func(record []byte) error) error {
	runs, err := s.openRuns()
	for visited := 0; err == nil && len(runs) > 0; visited++ {
		if visited%progressEvery == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		if err := visit(runs[0].record); err != nil {
			return err
		}
		switch err = runs[0].advance(); {
		case err == nil:
			heap.Fix(&runs, 0)
		case errors.Is(err, io.EOF):
			err = nil
			heap.Pop(&runs)
		}
	}
	if err != nil {
		return fmt.Errorf("sorting (TMPDIR names the directory for its scratch file): %w", err)
	}
	return nil
}

// openRuns leaves the last chunk in memory, so that a short list needs no file.
func (s *sorter) openRuns() (runs runHeap, err error) {
	if len(s.chunk.data) > 0 {
		last := bytes.NewBuffer(make([]byte, 0, len(s.chunk.data)))
		s.written, s.err = append(s.written, last), errors.Join(s.err, s.chunk.writeSorted(last))
	}
	if err := errors.Join(s.err, s.workers.Wait()); err != nil {
		return nil, err
	}
	for _, sorted := range s.written {
		r := &run{reader: bufio.NewReaderSize(sorted, mergeBuffer)}
		if err := r.advance(); err != nil {
			return nil, err
		}
		heap.Push(&runs, r)
	}
	return runs, nil
}

func (s *sorter) close() {
	if s.scratch != nil {
		_ = s.workers.Wait() // each has reported it, or nobody needs the result
		s.scratch.Close()
	}
}

// A run reads one sorted chunk back.
type run struct {
	reader *bufio.Reader
	record []byte // the least that is not visited yet
}

func (r *run) advance() error {
	length, err := r.reader.Peek(lengthBytes)
	if err != nil {
		return err
	}
	stored, err := r.reader.Peek(lengthBytes + int(binary.BigEndian.Uint16(length)))
	if err != nil {
		return err
	}
	r.record = stored[lengthBytes:]
	_, err = r.reader.Discard(len(stored))
	return err
}

type runHeap []*run

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return bytes.Compare(h[i].record, h[j].record) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(r any)        { *h = append(*h, r.(*run)) }
func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
