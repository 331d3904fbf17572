package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

// certificatePoll is how often the certificate's files are read again.
const certificatePoll = 10 * time.Second

// A certificate is the one that browsers trust. It follows its files, so that
// renewing it needs no restart.
type certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
}

// load reads the files. After an error the certificate stays as it was.
func (c *certificate) load() (changed bool, err error) {
	loaded, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return false, fmt.Errorf("loading the certificate for browsers: %w", err)
	}
	before := c.current.Swap(&loaded)
	return before == nil || !before.Leaf.Equal(loaded.Leaf), nil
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
