package residents

import (
	"context"
	"fmt"
	"os"

	"github.com/lanrat/extsort"
)

// The sorter holds about sortWorkers+3 chunks at a time, whatever the input.
const (
	chunkRecords = 100_000
	sortWorkers  = 3
	sortBacklog  = 4096
)

// A sorter sorts more records than fit in memory. Its scratch file has mode
// 0600 and loses its name at once, so it cannot outlive the process.
type sorter struct {
	in     chan<- string
	out    <-chan string
	errs   <-chan error
	filled chan struct{} // closed once the sorter takes no more
}

// newSorter starts a sorter, which runs until ctx ends.
func newSorter(ctx context.Context) *sorter {
	in := make(chan string, sortBacklog)
	external, out, errs := extsort.Strings(in, &extsort.Config{
		ChunkSize:          chunkRecords,
		NumWorkers:         sortWorkers,
		SortedChanBuffSize: sortBacklog,
		TempFilesDir:       os.Getenv("TMPDIR"), // if empty, one that is not in memory
	})
	s := &sorter{in: in, out: out, errs: errs, filled: make(chan struct{})}
	go func() {
		defer close(s.filled)
		external.Sort(ctx)
	}()
	return s
}

// add takes a record. If the sorter has failed, each reports why.
func (s *sorter) add(record string) {
	select {
	case s.in <- record:
	case <-s.filled:
	}
}

// each ends the input and visits the records in byte order.
func (s *sorter) each(visit func(record string) error) error {
	close(s.in)
	for record := range s.out {
		if err := visit(record); err != nil {
			return err
		}
	}
	if err := <-s.errs; err != nil {
		return fmt.Errorf("sorting: %w", err)
	}
	return nil
}
