//go:build !linux

package transport

import "net"

// directIO has no short cut here: every write is left to a goroutine.
type directIO struct {
	conn net.Conn
	last bool
}

func (d *directIO) init(conn net.Conn)         { d.conn = conn }
func (d *directIO) read(p []byte) (int, error) { return d.conn.Read(p) }
func (d *directIO) tryWrite([]byte) int        { return 0 }
func (d *directIO) discard()                   {}

func peek(net.Conn, []byte) ([]byte, bool) { return nil, false }

// HasLeft reports false, since there is no way to know before reading.
func HasLeft(net.Conn) bool { return false }

// Streamline returns listener as it is.
func Streamline(listener net.Listener) (net.Listener, error) { return listener, nil }

func hasten(net.Conn) {}
