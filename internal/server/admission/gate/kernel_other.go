//go:build !linux

package gate

import (
	"errors"
	"net"
)

// Here a gate knows only of the processors, and turns a dial away once it has been accepted.

func filter(*net.TCPListener, float64) error { return errors.ErrUnsupported }
func drops(*net.TCPListener) uint32          { return 0 }
func trafficOf(net.Conn) traffic             { return traffic{} }
func ignoreStrangers(any, bool) error        { return errors.ErrUnsupported }
func keepFirstPackets(*net.TCPListener)      {}
func lostItsMark(net.Conn) bool              { return false }
