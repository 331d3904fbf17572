package transport

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/gobwas/ws"
)

// maxPings is the most pings and pongs that one connection may send. Neither
// side of this protocol needs any, but a browser or a proxy may send a few.
const maxPings = 64

// ErrFrame means that the other end sent something other than a binary message
// of an allowed size.
var ErrFrame = errors.New("unacceptable WebSocket message")

// A WebSocket carries one leg of a voter, a frame to each binary message. One
// goroutine calls Receive. The other methods are for any goroutine, and none
// waits for the other end.
type WebSocket struct {
	stream *stream
	client bool
	gone   atomic.Bool // the other end has closed, and waits for no answer

	// For the reader only. It can stop at any byte, and go on later.
	unread     []byte // a frame that came with the handshake
	frames     frameReader
	maxFrame   int
	message    []byte
	fragmented bool
	pings      int
}

func newWebSocket(s *stream, source io.Reader, side ws.State, maxFrame int) *WebSocket {
	return &WebSocket{stream: s, client: side.ClientSide(), frames: frameReader{source: source}, maxFrame: maxFrame}
}

// WhenReadable calls notify once, on any goroutine, when Receive is worth calling.
// From then on Receive gives ErrNotYet where it would wait, and only then is it
// time to call this again. It does nothing and reports false for a connection
// that needs a goroutine to wait on it. notify must not wait.
func (w *WebSocket) WhenReadable(notify func()) bool {
	socket := w.stream.socket
	conn, ok := socket.Conn.(notifier)
	if !ok {
		return false
	}
	first := socket.notifier == nil
	socket.notifier, socket.mayRead = conn, true
	if first {
		notify() // crypto/tls may hold bytes that came with the request
	} else {
		conn.whenReadable(notify)
	}
	return true
}

// Receive returns the next frame, or io.EOF once the other end has said goodbye.
func (w *WebSocket) Receive() ([]byte, error) {
	if frame := w.unread; frame != nil {
		w.unread = nil
		return frame, nil
	}
	for {
		header, body, err := w.frames.next(w.check)
		switch {
		case err != nil:
			return nil, err
		case header.OpCode.IsControl():
			if err := w.control(header.OpCode, body); err != nil {
				return nil, err
			}
			continue
		case w.fragmented:
			body = append(w.message, body...)
		}
		if w.message, w.fragmented = nil, !header.Fin; header.Fin {
			return body, nil
		}
		w.message = body
	}
}

// check comes before any room is made for a body.
func (w *WebSocket) check(header ws.Header) error {
	state := ws.StateServerSide
	if w.client {
		state = ws.StateClientSide
	}
	if w.fragmented {
		state = state.Set(ws.StateFragmented)
	}
	switch err := ws.CheckHeader(header, state); {
	case err != nil, header.OpCode.IsControl(): // which has at most 125 bytes
		return err
	case header.OpCode == ws.OpText:
		return fmt.Errorf("%w: it is not binary", ErrFrame)
	case header.Length > int64(w.maxFrame-len(w.message)):
		return fmt.Errorf("%w: it is over %d bytes", ErrFrame, w.maxFrame)
	}
	return nil
}

func (w *WebSocket) control(op ws.OpCode, body []byte) error {
	if op == ws.OpClose {
		code, _ := ws.ParseCloseFrameData(body)
		w.gone.Store(code == ws.StatusGoingAway)
		return io.EOF
	}
	if w.pings++; w.pings > maxPings {
		return fmt.Errorf("%w: more than %d pings", ErrFrame, maxPings)
	}
	if op == ws.OpPing {
		w.queue(ws.NewPongFrame(body))
		return w.Flush()
	}
	return nil
}

// Queue adds a frame to those that the next Flush sends.
func (w *WebSocket) Queue(frame []byte) { w.queue(ws.NewBinaryFrame(frame)) }

func (w *WebSocket) queue(frame ws.Frame) {
	if w.client {
		frame = ws.MaskFrame(frame)
	}
	head := headerBuffer(make([]byte, 0, ws.MaxHeaderSize))
	_ = ws.WriteHeader(&head, frame.Header) // it fails only for a negative length
	w.stream.queue(head, frame.Payload)
}

type headerBuffer []byte

func (b *headerBuffer) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	return len(p), nil
}

// goodbye says "going away", because this end does not wait for an answer to it.
var goodbye = ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusGoingAway, ""))

// QueueClose makes the next Flush close the connection, behind what is queued.
func (w *WebSocket) QueueClose() {
	w.queue(goodbye)
	w.stream.finish()
}

// Flush sends what is queued. If it fails, so does Receive.
func (w *WebSocket) Flush() error { return w.stream.flush() }

// Send sends a frame.
func (w *WebSocket) Send(frame []byte) error {
	w.Queue(frame)
	return w.Flush()
}

// Close makes Receive return. What was sent before is still delivered.
func (w *WebSocket) Close() error {
	if w.gone.Load() {
		return w.stream.socket.Close()
	}
	w.QueueClose()
	return w.Flush()
}
