package crowd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/url"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/protocol"
	"referendum/voter"
)

// What Chromium on a phone says in every request.
const (
	userAgent = "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36"
	origin    = "https://vote.example"
	encodings = "gzip, deflate, br, zstd"
	languages = "en-US,en;q=0.9"
)

// browserHeader is what Chromium sends with an upgrade, besides what the upgrade needs.
const browserHeader = ws.HandshakeHeaderString("Pragma: no-cache\r\nCache-Control: no-cache\r\nUser-Agent: " + userAgent +
	"\r\nOrigin: " + origin + "\r\nAccept-Encoding: " + encodings + "\r\nAccept-Language: " + languages +
	"\r\nSec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n")

var errNoChain = errors.New("the replica did not show its chain for browsers")

// browserConfig is TLS with X25519 and ML-KEM. It holds the chain's key against the
// rehearsal's own, and leaves out the chain's signatures, which cost a server nothing.
var browserConfig = &tls.Config{
	MinVersion: tls.VersionTLS13, ServerName: plan.BrowserName, NextProtos: []string{"http/1.1"},
	CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519}, DynamicRecordSizingDisabled: true,
	InsecureSkipVerify: true,
	VerifyConnection: func(state tls.ConnectionState) error {
		if !plan.BrowserKey().PublicKey.Equal(state.PeerCertificates[0].PublicKey) {
			return errNoChain
		}
		return nil
	},
}

func browserTLS(line net.Conn) *tls.Conn { return tls.Client(line, browserConfig) }

// A browserSocket is a WebSocket as the voting page has one. Its bytes go to a
// line, so no write waits.
type browserSocket struct {
	tls    *tls.Conn
	frames io.Reader
}

// openBrowserSocket shakes hands as a browser does: TLS, and then an upgrade that
// carries the first frame. Like a browser, it does not tell why that failed.
func openBrowserSocket(ctx context.Context, line net.Conn, to federation.Replica, first []byte) (voter.Conn, error) {
	s := &browserSocket{tls: browserTLS(line)}
	stop := context.AfterFunc(ctx, func() { _ = line.Close() })
	early, _, err := ws.Dialer{Header: browserHeader, Protocols: protocol.Offer(first)}.Upgrade(s.tls, &url.URL{Host: to.Address, Path: protocol.Path})
	if !stop() || err != nil {
		_ = line.Close() // it may be closed already
		return nil, cmp.Or(ctx.Err(), voter.ErrNoReason)
	}
	if s.frames = s.tls; early != nil {
		s.frames = early
	}
	return s, nil
}

func (s *browserSocket) send(frame ws.Frame) error {
	_, err := s.tls.Write(ws.MustCompileFrame(ws.MaskFrame(frame)))
	return err
}

func (s *browserSocket) Send(frame []byte) error { return s.send(ws.NewBinaryFrame(frame)) }

func (s *browserSocket) Receive() ([]byte, error) {
	// No server sends a ping, and the client answers a close by calling Close.
	return wsutil.ReadServerBinary(struct {
		io.Reader
		io.Writer
	}{s.frames, io.Discard})
}

func (s *browserSocket) Close() error {
	_ = s.send(ws.NewCloseFrame(nil)) // the server may have gone
	return s.tls.NetConn().Close()
}
