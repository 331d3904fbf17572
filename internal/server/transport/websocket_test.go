package transport

import (
	"bytes"
	"context"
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

func serveSockets(t testing.TB, handle func(*WebSocket)) (*network, federation.Replica) {
	n := newNetwork(t, federationtest.Flat(40))
	n.serve(first, n.identity(first, nil), func(c *Caller) {
		if socket, err := c.Upgrade(testFrame); err == nil {
			_ = socket.Flush()
			handle(socket)
		}
	})
	return n, n.Manifest.Replica(first)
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

// wrapped hides the TCP connection, which leaves every write to a goroutine.
func wrapped(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return struct{ net.Conn }{conn}, err
}

func TestFramesOfEverySizeComeBackWhole(t *testing.T) {
	for name, dial := range map[string]DialFunc{"bare": nil, "wrapped": wrapped} {
		ended := make(chan error, 1)
		_, replica := serveSockets(t, echo(ended))
		socket := must.Get(DialLeg(t.Context(), dial, replica, protocol.Relayed))
		sizes := []int{0, 1, 125, 126, 16 << 10, 65535, 65536, testFrame}
		for _, size := range sizes {
			_ = socket.Send(randomBytes(size))
		}
		for _, size := range sizes {
			if got := must.Get(socket.Receive()); !bytes.Equal(got, randomBytes(size)) {
				t.Errorf("%s: sent %d bytes and got back %d others", name, size, len(got))
			}
		}
		_ = socket.Send(randomBytes(testFrame + 1))
		if err := await(t, ended); !errors.Is(err, ErrFrame) {
			t.Errorf("%s: a frame over the limit gave %v", name, err)
		}
		_ = socket.Close()
	}
}

func TestCloseDeliversWhatWasSent(t *testing.T) {
	for name, dial := range map[string]DialFunc{"bare": nil, "wrapped": wrapped} {
		frames := make(chan int, 1)
		_, replica := serveSockets(t, func(socket *WebSocket) {
			n := 0
			for _, err := socket.Receive(); err == nil; _, err = socket.Receive() {
				n++
			}
			frames <- n
		})
		socket := must.Get(DialLeg(t.Context(), dial, replica, protocol.Named))
		for range 8 {
			_ = socket.Send(randomBytes(testFrame))
		}
		_ = socket.Close()
		if _, err := socket.Receive(); err == nil {
			t.Errorf("%s: a frame came after Close", name)
		}
		if n := await(t, frames); n != 8 {
			t.Errorf("%s: %d frames of 8 came", name, n)
		}
	}
}

func TestAVoterWhoDoesNotReadIsCutOffAndNeverWaitedFor(t *testing.T) {
	ended := make(chan error, 1)
	_, replica := serveSockets(t, func(socket *WebSocket) {
		frame := randomBytes(testFrame)
		for {
			if err := socket.Send(frame); err != nil {
				ended <- err
				return
			}
		}
	})
	socket := must.Get(DialLeg(t.Context(), nil, replica, protocol.Named))
	defer socket.Close()
	_ = socket.Flush()
	if err := await(t, ended); !errors.Is(err, ErrBacklog) {
		t.Errorf("got %v", err)
	}
}

func TestAnotherLibraryIsUnderstood(t *testing.T) {
	ended := make(chan error, 1)
	n, replica := serveSockets(t, echo(ended))
	conn, _, err := websocket.Dial(t.Context(), "wss://"+replica.Address+protocol.Named.Path(), &websocket.DialOptions{ //nolint:bodyclose // the library closes it
		HTTPClient:      &http.Client{Transport: HTTP(n.Manifest, nil)},
		HTTPHeader:      http.Header{"Origin": {"https://page.example"}},
		CompressionMode: websocket.CompressionContextTakeover,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.CloseNow() //nolint:errcheck // the test is over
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
	return readFrom(bytes.NewReader(input), maxFrame)
}

// halting gives ErrNotYet before every byte.
type halting struct {
	io.Reader
	halted bool
}

func (h *halting) Read(p []byte) (int, error) {
	if h.halted = !h.halted; h.halted {
		return 0, ErrNotYet
	}
	return h.Reader.Read(p[:1])
}

func readFrom(source io.Reader, maxFrame int) (frames [][]byte, err error) {
	closed, _ := net.Pipe()
	_ = closed.Close()
	s := &stream{socket: newSocket(closed, 0), last: true}
	socket := newWebSocket(s, source, ws.StateServerSide, maxFrame)
	socket.pings = maxPings // so that nothing is written
	for {
		frame, err := socket.Receive()
		if errors.Is(err, ErrNotYet) {
			continue
		} else if err != nil {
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
		if slowly, _ := readFrom(&halting{Reader: bytes.NewReader(input)}, 200); !slices.EqualFunc(slowly, frames, bytes.Equal) {
			t.Errorf("at once the frames are %q, and byte by byte %q", frames, slowly)
		}
		for _, frame := range frames {
			if len(frame) > min(200, len(input)) {
				t.Errorf("a frame of %d bytes came from %d", len(frame), len(input))
			}
		}
	})
}
