package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// webProxy passes every tunnel of the user "clerk" to one address, and notes what it was asked for.
func webProxy(t *testing.T, to string, asked chan<- string) *url.URL {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Proxy-Authorization") != "Basic Y2xlcms6c2VjcmV0" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		asked <- r.Method + " " + r.Host
		far := must.Get(net.Dial("tcp", to))
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		must.Do(err)
		defer near.Close()
		must.Get(io.WriteString(near, "HTTP/1.1 200 Connection established\r\n\r\n"))
		go func() { _, _ = io.Copy(far, near) }()
		_, _ = io.Copy(near, far)
	}))
	t.Cleanup(server.Close)
	return must.Get(url.Parse(server.URL))
}

func throughProxy(via *url.URL) DialFunc {
	return DialFunc(new(net.Dialer).DialContext).through(func(string) (*url.URL, error) { return via, nil })
}

func TestAReplicaIsReachedThroughAWebProxy(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	n.serve(first, n.identity(first, nil), answerOnce)
	replica, asked := n.Manifest.Replica(first), make(chan string, 1)
	via := webProxy(t, replica.Address, asked)

	via.User = url.UserPassword("clerk", "secret")
	conn := must.Get(throughProxy(via).open(t.Context(), "north.invalid:7100", ClientTLS(replica.Key)))
	defer conn.Close()
	if got := <-asked; got != "CONNECT north.invalid:7100" {
		t.Errorf("the proxy was asked for %q", got)
	}

	via.User = url.UserPassword("clerk", "mistyped")
	_, err := throughProxy(via).open(t.Context(), "north.invalid:7100", ClientTLS(replica.Key))
	if err == nil || !strings.Contains(err.Error(), "HTTPS_PROXY") || !strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "mistyped") {
		t.Errorf("with a wrong password: %v", err)
	}
}

func TestASilentProxyHoldsNoDialThatIsGivenUp(t *testing.T) {
	port := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	for _, scheme := range []string{"http", "https", "socks5"} {
		ctx, giveUp := context.WithCancel(t.Context())
		go func() {
			conn := must.Get(port.Accept())
			defer conn.Close()
			must.Get(conn.Read(make([]byte, 1)))
			giveUp()
			_, _ = io.Copy(io.Discard, conn)
		}()
		if _, err := throughProxy(&url.URL{Scheme: scheme, Host: port.Addr().String()})(ctx, "tcp", "north.invalid:7100"); err == nil || ctx.Err() == nil {
			t.Errorf("%s: got %v", scheme, err)
		}
	}
}

// A proxy that shares a port among several servers routes by the name in the ClientHello.
func TestEveryConnectionNamesItsHost(t *testing.T) {
	f := federationtest.New(federationtest.Flat(40))
	replica, names := f.Manifest.Replica(first), make(chan string, 1)
	host, _, _ := net.SplitHostPort(replica.Address)
	dial := DialFunc(func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_ = tls.Server(far, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				names <- hello.ServerName
				return nil, errors.ErrUnsupported
			}}).Handshake()
		}()
		return near, nil
	})
	peer := federation.ReplicaID{Office: first.Office, Replica: first.Replica + 1}
	identity := must.Get(NewIdentity(f.Manifest, peer, f.Secrets[peer.Office][peer.Replica].Key, nil))
	get := func(through *http.Transport) {
		if response, err := through.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+replica.Address, nil))); err == nil {
			must.Do(response.Body.Close())
		}
	}
	for who, connect := range map[string]func(){
		"a voter":             func() { _, _ = Dial(t.Context(), dial, replica, nil) },
		"a reader":            func() { get(HTTP(f.Manifest, dial)) },
		"an official":         func() { get(OfficialHTTP(f.Manifest, dial)) },
		"a link":              func() { _, _ = dial.open(t.Context(), replica.Address, identity.peerTLS(first, false)) },
		"a link for the bulk": func() { _, _ = dial.open(t.Context(), replica.Address, identity.peerTLS(first, true)) },
	} {
		connect()
		if name := <-names; name != host {
			t.Errorf("%s names %q, want %q", who, name, host)
		}
	}
}

// An office whose proxy is down has lost its own links, and must make up that time.
func TestAProxyThatIsDownIsNoPeerThatHangsUp(t *testing.T) {
	refuse := DialFunc(func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
	via := &url.URL{Scheme: "http", Host: "proxy.invalid"}
	_, err := refuse.through(func(string) (*url.URL, error) { return via, nil })(t.Context(), "tcp", "north.invalid:7100")
	if err == nil || HungUp(err) {
		t.Errorf("the peer is taken to have hung up: %v", err)
	}
}

func TestAProxysLoginIsUsedAsTypedAndNeverShown(t *testing.T) {
	closed := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	must.Do(closed.Close())
	for typed, want := range map[string]*url.Userinfo{
		`http://TOWN\desk:Winter`:   url.UserPassword(`TOWN\desk`, "Winter"),
		`desk:Winter#^é/?`:          url.UserPassword("desk", "Winter#^é/?"),
		`socks5://desk:Winter@100%`: url.UserPassword("desk", "Winter@100%"),
		`https://a%5Cb:Winter%40`:   url.UserPassword(`a\b`, "Winter@"),
		`http://Winter`:             url.UserPassword("Winter", ""),
	} {
		t.Setenv("NO_PROXY", "elsewhere.invalid")
		t.Setenv("HTTPS_PROXY", typed+"@"+closed.Addr().String())
		if via := must.Get(ProxyFor("north.invalid:7100")); via == nil || via.Host != closed.Addr().String() || *via.User != *want {
			t.Fatalf("%s is read as %v", typed, via)
		}
		_, err := DialFunc(new(net.Dialer).DialContext).through(ProxyFor)(t.Context(), "tcp", "north.invalid:7100")
		if err == nil || strings.Contains(err.Error(), "Winter") {
			t.Errorf("with %s the error is: %v", typed, err)
		}
	}
}

func TestASilentProxyHoldsNoDialForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		silent := DialFunc(func(context.Context, string, string) (net.Conn, error) { return near, nil })
		via := func(string) (*url.URL, error) { return &url.URL{Scheme: "http", Host: "proxy.invalid"}, nil }
		if _, err := silent.through(via)(t.Context(), "tcp", "north.invalid:7100"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
