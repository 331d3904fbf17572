// Package certificate keeps the certificate that a server shows to browsers, and takes each sound renewal of it.
package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"referendum/internal/transport"
)

// poll is how often the files are read again.
const poll = 10 * time.Second

// Files is a certificate that follows its files, so that renewing it needs no restart.
type Files struct {
	certFile, keyFile string
	hosts             []string // a renewal must be for one of them
	current           atomic.Pointer[tls.Certificate]
}

// Open reads a certificate and its key, both in PEM. A server that does not know the
// host by which browsers call it gives none, and the certificate's own names stand in.
func Open(certFile, keyFile string, hosts ...string) (*Files, error) {
	c := &Files{certFile: certFile, keyFile: keyFile, hosts: hosts}
	if _, err := c.load(); err != nil {
		return nil, err
	}
	if len(hosts) == 0 {
		leaf := c.Current().Leaf
		c.hosts = slices.Clone(leaf.DNSNames)
		for _, address := range leaf.IPAddresses {
			c.hosts = append(c.hosts, address.String())
		}
	}
	return c, nil
}

// Current returns the certificate to show. Any goroutine may call it.
func (c *Files) Current() *tls.Certificate { return c.current.Load() }

// load reads the files. After an error the certificate stays as it was.
func (c *Files) load() (changed bool, err error) {
	loaded, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return false, fmt.Errorf("loading the certificate for browsers: %w", err)
	}
	before := c.current.Load()
	for _, flaw := range c.flaws(&loaded) {
		if before != nil && !slices.Contains(c.flaws(before), flaw) {
			return false, fmt.Errorf("the new certificate for browsers %s; to use it all the same, restart the server", flaw)
		}
	}
	c.current.Store(&loaded)
	return before == nil || !before.Leaf.Equal(loaded.Leaf), nil
}

// flaws lists what would make a browser refuse a certificate. A renewal must not bring a new one.
func (c *Files) flaws(cert *tls.Certificate) (flaws []string) {
	leaf, now := cert.Leaf, time.Now()
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		flaws = append(flaws, "is not valid at this time")
	}
	if !slices.ContainsFunc(c.hosts, func(host string) bool { return leaf.VerifyHostname(host) == nil }) {
		flaws = append(flaws, "is not for "+strings.Join(c.hosts, " or "))
	}
	if !transport.BrowsersTake(leaf.PublicKey) {
		flaws = append(flaws, "has a kind of key that browsers refuse")
	}
	if len(cert.Certificate) == 1 && !bytes.Equal(leaf.RawIssuer, leaf.RawSubject) {
		flaws = append(flaws, "comes without its issuer's")
	}
	return flaws
}

// Follow loads the files again from time to time and at each signal, until ctx ends.
func (c *Files) Follow(ctx context.Context, signals <-chan os.Signal, log *slog.Logger) {
	ticks := time.Tick(poll)
	for failing := false; ; {
		asked := false
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-signals:
			asked = true
		}
		changed, err := c.load()
		if err == nil && (asked || changed || failing) {
			log.Info("loaded the certificate for browsers", "expires", c.current.Load().Leaf.NotAfter)
		} else if err != nil && (asked || !failing) {
			log.Error("keeping the earlier certificate", "cause", err)
		}
		failing = err != nil
	}
}
