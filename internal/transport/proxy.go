package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

// proxyParts splits a proxy's address into its scheme, its login and the rest.
var proxyParts = regexp.MustCompile(`(?s)^(\w+://)?(?:(.*)@)?(.*)$`)

// ProxyFor returns the proxy that HTTPS_PROXY and NO_PROXY choose for an address, or nil if it is to be dialled directly.
func ProxyFor(address string) (*url.URL, error) {
	return proxyFor(&url.URL{Scheme: "https", Host: address})
}

// Web fetches from ordinary web servers, such as the voting page's. Package http's own transport would read the proxy's address by itself.
var Web http.RoundTripper = &http.Transport{
	Proxy:       func(r *http.Request) (*url.URL, error) { return proxyFor(r.URL) },
	DialContext: (&net.Dialer{Timeout: GreetingTimeout}).DialContext, ForceAttemptHTTP2: true,
	TLSHandshakeTimeout: GreetingTimeout, IdleConnTimeout: 90 * time.Second,
}

// proxyFor keeps the login from the parser of addresses, which would take a backslash or # for its end, and leave the password in the path.
func proxyFor(target *url.URL) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	setting := &config.HTTPSProxy
	if target.Scheme == "http" {
		setting = &config.HTTPProxy
	}
	parts := proxyParts.FindStringSubmatch(*setting)
	*setting = parts[1] + parts[3]
	via, err := config.ProxyFunc()(target)
	if login := parts[2]; via != nil && login != "" {
		name, password, _ := strings.Cut(login, ":")
		via.User = url.UserPassword(unescaped(name), unescaped(password))
	}
	return via, err
}

// unescaped reads escapes such as %40. A text with a percent sign that begins none stays as it was typed.
func unescaped(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

// usual returns the dialer of every command: it finds names by itself, and goes through the proxy that the environment names.
func usual(dialer *net.Dialer) DialFunc { return ByName(dialer.DialContext).through(ProxyFor) }

// through has dial reach each address by way of any proxy that is chosen for it. The proxy only passes the bytes
// of TLS, so it learns the address and nothing else.
func (dial DialFunc) through(choose func(address string) (*url.URL, error)) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		via, err := choose(address)
		if err != nil {
			return nil, err
		}
		if via == nil {
			return dial(ctx, network, address)
		}
		// Package http lets a dial run on after its request has been given up, and only the proxy would end it.
		ctx, cancel := context.WithTimeout(ctx, GreetingTimeout)
		defer cancel()
		conn, err := dial.tunnel(ctx, via, address)
		if err != nil {
			return nil, proxyError{fmt.Errorf("reaching %s through the proxy %s, which HTTPS_PROXY names: %w", address, via.Host, err)}
		}
		return conn, nil
	}
}

// A proxyError says that a proxy gave no tunnel. That shows nothing about the server behind it.
type proxyError struct{ error }

func (e proxyError) Unwrap() error { return e.error }

// Dial implements [proxy.Dialer], which has no context. Package proxy calls DialContext instead.
func (dial DialFunc) Dial(network, address string) (net.Conn, error) {
	return dial.DialContext(context.Background(), network, address)
}

func (dial DialFunc) tunnel(ctx context.Context, via *url.URL, address string) (net.Conn, error) {
	port, isWeb := map[string]string{"http": "80", "https": "443"}[via.Scheme]
	if !isWeb {
		socks, err := proxy.FromURL(via, dial)
		if err != nil {
			return nil, err
		}
		return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(via.Hostname(), cmp.Or(via.Port(), port)))
	if err != nil {
		return nil, err
	}
	if via.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: via.Hostname()})
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err = connect(conn, via.User, address); !stop() {
		return nil, context.Cause(ctx)
	}
	if err != nil {
		_ = conn.Close() // the first error says more
		return nil, err
	}
	return conn, nil
}

// connect asks a web proxy for a tunnel. The client speaks first in TLS, so nothing follows the proxy's answer that could be lost in a buffer.
func connect(conn net.Conn, user *url.Userinfo, address string) error {
	const longestAnswer = 64 << 10
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, longestAnswer)), request) //nolint:bodyclose // its body is the tunnel
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it refuses with %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return nil
}
