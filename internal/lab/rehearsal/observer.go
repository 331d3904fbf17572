package rehearsal

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/transport"
)

// answerLimit is how long an observer waits for a connection, and for each answer.
const answerLimit = 2 * time.Second

// An observer puts questions to one replica. It sends those of a round together, as HTTP/1.1
// allows, so that they wake the replica once. Go's client cannot do that.
type observer struct {
	replica federation.Replica
	conn    net.Conn // nil after a failure
	answers *bufio.Reader
}

// ask calls hear for each answer that is a success, as it comes.
func (o *observer) ask(ctx context.Context, questions []history.Answer, hear func(history.Answer)) (err error) {
	if err := o.connect(ctx); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			o.hangUp()
		}
	}()
	var requests []byte
	for _, q := range questions {
		requests = fmt.Appendf(requests, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", q.Name, o.replica.Address)
	}
	if _, err := o.conn.Write(requests); err != nil { // it never waits, since the last round was answered
		return err
	}
	for _, a := range questions {
		_ = o.conn.SetReadDeadline(time.Now().Add(answerLimit)) // the read meets the same error
		if a.Body, err = o.read(); err != nil {
			return err
		}
		if a.Body != nil {
			hear(a)
		}
	}
	return nil
}

// read returns nil for any answer but a success.
func (o *observer) read() ([]byte, error) {
	response, err := http.ReadResponse(o.answers, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		body = nil
	}
	return body, err
}

func (o *observer) connect(ctx context.Context) error {
	if o.conn != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	conn, err := transport.DialAsOfficial(ctx, o.replica)
	if err == nil {
		o.conn, o.answers = conn, bufio.NewReader(conn)
	}
	return err
}

func (o *observer) hangUp() {
	if o.conn != nil {
		_ = o.conn.Close() // nobody is left to tell
		o.conn = nil
	}
}
