package server

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
	"referendum/internal/transport"
)

func TestAReplicaStopsThoughAWriteHangs(t *testing.T) {
	t.Parallel()
	r, hung := newCluster(t).start(0, 0), make(chan struct{})
	defer close(hung)
	r.turn(func() { r.host.Work(func() { <-hung }, func() {}) })
	r.stop()
	if err := await(t, r.ended); !errors.Is(err, errWorkHangs) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAReplicaStopsThoughAReadHangsInATurn(t *testing.T) {
	t.Parallel()
	r, hung, began := newCluster(t).start(0, 0), make(chan struct{}), make(chan bool)
	defer close(hung)
	go r.turn(func() {
		began <- true
		<-hung
	})
	await(t, began)
	r.stop()
	if err := await(t, r.ended); !errors.Is(err, errWorkHangs) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAnOutdatedReplicaStartsAnewByItself(t *testing.T) {
	t.Parallel()
	r := newCluster(t).start(0, 0, func(o *Options) { o.Listener, o.Listen = nil, "127.0.0.1:0" })
	r.turn(func() { r.err = replica.ErrOutdated })
	r.expect("closed")
	eventually(t, "it serves again", func() bool { return strings.Count(r.log.String(), `"serving"`) == 2 })
	r.stop()
	if err := await(t, r.ended); err != nil {
		t.Errorf("it ended with %v", err)
	}
}

// A deaf connection never reads.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, net.ErrClosed }

func TestAClientThatReadsNothingHasNoMoreTimeForItsHandshake(t *testing.T) {
	c := newCluster(t)
	dir := must.Get(setup.Open(c.directory(federation.ReplicaID{})))
	synctest.Test(t, func(t *testing.T) {
		s := must.Get(newServer(dir, Options{}, 1))
		near, far := net.Pipe()
		defer far.Close()
		defer time.AfterFunc(time.Hour, func() { _ = far.Close() }).Stop()
		go func() {
			_ = tls.Client(deaf{far}, transport.ClientTLS(c.Manifest.Offices[0].Replicas[0].Key)).Handshake()
		}()
		began := time.Now()
		if newGreeters(s, nil).greet(s.admission.Limits.Admit(near, 0)) || time.Since(began) > 2*transport.GreetingTimeout {
			t.Errorf("it was kept for %v", time.Since(began))
		}
	})
}
