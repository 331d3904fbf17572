package hazard

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// connect returns the replica's end of a connection to "parent", and the other end.
func connect(t *testing.T, w *World) (replica, parent net.Conn) {
	socket, far := net.Pipe()
	parent = newLink(far, 0, func() sleeper { return plainSleeper{} }) // for the buffers that a socket has
	replica = w.wrap(socket, "parent")
	t.Cleanup(func() { _ = errors.Join(replica.Close(), parent.Close()); time.Sleep(2 * linger) })
	return replica, parent
}

// travel returns how long two messages, sent together, take to arrive.
func travel(t *testing.T, from, to net.Conn) time.Duration {
	t.Helper()
	began, got := time.Now(), make([]byte, 6)
	_, first := from.Write([]byte("one"))
	_, second := from.Write([]byte("two"))
	_, err := io.ReadFull(to, got)
	if err := errors.Join(first, second, err); err != nil || string(got) != "onetwo" {
		t.Fatalf("got %q, %v", got, err)
	}
	return time.Since(began)
}

func TestTrafficIsDelayedOrHeldAndNeverLost(t *testing.T) {
	const heal = 8 * time.Second
	for name, test := range map[string]struct {
		Conditions
		takes time.Duration
	}{
		"healthy":       {Conditions{}, 0},
		"slow":          {Conditions{Delay: 150 * time.Millisecond}, 150 * time.Millisecond},
		"isolated":      {Conditions{Isolated: true}, heal},
		"cut":           {Conditions{Cut: []string{"parent"}}, heal},
		"cut elsewhere": {Conditions{Cut: []string{"other"}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := NewWorld(Conditions{})
				replica, parent := connect(t, w)
				for _, ends := range [][2]net.Conn{{replica, parent}, {parent, replica}} {
					w.Set(test.Conditions)
					healing := time.AfterFunc(heal, func() { w.Set(Conditions{}) })
					if took := travel(t, ends[0], ends[1]); took != test.takes {
						t.Errorf("it took %v, want %v", took, test.takes)
					}
					healing.Stop()
				}
			})
		})
	}
}

func TestAnIsolatedReplicaHearsOnlySilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(Conditions{Isolated: true, Skew: time.Hour})
		replica, parent := connect(t, w)
		if err := errors.Join(parent.Close(), replica.SetReadDeadline(time.Now().Add(time.Second))); err != nil {
			t.Fatal(err)
		}
		if _, err := replica.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("reading gave %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := w.Dial(ctx, "tcp", "127.0.0.1:0", 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("dialling gave %v", err)
		}
		if skew := time.Until(w.Wall()); skew != time.Hour {
			t.Errorf("the clock is off by %v", skew)
		}
	})
}
