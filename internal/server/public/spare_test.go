package public

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A reader counts the bytes of a download, until it has left.
type reader struct {
	http.ResponseWriter
	t       *testing.T
	total   *atomic.Int64
	left    *atomic.Bool
	heardAt time.Time
}

func (r *reader) Flush() {}

func (r *reader) Write(p []byte) (int, error) {
	if r.left.Load() {
		return 0, http.ErrAbortHandler
	}
	if silence := time.Since(r.heardAt); silence > 3*time.Second {
		r.t.Errorf("a download stood still for %v", silence)
	}
	r.total.Add(int64(len(p)))
	time.Sleep(10 * time.Millisecond)
	r.heardAt = time.Now()
	return len(p), nil
}

func TestDownloadsGiveWayToAQueueBeforeVotersDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reported, total atomic.Int64
		var left atomic.Bool
		var downloads sync.WaitGroup
		s := NewSpare(func(queue time.Duration) { reported.Store(int64(queue)) })
		sentIn := func(d time.Duration) int64 {
			total.Store(0)
			time.Sleep(d)
			return total.Load()
		}
		if s.Queued(time.Second); reported.Load() == 0 {
			t.Error("without a download, a queue was not reported at once")
		}
		s.Queued(0)
		time.Sleep(time.Minute)
		for range 8 {
			downloads.Go(func() {
				w, body := spareWriter{steadyWriter{&reader{t: t, total: &total, left: &left, heardAt: time.Now()}}, s}, make([]byte, 1<<20)
				for err := error(nil); err == nil; {
					_, err = w.Write(body)
				}
			})
		}
		free := sentIn(time.Second)
		s.Queued(time.Second)
		if early := sentIn(3 * time.Second); reported.Load() != 0 || early > free/10 {
			t.Errorf("behind their own queue they sent %d bytes in 3 s, and %v was reported", early, time.Duration(reported.Load()))
		}
		if late := sentIn(10 * time.Second); reported.Load() == 0 || late > 200<<10 {
			t.Errorf("behind a lasting queue they sent %d bytes in 10 s, and %v was reported", late, time.Duration(reported.Load()))
		}
		s.Queued(0)
		if time.Sleep(15 * time.Second); sentIn(time.Second) < free*9/10 || reported.Load() != 0 {
			t.Error("they are still held back on a free link")
		}
		left.Store(true)
		downloads.Wait()
	})
}
