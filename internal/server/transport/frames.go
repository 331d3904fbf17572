package transport

import (
	"io"

	"github.com/gobwas/ws"
)

// A frameReader reads WebSocket frames. After an error from its source it goes on
// where it was, which the library's own reader cannot do.
type frameReader struct {
	source io.Reader

	head       [ws.MaxHeaderSize]byte
	have, used int                    // bytes of head
	scratch    [ws.MaxHeaderSize]byte // for the library

	header ws.Header
	body   []byte // nil until the header is whole
	filled int
}

// next returns a frame whose header has passed check, with its mask taken off.
func (r *frameReader) next(check func(ws.Header) error) (_ ws.Header, body []byte, err error) {
	if r.body == nil {
		r.used = 0
		if r.header, err = ws.ReadHeaderBuffer(r, r.scratch[:]); err == nil {
			err = check(r.header)
		}
		if err != nil {
			return r.header, nil, err
		}
		r.body, r.filled, r.have = make([]byte, r.header.Length), 0, 0
	}
	n, err := io.ReadFull(r.source, r.body[r.filled:])
	if r.filled += n; err != nil {
		return r.header, nil, err
	}
	if body, r.body = r.body, nil; r.header.Masked {
		ws.Cipher(body, r.header.Mask, 0)
	}
	return r.header, body, nil
}

// Read serves a header. It keeps the bytes, so that each try starts from the first.
func (r *frameReader) Read(p []byte) (n int, err error) {
	if r.used == r.have {
		n, err = r.source.Read(r.head[r.have:min(r.have+len(p), len(r.head))])
		r.have += n
	}
	n = copy(p, r.head[r.used:r.have])
	r.used += n
	return n, err
}
