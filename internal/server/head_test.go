package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

func TestAHeadOfManyShortLinesIsRefusedAndSuchABodyIsNot(t *testing.T) {
	t.Parallel()
	r := newCluster(t).start(0, someConnections)
	conn := must.Get(tls.Dial("tcp", r.replica.Address, transport.ClientTLS(r.replica.Key)))
	defer conn.Close()
	answers, lines := bufio.NewReader(conn), strings.Repeat("a:\r\n", 5000)
	isServed := func(head, body string) bool {
		_, _ = fmt.Fprintf(conn, "GET /v1/status HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s", len(body), head, body)
		response, err := http.ReadResponse(answers, nil)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode == http.StatusOK
	}
	for range 5 {
		if !isServed(lines[:400], lines) {
			t.Fatal("a head of 100 lines was refused")
		}
	}
	if isServed(lines, "") {
		t.Error("a head of 5,000 lines was read")
	}
}
