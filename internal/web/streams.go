package web

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
)

const (
	// fairStreams is how many HTTP/2 requests the server holds for each of its places.
	fairStreams = 8
	// streamBytes is about what a browser's request takes, and fieldBytes what each field of a parsed head takes beside its text.
	streamBytes, fieldBytes = 13 << 10, 160
)

// weightOf is for how many requests one counts, by the memory that its head takes. A browser's counts once.
func weightOf(r *http.Request) int {
	head := len(r.RequestURI)
	for _, fields := range []http.Header{r.Header, r.Trailer} {
		for name, values := range fields {
			head += fieldBytes + len(name)
			for _, value := range values {
				head += fieldBytes/4 + len(value)
			}
		}
	}
	return 1 + 2*head/streamBytes // twice, since parsing leaves garbage, and the heap doubles before it is collected
}

// streams bounds the HTTP/2 requests in hand on all connections together. A browser asks for all of a page's
// files at once, so a connection may have more than fairStreams. When there are too many in all, the connection
// that has been above that share for longest is closed. A browser is above it only for a moment.
type streams struct {
	limit int

	mu     sync.Mutex
	inHand int
	greedy list.List // of *visitor, the longest above its share first
}

// A visitor is one connection. All but conn is under the lock of the streams.
type visitor struct {
	conn   net.Conn
	inHand int
	greedy *list.Element
	ousted bool // its requests no longer count, since they are about to end
}

type visitorKey struct{}

// withVisitor is the server's ConnContext.
func withVisitor(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, visitorKey{}, &visitor{conn: beneathTLS(conn)})
}

func visitorOf(r *http.Request) *visitor { return r.Context().Value(visitorKey{}).(*visitor) }

// counting counts each request until its answer has been sent.
func (s *streams) counting(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor < 2 { // the port's bound on connections is one on these requests too
			next.ServeHTTP(w, r)
			return
		}
		v, weight := visitorOf(r), weightOf(r)
		if ousted := s.count(v, +weight); ousted != nil {
			_ = ousted.Close() // its goroutines give up
		}
		defer s.count(v, -weight)
		next.ServeHTTP(w, r)
		_ = http.NewResponseController(w).Flush() // or a short answer would await its reader uncounted
	}
}

// count changes the number of a visitor's requests, and returns the connection that must go for that, if any.
func (s *streams) count(v *visitor, change int) net.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.ousted {
		return nil
	}
	s.inHand += change
	switch v.inHand += change; {
	case v.inHand > fairStreams && v.greedy == nil:
		v.greedy = s.greedy.PushBack(v)
	case v.inHand <= fairStreams && v.greedy != nil:
		s.greedy.Remove(v.greedy)
		v.greedy = nil
	}
	if change < 0 || s.inHand <= s.limit || s.greedy.Len() == 0 {
		return nil
	}
	longest := s.greedy.Remove(s.greedy.Front()).(*visitor)
	longest.ousted = true
	s.inHand -= longest.inHand
	return longest.conn
}
