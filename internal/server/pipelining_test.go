package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/must"
	"referendum/internal/transport"
)

func requestsFor(paths ...string) (text string) {
	for _, path := range paths {
		text += "GET " + path + " HTTP/1.1\r\nHost: replica\r\n\r\n"
	}
	return text
}

func expectAnswers(t *testing.T, from *bufio.Reader, bodies ...string) {
	t.Helper()
	for i, want := range bodies {
		response, err := http.ReadResponse(from, nil)
		if err != nil {
			t.Fatalf("answer %d: %v", i, err)
		}
		if got := string(must.Get(io.ReadAll(response.Body))); got != want {
			t.Fatalf("answer %d is %.40q, want %.40q", i, got, want)
		}
		_ = response.Body.Close()
	}
}

// A connection with records gives those first, one to a read, as TLS does.
type withRecords struct {
	net.Conn
	records io.Reader
}

func (c withRecords) Read(p []byte) (int, error) { return c.records.Read(p) }

// pipeTo gives records to a web that answers each request with its path. The
// connection has no buffer, so the client's read gets no more than one write.
func pipeTo(t *testing.T, records ...string) (*web, net.Conn) {
	w := newWeb(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/never" {
			<-t.Context().Done()
		}
		_, _ = io.WriteString(out, r.URL.Path)
	}), &quota{limit: 1}, slog.Default())
	go func() { _ = w.server.Serve(w) }()
	t.Cleanup(w.stop)
	client, server := net.Pipe()
	t.Cleanup(func() { _ = client.Close() })
	w.quota.take()
	var readers []io.Reader
	for _, record := range records {
		readers = append(readers, strings.NewReader(record))
	}
	w.serve(withRecords{server, io.MultiReader(append(readers, server)...)})
	return w, client
}

func TestPipelinedAnswersShareAWrite(t *testing.T) {
	requests := requestsFor("/1", "/2", "/3", "/4") + "GET /unfinished"
	for name, records := range map[string][]string{"one record": {requests}, "a record each": strings.SplitAfter(requests, "\r\n\r\n")} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, client := pipeTo(t, records...)
				start, in := time.Now(), bufio.NewReader(client)
				expectAnswers(t, in, "/1", "/2")
				expectAnswers(t, bufio.NewReader(io.LimitReader(in, int64(in.Buffered()))), "/3", "/4")
				if waited := time.Since(start); waited != 0 {
					t.Errorf("the answers waited %v with no request left", waited)
				}
			})
		})
	}
}

func TestASlowRequestKeepsNoEarlierAnswerBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := pipeTo(t, requestsFor("/1", "/2", "/never"))
		_ = client.SetReadDeadline(time.Now().Add(2 * holdTime))
		expectAnswers(t, bufio.NewReader(client), "/1", "/2")
	})
}

func TestAClientThatTakesNoHeldAnswerIsClosed(t *testing.T) {
	for name, end := range map[string]func(*web){
		"at its deadline":        func(*web) { time.Sleep(requestTimeout + time.Second) },
		"when the replica stops": (*web).stop,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, client := pipeTo(t, requestsFor("/1", "/2"))
				expectAnswers(t, bufio.NewReader(client), "/1")
				synctest.Wait()
				end(w)
				synctest.Wait()
				if rest, _ := io.ReadAll(client); len(rest) > 0 || w.quota.open.Load() != 0 {
					t.Errorf("it was still served: %q, with %d open", rest, w.quota.open.Load())
				}
			})
		})
	}
}

func TestPipelinedAnswersOfAnySizeComeInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var paths []string
		for i := range 200 {
			paths = append(paths, fmt.Sprint("/", i, strings.Repeat("x", i*i*i%7000)))
		}
		_, client := pipeTo(t, requestsFor(paths...))
		expectAnswers(t, bufio.NewReader(client), paths...)
	})
}

func TestAReplicaAnswersAPipelineToItsEnd(t *testing.T) {
	r := newCluster(t).start(0, 0)
	conn := must.Get((&tls.Dialer{Config: transport.ClientTLS(r.replica.Key)}).DialContext(t.Context(), "tcp", r.replica.Address))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	for range 20 {
		must.Get(io.WriteString(conn, requestsFor("/healthz", "/v1/manifest")))
	}
	must.Get(io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: replica\r\nConnection: close\r\n\r\n"))
	in := bufio.NewReader(conn)
	for range 20 {
		expectAnswers(t, in, "ok\n", string(r.cluster.Manifest.Encode()))
	}
	expectAnswers(t, in, "ok\n")
	if rest, err := io.ReadAll(in); len(rest) > 0 || err != nil {
		t.Errorf("after the last answer: %q, %v", rest, err)
	}
}
