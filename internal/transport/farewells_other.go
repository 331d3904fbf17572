//go:build !linux

package transport

import "net"

// No connection is kept here, since no door finds that packets have stopped either.
type halfClosed struct{}

func holdOpen(net.Conn) (halfClosed, bool) { return halfClosed{}, false }

func (halfClosed) finish() bool { return false }

func (halfClosed) outcome() (ended, acknowledged bool) { return true, false }

func (halfClosed) close() {}
