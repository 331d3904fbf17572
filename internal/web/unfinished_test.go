package web

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/wait"
)

// A port that took these for requests in hand would be busy. It would let the visitor in only once it had closed one as a laggard.
func TestRequestsWithoutTheirBodiesKeepNoNewcomerWaiting(t *testing.T) {
	for _, request := range []string{"POST /slow", "GET /slow", "OPTIONS *"} {
		began := make(chan struct{}, fewConnections-1)
		listener, visit := serveFew(t, false, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/" {
				began <- struct{}{}
				<-t.Context().Done()
			}
		})
		for range cap(began) {
			conn := must.Get(net.Dial("tcp", listener.Addr().String()))
			t.Cleanup(func() { _ = conn.Close() })
			must.Get(io.WriteString(conn, request+" HTTP/1.1\r\nHost: page\r\nContent-Length: 200\r\n\r\n"))
			wait.For(t, began)
		}
		if err := visit("/"); err != nil || listener.open.Load() != fewConnections {
			t.Errorf("behind %s: %v, with %d connections open", request, err, listener.open.Load())
		}
	}
}

// unreadRequests is all that an HTTP/2 client sends to make so many requests, and offer no room for their answers.
func unreadRequests(requests int) []byte {
	const headers, settings, wholeRequest = 1, 4, 5
	frame := func(kind, flags byte, stream int, body string) string {
		return string([]byte{0, 0, byte(len(body)), kind, flags, 0, 0, byte(stream >> 8), byte(stream)}) + body
	}
	all := "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(settings, 0, 0, "\x00\x04\x00\x00\x00\x00")
	for i := range requests {
		all += frame(headers, wholeRequest, 2*i+1, "\x82\x87\x04\x05/slow\x01\x04page")
	}
	return []byte(all)
}

func TestUnreadAnswersAreBoundedOverAllConnections(t *testing.T) {
	var began atomic.Int64
	listener, visit := serveFew(t, true, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			began.Add(1)
			_, _ = io.WriteString(w, "short enough to be buffered")
		}
	})
	const fit = fairStreams * fewConnections / maxStreams
	for i := range int64(fewConnections - 2) {
		conn := must.Get(tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}))
		t.Cleanup(func() { _ = conn.Close() })
		must.Get(conn.Write(unreadRequests(250)))
		wait.Until(t, "its requests are in hand", func() bool { return began.Load() >= (i+1)*maxStreams })
	}
	if open := listener.open.Load(); open > fit {
		t.Errorf("%d connections have all their streams in use, and there is room for %d", open, fit)
	}
	if err := visit("/"); err != nil || began.Load() != (fewConnections-2)*maxStreams {
		t.Errorf("after %d unread answers: %v", began.Load(), err)
	}
}

func TestOnlyAConnectionAboveItsShareIsClosedForStreams(t *testing.T) {
	s := &streams{limit: 4 * fairStreams}
	ask := func(v *visitor, requests int) (ousted []net.Conn) {
		for range requests {
			if conn := s.count(v, +1); conn != nil {
				ousted = append(ousted, conn)
			}
		}
		return ousted
	}
	slow, greedy, newcomer := &visitor{conn: new(net.TCPConn)}, &visitor{conn: new(net.TCPConn)}, &visitor{conn: new(net.TCPConn)}
	ask(slow, fairStreams+1)
	s.count(slow, -1)
	ask(greedy, fairStreams+1)
	if ousted := ask(newcomer, 3*fairStreams); len(ousted) != 1 || ousted[0] != greedy.conn {
		t.Errorf("%d were closed, want only the one that was longest above its share", len(ousted))
	}
	if s.count(greedy, -1); s.inHand != 4*fairStreams {
		t.Errorf("%d requests are counted", s.inHand)
	}
}

func TestAConnectionIsInUseOnlyOnceItsBodyHasCome(t *testing.T) {
	p, conn := newPort(nil, fewConnections), new(net.TCPConn)
	p.admit(conn)
	p.noteState(conn, http.StateActive)
	post := httptest.NewRequestWithContext(withVisitor(t.Context(), conn), http.MethodPost, "/", strings.NewReader("a sheet"))
	p.awaitingBodies(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		before := p.idle()
		if must.Get(io.ReadAll(r.Body)); before != 1 || p.idle() != 0 {
			t.Errorf("%d were idle before the body, and %d after it", before, p.idle())
		}
	}))(nil, post)
}

// Each request here has a head that takes several times the memory of a browser's.
func TestRequestsWithHugeHeadsCountForMore(t *testing.T) {
	for name, fill := range map[string]func(r *http.Request, field string){
		"fields":   func(r *http.Request, field string) { r.Header.Set(field, "") },
		"trailers": func(r *http.Request, field string) { r.Trailer[field] = nil },
	} {
		r := httptest.NewRequestWithContext(withVisitor(t.Context(), new(net.TCPConn)), http.MethodPost, "/", nil)
		r.ProtoMajor, r.Trailer = 2, http.Header{}
		s := &streams{limit: fairStreams * fewConnections}
		var counted int
		serve := s.counting(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { counted = s.inHand }))
		for _, step := range []struct{ fields, least, most int }{{20, 1, 1}, {400, fairStreams, 2 * fairStreams}} {
			for i := range step.fields {
				fill(r, "F"+strconv.Itoa(i))
			}
			if serve(httptest.NewRecorder(), r); counted < step.least || counted > step.most || s.inHand != 0 {
				t.Errorf("a request with %d %s counted as %d, and %d are left", step.fields, name, counted, s.inHand)
			}
		}
	}
}
