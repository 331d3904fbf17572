package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// recordSize is the most bytes in one TLS record.
	recordSize = 16 << 10
	// evenRecord is the most that a link puts in one. With TLS's 22 bytes it fills 13 packets, in each of which
	// TCP's timestamps take 12. Each record is a write of its own, so a longer one would need a 14th that is half empty.
	evenRecord = 13*(safeSegment-12) - 22
	// A connection that takes less than leastProgress bytes in stallTimeout is closed.
	stallTimeout, leastProgress = 10 * time.Second, 1 << 10
	// closeTimeout is how long the other end gets to answer the last message.
	closeTimeout = 2 * time.Second
)

// ErrBacklog means that the other end reads too slowly for what it is sent.
var ErrBacklog = errors.New("too much is waiting to be sent")

// A parcel is one message on its way. Nobody may change its body.
type parcel struct {
	head, body []byte
	urgent     bool // it overtakes the parcels that are not
	herald     bool // its head goes in a record of its own, which a slow line delivers long before the body
}

func (p parcel) size() int { return len(p.head) + len(p.body) }

// A stream is a TLS connection whose senders never wait. Queueing a parcel copies
// nothing, so it is fit for a turn. A goroutine, which it has only while parcels
// wait, encrypts and writes them, and small ones share a system call.
type stream struct {
	tls   *tls.Conn
	start func(func())          // runs the writer on another goroutine
	limit int                   // of the bytes that wait
	stall time.Duration         // the time in which it must take a record
	cause atomic.Pointer[error] // of the first failure
	used  atomic.Bool           // it is set before and after each write, for whoever watches the path

	mu             sync.Mutex
	queued         []parcel // since the last Flush
	urgent, others []parcel
	waiting        int  // bytes
	ended          bool // it takes no more parcels
	writing        bool
}

func newStream(conn *tls.Conn, limit int) *stream {
	if wire, ok := conn.NetConn().(interface{ keepWhileMoving(time.Duration) }); ok {
		wire.keepWhileMoving(stallTimeout)
	}
	return &stream{tls: conn, limit: limit, stall: stallTimeout, start: func(write func()) { go write() }}
}

func (s *stream) queue(p parcel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended {
		return
	}
	if s.waiting += p.size(); s.waiting > s.limit {
		s.ended, s.queued, s.urgent, s.others = true, nil, nil, nil
		s.fail(ErrBacklog)
		return
	}
	s.queued = append(s.queued, p)
}

// Flush starts what is queued on its way. It returns why the stream has failed,
// if it has. The stream's reader learns of that too.
func (s *stream) Flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.queued {
		if p.urgent {
			s.urgent = append(s.urgent, p)
		} else {
			s.others = append(s.others, p)
		}
	}
	clear(s.queued)
	s.queued = s.queued[:0]
	if !s.writing && len(s.urgent)+len(s.others) > 0 {
		s.writing = true
		s.start(s.write)
	}
	if cause := s.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, evenRecord) }}

// write sends parcels until there are none. After an error they are dropped, and
// the reader still gets what the other end had sent.
func (s *stream) write() {
	out := writers.Get().(*bufio.Writer)
	out.Reset(records{s})
	for more := true; more; more = s.keepWriting() {
		for p, ok := s.next(); ok; p, ok = s.next() {
			_, _ = out.Write(p.head) // Flush returns the error again
			if p.herald {
				_ = out.Flush()
			}
			_, _ = out.Write(p.body)
		}
		if err := out.Flush(); errors.Is(err, os.ErrDeadlineExceeded) {
			s.fail(err)
		} else if err != nil {
			_ = s.tls.SetReadDeadline(time.Now().Add(closeTimeout)) // a closed connection needs none
		}
	}
	out.Reset(nil)
	writers.Put(out)
}

func (s *stream) next() (p parcel, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, queue := range []*[]parcel{&s.urgent, &s.others} {
		if len(*queue) > 0 {
			if p, (*queue)[0] = (*queue)[0], (parcel{}); len(*queue) == 1 {
				*queue = (*queue)[:0] // so that the next message needs no new room
			} else {
				*queue = (*queue)[1:]
			}
			s.waiting -= p.size()
			return p, true
		}
	}
	return p, false
}

func (s *stream) keepWriting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing = len(s.urgent)+len(s.others) > 0
	return s.writing
}

// records writes to a stream's connection, and gives each record its own deadline.
type records struct{ *stream }

func (r records) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		_ = r.tls.SetWriteDeadline(time.Now().Add(r.stall)) // the write meets the same error
		var n int
		r.used.Store(true)
		n, err = r.tls.Write(p[sent:min(len(p), sent+evenRecord)])
		r.used.Store(true)
		sent += n
	}
	return sent, err
}

func (s *stream) fail(cause error) {
	s.cause.CompareAndSwap(nil, &cause)
	_ = s.tls.NetConn().Close() // the reader reports it
}

// abort closes the connection whatever is left to send. TLS's own goodbye is
// left out, since it could wait, and every message carries its length.
func (s *stream) abort() { s.fail(net.ErrClosed) }
