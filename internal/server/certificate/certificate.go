package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"referendum/internal/server/transport"
)

// certificatePoll is how often the certificate's files are read again.
const certificatePoll = 10 * time.Second

// A certificate is the one that browsers trust. It follows its files, so that
// renewing it needs no restart.
type certificate struct {
	certFile, keyFile string
	host              string // the replica's, in the manifest
	current           atomic.Pointer[tls.Certificate]
}

// load reads the files. After an error the certificate stays as it was.
func (c *certificate) load() (changed bool, err error) {
	loaded, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return false, fmt.Errorf("loading the certificate for browsers: %w", err)
	}
	before := c.current.Load()
	for _, flaw := range c.flaws(&loaded) {
		if before != nil && !slices.Contains(c.flaws(before), flaw) {
			return false, fmt.Errorf("the new certificate for browsers %s; to use it all the same, restart the replica", flaw)
		}
	}
	c.current.Store(&loaded)
	return before == nil || !before.Leaf.Equal(loaded.Leaf), nil
}

// flaws lists what would make a browser refuse a certificate. A renewal must not bring a new one.
func (c *certificate) flaws(cert *tls.Certificate) (flaws []string) {
	leaf, now := cert.Leaf, time.Now()
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		flaws = append(flaws, "is not valid at this time")
	}
	if leaf.VerifyHostname(c.host) != nil {
		flaws = append(flaws, "is not for "+c.host)
	}
	if !transport.BrowsersTake(leaf.PublicKey) {
		flaws = append(flaws, "has a kind of key that browsers refuse")
	}
	if len(cert.Certificate) == 1 && !bytes.Equal(leaf.RawIssuer, leaf.RawSubject) {
		flaws = append(flaws, "comes without its issuer's")
	}
	return flaws
}

// follow loads the files again at each tick and each signal, until ctx ends.
func (c *certificate) follow(ctx context.Context, ticks <-chan time.Time, signals <-chan os.Signal, log *slog.Logger) {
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
