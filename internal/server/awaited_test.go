package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/internal/transport"
)

func TestUnfinishedPostsKeepNobodyOut(t *testing.T) {
	for _, name := range []string{api.OrdersName, api.AmendmentsName} {
		r := newCluster(t).start(0, someConnections)
		for range someConnections/16 + 8 {
			conn := must.Get(tls.Dial("tcp", r.replica.Address, transport.ClientTLS(r.replica.Key)))
			defer conn.Close()
			must.Get(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n", api.Prefix+name))
			if line := must.Get(bufio.NewReader(conn).ReadString('\n')); line != fmt.Sprintf("HTTP/1.1 %d Continue\r\n", http.StatusContinue) {
				t.Fatalf("behind unfinished ones, a request for %s got %q", name, line)
			}
		}
		r.expectQuickAnswers()
	}
}
