package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"referendum/federation"
	"referendum/internal/public"
	"referendum/internal/transport"
)

// A pipeline is one HTTP/1.1 connection that several auditors share. Each sends
// its request without waiting for the answers to the others'. It stands for a
// third party's client, since net/http's does not pipeline. The first error ends it.
type pipeline struct {
	address      string
	unsent, sent chan *call
	ctx          context.Context
	fail         context.CancelCauseFunc
}

type call struct {
	request *http.Request
	limit   int
	answer  chan []byte
}

// openPipeline connects to a replica until ctx ends, for so many auditors.
func openPipeline(ctx context.Context, to federation.Replica, auditors int) (*pipeline, error) {
	conn, err := (&tls.Dialer{Config: transport.ClientTLS(to.Key)}).DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return nil, err
	}
	p := &pipeline{address: to.Address, unsent: make(chan *call, auditors), sent: make(chan *call, auditors)}
	p.ctx, p.fail = context.WithCancelCause(ctx)
	context.AfterFunc(p.ctx, func() { _ = conn.Close() })
	go p.send(conn)
	go p.receive(conn)
	return p, nil
}

// get is a public.Reader's Get.
func (p *pipeline) get(name string, limit int) ([]byte, error) {
	c := &call{&http.Request{URL: &url.URL{Host: p.address, Path: public.Prefix + name}}, limit, make(chan []byte, 1)}
	p.unsent <- c
	select {
	case body := <-c.answer:
		return body, nil
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	}
}

// each does a step for every call that comes, until the pipeline ends.
func (p *pipeline) each(calls <-chan *call, step func(*call) error) {
	for {
		select {
		case c := <-calls:
			if err := step(c); err != nil {
				p.fail(err)
				return
			}
		case <-p.ctx.Done():
			return
		}
	}
}

func (p *pipeline) send(conn net.Conn) {
	out := bufio.NewWriter(conn)
	p.each(p.unsent, func(c *call) error {
		p.sent <- c
		if err := c.request.Write(out); err != nil || len(p.unsent) > 0 {
			return err
		}
		return out.Flush()
	})
}

func (p *pipeline) receive(conn net.Conn) {
	in := bufio.NewReader(conn)
	p.each(p.sent, func(c *call) error {
		response, err := http.ReadResponse(in, c.request)
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		body, err := io.ReadAll(io.LimitReader(response.Body, int64(c.limit)))
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %q", response.Status, body)
		}
		c.answer <- body
		return nil
	})
}
