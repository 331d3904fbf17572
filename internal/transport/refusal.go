package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"reflect"
)

// noApplicationProtocol is the alert of RFC 7301.
const noApplicationProtocol tls.AlertError = 120

// RefusedProtocol reports whether a handshake failed because the peer has another [LinkVersion] or manifest.
// The package tls gives an alert that it receives as a byte of a type of its own.
func RefusedProtocol(cause error) bool {
	failure, found := errors.AsType[*net.OpError](cause)
	if !found {
		return false
	}
	alert := reflect.ValueOf(failure.Err)
	return alert.Kind() == reflect.Uint8 && alert.Uint() == uint64(noApplicationProtocol)
}
