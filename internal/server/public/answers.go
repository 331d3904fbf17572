package public

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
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
	if q.body, err = io.ReadAll(&steadyReader{body: http.MaxBytesReader(w, r.Body, int64(limit)), w: w}); err != nil {
		return q, refused("the body must come whole, and have at most %d bytes", limit)
	}
	return q, nil
}

func (h *Handler) status(query) ([]byte, error) {
	s := h.config.Status()
	s.Version, s.Manifest = api.StatusVersion, h.vote
	s.Office, s.Replica = h.office.ID, h.config.Signer.ID().Replica
	return json.Marshal(s)
}

// serveRoll streams the file, because a roll can be far larger than maxUnsent.
// All downloads share one descriptor.
func (h *Handler) serveRoll(w http.ResponseWriter, r *http.Request) {
	if !h.downloads.take() {
		refuse(w, api.ErrBusy)
		return
	}
	defer h.downloads.leave()
	file, err := h.openRoll()
	if err != nil {
		refuse(w, err)
		return
	}
	info, err := file.Stat()
	if err != nil {
		refuse(w, err)
		return
	}
	w.Header()["Content-Type"], w.Header()["Cache-Control"] = binary, changing
	http.ServeContent(spareWriter{steadyWriter{w}, h.config.Spare}, r, "", info.ModTime(), io.NewSectionReader(file, 0, info.Size()))
}

func (h *Handler) openRoll() (*os.File, error) {
	h.rollMu.Lock()
	defer h.rollMu.Unlock()
	return keep(&h.roll, func() (*os.File, error) { return os.Open(h.config.RollFile) })
}

func (h *Handler) checkpoint(q query) ([]byte, error) {
	return locked(h, func(s Source) ([]byte, error) { return s.Checkpoint(q.referendum) })
}

// log gives out nothing before a majority has signed the seal.
func (h *Handler) log(referendum int) (*record.SealedLog, error) {
	return keep(&h.referenda[referendum].log, func() (*record.SealedLog, error) {
		if err := h.word(referendum).err; err != nil {
			return nil, err
		}
		return locked(h, func(s Source) (*record.SealedLog, error) { return s.Log(referendum) })
	})
}

func (h *Handler) tile(q query) ([]byte, error) {
	log, err := h.log(q.referendum)
	if err != nil {
		return nil, err
	}
	return tileOf(log, q)
}

func tileOf(log *record.SealedLog, q query) ([]byte, error) {
	if t, ok := api.ParseTileName("tile/" + q.PathValue("tile")); ok {
		if tile, err := log.Tile(t); !errors.Is(err, record.ErrNoTile) {
			return tile, err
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

func (h *Handler) keptOut(q query) ([]byte, error) {
	notices, err := locked(h, func(s Source) ([]record.KeptOut, error) { return s.KeptOut(q.referendum) })
	if err != nil {
		return nil, err
	}
	return api.SignKeptOut(h.config.Signer, q.referendum, notices), nil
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

func (h *Handler) signed(q query) ([]byte, error) {
	statements, err := locked(h, func(s Source) ([]federation.Statement, error) { return s.Signed(q.referendum), nil })
	if err != nil {
		return nil, err
	}
	return api.SignSigned(h.config.Signer, q.referendum, statements), nil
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
