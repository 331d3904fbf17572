package crowd

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
)

const roundTrip = 200 * time.Millisecond

// openLine returns both ends of a line whose handshakes are over.
func openLine(t *testing.T) (voter *line, server net.Conn) {
	near, server := net.Pipe()
	voter, began := newLine(near, roundTrip, new(atomic.Int64)), time.Now()
	t.Cleanup(func() {
		_, _ = voter.Close(), server.Close()
		time.Sleep(roundTrip)
	})
	go func() { must.Get(io.CopyN(server, server, 5)) }()
	_, _ = voter.Write([]byte("hello"))
	expect(t, voter, "hello", began, roundTrip/2) // the dial has waited for the other half
	return voter, server
}

func expect(t *testing.T, from io.Reader, want string, since time.Time, after time.Duration) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(from, got); err != nil || string(got) != want || time.Since(since) != after {
		t.Errorf("got %q, %v after %v; want %q after %v", got, err, time.Since(since), want, after)
	}
}

func TestEveryExchangeTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter, server := openLine(t)
		began, gap := time.Now(), roundTrip/8
		go func() { _, _ = io.Copy(server, server) }()
		go func() {
			for _, part := range []string{"a", "b", "c"} {
				_, _ = voter.Write([]byte(part))
				_, _ = voter.Write([]byte(part))
				time.Sleep(gap)
			}
		}()
		for i, want := range []string{"aa", "bb", "cc"} {
			expect(t, voter, want, began, roundTrip+time.Duration(i)*gap)
		}
		if got := voter.bytes.Load(); got != 2*int64(len("helloaabbcc")) {
			t.Errorf("counted %d bytes", got)
		}
	})
}

func TestWhatIsSentBeforeACloseStillArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter, server := openLine(t)
		began := time.Now()
		go func() {
			_, _ = voter.Write([]byte("vector"))
			must.Do(voter.Close())
		}()
		if _, err := voter.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) || time.Since(began) != 0 {
			t.Errorf("the voter's Read gave %v after %v", err, time.Since(began))
		}
		if got, err := io.ReadAll(server); err != nil || string(got) != "vector" || time.Since(began) != roundTrip/2 {
			t.Errorf("the server had %q, %v after %v", got, err, time.Since(began))
		}
	})
}

func TestAServersCloseTakesAsLongAsItsLastWords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter, server := openLine(t)
		began := time.Now()
		go func() {
			must.Get(server.Write([]byte("refusal")))
			time.Sleep(roundTrip / 4)
			must.Do(server.Close())
		}()
		expect(t, voter, "refusal", began, roundTrip/2)
		if _, err := voter.Read(make([]byte, 1)); err == nil || time.Since(began) != roundTrip*3/4 {
			t.Errorf("the end was %v after %v", err, time.Since(began))
		}
	})
}

// A plainConn has a frame for each byte.
type plainConn struct{ *line }

func (c plainConn) Send(frame []byte) error {
	_, err := c.Write(frame)
	return err
}

func (c plainConn) Receive() ([]byte, error) {
	frame := make([]byte, 1)
	_, err := io.ReadFull(c, frame)
	return frame, err
}

func TestALateFrameHoldsUpOnlyThoseBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter, server := openLine(t)
		began, late := time.Now(), &mishaps{chance: 1, delay: retransmission + roundTrip, random: rand.New(rand.NewPCG(1, 1))}
		conn := lossyConn{plainConn{voter}, voter, late}
		must.Do(conn.Send([]byte("a")))
		late.chance = 0
		must.Do(conn.Send([]byte("b")))
		expect(t, server, "ab", began, roundTrip/2+late.delay)

		began, late.chance = time.Now(), 1
		go func() {
			must.Get(server.Write([]byte("c")))
			time.Sleep(roundTrip)
			must.Get(server.Write([]byte("d")))
		}()
		for _, want := range []string{"c", "d"} {
			if got := must.Get(conn.Receive()); string(got) != want || time.Since(began) != roundTrip/2+late.delay {
				t.Errorf("got %q after %v, want %q", got, time.Since(began), want)
			}
			late.chance = 0
		}
	})
}

func TestWhatIsSentDuringACutArrivesAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter, server := openLine(t)
		began := time.Now()
		at := func(seconds int) time.Time { return began.Add(time.Duration(seconds) * time.Second) }
		voter.cuts = cuts{{at(0), at(2)}, {at(1), at(3)}, {at(3), at(5)}}
		_, _ = voter.Write([]byte("up"))
		expect(t, server, "up", began, 3*time.Second)
		go func() { _, _ = server.Write([]byte("down")) }()
		expect(t, voter, "down", began, 5*time.Second)
	})
}
