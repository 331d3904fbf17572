package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"time"
)

// maxAnswer bounds what is read from a replica. The largest roll has 1 GiB.
const maxAnswer = 1<<30 + 64

// public reads what the offices publish, from archives first.
type public struct {
	m        *manifest
	archives []fs.FS
	// live asks a running office, with a POST if there is a body. It may be nil.
	live func(o int, path string, body []byte) ([]byte, error)
}

func (p *public) get(o int, path string) ([]byte, error) {
	for _, archive := range p.archives {
		if file, err := fs.ReadFile(archive, "offices/"+p.m.offices[o].id+"/"+path); err == nil {
			return file, nil
		}
	}
	if p.live == nil {
		return nil, fmt.Errorf("no archive has %s", path)
	}
	return p.live(o, path, nil)
}

func (m *manifest) path(q int, rest string) string {
	return "referenda/" + m.referenda[q].id + "/" + rest
}

// client talks to replicas over TLS that is pinned to the manifest's keys.
type client struct {
	ctx  context.Context
	m    *manifest
	http map[server]*http.Client
}

func newClient(ctx context.Context, m *manifest, timeout time.Duration) *client {
	c := &client{ctx, m, map[server]*http.Client{}}
	for o, office := range m.offices {
		for r, pinned := range office.replicas {
			c.http[server{o, r}] = &http.Client{Timeout: timeout, Transport: &http.Transport{
				TLSClientConfig: pin(pinned), TLSHandshakeTimeout: 3 * time.Second, IdleConnTimeout: 5 * time.Second,
			}}
		}
	}
	return c
}

func pin(pinned key) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: "pinned.invalid",
		// The key is all that is trusted, so there is no chain to verify.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !ed25519.PublicKey(pinned[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the server's key is not the manifest's")
			}
			return nil
		},
	}
}

func (c *client) ask(s server, path string, body []byte) (status int, answer []byte, err error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	url := "https://" + c.m.offices[s[0]].addresses[s[1]] + path
	request, err := http.NewRequestWithContext(c.ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := c.http[s].Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	return response.StatusCode, answer, err
}

// askOffice tries each replica, and all again while one says that it is busy.
func (c *client) askOffice(o int, path string, body []byte) (answer []byte, err error) {
	for range 10 {
		busy := false
		for r := range c.m.offices[o].replicas {
			var status int
			if status, answer, err = c.ask(server{o, r}, "/v1/"+path, body); err != nil {
				continue
			}
			if status == http.StatusOK {
				return answer, nil
			}
			err = fmt.Errorf("%s: status %d, %.100q", path, status, answer)
			busy = busy || status == http.StatusTooManyRequests
		}
		if !busy {
			break
		}
		time.Sleep(time.Second)
	}
	return nil, err
}
