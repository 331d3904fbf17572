package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
)

// acceptedPair returns both ends of a connection whose listener has been closed.
func acceptedPair() (client, server net.Conn) {
	listener := must.Get(Streamline(must.Get(net.Listen("tcp", "127.0.0.1:0"))))
	defer listener.Close()
	client = must.Get(net.Dial("tcp", listener.Addr().String()))
	must.Get(client.Write([]byte{0})) // it is not accepted before it speaks
	server = must.Get(listener.Accept())
	must.Get(server.Read(make([]byte, 1)))
	return client, server
}

func TestAnAcceptedConnectionIsLikeAnyOther(t *testing.T) {
	nettest.TestConn(t, func() (server, client net.Conn, stop func(), err error) {
		client, server = acceptedPair()
		return server, client, func() { _, _ = client.Close(), server.Close() }, nil
	})
}

// One timer serves all of a connection's waits, and may have been set for another.
func TestADeadlineIsKeptWhateverTheTimerWasSetFor(t *testing.T) {
	for _, earlier := range []time.Duration{time.Millisecond, time.Hour} {
		client, server := acceptedPair()
		conn := server.(*accepted)
		conn.change(func() { conn.wakeBy(time.Now().Add(earlier)) })
		_ = server.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
		failed := make(chan error)
		go func() {
			_, err := server.Read(make([]byte, 1))
			failed <- err
		}()
		if err := await(t, failed); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after a timer of %v: %v", earlier, err)
		}
		_, _ = client.Close(), server.Close()
	}
}

func TestAWriteWaitsForRoomAndIsDeliveredThoughBytesWereLeftUnread(t *testing.T) {
	client, server := acceptedPair()
	defer client.Close()
	must.Get(client.Write([]byte("never read")))
	sent := randomBytes(16 << 20)
	go func() {
		_, _ = server.Write(sent) // the reader sees what is missing
		_ = server.Close()
	}()
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes of %d came, and then %v", len(got), len(sent), err)
	}
}

// The last frames and the end may come with one notice, and none follows.
func TestALegThatNobodyWaitsOnIsReadToItsEnd(t *testing.T) {
	sizes := []int{0, 126, 40_000, testFrame, 1}
	for name, end := range map[string]func(client *WebSocket){
		"a goodbye":    func(client *WebSocket) { _ = client.Close() },
		"no goodbye":   func(client *WebSocket) { _ = client.stream.socket.Close() },
		"closing here": nil,
	} {
		client, server := legPair(t)
		for _, size := range sizes {
			_ = client.Send(randomBytes(size))
		}
		if end != nil {
			end(client)
		}
		notices := make(chan bool, 1)
		expect := func() { server.WhenReadable(func() { notices <- true }) }
		receive := func() ([]byte, error) {
			for {
				if frame, err := server.Receive(); !errors.Is(err, ErrNotYet) {
					return frame, err
				}
				expect()
				await(t, notices)
			}
		}
		expect()
		await(t, notices)
		for _, size := range sizes {
			if frame, err := receive(); err != nil || !bytes.Equal(frame, randomBytes(size)) {
				t.Fatalf("%s: sent %d bytes, got %d and %v", name, size, len(frame), err)
			}
		}
		if end == nil {
			if _, err := server.Receive(); !errors.Is(err, ErrNotYet) {
				t.Fatalf("with nothing to read: %v", err)
			}
			expect()
			_ = server.Close()
			await(t, notices)
		}
		if _, err := receive(); err == nil {
			t.Errorf("%s: a frame came after the end", name)
		}
	}
}

func legPair(t *testing.T) (client, server *WebSocket) {
	n := newNetwork(t, federationtest.Flat(40))
	listener := must.Get(Streamline(n.listeners[first]))
	defer listener.Close()
	upgraded := make(chan *WebSocket)
	go func() {
		server := must.Get(must.Get(n.identity(first, nil).Greet(must.Get(listener.Accept()))).Upgrade(testFrame))
		_ = server.Flush()
		upgraded <- server
	}()
	client = must.Get(DialLeg(t.Context(), nil, n.Manifest.Replica(first), protocol.Named))
	server = await(t, upgraded)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestADozeFitsThePaceOfEvents(t *testing.T) {
	for _, c := range []struct {
		what       string
		events     int
		span, want time.Duration
	}{
		{"nothing came", 0, 0, 0},
		{"a lone packet", 1, time.Second, 0},
		{"two after a long sleep", 2, time.Hour, 0},
		{"a batch tails off", 2, longestDoze, 0},
		{"a batch", 5, longestDoze, longestDoze},
		{"two batches", 12, 12 * time.Millisecond, 8 * time.Millisecond},
		{"a rush", 100, shortestDoze, shortestDoze},
	} {
		if got := dozeAfter(c.events, c.span); got != c.want {
			t.Errorf("%s: a doze of %v, want %v", c.what, got, c.want)
		}
	}
}

// Bursts and pauses take the poller in and out of its doze, which must lose no event.
func TestEveryByteIsHeardInBurstsAndPauses(t *testing.T) {
	const callers, rounds = 16, 40
	listener := must.Get(Streamline(must.Get(net.Listen("tcp", "127.0.0.1:0"))))
	defer listener.Close()
	go func() {
		for n := 0; ; n++ {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				if _, _ = io.CopyN(conn, conn, 2); n%4 == 0 {
					hasten(conn)
				}
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	done := make(chan error)
	for caller := range callers {
		go func() {
			conn := must.Get(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			var err error
			for round := 0; round < rounds*(caller+1)/callers && err == nil; round++ {
				time.Sleep(shortestDoze * time.Duration((round+caller)%4) / 2)
				got := []byte{byte(round)}
				must.Get(conn.Write(got))
				if _, err = conn.Read(got); err == nil && got[0] != byte(round) {
					err = errors.New("another byte came back")
				}
			}
			done <- err
		}()
	}
	for range callers {
		if err := await(t, done); err != nil {
			t.Error(err)
		}
	}
}
