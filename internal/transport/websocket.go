package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
)

const (
	// maxPings is the most pings and pongs that one connection may send. Neither
	// side of this protocol needs any, but a browser or a proxy may send a few.
	maxPings = 64
	// maxFragments is the most pieces in one message, so that empty ones cannot go on for ever.
	maxFragments = 512
	// maxVoterBacklog is the most bytes that wait to be sent to a voter.
	maxVoterBacklog = protocol.MaxServerFrame
)

// ErrFrame means that the other end sent something other than a binary message
// of an allowed size.
var ErrFrame = errors.New("unacceptable WebSocket message")

// A WebSocket is a voter's connection, with a frame to each binary message. One
// goroutine calls Receive. The other methods are for any goroutine, and only
// Close waits. While it is idle it holds no buffer but those of TLS.
type WebSocket struct {
	told int // how many amendments it has been sent; for one caller at a time

	tls  *tls.Conn
	wire *Wire
	side ws.State

	maxFrame atomic.Int64
	served   atomic.Bool
	answered atomic.Bool
	opened   time.Time
	heard    atomic.Int64 // when the last frame came, as a time.Duration since then

	// For the reader only.
	ending host.Ending // as the other end's goodbye showed it, if there was one
	source io.Reader
	unread []byte // a frame that came with the request
	pings  int
	keeper *Farewells // may be nil
	head   [ws.MaxHeaderSize]byte

	mu     sync.Mutex
	queued []message
	room   [2]message // which is mostly enough for queued
	ended  bool       // it takes no more

	flushing sync.Mutex   // which keeps messages in order
	checked  time.Time    // when the other end was last looked for
	wrote    [2]time.Time // when the last packet was first sent, and the one before it
	watch    *time.Timer  // has it looked for again, if nothing more is sent
	cutOff   bool         // it was not found
	answer   []byte       // to the request, until it has been sent
}

type message struct {
	op   ws.OpCode
	body []byte
}

func newWebSocket(conn *tls.Conn, wire *Wire, side ws.State, maxFrame int) *WebSocket {
	if side.ClientSide() {
		wire.neverWait(math.MaxInt) // a sender may get ahead, and stallTimeout still ends a dead line
	} else {
		wire.neverWait(maxVoterBacklog)
	}
	w := &WebSocket{tls: conn, wire: wire, side: side, source: conn, opened: time.Now()}
	w.Allow(maxFrame)
	w.queued = w.room[:0]
	return w
}

// isDoors reports whether this is a server's end of a real connection.
func (w *WebSocket) isDoors() bool { return !w.side.ClientSide() && w.wire != nil }

// Allow sets the size of the largest frame.
func (w *WebSocket) Allow(maxFrame int) { w.maxFrame.Store(int64(maxFrame)) }

// Receive returns the next frame, or io.EOF once the other end has said goodbye.
func (w *WebSocket) Receive() (frame []byte, err error) {
	if frame, w.unread = w.unread, nil; frame != nil {
		return frame, nil
	}
	frame = []byte{}
	for state, fragments := w.side, 0; ; {
		header, err := ws.ReadHeaderBuffer(w.source, w.head[:])
		if err == nil {
			err = ws.CheckHeader(header, state)
		}
		switch {
		case err != nil:
			return nil, err
		case header.OpCode.IsControl():
			err = w.control(header)
		case header.OpCode == ws.OpText:
			err = fmt.Errorf("%w: it is not binary", ErrFrame)
		case header.Length > w.maxFrame.Load()-int64(len(frame)):
			err = fmt.Errorf("%w: it is over %d bytes", ErrFrame, w.maxFrame.Load())
		case fragments == maxFragments:
			err = fmt.Errorf("%w: it is in more than %d pieces", ErrFrame, maxFragments)
		default:
			if frame, err = w.appendBody(frame, header); err == nil && header.Fin {
				w.heard.Store(int64(time.Since(w.opened)))
				return frame, nil
			}
			state, fragments = state.Set(ws.StateFragmented), fragments+1
		}
		if err != nil {
			return nil, err
		}
	}
}

