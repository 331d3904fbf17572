package transport

import (
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
)

var hangUps = []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF}

// HungUp reports whether a link's failure shows that the peer's machine was reached. Any other may be of the way there.
func HungUp(cause error) bool {
	if _, ofTheName := errors.AsType[*net.DNSError](cause); ofTheName || errors.As(cause, new(proxyError)) {
		return false
	}
	return slices.ContainsFunc(hangUps, func(hangUp error) bool { return errors.Is(cause, hangUp) })
}
