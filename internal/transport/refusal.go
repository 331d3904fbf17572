package transport

import "strings"

// RefusedProtocol reports whether a handshake failed because the peer has another [LinkVersion] or manifest.
// The package tls exports no value for an alert that it receives.
func RefusedProtocol(cause error) bool {
	return cause != nil && strings.Contains(cause.Error(), "tls: no application protocol")
}
