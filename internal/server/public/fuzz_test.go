package public_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"referendum/api"
	"referendum/federation"
)

// Whatever a server answers, a range that passes has every ballot of its batch.
func FuzzBatch(f *testing.F) {
	n := start(f, 300)
	log, ballots := fill(n.Federation, town, 210)
	n.SealLog(log)
	run, recorder := ballots[209].Run, httptest.NewRecorder()
	handlerOf(n, town).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, federalPath+"batches/"+run.String(), nil))
	f.Add(recorder.Body.Bytes())
	f.Fuzz(func(t *testing.T, body []byte) {
		r := api.Reader{Manifest: n.Manifest, Office: town, Get: func(string, int) ([]byte, error) { return body, nil }}
		if batch, err := r.Batch(federal, run); err == nil {
			checkRange(t, log, batch.Range, ballots[200:])
		}
	})
}

// Whatever a server answers, a Reader returns an error or the signed data.
func FuzzReader(f *testing.F) {
	n := start(f, 40)
	log, _ := fill(n.Federation, town, 40)
	child := n.SealLog(log)
	seal := n.SealParent(top, federal)
	n.Offices[top].Referenda[federal].Conflicts = []federation.Statement{child.Statement}
	for office, paths := range map[int][]string{top: {federalPath + "seal", federalPath + "slots", federalPath + "conflicts"}, town: {"/v1/verdicts"}} {
		for _, path := range paths {
			recorder := httptest.NewRecorder()
			handlerOf(n, office).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
			f.Add(recorder.Body.Bytes())
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		r := api.Reader{Manifest: n.Manifest, Office: top, Get: func(string, int) ([]byte, error) { return body, nil }}
		if got, err := r.Seal(federal); err == nil && got.Hash != seal.Hash {
			t.Error("accepted a false seal")
		}
		if got, err := r.SealedFillings(seal.Seal); err == nil && got[0].Seal.Hash != child.Hash {
			t.Error("accepted false slots")
		}
		if got, err := r.Conflicts(federal); err == nil && (len(got) != 1 || got[0].Hash != child.Hash) {
			t.Error("accepted false conflicts")
		}
		r.Office = town
		if got, err := r.Verdicts(); err == nil && len(got) != 0 {
			t.Error("accepted false verdicts")
		}
	})
}

func FuzzRequests(f *testing.F) {
	n := start(f, 300)
	log, ballots := fill(n.Federation, town, 300)
	n.SealLog(log)
	handler := handlerOf(n, town)
	f.Add("referenda/federal/tile/entries/001.p/47", []byte(nil))
	f.Add("transcripts/"+ballots[0].Run.String(), []byte(nil))
	f.Add("referenda/federal/batches/"+ballots[0].Run.String(), []byte(nil))
	f.Fuzz(func(t *testing.T, name string, body []byte) {
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			request, recorder := httptest.NewRequest(method, "/", bytes.NewReader(body)), httptest.NewRecorder()
			request.URL.Path = api.Prefix + name
			if handler.ServeHTTP(recorder, request); recorder.Code >= 500 {
				t.Errorf("%s %q: status %d", method, name, recorder.Code)
			}
		}
	})
}
