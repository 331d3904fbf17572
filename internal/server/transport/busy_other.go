//go:build !linux

package transport

import "net"

// AwaitHellos has no way to wait for a connection's first bytes here.
func AwaitHellos(*net.TCPListener) {}

// HasLeft reports false, since there is no way to know before reading.
func HasLeft(net.Conn) bool { return false }
