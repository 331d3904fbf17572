package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"referendum/federation"
	"referendum/protocol"
)

const (
	// maxPings is the most pings and pongs that one connection may send. Neither
	// side of this protocol needs any, but a browser or a proxy may send a few.
	maxPings = 64
	// maxVoterBacklog is the most bytes that wait to be sent to a voter.
	maxVoterBacklog = 2 * protocol.MaxServerFrame
)

// ErrFrame means that the other end sent something other than a binary message
// of an allowed size.
var ErrFrame = errors.New("unacceptable WebSocket message")

// A WebSocket is a voter's connection, with a frame to each binary message. One
// goroutine calls Receive. The other methods are for any goroutine, and only
// Close waits.
type WebSocket struct {
	*stream
	client bool

	// For the reader only.
	unread   []byte // a frame that came with the request
	messages wsutil.Reader
	pings    int
}

func newWebSocket(conn *tls.Conn, source io.Reader, side ws.State, maxFrame int) *WebSocket {
	w := &WebSocket{stream: newStream(conn, maxVoterBacklog), client: side.ClientSide()}
	if w.client {
		w.limit = math.MaxInt // a sender may get ahead of the writer, and stallTimeout still ends a dead line
	}
	w.messages = wsutil.Reader{Source: source, State: side, MaxMessageSize: int64(maxFrame), OnIntermediate: w.control}
	return w
}

// Dial opens a voter's connection as a browser does, with its first frame in the
// request, but to the key that the manifest pins. The context covers only the
// dialling. A replica that is too busy to shake hands gives a [protocol.Refusal].
func Dial(ctx context.Context, dial DialFunc, to federation.Replica, first []byte) (*WebSocket, error) {
	conn, err := dial.open(ctx, to.Address, ClientTLS(to.Key))
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	dialer := ws.Dialer{Protocols: protocol.Offer(first)}
	early, answer, err := dialer.Upgrade(conn, &url.URL{Host: to.Address, Path: protocol.Path})
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.NetConn().Close() // the first error says more
		return nil, fmt.Errorf("opening a WebSocket to %s: %w", to.Address, err)
	}
	var source io.Reader = conn
	if early != nil { // frames came with the answer
		source = early
	}
	socket := newWebSocket(conn, source, ws.StateClientSide, protocol.MaxServerFrame)
	if len(first) > 0 && answer.Protocol != protocol.SubprotocolHeard {
		_ = socket.Send(first) // Receive reports a failure
	}
	return socket, nil
}

// Upgrade answers a request for a WebSocket. A frame in the request is the first that
// Receive returns. After an error the client has been told why. Any origin may connect:
// the connection carries no cookie or other ambient authority for a strange page to borrow.
func Upgrade(w http.ResponseWriter, r *http.Request, maxFrame int) (*WebSocket, error) {
	first, chosen, err := protocol.ParseOffer(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return nil, err
	}
	conn, buffered, _, err := ws.HTTPUpgrader{Protocol: func(name string) bool { return name == chosen }}.Upgrade(r, w)
	if err != nil {
		if conn != nil {
			_ = conn.Close() // the status has been sent
		}
		return nil, err
	}
	socket := newWebSocket(conn.(*tls.Conn), buffered, ws.StateServerSide, maxFrame)
	socket.unread = first
	return socket, nil
}

// Receive returns the next frame, or io.EOF once the other end has said goodbye.
func (w *WebSocket) Receive() ([]byte, error) {
	if frame := w.unread; frame != nil {
		w.unread = nil
		return frame, nil
	}
	frame, err := w.receive()
	switch {
	case errors.Is(err, errGoodbye):
		return nil, io.EOF
	case errors.Is(err, wsutil.ErrMessageTooLarge):
		return nil, fmt.Errorf("%w: it is over %d bytes", ErrFrame, w.messages.MaxMessageSize)
	case err != nil:
		return nil, err
	}
	return frame, nil
}

func (w *WebSocket) receive() ([]byte, error) {
	for {
		header, err := w.messages.NextFrame()
		switch {
		case err != nil:
			return nil, err
		case header.OpCode.IsControl():
			if err := w.control(header, &w.messages); err != nil {
				return nil, err
			}
		case header.OpCode != ws.OpBinary:
			return nil, fmt.Errorf("%w: it is not binary", ErrFrame)
		case header.Fin:
			frame := make([]byte, header.Length)
			_, err := io.ReadFull(&w.messages, frame)
			return frame, err
		default:
			return io.ReadAll(&w.messages)
		}
	}
}

// errGoodbye is not io.EOF, which between fragments would pass for the end of the message.
var errGoodbye = errors.New("the other end has closed the WebSocket")

func (w *WebSocket) control(header ws.Header, source io.Reader) error {
	body := make([]byte, header.Length)
	if _, err := io.ReadFull(source, body); err != nil {
		return io.ErrUnexpectedEOF
	}
	if header.OpCode == ws.OpClose {
		w.QueueClose()
		_ = w.Flush() // the other end need not wait for it
		return errGoodbye
	}
	if w.pings++; w.pings > maxPings {
		return fmt.Errorf("%w: more than %d pings", ErrFrame, maxPings)
	}
	if header.OpCode == ws.OpPing {
		w.queueFrame(ws.NewPongFrame(body))
		return w.Flush()
	}
	return nil
}

// Queue adds a frame to those that the next Flush sends. A server must not change
// frame afterwards.
func (w *WebSocket) Queue(frame []byte) { w.queueFrame(ws.NewBinaryFrame(frame)) }

func (w *WebSocket) queueFrame(frame ws.Frame) {
	if w.client {
		frame = ws.MaskFrame(frame)
	}
	head := bytes.NewBuffer(make([]byte, 0, ws.MaxHeaderSize))
	_ = ws.WriteHeader(head, frame.Header) // it fails only for a negative length
	w.queue(parcel{head: head.Bytes(), body: frame.Payload, last: frame.Header.OpCode == ws.OpClose})
}

var goodbye = ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, ""))

// QueueClose queues a goodbye, after which nothing is sent. Receive then ends
// with the other end's answer, or soon without it. Closing before that could
// cause a reset, which may overtake the last frames.
func (w *WebSocket) QueueClose() { w.queueFrame(goodbye) }

// Send sends a frame.
func (w *WebSocket) Send(frame []byte) error {
	w.Queue(frame)
	return w.Flush()
}

// Close says goodbye behind what is queued, and makes Receive return.
func (w *WebSocket) Close() error {
	w.QueueClose()
	return w.close()
}
