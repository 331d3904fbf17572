package main

import (
	"fmt"
	"net"
	"sync"
	"testing"
)

// These ports are below those that the system gives to outgoing connections, and browsers refuse none of them.
const firstPort, lastPort = 8100, 9999

// reservations keeps the sockets of reserveAddress open until the process ends.
var reservations sync.Map

// reserveAddress finds a TCP port for a server that starts later, or that is stopped and started again. Others must not
// take it while it stands unused, and the test of a known bug runs in another process. So the reservation is
// one that the kernel keeps for all processes: whoever holds the UDP port of that number owns the TCP port.
func reserveAddress(t *testing.T) string {
	for port := firstPort; port <= lastPort; port++ {
		address := fmt.Sprint("127.0.0.1:", port)
		reservation, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		reservations.Store(address, reservation)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
	t.Fatalf("no port from %d to %d is free", firstPort, lastPort)
	return ""
}

func TestAnUnusedPortIsNotGivenOutTwice(t *testing.T) {
	if first, second := reserveAddress(t), reserveAddress(t); first == second {
		t.Errorf("two servers were given %s", first)
	}
}
