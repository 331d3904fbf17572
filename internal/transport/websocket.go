package transport

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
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
	reader wsutil.Reader
	pings  int
	gone   atomic.Bool // the other end has closed, and waits for no answer
}

func newWebSocket(s *stream, source io.Reader, side ws.State, maxFrame int) *WebSocket {
	w := &WebSocket{stream: s, client: side.ClientSide()}
	w.reader = wsutil.Reader{Source: source, State: side, MaxFrameSize: int64(maxFrame), OnIntermediate: w.control}
	return w
}

// Receive returns the next frame, or io.EOF once the other end has said goodbye.
func (w *WebSocket) Receive() ([]byte, error) {
	for {
		header, err := w.reader.NextFrame()
		switch {
		case errors.Is(err, wsutil.ErrFrameTooLarge):
			return nil, w.tooLarge()
		case err != nil:
			return nil, err
		case header.OpCode == ws.OpBinary:
			return w.readMessage(header)
		case !header.OpCode.IsControl():
			return nil, fmt.Errorf("%w: it is not binary", ErrFrame)
		}
		if err := w.control(header, &w.reader); err != nil {
			return nil, err
		}
	}
}

func (w *WebSocket) readMessage(first ws.Header) ([]byte, error) {
	if first.Fin {
		frame := make([]byte, first.Length)
		_, err := io.ReadFull(&w.reader, frame)
		return frame, err
	}
	frame, err := io.ReadAll(io.LimitReader(&w.reader, w.reader.MaxFrameSize+1))
	switch {
	case errors.Is(err, wsutil.ErrFrameTooLarge), int64(len(frame)) > w.reader.MaxFrameSize:
		return nil, w.tooLarge()
	case err == nil && w.reader.State.Fragmented():
		return nil, io.ErrUnexpectedEOF // closed between two fragments
	}
	return frame, err
}

func (w *WebSocket) tooLarge() error {
	return fmt.Errorf("%w: it is over %d bytes", ErrFrame, w.reader.MaxFrameSize)
}

func (w *WebSocket) control(header ws.Header, source io.Reader) error {
	body := make([]byte, header.Length) // at most 125, which the reader has checked
	if _, err := io.ReadFull(source, body); err != nil {
		return err
	}
	if header.OpCode == ws.OpClose {
		code, _ := ws.ParseCloseFrameData(body)
		w.gone.Store(code == ws.StatusGoingAway)
		return io.EOF
	}
	if w.pings++; w.pings > maxPings {
		return fmt.Errorf("%w: more than %d pings", ErrFrame, maxPings)
	}
	if header.OpCode == ws.OpPing {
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
