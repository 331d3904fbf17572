package server

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/server/admission/gate"
	"referendum/internal/transport"
	"referendum/protocol"
)

// mostPosts is how many sheets may be on their way to the billboard at once. Each needs a connection of its own,
// so a slow line or billboard would otherwise get a new handshake for every sheet.
const mostPosts = 2

// A waitingRoom is the [host.Room] of a real process.
type waitingRoom struct {
	turns   *turns
	aside   func(work, done func())
	address string
	client  *http.Client
	posts   int  // under way
	failing bool // the last post did
}

func newWaitingRoom(t *turns, dial transport.DialFunc) host.Room {
	address := t.manifest.Offices[t.self.Office].WaitingRoom
	if address == "" {
		return nil
	}
	return &waitingRoom{turns: t, aside: t.runAside, address: address, client: &http.Client{
		Timeout: protocol.SheetFresh,
		Transport: &http.Transport{
			DialContext: dial.DialContext, ForceAttemptHTTP2: true,
			TLSHandshakeTimeout: transport.GreetingTimeout, IdleConnTimeout: time.Minute,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Room implements host.Host.
func (t *turns) Room() host.Room { return t.room }

func (w *waitingRoom) gate() *gate.Gate { return w.turns.admission.Gate }

func (w *waitingRoom) Strained() bool { return w.gate() != nil && w.gate().Strained() }

func (w *waitingRoom) Narrow() bool { return w.gate() != nil && w.gate().Window() < math.MaxInt32 }

func (w *waitingRoom) Expect(seats, rate int) {
	if w.gate() != nil {
		w.gate().Expect(seats, rate)
	}
}

func (w *waitingRoom) Post(sheet []byte, posted func()) {
	if w.posts >= mostPosts {
		return // a newer one follows at the next tick
	}
	w.posts++
	var err error
	w.aside(func() { err = w.post(sheet) }, func() {
		if w.posts--; err == nil {
			posted()
		} else if !w.failing {
			w.turns.log.Warn("the office is full, and cannot post to its waiting room, so it serves fewer voters than it could", "cause", err)
		}
		w.failing = err != nil
	})
}

func (w *waitingRoom) post(sheet []byte) error {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodPost, w.address, bytes.NewReader(sheet))
	if err != nil {
		return err
	}
	// A sheet may be posted twice. This tells the client so, and it then tries again if the server has just closed an idle connection.
	request.Header["Idempotency-Key"] = nil
	answer, err := w.client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusNoContent { // a server of plain files may answer anything with a page
		return fmt.Errorf("%s answers %s", w.address, answer.Status)
	}
	return nil
}
