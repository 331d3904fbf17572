package public

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

func (h *Handler) readQuery(w http.ResponseWriter, r *http.Request, res *resource) (q query, err error) {
	q.Request = r
	if id := r.PathValue("referendum"); id != "" {
		var known bool
		if q.referendum, known = h.manifest.ReferendumIndex(id); !known || !h.office.Holds(q.referendum) {
			return q, fmt.Errorf("%w: %s holds no such referendum", api.ErrNotFound, h.office.ID)
		}
	}
	if res.chained {
		q.chain, err = h.chain(q.referendum)
	}
	limit := res.maxRequest
	if err != nil || limit == 0 {
		return q, err
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferTime)) // every real connection has deadlines
	if q.body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, int64(limit))); err != nil {
		return q, refused("the body must come whole, and have at most %d bytes", limit)
	}
	return q, nil
}

func (h *Handler) status(query) ([]byte, error) {
	s, _ := locked(h, func(s Source) (api.Status, error) { return s.Status(), nil })
	s.Version, s.Manifest = api.StatusVersion, h.vote
	s.Office, s.Replica = h.office.ID, h.config.Signer.ID().Replica
	return json.Marshal(s)
}

// serveRoll streams the file, because a roll can be far larger than maxUnsent.
func (h *Handler) serveRoll(w http.ResponseWriter, r *http.Request) {
	if !h.bulk.take() {
		refuse(w, api.ErrBusy)
		return
	}
	defer h.bulk.leave()
	allowTransfer(w, int(h.office.RollSize())*len(sig.PublicKey{}))
	w.Header()["Content-Type"], w.Header()["Cache-Control"] = binary, changing
	http.ServeFile(w, r, h.config.RollFile)
}

// seal answers as soon as there is a seal, or when the wait asked for is over.
func (h *Handler) seal(q query) ([]byte, error) {
	wait, err := waitOf(q)
	if err != nil {
		return nil, err
	}
	if wait > 0 && h.polls.take() { // past the limit, a poll is answered at once
		defer h.polls.leave()
	} else {
		wait = 0
	}
	over := time.After(wait)
	for {
		news := *h.news.Load() // taken before the look, so that none is missed
		seal, err := locked(h, func(s Source) (federation.Statement, error) { return s.Seal(q.referendum) })
		if err == nil {
			return seal.Append(nil), nil
		}
		select {
		case <-news:
			continue
		case <-over:
		case <-h.open.Done():
		case <-q.Context().Done():
		}
		return nil, err
	}
}

func waitOf(q query) (time.Duration, error) {
	text := q.URL.Query().Get("wait")
	if text == "" {
		return 0, nil
	}
	seconds, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, refused("wait must be a whole number of seconds")
	}
	return min(time.Duration(seconds)*time.Second, api.MaxSealWait), nil
}

func (h *Handler) checkpoint(q query) ([]byte, error) {
	return locked(h, func(s Source) ([]byte, error) { return s.Checkpoint(q.referendum) })
}

// A holding is what the handler keeps of one referendum, so that it can serve
// voters and auditors without the replica's lock.
type holding struct {
	seal  atomic.Pointer[record.SignedSeal]
	log   atomic.Pointer[record.SealedLog]
	above *above // nil at the referendum's district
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
		signed, err := locked(h, func(s Source) (federation.Statement, error) { return s.Seal(referendum) })
		if err != nil {
			return nil, err
		}
		return record.TrustSeal(h.manifest, signed)
	})
}

// log gives out nothing before a majority has signed the seal.
func (h *Handler) log(referendum int) (*record.SealedLog, error) {
	return keep(&h.referenda[referendum].log, func() (*record.SealedLog, error) {
		return locked(h, func(s Source) (*record.SealedLog, error) {
			if _, err := s.Seal(referendum); err != nil {
				return nil, err
			}
			return s.Log(referendum)
		})
	})
}

func (h *Handler) tile(q query) ([]byte, error) {
	log, err := h.log(q.referendum)
	if err != nil {
		return nil, err
	}
	if t, ok := api.ParseTileName("tile/" + q.PathValue("tile")); ok {
		if tile, found := log.Tile(t); found {
			return tile, nil
		}
	}
	return nil, fmt.Errorf("%w: the log has no such tile", api.ErrNotFound)
}

// ofRun answers with something that the Source finds on the disk by its run.
func (h *Handler) ofRun(find func(Source, shuffle.RunID) (Read, error)) func(query) ([]byte, error) {
	return func(q query) ([]byte, error) {
		run, err := parseHash(q.PathValue("run"))
		if err != nil {
			return nil, err
		}
		read, err := locked(h, func(s Source) (Read, error) { return find(s, run) })
		if err != nil {
			return nil, err
		}
		return read()
	}
}

func (h *Handler) verdicts(query) ([]byte, error) {
	verdicts, err := locked(h, Source.Verdicts)
	if err != nil {
		return nil, err
	}
	return api.SignVerdicts(h.config.Signer, verdicts), nil
}

func (h *Handler) slots(q query) ([]byte, error) {
	fillings, err := locked(h, func(s Source) ([]record.Filling, error) { return s.Fillings(q.referendum) })
	if err != nil {
		return nil, err
	}
	return api.EncodeFillings(fillings), nil
}

func (h *Handler) conflicts(q query) ([]byte, error) {
	seals, err := locked(h, func(s Source) ([]federation.Statement, error) { return s.Conflicts(q.referendum) })
	if err != nil {
		return nil, err
	}
	return api.SignConflicts(h.config.Signer, q.referendum, seals), nil
}

func (h *Handler) declare(q query) ([]byte, error) {
	_, err := locked(h, func(s Source) (struct{}, error) { return struct{}{}, s.Declare(q.body) })
	if err != nil && !errors.Is(err, api.ErrNotReady) && !errors.Is(err, api.ErrBusy) {
		return nil, refused("%v", err)
	}
	return nil, err
}

// parseHash reads the 32 bytes of a run id or a credential from a path.
func parseHash(text string) ([32]byte, error) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != 32 {
		return [32]byte{}, fmt.Errorf("%w: want 64 hexadecimal digits", api.ErrRefused)
	}
	return [32]byte(b), nil
}
