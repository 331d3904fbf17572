package transport

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"referendum/internal/base/must"
	"referendum/protocol"
)

func TestADoorAnswersAServedVotersGoodbyeWithOnePacket(t *testing.T) {
	t.Parallel()
	server := serveSockets(t, func(socket *WebSocket) {
		must.Get(socket.Receive())
		ackNow(socket.wire) // as after any acknowledgement that has waited in vain
		_ = socket.Send(protocol.Frame(protocol.KindReceipts, nil))
		_, _ = socket.Receive()
		_ = socket.Close()
	})
	socket := must.Get(Dial(t.Context(), nil, server, []byte("join")))
	defer socket.wire.Close()
	packets := func() (in uint32) {
		WithSocket(socket.wire, func(fd int) { in = must.Get(tcpInfo(fd)).Segs_in })
		return in
	}
	must.Get(socket.Receive())
	before, began := packets(), time.Now()
	socket.QueueClose()
	must.Do(socket.Flush())
	if must.Get(io.Copy(io.Discard, socket.wire)) == 0 {
		t.Error("the goodbye had no answer")
	}
	const kernelsPatience = 20 * time.Millisecond // a busy machine may outlast it
	if got := packets() - before; got != 1 && time.Since(began) < kernelsPatience {
		t.Errorf("the door sent %d packets", got)
	}
}

func TestAReaderSleepsUntilALongRecordIsWholeAndThenWakesForAShortOne(t *testing.T) {
	t.Parallel()
	port := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	sender := must.Get(net.Dial("tcp", port.Addr().String()))
	defer sender.Close()
	wire, reads := NewWire(must.Get(port.Accept())), make(chan int, 100)
	defer wire.Close()
	go func() {
		defer close(reads)
		for space := make([]byte, 2*recordSize); ; {
			n, err := wire.Read(space)
			if err != nil {
				return
			}
			reads <- n
		}
	}()
	const packet, packets = 1000, 8
	begin := func() {
		must.Get(sender.Write(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, packet*packets)))
		await(t, reads)
		for mark, until := 0, time.Now().Add(10*time.Second); mark != packet*packets; time.Sleep(time.Millisecond) {
			if time.Now().After(until) {
				t.Fatalf("the reader would wake after %d bytes", mark)
			}
			WithSocket(wire, func(fd int) { mark = must.Get(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT)) })
		}
	}
	begin()
	for range packets {
		must.Get(sender.Write(make([]byte, packet)))
		time.Sleep(time.Millisecond)
	}
	for got := 0; got < packet*packets; {
		got += await(t, reads)
	}
	must.Get(sender.Write([]byte{23, 3, 3, 0, 1, 0}))
	if got := await(t, reads); got != recordHead+1 {
		t.Errorf("read %d bytes of the short record", got)
	}
	begin()
	must.Do(sender.Close())
	if got := await(t, reads); got != 0 {
		t.Errorf("read %d bytes after the end", got)
	}
}
