package page

import (
	"net/http"
	"net/http/httputil"
	"net/url"

	"referendum/federation"
	"referendum/internal/transport"
)

// newBridge passes requests and WebSockets on to the replica at {address}. The
// transport reaches only the manifest's replicas, and checks their pinned keys.
func newBridge(m *federation.Manifest) http.Handler {
	pinned := transport.HTTP(m, nil)
	pinned.DisableKeepAlives = true
	return &httputil.ReverseProxy{
		Transport: pinned,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL = &url.URL{Scheme: "https", Host: r.In.PathValue("address"), Path: "/" + r.In.PathValue("rest"), RawQuery: r.In.URL.RawQuery}
			r.Out.Host = ""
			r.Out.Header.Del("Cookie")
		},
		// The client turns to another replica, and tells the voter so.
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
}
