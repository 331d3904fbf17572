package crowd

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/voter"
)

// This file is what the voting page does at its office, besides the vote itself.

// signIn starts a life, and does all that the page does between the code and Cast,
// which comes at a time on the rehearsal's clock.
func (d *device) signIn(ctx context.Context, cast float64) *life {
	l := newLife(ctx, d)
	if !d.Browser {
		return l
	}
	var results []voter.Result
	if d.wallet != nil {
		if session, err := voter.NewSession(d.config, d.wallet); err == nil {
			results = session.Results()
		}
	}
	l.describe(results)
	l.prepare(time.Duration((cast - d.clock.Now()) * float64(time.Second)))
	return l
}

// describe asks the office about whatever the results leave open. The voter goes on
// whatever it says, so that only a signed refusal ends a visit.
func (l *life) describe(results []voter.Result) {
	if !l.Browser || l.outer.Err() != nil {
		return
	}
	dials, began := l.enquiries.Load(), l.clock.Now()
	_, err := l.foyer.Enquire(l.outer, results)
	if l.enquiries.Load() == dials {
		return // it had nothing to ask
	}
	d := l.device
	enquiry := history.Enquiry{At: d.clock.Now(), Took: d.clock.Now() - began}
	if err != nil {
		enquiry.Error = err.Error()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.record.Enquiries = append(d.record.Enquiries, enquiry)
}

// fetchHeader is what Chromium sends with the page's requests.
var fetchHeader = http.Header{
	"Pragma": {"no-cache"}, "Cache-Control": {"no-cache"}, "Connection": {"keep-alive"}, "User-Agent": {userAgent}, "Origin": {origin},
	"Sec-Ch-Ua": {`"Chromium";v="140", "Not=A?Brand";v="24"`}, "Sec-Ch-Ua-Mobile": {"?1"}, "Sec-Ch-Ua-Platform": {`"Android"`},
	"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Mode": {"cors"}, "Sec-Fetch-Dest": {"empty"},
	"Accept": {"*/*"}, "Accept-Encoding": {encodings}, "Accept-Language": {languages},
}

// A browserWeb is a browser's fetch. It keeps its connection to a replica until
// the server hangs up or the visit ends, and no WebSocket shares it.
type browserWeb struct {
	manifest  *federation.Manifest
	transport http.Transport
}

// newBrowserWeb returns a browserWeb whose connections end with visit.
func newBrowserWeb(visit context.Context, p *path) *browserWeb {
	w := &browserWeb{manifest: p.manifest}
	w.transport.DialTLSContext = func(_ context.Context, network, address string) (net.Conn, error) {
		line, err := p.dialTCP(visit, network, address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(visit, func() { _ = line.Close() })
		return browserTLS(line), nil
	}
	return w
}

// Fetch implements [voter.Web].
func (w *browserWeb) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+w.manifest.Replica(from).Address+path, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header = fetchHeader
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, voter.MaxAnswer))
	return response.StatusCode, body, err
}
