package public_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"referendum/internal/server/public"
	"referendum/internal/server/public/publictest"
	"referendum/record"
)

func TestStatusCodes(t *testing.T) {
	n := start(t, 300)
	log, ballots := fill(n.Federation, town, 300)
	n.SealLog(log)
	run := ballots[0].Run.String()

	for _, c := range []struct {
		office             int
		method, path, body string
		want               int
	}{
		{town, "GET", "/v1/status", "", 200},
		{town, "GET", "/v1/manifest", "", 200},
		{town, "GET", "/v1/roll", "", 200},
		{town, "GET", "/v1/verdicts", "", 200},
		{town, "GET", federalPath + "seal?wait=999", "", 200},
		{town, "GET", federalPath + "checkpoint", "", 200},
		{town, "GET", federalPath + "tile/0/000", "", 200},
		{town, "GET", federalPath + "tile/entries/001.p/47", "", 200},
		{town, "GET", federalPath + "batches/" + run, "", 200},
		{town, "GET", federalPath + "chain", "", 200},
		{top, "GET", federalPath + "chain", "", 200},
		{town, "OPTIONS", federalPath + "seal", "", 204},

		{town, "GET", federalPath + "seal?wait=-1", "", 400},
		{town, "GET", federalPath + "batches/zz", "", 400},
		{town, "GET", "/v1/transcripts/" + run[1:], "", 400},
		{top, "POST", "/v1/declarations", strings.Repeat("x", record.MaxDocumentSize+1), 400},

		{town, "GET", "/v1/referenda/other/seal", "", 404},
		{town, "GET", "/v1/transcripts/" + run, "", 404},
		{town, "GET", "/v1/blame/" + run, "", 404},
		{town, "GET", federalPath + "tile/0/001", "", 404},
		{town, "GET", federalPath + "tile/data/000", "", 404},
		{town, "GET", federalPath + "tile/99/000", "", 404},
		{town, "GET", federalPath + "slots", "", 404},
		{town, "GET", "/v1/secrets", "", 404},
		{top, "GET", "/v1/roll", "", 404},
		{top, "GET", federalPath + "tile/0/000", "", 404},
		{town, "GET", federalPath + "proofs/" + run + "/" + run, "", 404}, // no query names a token
		{town, "GET", "/v1/referenda/other/seal?manifest=" + run, "", 412},
		{town, "DELETE", federalPath + "seal", "", 405},

		// Nothing of a log is served before its seal.
		{village, "GET", federalPath + "seal", "", 409},
		{village, "GET", federalPath + "checkpoint", "", 409},
		{village, "GET", federalPath + "tile/entries/000.p/1", "", 409},
		{village, "GET", federalPath + "batches/" + run, "", 409},
	} {
		got := ask(t, n, c.office, c.method, c.path, c.body)
		if got.status != c.want {
			t.Errorf("%s %s: %d %.80q, want %d", c.method, c.path, got.status, got.body, c.want)
		}
		if got.header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(got.header.Get("Access-Control-Expose-Headers"), "Referendum-Amendments") || got.header.Get("Set-Cookie") != "" {
			t.Errorf("%s %s: header %v", c.method, c.path, got.header)
		}
	}
}

func TestUnsignedLogIsNotServed(t *testing.T) {
	n := start(t, 40)
	n.Offices[town].Change(func() { n.Offices[town].Referenda[federal].Log, _ = fill(n.Federation, town, 40) })
	if got := ask(t, n, town, "GET", federalPath+"tile/entries/000.p/41", ""); got.status != http.StatusConflict {
		t.Errorf("got status %d before a majority had signed", got.status)
	}
}

func handlerOf(n *publictest.Network, office int) (handler *public.Handler) {
	n.Wrap(replica(office, 0), func(h http.Handler) http.Handler {
		handler = h.(*public.Handler)
		return h
	})
	return handler
}

func TestTotalsPassAFloodOfBulkRequests(t *testing.T) {
	n := start(t, 40)
	log, ballots := fill(n.Federation, town, 40)
	n.SealLog(log)
	handler, batch := handlerOf(n, town), federalPath+"batches/"+ballots[0].Run.String()

	for name, flood := range map[string]func() func(){"gate": handler.FillGate, "queue": handler.FillQueue} {
		release := flood()
		for _, path := range []string{"/v1/status", federalPath + "seal", federalPath + "checkpoint"} {
			if got := ask(t, n, town, "GET", path, ""); got.status != http.StatusOK {
				t.Errorf("%s full: %s got status %d", name, path, got.status)
			}
		}
		got := ask(t, n, town, "GET", batch, "")
		if got.status != http.StatusTooManyRequests || got.header.Get("Retry-After") == "" {
			t.Errorf("%s full: a batch got %d %v, want a refusal with a time to retry", name, got.status, got.header)
		}
		release()
		if got := ask(t, n, town, "GET", batch, ""); got.status != http.StatusOK {
			t.Errorf("%s free again: a batch got status %d", name, got.status)
		}
	}
}

func TestBatchesDoNotTakeTheReplicasLock(t *testing.T) {
	n := start(t, 40)
	log, ballots := fill(n.Federation, town, 40)
	n.SealLog(log)
	n.Stop(replica(town, 1))
	n.Stop(replica(town, 2))
	client := n.Client()
	_, first := client.Batch(t.Context(), town, federal, ballots[0].Run)

	n.Offices[town].Lock()
	defer n.Offices[town].Unlock()
	_, second := client.Batch(t.Context(), town, federal, ballots[0].Run)
	if err := errors.Join(first, second); err != nil {
		t.Error(err)
	}
}

func TestCloseEndsLongPolls(t *testing.T) {
	n := start(t, 40)
	handlerOf(n, town).Close()
	if got := ask(t, n, town, "GET", federalPath+"seal?wait=30", ""); got.status != http.StatusConflict {
		t.Errorf("got status %d", got.status)
	}
}
