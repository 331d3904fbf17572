package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"regexp"
	"testing"
	"time"

	"referendum/federation"
	"referendum/protocol"
)

// canned is a server that answers anything with the same bytes.
type canned struct {
	net.Conn
	answer []byte
}

func (c *canned) Read(p []byte) (int, error) {
	if len(c.answer) == 0 {
		return 0, io.EOF
	}
	n := copy(p, c.answer)
	c.answer = c.answer[n:]
	return n, nil
}

func (*canned) Write(p []byte) (int, error)      { return len(p), nil }
func (*canned) SetWriteDeadline(time.Time) error { return nil }
func (*canned) Close() error                     { return nil }

// Nothing but the notice passes for a refusal, and none asks for more than 9 s.
func FuzzAnswerToClientHello(f *testing.F) {
	for _, seed := range []string{"BUSY2", "BUSY99", "BUSY0", "BUSY:", "BUSY", "HTTP/1.1 400", "\x15\x03\x03\x00\x02\x02\x28", ""} {
		f.Add([]byte(seed))
	}
	notice := regexp.MustCompile("^BUSY[1-9]")
	f.Fuzz(func(t *testing.T, answer []byte) {
		dial := func(context.Context, string, string) (net.Conn, error) { return &canned{answer: answer}, nil }
		_, err := DialLeg(t.Context(), dial, federation.Replica{Address: "127.0.0.1:1"}, protocol.Named)
		refusal, refused := errors.AsType[protocol.Refusal](err)
		if err == nil || refused != notice.Match(answer) {
			t.Fatalf("%q gave %v", answer, err)
		}
		if refused && (refusal.Code != protocol.Overloaded || refusal.RetryAfter != time.Duration(answer[4]-'0')*time.Second) {
			t.Fatalf("%q gave %+v", answer, refusal)
		}
	})
}
