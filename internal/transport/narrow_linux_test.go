package transport

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/timing"
)

// dropLong has a socket, and those that a port goes on to accept, lose long packets. Loopback hands
// over several short ones in one piece, so the limit lies above any such burst.
func dropLong(socket any) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 12_000, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
	}
	WithSocket(socket, func(fd int) {
		must.Do(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
	})
}

func TestALongMessageCrossesAPathThatLosesLongPackets(t *testing.T) {
	t.Parallel()
	for name, senderDials := range map[string]bool{"from the end that dialled": true, "from the other": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, far := newNetwork(t, federationtest.Flat(40)), federation.ReplicaID{Office: 1}
			dropLong(n.listeners[far])
			identity := n.identity(first, nil)
			a, b := n.dialler(identity, timing.LinkPulse), n.peer(far)
			a.dial = OwnDialer().DialContext
			n.serve(first, identity, a.Serve)
			if senderDials {
				a.send(far, nil)
				await(t, b.arrivals)
			} else {
				b.send(first, nil)
				await(t, a.arrivals)
				dropLong(b.conns()[0].tls.NetConn())
			}
			long, giveUp := randomBytes(recordSize+1), time.After(3*time.Minute) // a dial that comes late costs a link's whole patience
			for a.send(far, long); ; {
				select {
				case got := <-b.arrivals:
					if !bytes.Equal(got.Body, long) {
						t.Errorf("%d bytes have come", len(got.Body))
					}
					return
				case cause := <-a.downs:
					t.Log(cause)
					a.send(far, long)
				case <-giveUp:
					t.Fatal("nothing came")
				}
			}
		})
	}
}
