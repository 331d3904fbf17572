package public

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"referendum/api"
)

// above is what a replica knows of the seals of the offices above its own, in
// one referendum. It asks them only when it is asked itself, at most once in
// chainFreshFor, and never again once their seals are settled.
type above struct {
	mu     sync.Mutex
	known  *api.Chain      // the parent's; replaced, and never changed
	fresh  time.Time       // until when known is given out as it is
	asking context.Context // while the offices are being asked; done when waiting for them should end
}

// chain returns the replica's own seal and those above it.
func (h *Handler) chain(referendum int) (*api.Chain, error) {
	chain := api.NewChain(h.manifest, h.config.Signer.ID().Office, referendum)
	seal, err := h.signedSeal(referendum)
	if err != nil && !errors.Is(err, api.ErrNotSealed) {
		return nil, err
	}
	chain.Seals[0], chain.Current = seal, true
	if a := h.referenda[referendum].above; a != nil {
		chain.Merge(h.chainAbove(a))
	}
	return chain, nil
}

// chainAbove waits for the offices above no longer than chainWait. After that it
// gives what it knew before, as not current, and they go on being asked.
func (h *Handler) chainAbove(a *above) *api.Chain {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.known.Settled(h.manifest) || time.Now().Before(a.fresh) {
		return a.known
	}
	if a.asking == nil {
		h.askAbove(a)
	}
	if !h.polls.take() { // too many wait already
		return a.known
	}
	defer h.polls.leave()
	asking := a.asking
	a.mu.Unlock()
	<-asking.Done()
	a.mu.Lock()
	return a.known
}

// askAbove is called with a's lock.
func (h *Handler) askAbove(a *above) {
	stale := *a.known
	stale.Current = false
	next := stale
	next.Seals, next.Climbed = slices.Clone(stale.Seals), 0

	var done context.CancelFunc
	a.known = &stale
	a.asking, done = context.WithTimeout(h.open, chainWait)
	go func() {
		defer done()
		_ = next.Climb(h.open, h.upward, next.Offices) // a failure leaves it not current
		next.Current = next.Current && !h.seesFailure(&next)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.known, a.fresh, a.asking = &next, time.Now().Add(chainFreshFor), nil
	}()
}

// seesFailure reports whether an office that was just asked has recorded a failure on the way, which no seal
// shows yet. Nobody signs what a slot holds, so the chain cannot pass that on: it sends its readers up to look.
func (h *Handler) seesFailure(c *api.Chain) (seen bool) {
	child := h.config.Signer.ID().Office
	for i, parent := range c.Offices[:c.Climbed] {
		if slot, _ := h.manifest.Offices[parent].Slot(child); c.Seals[i] == nil && !c.Settled(h.manifest) {
			_ = api.Search(h.open, h.upward, parent, func(r api.Reader) (found bool, _ error) { // a busy office must not be sent every voter
				fillings, err := r.Fillings(c.Referendum)
				if err != nil {
					return false, err
				}
				seen = seen || fillings[slot].Declaration != nil
				return seen, nil
			})
		}
		child = parent
	}
	return seen
}

func serveChain(q query) ([]byte, error) { return q.chain.Append(nil), nil }

func (h *Handler) batch(q query) ([]byte, error) {
	run, err := parseHash(q.PathValue("run"))
	if err != nil {
		return nil, err
	}
	log, err := h.log(q.referendum)
	if err != nil {
		return nil, err
	}
	if q.chain.Seals[0] == nil { // it was signed while the request waited
		return nil, api.ErrNotSealed
	}
	return log.AppendRange(q.chain.Append(nil), run)
}
