package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
)

const testFrame = 100_000

func serveSockets(t testing.TB, handle func(*WebSocket)) federation.Replica {
	n := newNetwork(t, federationtest.Flat(40))
	go upgradeAll(n.listeners[first], n.identity(first, nil).ServerTLS(), handle)
	return n.Manifest.Replica(first)
}

// upgradeAll serves a port until it is closed.
func upgradeAll(port net.Listener, config *tls.Config, handle func(*WebSocket)) {
	for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
		go func() {
			wire := NewWire(conn)
			defer wire.Close()
			secure := tls.Server(wire, config)
			if start, voter, _ := Peek(secure, make([]byte, 100)); voter {
				if socket, err := Upgrade(secure, wire, start); err == nil {
					socket.Allow(testFrame)
					handle(socket)
				}
			}
		}()
	}
}

func echo(ended chan<- error) func(*WebSocket) {
	return func(socket *WebSocket) {
		for {
			frame, err := socket.Receive()
			if err != nil {
				_ = socket.Close()
				ended <- err
				return
			}
			_ = socket.Send(frame)
		}
	}
}

func randomBytes(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

func TestFramesOfEverySizeComeBackWhole(t *testing.T) {
	ended := make(chan error, 1)
	socket := must.Get(Dial(t.Context(), nil, serveSockets(t, echo(ended)), nil))
	defer socket.Close()
	sizes := []int{0, 1, 125, 126, 16 << 10, 65535, 65536, testFrame}
	for _, size := range sizes {
		_ = socket.Send(randomBytes(size))
	}
	for _, size := range sizes {
		if got := must.Get(socket.Receive()); !bytes.Equal(got, randomBytes(size)) {
			t.Errorf("sent %d bytes and got back %d others", size, len(got))
		}
	}
	_ = socket.Send(randomBytes(testFrame + 1))
	if err := await(t, ended); !errors.Is(err, ErrFrame) {
		t.Errorf("a frame over the limit gave %v", err)
	}
}

func TestCloseDeliversWhatWasSent(t *testing.T) {
	frames := make(chan int, 1)
	replica := serveSockets(t, func(socket *WebSocket) {
		n := 0
		for _, err := socket.Receive(); err == nil; _, err = socket.Receive() {
			n++
		}
		frames <- n
	})
	socket := must.Get(Dial(t.Context(), nil, replica, nil))
	for range 8 {
		_ = socket.Send(randomBytes(testFrame))
	}
	_ = socket.Close()
	if _, err := socket.Receive(); err == nil {
		t.Error("a frame came after Close")
	}
	if n := await(t, frames); n != 8 {
		t.Errorf("%d frames of 8 came", n)
	}
}

func TestAVoterWhoDoesNotReadIsCutOffAndNeverWaitedFor(t *testing.T) {
	ended := make(chan error, 1)
	replica := serveSockets(t, func(socket *WebSocket) {
		frame := randomBytes(testFrame)
		for {
			if err := socket.Send(frame); err != nil {
				ended <- err
				return
			}
		}
	})
	socket := must.Get(Dial(t.Context(), nil, replica, nil))
	defer socket.Close()
	if err := await(t, ended); !errors.Is(err, ErrBacklog) {
		t.Errorf("got %v", err)
	}
}

// dialOther opens a WebSocket with another library, to a server that echoes.
func dialOther(t *testing.T) (conn *websocket.Conn, ended <-chan error) {
	end := make(chan error, 1)
	replica := serveSockets(t, echo(end))
	conn, _, err := websocket.Dial(t.Context(), "wss://"+replica.Address+protocol.Path, &websocket.DialOptions{ //nolint:bodyclose // the library closes it
		HTTPClient:      &http.Client{Transport: &http.Transport{TLSClientConfig: ClientTLS(replica.Key)}},
		HTTPHeader:      http.Header{"Origin": {"https://page.example"}},
		Subprotocols:    protocol.Offer([]byte("early")),
		CompressionMode: websocket.CompressionContextTakeover,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.CloseNow() })
	return conn, end
}

func TestATooLargeFirstFrameIsRefused(t *testing.T) {
	replica := serveSockets(t, func(*WebSocket) { t.Error("it was let in") })
	if _, err := Dial(t.Context(), nil, replica, make([]byte, protocol.MaxFirstFrame+1)); !errors.Is(err, ws.StatusError(http.StatusBadRequest)) {
		t.Errorf("got %v", err)
	}
}

func TestACloseGetsACloseBack(t *testing.T) {
	for _, code := range []ws.StatusCode{ws.StatusNormalClosure, ws.StatusGoingAway} {
		client := must.Get(Dial(t.Context(), nil, serveSockets(t, echo(make(chan error, 1))), nil))
		defer client.Close()
		must.Do(ws.WriteFrame(client.tls, ws.MaskFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(code, "")))))
		if answer, err := ws.ReadHeader(client.tls); err != nil || answer.OpCode != ws.OpClose {
			t.Errorf("a close with code %d got %+v, %v", code, answer, err)
		}
	}
}

