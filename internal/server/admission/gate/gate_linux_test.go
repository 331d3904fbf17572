package gate

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

func newGate(t *testing.T, address string) *Gate {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // which takes no filter
	port, err := config.Listen(t.Context(), "tcp", address)
	if err != nil {
		t.Skip(err) // there is no IPv6
	}
	t.Cleanup(func() { _ = port.Close() })
	transport.AwaitHellos(port.(*net.TCPListener))
	return New([]*net.TCPListener{port.(*net.TCPListener)}, Config{
		State: func() State { return State{} }, Links: func() []net.Conn { return nil }, Dropping: func() {}, Log: slog.New(slog.DiscardHandler),
	})
}

func say(ctx context.Context, t *testing.T, dialer *net.Dialer, g *Gate, hello string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", g.Addr().String())
	if err == nil {
		t.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write([]byte(hello))
	}
	return conn, err
}

func hear(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	got := make([]byte, 64)
	if got = got[:must.Get(conn.Read(got))]; string(got) != want {
		t.Errorf("heard %q, want %q", got, want)
	}
}

func TestAShutGateDropsOnlyTheDialsOfStrangers(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			g, stranger := newGate(t, address), new(net.Dialer)
			if err := filter(g.sockets[0], 0.999999); errors.Is(err, os.ErrPermission) {
				t.Skip("this kernel allows a filter only with CAP_NET_ADMIN")
			}
			voter := must.Get(say(t.Context(), t, stranger, g, "before"))
			admitted := must.Get(g.Accept())
			defer admitted.Close()
			hear(t, admitted, "before")

			if g.set(0); !g.filtered {
				t.Fatal(filter(g.sockets[0], 0))
			}
			before := drops(g.sockets[0])
			ctx, giveUp := context.WithCancel(t.Context())
			go func() {
				for drops(g.sockets[0]) == before && ctx.Err() == nil {
					time.Sleep(time.Millisecond)
				}
				giveUp()
			}()
			if _, err := say(ctx, t, stranger, g, "stranger"); !errors.Is(err, context.Canceled) {
				t.Errorf("a stranger got %v", err)
			}
			must.Get(say(t.Context(), t, transport.OwnDialer(), g, "own"))
			hear(t, must.Get(g.Accept()), "own")
			must.Get(voter.Write([]byte("still heard")))
			hear(t, admitted, "still heard")

			g.set(1)
			must.Get(say(t.Context(), t, stranger, g, "after"))
			hear(t, must.Get(g.Accept()), "after")
		})
	}
}

func TestWithoutAFilterAndBehindAProxyDialsAreTurnedAwayAfterTheAccept(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	must.Get(say(t.Context(), t, new(net.Dialer), g, "a replica, by way of a proxy"))
	g.Linked(must.Get(g.Accept()), false)
	g.unable = true
	g.set(0)
	stranger := must.Get(say(t.Context(), t, new(net.Dialer), g, "stranger"))
	must.Get(say(t.Context(), t, new(net.Dialer), g, "referendum-peer/1"))
	hear(t, must.Get(g.Accept()), "referendum-peer/1")
	if _, err := stranger.Read(make([]byte, 1)); err == nil || g.turnedAway != 1 {
		t.Errorf("a stranger got %v, and %d were turned away", err, g.turnedAway)
	}
}

func TestAProxyInFrontTakesTheFilterAway(t *testing.T) {
	for _, sameOffice := range []bool{false, true} {
		g := newGate(t, "127.0.0.1:0")
		must.Get(say(t.Context(), t, new(net.Dialer), g, "a replica, by way of a proxy"))
		link := must.Get(g.Accept())
		if g.set(0); g.unable {
			t.Skip("this kernel allows a filter only with CAP_NET_ADMIN")
		}
		g.Linked(link, sameOffice)
		if g.set(1e-9); g.filtered == sameOffice {
			t.Fatalf("the link is of the same office: %t, and the kernel filters: %t", sameOffice, g.filtered)
		}
		if sameOffice {
			must.Get(say(t.Context(), t, new(net.Dialer), g, "referendum-peer/1"))
			hear(t, must.Get(g.Accept()), "referendum-peer/1")
		}
	}
}

func TestWithoutAFilterTheKernelStillDropsTheDialsOfStrangers(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			g, stranger := newGate(t, address), new(net.Dialer)
			set := func(share float64, shut bool) {
				g.mu.Lock()
				defer g.mu.Unlock()
				for g.set(share); g.shutter.isShut != shut && g.shutter.timer != nil; g.mu.Lock() {
					g.mu.Unlock()
					time.Sleep(time.Millisecond)
				}
			}
			must.Get(say(t.Context(), t, transport.OwnDialer(), g, "a replica"))
			g.Linked(must.Get(g.Accept()), false)
			g.unable = true
			set(0, true)
			ctx, giveUp := context.WithTimeout(t.Context(), 5*blink)
			defer giveUp()
			if _, err := say(ctx, t, stranger, g, "stranger"); err == nil {
				t.Fatal("a stranger's dial was answered")
			}

			// A connection that opens meanwhile must hear its later packets, whatever their mark.
			conn := must.Get(say(t.Context(), t, transport.OwnDialer(), g, "own"))
			admitted := must.Get(g.Accept())
			defer admitted.Close()
			hear(t, admitted, "own")
			transport.WithSocket(conn, func(fd int) {
				_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, 64)
				_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, 64)
			})
			must.Get(conn.Write([]byte("still heard")))
			must.Do(admitted.SetReadDeadline(time.Now().Add(time.Minute)))
			hear(t, admitted, "still heard")

			set(1, false)
			must.Get(say(t.Context(), t, stranger, g, "after"))
			hear(t, must.Get(g.Accept()), "after")
		})
	}
}

func TestAShutGateThatNobodyDialsReportsNoDropping(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	g.config.Dropping = func() { t.Error("it says that it drops dials") }
	g.ticker = time.AfterFunc(time.Hour, func() {})
	g.set(0)
	g.review()
}
