package public_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/internal/transport"
	"referendum/record"
	"referendum/record/recordtest"
)

// The offices and the referendum of start's federation.
const (
	town, village, top = 0, 1, 2
	federal            = 0

	federalPath = "/v1/referenda/federal/"
)

func start(t testing.TB, voters int) *publictest.Network {
	return publictest.Start(t, federationtest.New(federationtest.Flat(voters, 40)))
}

// fill returns a log of ballots in batches of 100, and the ballots.
func fill(f *federationtest.Federation, office, ballots int) (*record.SealedLog, []record.Ballot) {
	box, all := recordtest.FilledBox(f, office, federal, ballots+(ballots+99)/100)
	return box.Seal(), all
}

func replica(office, i int) federation.ReplicaID {
	return federation.ReplicaID{Office: office, Replica: i}
}

// An answer is a whole HTTP response.
type answer struct {
	status int
	header http.Header
	body   string
}

// ask sends one plain request to an office's first replica.
func ask(t *testing.T, n *publictest.Network, office int, method, path, body string) answer {
	t.Helper()
	url := "https://" + n.Manifest.Replica(replica(office, 0)).Address + path
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	web := transport.HTTP(n.Manifest, n.Dial)
	defer web.CloseIdleConnections()
	response, err := web.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return answer{response.StatusCode, response.Header, string(got)}
}

// altering changes the last byte of every answer.
func altering(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, r)
		body := recorder.Body.Bytes()
		body[len(body)-1] ^= 1
		w.WriteHeader(recorder.Code)
		_, _ = w.Write(body)
	})
}