func (w *WebSocket) appendBody(b []byte, header ws.Header) ([]byte, error) {
	b = slices.Grow(b, int(header.Length))
	body := b[len(b) : len(b)+int(header.Length)]
	if _, err := io.ReadFull(w.source, body); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	if header.Masked {
		ws.Cipher(body, header.Mask, 0)
	}
	return b[:len(b)+len(body)], nil
}

func (w *WebSocket) control(header ws.Header) error {
	body, err := w.appendBody(nil, header)
	if err != nil {
		return err
	}
	if header.OpCode == ws.OpClose {
		if w.ending = host.Goodbye; w.isDoors() {
			if w.isOverdue() { // before the answer is sent
				w.ending = host.Unreachable
			} else if w.keeper != nil && w.Served() && w.keeper.keep(w.wire) {
				w.fallSilent() // a device that has closed its end would answer any more bytes with a reset
				return io.EOF
			}
			holdForClose(w.wire)
		}
		w.QueueClose()
		_ = w.Flush() // the other end need not wait for it
		return io.EOF
	}
	if w.pings++; w.pings > maxPings {
		return fmt.Errorf("%w: more than %d pings", ErrFrame, maxPings)
	}
	if header.OpCode == ws.OpPing {
		w.queue(message{ws.OpPong, body})
		return w.Flush()
	}
	return nil
}

// OfferTo lets f keep the connection, if its voter leaves with a receipt. It is for the goroutine that calls Receive.
func (w *WebSocket) OfferTo(f *Farewells) { w.keeper = f }

// fallSilent drops what is queued, and has nothing more sent.
func (w *WebSocket) fallSilent() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued, w.ended = w.queued[:0], true
}

// Queue adds a frame to those that the next Flush sends. It copies nothing, so it is
// fit for a turn, and nobody may change frame before that Flush.
func (w *WebSocket) Queue(frame []byte) {
	switch kind, _ := protocol.Split(frame); kind {
	case protocol.KindReceipts, protocol.KindLodged:
		w.served.Store(true)
	case protocol.KindRefusal, protocol.KindNoted:
		w.answered.Store(true)
	}
	w.queue(message{ws.OpBinary, frame})
}

// Served reports whether a receipt has been queued.
func (w *WebSocket) Served() bool { return w.served.Load() }

// Told reports whether a refusal, or the answer to a notice, has been queued.
func (w *WebSocket) Told() bool { return w.answered.Load() }

var goodbye = message{ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, "")}

// QueueClose queues a goodbye, after which nothing is sent. Receive then ends
// with the other end's answer, or soon without it. Closing before that could
// cause a reset, which may overtake the last frames.
func (w *WebSocket) QueueClose() { w.queue(goodbye) }

func (w *WebSocket) queue(m message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.ended {
		w.queued, w.ended = append(w.queued, m), m.op == ws.OpClose
	}
}

// A draft is where messages are put together for one write.
type draft struct {
	bytes.Buffer
	messages []message
	head     [ws.MaxHeaderSize]byte
}

