//go:build js && wasm

package main

import (
	"context"
	"errors"
	"strings"
	"syscall/js"

	"referendum/federation"
	"referendum/protocol"
	"referendum/voter"
)

// A network is the browser as a voter.Transport and a voter.Web. A browser
// cannot pin a key, so it trusts certificate authorities for the connection;
// what the client acts on is still checked against the manifest.
type network struct {
	manifests map[int]*federation.Manifest // by the office whose voters can use it
	prefix    string                       // of a replica's address, to make its URL
}

func (n network) url(id federation.ReplicaID, path string) string {
	return n.prefix + n.manifests[id.Office].Replica(id).Address + path
}

// Dial opens a WebSocket, whose request carries the first frame.
func (n network) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	s := openSocket(strings.Replace(n.url(to, protocol.Path), "http", "ws", 1), protocol.Offer(first))
	select {
	case <-s.opened:
		if s.ws.Get("protocol").String() != protocol.SubprotocolHeard {
			return s, s.Send(first)
		}
		return s, nil
	case <-s.closed:
		return nil, voter.ErrNoReason
	case <-ctx.Done():
		s.Close()
		return nil, ctx.Err()
	}
}

func (n network) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	return fetch(ctx, n.url(from, path), "no-store")
}

// fetch follows no redirect, by which a server could send the voter anywhere. It takes the browser's
// name for how caches are used. With "no-store" the request also tells every cache on its way to ask the origin.
func fetch(ctx context.Context, url, cache string) (int, []byte, error) {
	abort := js.Global().Get("AbortController").New()
	defer context.AfterFunc(ctx, func() { abort.Call("abort") })()
	options := map[string]any{
		"credentials": "omit", "referrerPolicy": "no-referrer", "cache": cache, "redirect": "error",
		"signal": abort.Get("signal"),
	}
	response, err := await(js.Global().Call("fetch", url, options))
	if err != nil {
		return 0, nil, err
	}
	body, err := readBody(ctx, response.Get("body"))
	return response.Get("status").Int(), body, err
}

func readBody(ctx context.Context, stream js.Value) (body []byte, err error) {
	if stream.IsNull() {
		return nil, nil
	}
	reader := stream.Call("getReader")
	for len(body) <= voter.MaxAnswer {
		voter.Heard(ctx)
		chunk, err := await(reader.Call("read"))
		if err != nil || chunk.Get("done").Bool() {
			return body, err
		}
		body = append(body, bytesFrom(chunk.Get("value"))...)
	}
	reader.Call("cancel")
	return nil, errors.New("the answer is too large")
}

// maxUnread is far more frames than a server has reason to send at once.
const maxUnread = 256

var errClosed = errors.New("the connection was closed")

type socket struct {
	ws     js.Value
	frames chan []byte
	opened chan struct{}
	closed chan struct{}
	events js.Func
}

func openSocket(url string, subprotocols []string) *socket {
	s := &socket{
		ws:     js.Global().Get("WebSocket").New(url, plain(subprotocols)),
		frames: make(chan []byte, maxUnread), opened: make(chan struct{}), closed: make(chan struct{}),
	}
	s.events = js.FuncOf(func(_ js.Value, args []js.Value) any {
		s.handle(args[0])
		return nil
	})
	s.ws.Set("binaryType", "arraybuffer")
	s.listen(s.events)
	return s
}

func (s *socket) listen(handler any) {
	for _, event := range []string{"onopen", "onmessage", "onclose"} {
		s.ws.Set(event, handler)
	}
}

// handle runs in the browser's event loop, and so must not block.
func (s *socket) handle(event js.Value) {
	switch data := event.Get("data"); {
	case event.Get("type").String() == "open":
		close(s.opened)
	case data.Type() == js.TypeObject && data.Get("byteLength").Int() <= protocol.MaxServerFrame && len(s.frames) < maxUnread:
		s.frames <- bytesFrom(data)
	default:
		s.Close()
	}
}

func (s *socket) Send(frame []byte) error {
	// On a socket that is closing the browser would only complain. Receive tells of the close.
	if s.ws.Get("readyState").Equal(s.ws.Get("OPEN")) {
		s.ws.Call("send", arrayOf(frame))
	}
	return nil
}

func (s *socket) Receive() ([]byte, error) {
	select {
	case frame := <-s.frames:
		return frame, nil
	case <-s.closed:
	}
	if len(s.frames) > 0 { // a refusal comes just before the office hangs up
		return <-s.frames, nil
	}
	return nil, errClosed
}

// Close needs no lock, because WebAssembly runs one goroutine at a time.
func (s *socket) Close() error {
	select {
	case <-s.closed:
	default:
		close(s.closed)
		s.listen(nil)
		s.events.Release()
		s.ws.Call("close")
	}
	return nil
}
