package server

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

func TestReadersOnKeptConnectionsWaitWhileTheProcessorsAreBehindAndOfficialsDoNot(t *testing.T) {
	r := newCluster(t).start(0, 0)
	reader, official := transport.HTTP(r.cluster.Manifest, nil), transport.OfficialHTTP(r.cluster.Manifest, nil)
	get := func(client *http.Transport) {
		request := must.Get(http.NewRequestWithContext(context.Background(), http.MethodGet, "https://"+r.replica.Address+"/v1/referenda/federal/seal", nil))
		response, err := client.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		must.Get(io.Copy(io.Discard, response.Body))
	}
	t.Cleanup(reader.CloseIdleConnections)
	t.Cleanup(official.CloseIdleConnections)
	get(reader)
	r.host.(*turns).waiting.Add(1 << 20)
	const requests = 200
	began := time.Now()
	for range requests {
		get(reader)
	}
	if took := time.Since(began); took < requests*time.Millisecond {
		t.Errorf("%d requests were answered in %v", requests, took)
	}
	get(official)
}