func TestAnotherLibraryIsUnderstood(t *testing.T) {
	conn, ended := dialOther(t)
	if _, got, err := conn.Read(t.Context()); err != nil || string(got) != "early" || conn.Subprotocol() != protocol.SubprotocolHeard {
		t.Errorf("the frame in the request came back as %q, %v, with subprotocol %q", got, err, conn.Subprotocol())
	}
	fragments := must.Get(conn.Writer(t.Context(), websocket.MessageBinary))
	must.Get(fragments.Write([]byte("in two ")))
	must.Get(fragments.Write([]byte("fragments")))
	_ = fragments.Close()
	if _, got, err := conn.Read(t.Context()); err != nil || string(got) != "in two fragments" {
		t.Errorf("got %q, %v", got, err)
	}
	closed := conn.CloseRead(t.Context())
	if err := conn.Ping(t.Context()); err != nil {
		t.Errorf("ping: %v", err)
	}
	_ = conn.Write(t.Context(), websocket.MessageText, []byte("text"))
	if err := await(t, ended); !errors.Is(err, ErrFrame) {
		t.Errorf("text gave %v", err)
	}
	await(t, closed.Done())
}

// readAll returns what a server makes of the bytes that follow an upgrade.
func readAll(input []byte, maxFrame int) (frames [][]byte, err error) {
	socket := &WebSocket{source: bytes.NewReader(input), side: ws.StateServerSide}
	socket.Allow(maxFrame)
	socket.ended, socket.pings = true, maxPings // so that nothing is written
	for {
		frame, err := socket.Receive()
		if err != nil {
			return frames, err
		}
		frames = append(frames, frame)
	}
}

func masked(op ws.OpCode, last bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, last, []byte(payload))))
}

func TestBrokenMessagesAreNeverDelivered(t *testing.T) {
	start, whole := masked(ws.OpBinary, false, "12345"), masked(ws.OpBinary, true, "12345")
	for name, input := range map[string][]byte{
		"cut short":                 whole[:len(whole)-1],
		"not masked":                ws.MustCompileFrame(ws.NewBinaryFrame([]byte("1"))),
		"ends between fragments":    start,
		"closed between fragments":  append(bytes.Clone(start), masked(ws.OpClose, true, "")...),
		"too large in fragments":    append(bytes.Clone(start), masked(ws.OpContinuation, true, "6789")...),
		"a fragment of nothing":     masked(ws.OpContinuation, true, "1"),
		"endless empty fragments":   slices.Concat(start, bytes.Repeat(masked(ws.OpContinuation, false, ""), maxFragments), masked(ws.OpContinuation, true, "")),
		"one ping more than is let": append(masked(ws.OpPing, true, ""), whole...),
	} {
		if frames, _ := readAll(input, 8); len(frames) > 0 {
			t.Errorf("%s: got %q", name, frames)
		}
	}
	if frames, err := readAll(append(whole, masked(ws.OpClose, true, "")...), 8); len(frames) != 1 || !errors.Is(err, io.EOF) {
		t.Errorf("a sound message gave %q, %v", frames, err)
	}
}

func FuzzWebSocket(f *testing.F) {
	f.Add(masked(ws.OpBinary, true, "frame"))
	f.Add(append(masked(ws.OpBinary, false, "fra"), masked(ws.OpContinuation, true, "me")...))
	f.Add(append(masked(ws.OpBinary, true, string(randomBytes(130))), masked(ws.OpBinary, true, "")...))
	f.Add([]byte{0x82, 0xff, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		frames, _ := readAll(input, 200)
		for _, frame := range frames {
			if len(frame) > min(200, len(input)) {
				t.Errorf("a frame of %d bytes came from %d", len(frame), len(input))
			}
		}
	})
}

func TestASocketKnowsWhetherItsVoterWasServedOrTold(t *testing.T) {
	type outcome struct{ served, told bool }
	for kind, want := range map[protocol.Kind]outcome{
		protocol.KindReceipts: {served: true}, protocol.KindLodged: {served: true},
		protocol.KindRefusal: {told: true}, protocol.KindNoted: {told: true}, protocol.KindTicket: {},
	} {
		var socket WebSocket
		socket.Queue(protocol.Frame(kind, nil))
		if got := (outcome{socket.Served(), socket.Told()}); got != want {
			t.Errorf("after a frame of kind %d: %+v", kind, got)
		}
	}
}
