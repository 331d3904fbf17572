package ohttp

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// Request is the HTTP request inside an envelope. It has no header fields:
// there is nothing a voter needs to say in one, and each could mark the voter.
type Request struct {
	Method string
	Path   string // with the query, if any
	Body   []byte
}

// Response is the HTTP response inside a reply.
type Response struct {
	Status int
	Body   []byte
}

// The framing indicators of known-length messages, RFC 9292 section 3.3.
const (
	knownLengthRequest  = 0
	knownLengthResponse = 1
)

const (
	// framingRoom is enough for every length prefix and fixed string of a message.
	framingRoom = 48

	firstStatus      = 100
	firstFinalStatus = 200
	lastStatus       = 599
)

// encode leaves the authority empty, since the gateway's key already names the office.
func (r Request) encode(pad int) []byte {
	out := make([]byte, 0, roundUp(framingRoom+len(r.Method)+len(r.Path)+len(r.Body), pad))
	out = appendVarint(out, knownLengthRequest)
	for _, control := range [...]string{r.Method, "https", "", r.Path} {
		out = append(appendVarint(out, len(control)), control...)
	}
	return appendContent(out, r.Body, pad)
}

func (r Response) encode(pad int) []byte {
	out := make([]byte, 0, roundUp(framingRoom+len(r.Body), pad))
	out = appendVarint(out, knownLengthResponse)
	out = appendVarint(out, r.Status)
	return appendContent(out, r.Body, pad)
}

// appendContent ends a message: no header fields, the body, no trailer fields, and zeros.
func appendContent(out, body []byte, pad int) []byte {
	out = appendVarint(out, 0)
	out = append(appendVarint(out, len(body)), body...)
	out = appendVarint(out, 0)
	return append(out, make([]byte, roundUp(len(out), pad)-len(out))...)
}

func roundUp(n, multiple int) int {
	if multiple <= 1 {
		return n
	}
	return (n + multiple - 1) / multiple * multiple
}

// appendVarint writes a QUIC variable-length integer. MaxMessage keeps n under 2^30.
func appendVarint(out []byte, n int) []byte {
	switch {
	case n < 1<<6:
		return append(out, byte(n&0x3f))
	case n < 1<<14:
		return binary.BigEndian.AppendUint16(out, uint16(n&0x3fff)|1<<14)
	default:
		return binary.BigEndian.AppendUint32(out, uint32(n&0x3fffffff)|2<<30)
	}
}

func decodeRequest(message []byte) (Request, error) {
	in := reader{rest: message}
	if in.varint() != knownLengthRequest {
		return Request{}, fmt.Errorf("%w: not a known-length request", ErrMalformed)
	}
	method := in.section()
	in.section() // scheme
	in.section() // authority
	path := in.section()
	body, err := in.content()
	if err != nil {
		return Request{}, err
	}
	return Request{Method: string(method), Path: string(path), Body: body}, nil
}

func decodeResponse(message []byte) (Response, error) {
	in := reader{rest: message}
	if in.varint() != knownLengthResponse {
		return Response{}, fmt.Errorf("%w: not a known-length response", ErrMalformed)
	}
	status := in.varint()
	for status >= firstStatus && status < firstFinalStatus {
		in.section() // an informational response's fields
		status = in.varint()
	}
	if status < firstFinalStatus || status > lastStatus {
		return Response{}, fmt.Errorf("%w: status %d", ErrMalformed, status)
	}
	body, err := in.content()
	if err != nil {
		return Response{}, err
	}
	return Response{Status: int(status), Body: body}, nil
}

// reader walks a message. After a short read it yields zeros, and content reports it.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.rest, r.short = nil, true
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) varint() uint64 {
	first := r.take(1)
	if first == nil {
		return 0
	}
	n := uint64(first[0] & 0x3f)
	for _, b := range r.take(1<<(first[0]>>6) - 1) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (r *reader) section() []byte { return r.take(r.varint()) }

// content reads header fields, body and trailer fields, and keeps the body.
// A message may end before any of the three (RFC 9292 section 3.8).
func (r *reader) content() ([]byte, error) {
	var sections [3][]byte
	for i := range sections {
		if len(r.rest) > 0 {
			sections[i] = r.section()
		}
	}
	if r.short {
		return nil, fmt.Errorf("%w: cut short", ErrMalformed)
	}
	if !validFields(sections[0]) || !validFields(sections[2]) {
		return nil, fmt.Errorf("%w: a bad field", ErrMalformed)
	}
	var padding byte
	for _, b := range r.rest {
		padding |= b
	}
	if padding != 0 {
		return nil, fmt.Errorf("%w: padding is not zero", ErrMalformed)
	}
	return sections[1], nil
}

// validFields reports whether a section is whole field lines with names. None is
// ever acted on, but an expectation must be refused (RFC 9458 section 5.1).
func validFields(section []byte) bool {
	for in := (reader{rest: section}); len(in.rest) > 0; {
		name, _ := in.section(), in.section()
		if in.short || len(name) == 0 || bytes.EqualFold(name, []byte("expect")) {
			return false
		}
	}
	return true
}
