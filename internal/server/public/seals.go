package public

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
)

// A holding is what the handler keeps of one referendum, so that it can serve
// voters and auditors without the replica's lock.
type holding struct {
	asking sync.Mutex // so that one request at a time waits for that lock
	word   atomic.Pointer[word]

	seal  atomic.Pointer[record.SignedSeal]
	log   atomic.Pointer[record.SealedLog]
	above *above // nil at the referendum's district
}

// A word is the Source's answer about a seal. It holds until news is closed.
type word struct {
	seal federation.Statement
	err  error
	news chan struct{}
}

// word asks the Source once after each piece of news, however many want to know.
func (h *Handler) word(referendum int) *word {
	held := h.referenda[referendum]
	if w := held.word.Load(); w != nil && w.news == *h.news.Load() {
		return w
	}
	held.asking.Lock()
	defer held.asking.Unlock()
	w := &word{news: *h.news.Load()} // taken before the look, so that none is missed
	if last := held.word.Load(); last != nil && last.news == w.news {
		return last
	}
	w.seal, w.err = locked(h, func(s Source) (federation.Statement, error) { return s.Seal(referendum) })
	held.word.Store(w)
	return w
}

// seal answers as soon as there is a seal, or when the wait asked for is over.
func (h *Handler) seal(q query) ([]byte, error) {
	wait, err := waitOf(q.Request)
	if err != nil {
		return nil, err
	}
	w := h.word(q.referendum)
	if w.err != nil && wait > 0 && h.polls.take() { // past the limit, a poll is answered at once
		defer h.polls.leave()
		over := time.After(wait)
		for waiting := true; waiting && w.err != nil; w = h.word(q.referendum) {
			select {
			case <-w.news:
				continue
			case <-over:
			case <-h.open.Done():
			case <-q.Context().Done():
			}
			waiting = false
		}
	}
	if w.err != nil {
		return nil, w.err
	}
	return w.seal.Append(nil), nil
}

func waitOf(r *http.Request) (time.Duration, error) {
	text := r.URL.Query().Get("wait")
	if text == "" {
		return 0, nil
	}
	seconds, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, refused("wait must be a whole number of seconds")
	}
	return min(time.Duration(seconds)*time.Second, api.MaxSealWait), nil
}

// keep calls get until it has once succeeded.
func keep[T any](kept *atomic.Pointer[T], get func() (*T, error)) (*T, error) {
	if value := kept.Load(); value != nil {
		return value, nil
	}
	value, err := get()
	if err == nil {
		kept.Store(value)
	}
	return value, err
}

func (h *Handler) signedSeal(referendum int) (*record.SignedSeal, error) {
	return keep(&h.referenda[referendum].seal, func() (*record.SignedSeal, error) {
		w := h.word(referendum)
		if w.err != nil {
			return nil, w.err
		}
		return record.TrustSeal(h.manifest, w.seal)
	})
}
