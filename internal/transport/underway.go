package transport

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// Between offices the line may be slow, and a replica's logic repeats whatever has had no
// answer. So the two ends of such a connection tell each other how their long messages are doing.

// longMessage is the size in bytes from which a message is followed on its way.
const longMessage = 512

// A message of kind zero is for the connection itself. Its body is empty, or begins with one of these.
const (
	signArriving = 1 // a long message is not whole yet. The number of ticks until the next such sign follows
	signArrived  = 2 // the oldest long message of the kind that follows is whole
)

// A tick is timing.SlowMessage. The signs for one message leave at ticks 1, 2, 4 and 8, and then mostTicksApart apart,
// since each is one more packet on a line that is full. The sender fills in the ticks between them.
const mostTicksApart = 8

// underWay follows the long messages of one connection, in both directions.
type underWay struct {
	sign      func(body ...byte) // sends one to the other end
	signLater func(body ...byte) // sends one along with the next message, or at the next pulse
	crowded   func()             // says that the line is slow, without showing that the other end is there
	slow      func()             // tells this end's receiver

	mu   sync.Mutex
	sent []Message // that have not arrived, the oldest first
	// ticksOwed are those that the last sign stands for, and that have yet to be reported.
	ticksOwed int
	ticking   bool

	heard    atomic.Int64 // when bytes last came, as a time.Duration since opened
	opened   time.Time
	reported time.Duration // for the reader only: when the message began, or was last reported
}

// depart notes a message that is to be sent. It reports false if its last copy is still on its way.
func (u *underWay) depart(m Message) bool {
	if len(m.Body) < longMessage {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if slices.ContainsFunc(u.sent, func(old Message) bool { return old.Kind == m.Kind && bytes.Equal(old.Body, m.Body) }) {
		return false
	}
	u.sent = append(u.sent, m)
	return true
}

// takeSign takes the body of a message of kind zero.
func (u *underWay) takeSign(body []byte) {
	switch {
	case len(body) == 2 && body[0] == signArriving:
		u.mu.Lock()
		u.ticksOwed = min(int(body[1]), mostTicksApart)
		begins := !u.ticking
		u.ticking = true
		u.mu.Unlock()
		if begins {
			u.reportTick()
		}
	case len(body) == 2 && body[0] == signArrived:
		u.mu.Lock()
		defer u.mu.Unlock()
		u.ticksOwed = 0
		if i := slices.IndexFunc(u.sent, func(m Message) bool { return m.Kind == host.Kind(body[1]) }); i >= 0 {
			u.sent = slices.Delete(u.sent, i, i+1)
		}
	}
}

// reportTick tells the receiver that a message is still on its way, for as long as the last sign says.
func (u *underWay) reportTick() {
	u.mu.Lock()
	isOwed := u.ticksOwed > 0
	u.ticking, u.ticksOwed = isOwed, u.ticksOwed-1
	u.mu.Unlock()
	if isOwed {
		u.slow()
		time.AfterFunc(timing.SlowMessage, u.reportTick)
	}
}

// arrive is called when the head of a long message has come, and whole when its body has.
// In between a timer gives the signs, since on a slow line the records come far apart.
func (u *underWay) arrive(kind host.Kind) (whole func()) {
	u.reported = time.Since(u.opened)
	var done atomic.Bool
	var tick func()
	ticks, signAt := 0, 1
	tick = func() {
		if !done.Load() && time.Since(u.opened)-time.Duration(u.heard.Load()) < timing.SlowLinkPatience*timing.LinkPulse {
			if ticks++; ticks == signAt {
				gap := min(ticks, mostTicksApart)
				signAt += gap
				u.sign(signArriving, byte(gap))
			}
			u.crowded()
			time.AfterFunc(timing.SlowMessage, tick)
		}
	}
	first := time.AfterFunc(timing.SlowMessage, tick)
	return func() {
		done.Store(true)
		first.Stop()
		if kind == host.KindKeeper { // a keeper is about to answer
			u.signLater(signArrived, byte(kind))
		} else {
			u.sign(signArrived, byte(kind))
		}
	}
}

// progress is called for all bytes that come.
func (u *underWay) progress(inBody bool) {
	now := time.Since(u.opened)
	if u.heard.Store(int64(now)); !inBody {
		u.reported = now
	} else if now-u.reported >= timing.SlowMessage {
		u.reported = now
		u.slow()
	}
}
