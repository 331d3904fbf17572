package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"referendum/protocol"
)

const (
	// maxPings is the most pings and pongs that one connection may send. Neither
	// side of this protocol needs any, but a browser or a proxy may send a few.
	maxPings = 64
	// maxVoterBacklog is the most bytes that wait to be sent on a WebSocket.
	maxVoterBacklog = 2 * protocol.MaxServerFrame
)

// ErrFrame means that the other end sent something other than a binary message
// of an allowed size.
var ErrFrame = errors.New("unacceptable WebSocket message")

// A WebSocket carries one leg of a voter, a frame to each binary message. One
// goroutine calls Receive. The other methods are for any goroutine, and only
// Close waits.
type WebSocket struct {
	*stream
	client bool

	// For the reader only.
	unread   []byte // a frame that came with the handshake
	messages wsutil.Reader
	pings    int
}

func newWebSocket(conn *tls.Conn, source io.Reader, side ws.State, maxFrame int) *WebSocket {
	w := &WebSocket{stream: newStream(conn, maxVoterBacklog), client: side.ClientSide()}
	w.messages = wsutil.Reader{Source: source, State: side, MaxMessageSize: int64(maxFrame), OnIntermediate: w.control}
	return w
}

// Upgrade answers a browser's request for a WebSocket. After an error it has
// told the client why, and closed the connection. Any origin may connect: a leg
// carries no cookie or other ambient authority for a strange page to borrow.
func Upgrade(w http.ResponseWriter, r *http.Request, maxFrame int) (*WebSocket, error) {
	conn, buffered, _, err := ws.UpgradeHTTP(r, w)
	if err != nil {
		if conn != nil {
			_ = conn.Close() // the status has been sent
		}
		return nil, err
	}
	return newWebSocket(conn.(*tls.Conn), buffered, ws.StateServerSide, maxFrame), nil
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
