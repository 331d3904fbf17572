package hazard

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

func TestAStreamAndItsEndArriveInOrderWhileFaultsComeAndGo(t *testing.T) {
	states := []Conditions{{}, {}, {Isolated: true}, {Delay: 40 * time.Millisecond}, {Delay: time.Millisecond}}
	for seed := range byte(20) {
		synctest.Test(t, func(t *testing.T) {
			w, source := NewWorld(Conditions{}), rand.NewChaCha8([32]byte{seed})
			from, to := connect(t, w)
			if seed%2 == 1 {
				from, to = to, from
			}
			sent := make([]byte, 100_000)
			_, _ = source.Read(sent)
			go func() {
				for rest, random := bytes.NewBuffer(sent), rand.New(source); rest.Len() > 0; {
					w.Set(states[random.IntN(len(states))])
					must.Get(from.Write(rest.Next(1 + random.IntN(2000))))
					time.Sleep(time.Duration(random.IntN(30)) * time.Millisecond)
				}
				must.Do(from.Close())
				w.Set(Conditions{})
			}()
			if got, err := io.ReadAll(to); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("seed %d: %d bytes came that are not those sent, and %v", seed, len(got), err)
			}
		})
	}
}

func TestAFullConnectionHoldsItsWriterUntilTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := connect(t, NewWorld(Conditions{Isolated: true}))
		deadline := time.Now().Add(time.Second)
		must.Do(replica.SetWriteDeadline(deadline))
		must.Get(replica.Write(make([]byte, mostHeld)))
		if _, err := replica.Write([]byte{0}); !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Equal(deadline) {
			t.Errorf("writing gave %v, %v after the deadline", err, time.Since(deadline))
		}
	})
}

func TestAReplicaSeesItsSocketOnlyBetweenFaults(t *testing.T) {
	w := NewWorld(Conditions{})
	wire := transport.NewWire(w.wrap(dialEcho(t, 0), "parent"))
	for _, isolated := range []bool{false, true, false} {
		w.Set(Conditions{Isolated: isolated})
		if seen := transport.WithSocket(wire, func(int) {}); seen == isolated {
			t.Errorf("isolated is %v, and seen is %v", isolated, seen)
		}
	}
}
