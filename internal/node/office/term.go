package office

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/sig"
)

// A term is the host of what lasts only while this replica leads. Once it is over,
// timers and work that are under way do nothing.
type term struct {
	host.Host
	over bool
}

// After implements host.Host.
func (t *term) After(d time.Duration, fn func()) (stop func()) { return t.Host.After(d, t.guard(fn)) }

// Work implements host.Host.
func (t *term) Work(work, done func()) { t.Host.Work(work, t.guard(done)) }

// Compute implements host.Host.
func (t *term) Compute(work, done func()) { t.Host.Compute(work, t.guard(done)) }

// Check implements host.Host.
func (t *term) Check(work, done func()) { t.Host.Check(work, t.guard(done)) }

func (t *term) guard(fn func()) func() {
	return func() {
		if !t.over {
			fn()
		}
	}
}

// termSigner implements line.Cosigner. Signatures that come after the term are dropped.
type termSigner struct {
	collector *cosign.Collector
	term      *term
}

func (s termSigner) Cosign(purpose sig.Purpose, body []byte, fresh bool, done func([]federation.ReplicaSignature)) {
	collect := s.collector.Ask
	if fresh {
		collect = s.collector.Collect
	}
	collect(purpose, body, func(signed federation.Statement) {
		if !s.term.over {
			done(signed.Signatures)
		}
	})
}