// has reports whether one of the messages is a frame of some kind.
func (d *draft) has(kind protocol.Kind) bool {
	return slices.ContainsFunc(d.messages, func(m message) bool {
		its, _ := protocol.Split(m.body)
		return m.op == ws.OpBinary && its == kind
	})
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

// Flush encrypts what is queued and hands it to the kernel, in one write. It returns
// why the connection has failed, if it has. The reader learns of that too.
func (w *WebSocket) Flush() error {
	d := drafts.Get().(*draft)
	defer drafts.Put(d)
	w.flushing.Lock()
	defer w.flushing.Unlock()
	w.mu.Lock()
	d.messages, w.queued = append(d.messages[:0], w.queued...), w.room[:0]
	clear(w.room[:])
	w.mu.Unlock()

	w.checkReach()
	d.Reset()
	d.Write(w.answer)
	w.answer = nil
	for _, m := range d.messages {
		d.add(m, w.side.ClientSide())
		if m.op == ws.OpClose {
			_ = w.wire.SetReadDeadline(time.Now().Add(closeTimeout)) // a closed connection needs none
		}
	}
	invites, briefs := d.has(protocol.KindInvitation), d.has(protocol.KindBriefing)
	if clear(d.messages); d.Len() == 0 {
		return nil
	}
	if w.wrote = [2]time.Time{time.Now(), w.wrote[0]}; d.Len() > onePacket {
		w.wrote[1] = w.wrote[0]
	}
	if w.isDoors() && (invites || w.Served()) {
		delayAcks(w.wire) // an answer of several packets comes next, or the voter's goodbye, which is answered at once
	}
	if !briefs { // nobody misses a voter who has not joined, and the watch would wake the process for each
		w.keepWatch()
	}
	_, err := w.tls.Write(d.Bytes())
	return err
}

// keepWatch has checkReach run although the door may send nothing more. That is as soon
// as the voter can count as cut off, or else once a further beat would be overdue.
func (w *WebSocket) keepWatch() {
	if !w.isDoors() {
		return
	}
	wait := max(timing.Unacked-w.silence(), timing.MostBeat) + timing.Tick
	if w.watch != nil {
		w.watch.Reset(wait)
		return
	}
	w.watch = time.AfterFunc(wait, func() {
		w.flushing.Lock()
		defer w.flushing.Unlock()
		if w.checkReach(); !w.cutOff && overdue(w.wire, w.wrote) {
			w.watch.Reset(timing.LeastBeat)
		}
	})
}

// silence returns how long ago the last frame came.
func (w *WebSocket) silence() time.Duration {
	return time.Since(w.opened) - time.Duration(w.heard.Load())
}

// onePacket is the most bytes that are sure to need no second.
const onePacket = 500

// isOverdue reports whether something that was sent should have been acknowledged by now.
func (w *WebSocket) isOverdue() bool {
	w.flushing.Lock()
	defer w.flushing.Unlock()
	return overdue(w.wire, w.wrote)
}

// checkReach ends a voter's connection if its packets have stopped. A voter who waits sends nothing
// but acknowledgements, so their lack is the only sign that its network has failed.
func (w *WebSocket) checkReach() {
	if !w.isDoors() || time.Since(w.checked) < timing.LeastBeat {
		return
	}
	if w.silence() < timing.Unacked {
		return // the kernel would say the same, so a voter who is served at once costs no such call
	}
	if w.checked = time.Now(); unreachable(w.wire, timing.Unacked) {
		w.cutOff = true
		_ = w.wire.Close() // the reader reports the end
	}
}

// Ending tells the reader how the connection has ended. A voter who hears nothing says
// goodbye too, and that gets through if only the way to the voter has failed.
func (w *WebSocket) Ending() host.Ending {
	w.flushing.Lock()
	defer w.flushing.Unlock()
	if w.cutOff || w.ending == host.Broken && overdue(w.wire, w.wrote) {
		return host.Unreachable
	}
	return w.ending
}

func (d *draft) add(m message, masked bool) {
	header := ws.Header{Fin: true, OpCode: m.op, Length: int64(len(m.body)), Masked: masked}
	if masked {
		header.Mask = ws.NewMask()
	}
	_ = ws.WriteHeaderBuffer(d, header, d.head[:]) // it fails only for a negative length
	if d.Write(m.body); masked {
		ws.Cipher(d.Bytes()[d.Len()-len(m.body):], header.Mask, 0)
	}
}

// Send sends a frame.
func (w *WebSocket) Send(frame []byte) error {
	w.Queue(frame)
	return w.Flush()
}

// Dismiss says goodbye, and throws away what still comes for closeTimeout, so that no reset
// overtakes the goodbye. It is for the goroutine that calls Receive, after ErrFrame.
func (w *WebSocket) Dismiss() {
	if w.QueueClose(); w.Flush() == nil {
		_, _ = io.CopyN(io.Discard, w.source, protocol.MaxVoterFrame) // the connection ends either way
	}
}

// Close says goodbye behind what is queued, and makes Receive return.
func (w *WebSocket) Close() error {
	w.QueueClose()
	_ = w.Flush() // finish returns the same error
	w.flushing.Lock()
	if w.watch != nil {
		w.watch.Stop()
	}
	w.flushing.Unlock()
	return w.wire.finish()
}
