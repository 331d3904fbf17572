package hazard

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
)

func TestALinkDelaysEachWayAndItsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 10 * time.Millisecond
		socket, peer := net.Pipe()
		replica := newLink(socket, delay, func() sleeper { return plainSleeper{} })
		if out, in := travel(t, replica, peer), travel(t, peer, replica); out != delay || in != delay {
			t.Errorf("it took %v out and %v in, want %v", out, in, delay)
		}
		began := time.Now()
		_, _ = replica.Write([]byte("last"))
		must.Do(replica.Close())
		if _, err := replica.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) || time.Since(began) != 0 {
			t.Errorf("reading after the close gave %v after %v", err, time.Since(began))
		}
		if got, err := io.ReadAll(peer); err != nil || string(got) != "last" || time.Since(began) != delay {
			t.Errorf("the peer had %q, %v after %v", got, err, time.Since(began))
		}
	})
}

// dialEcho returns a link to a peer on this machine that sends everything back.
func dialEcho(t testing.TB, roundTrip time.Duration) net.Conn {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := must.Get(DialFar(t.Context(), "tcp", listener.Addr().String(), roundTrip))
	peer := must.Get(listener.Accept())
	t.Cleanup(func() { _ = errors.Join(conn.Close(), peer.Close()) })
	go func() { _, _ = io.Copy(peer, peer) }()
	return conn
}

func TestALinkKeepsTheOrderAndIsNeverEarly(t *testing.T) {
	const roundTrip = 4 * time.Millisecond
	conn, sent := dialEcho(t, roundTrip), make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	if took := travel(t, conn, conn); took < roundTrip {
		t.Errorf("an echo came after %v", took)
	}
	for rest := bytes.NewBuffer(sent); rest.Len() > 0; {
		must.Get(conn.Write(rest.Next(1000)))
	}
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("other bytes came back, and %v", err)
	}
}

// BenchmarkLink's time for a small echo is the round trip that a link of 4 ms really has.
func BenchmarkLink(b *testing.B) {
	for name, size := range map[string]int{"small": 100, "large": 32 << 20} {
		b.Run(name, func(b *testing.B) {
			conn, message := dialEcho(b, 4*time.Millisecond), make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				must.Get(conn.Write(message))
				must.Get(io.ReadFull(conn, message))
			}
		})
	}
}
