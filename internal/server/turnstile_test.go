package server

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

func TestABusyTurnstileLetsOneThroughAtATimeAndKeepsNobodyLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers = 3000
		gate, began := newTurnstile(func() bool { return true }), time.Now()
		var passed atomic.Int32
		var all sync.WaitGroup
		for range readers {
			all.Go(func() {
				gate.pass()
				passed.Add(1)
			})
		}
		time.Sleep(100*usherPause + usherPause/2)
		if passed.Load() != 100 {
			t.Errorf("%d passed in 100 pauses", passed.Load())
		}
		if all.Wait(); time.Since(began) > longestAtTurnstile+usherPause {
			t.Errorf("the last waited %v", time.Since(began))
		}
	})
}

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
	if took := time.Since(began); took < requests*usherPause {
		t.Errorf("%d requests were answered in %v", requests, took)
	}
	get(official)
}

func TestThoseWhoWaitForAParentsSealDoNotFillItsWindow(t *testing.T) {
	l := must.Get(newLimits(fewConnections, 1, transport.OpenFileLimit(), false))
	if l.requests.open.Add(l.requests.limit); l.load() != 0 {
		t.Errorf("they count as %d voters", l.load())
	}
}
