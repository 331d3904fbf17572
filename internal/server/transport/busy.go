package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"referendum/protocol"
)

// This file is what passes before the TLS handshake, for a replica that cannot
// afford one with everybody.

const (
	// peerPrefix begins the ALPN name of a link between replicas.
	peerPrefix = "referendum-peer/"

	// busyNotice and one digit, the seconds to stay away, take the place of a
	// record's header, which is all that crypto/tls shows of a strange answer.
	busyNotice = "BUSY"

	// maxHello is how much of a ClientHello is looked at.
	maxHello = 4 << 10
)

var hellos = sync.Pool{New: func() any { return new([maxHello]byte) }}

// IsNewcomer reports whether conn's ClientHello claims to be neither a replica's
// nor a relayed leg's. It reads nothing and does not wait. A false claim gains
// only a place in the queue. Where there is no way to look, nobody is a newcomer.
func IsNewcomer(conn net.Conn) bool {
	space := hellos.Get().(*[maxHello]byte)
	defer hellos.Put(space)
	hello, ok := peek(conn, space[:])
	return ok && !bytes.Contains(hello, []byte(peerPrefix)) && !bytes.Contains(hello, []byte(legProtocols[protocol.Relayed]))
}

// TurnAway answers a ClientHello with the time to stay away, from 1 to 9 s, and
// closes conn. It does not wait.
func TurnAway(conn net.Conn, retryAfter time.Duration) {
	var direct directIO
	direct.init(conn)
	direct.discard()
	direct.tryWrite(append([]byte(busyNotice), '0'+byte(min(max(retryAfter/time.Second, 1), 9))))
	_ = conn.Close() // there is nobody to tell
}

// explain returns the refusal that a failed handshake stands for, or else err.
// Nobody has signed it, so it must only ever make a client wait: whoever can
// forge it could as well hold the connection up.
func explain(err error) error {
	strange, ok := errors.AsType[tls.RecordHeaderError](err)
	digit := strange.RecordHeader[len(busyNotice)]
	if !ok || string(strange.RecordHeader[:len(busyNotice)]) != busyNotice || digit < '1' || digit > '9' {
		return err
	}
	return protocol.Refusal{Code: protocol.Overloaded, RetryAfter: time.Duration(digit-'0') * time.Second}
}
