package public

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// A Config ties a Handler to its replica.
type Config struct {
	Signer   *federation.Signer
	RollFile string      // the encoded roll of a municipal office
	Source   Source      // nil at an added door, which serves only its status
	Lock     sync.Locker // held for each call of the Source
	// Status describes the replica, ready or not. It is called without the lock.
	Status func() api.Status
	// Room is the most requests that the server lets the handler have in hand. Those
	// that may take long get only shares of it. Zero stands for usualRoom.
	Room int
	// Spare paces the downloads. It may be nil, for a link that never has a queue.
	Spare *Spare
	// KeepAmendments returns once all that the manifest has learned is on the disk. It may be nil.
	KeepAmendments func() error
	// Dial makes TCP connections to the offices above. It may be nil.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Handler serves the public API of one replica.
//
// Totals come first. A seal or a status is answered at once. All that comes in
// bulk waits its turn at a gate, and batches and tiles are cut from the immutable
// sealed log without the replica's lock.
type Handler struct {
	config   Config
	manifest *federation.Manifest
	vote     string // the manifest's hash, in hex
	office   *federation.Office
	mux      *http.ServeMux

	referenda map[int]*holding // the map never changes
	upward    *remote.Client   // of the offices above

	news  atomic.Pointer[chan struct{}] // closed and replaced when a seal may have come
	open  context.Context               // until Close
	close context.CancelFunc

	rollMu sync.Mutex
	roll   atomic.Pointer[os.File]

	commitments townCommitments

	polls, bulk, downloads, gate quota
	unsent                       *semaphore.Weighted
}

// NewHandler returns the handler of all paths under Prefix. It takes the lock.
func NewHandler(config Config) *Handler {
	m, room := config.Signer.Manifest(), cmp.Or(config.Room, usualRoom)
	if config.Spare == nil {
		config.Spare = NewSpare(nil)
	}
	h := &Handler{
		config: config, manifest: m, vote: hex.EncodeToString(m.Hash[:]), office: &m.Offices[config.Signer.ID().Office],
		mux: http.NewServeMux(), referenda: map[int]*holding{},
		upward: remote.NewClient(m, remote.ClientConfig{Dial: config.Dial, Official: true, Memo: sig.NewMemo(sealsRemembered)}),
		polls:  newQuota(room / 2), bulk: newQuota(min(room/4, maxBulk)), downloads: newQuota(min(room/8, maxDownloads)),
		gate:   newGate(),
		unsent: semaphore.NewWeighted(maxUnsent),
	}
	for _, referendum := range h.office.Referenda {
		h.referenda[referendum] = new(holding)
		if m.Referenda[referendum].District != config.Signer.ID().Office {
			h.referenda[referendum].above = &above{known: api.NewChain(m, h.office.Parent, referendum)}
		}
	}
	h.open, h.close = context.WithCancel(context.Background())
	h.news.Store(new(make(chan struct{})))
	if h.route(); config.Source == nil {
		return h
	}
	config.Lock.Lock()
	defer config.Lock.Unlock()
	config.Source.OnSeal(func() { close(*h.news.Swap(new(make(chan struct{})))) })
	return h
}

// Close ends the long polls and the requests to other offices, so that a server can shut down.
func (h *Handler) Close() {
	h.close()
	h.upward.Close()
	if roll := h.roll.Load(); roll != nil {
		_ = roll.Close() // it was only read
	}
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// All of it is public and none of it depends on who asks, so any page may
	// read it.
	header := w.Header()
	header["Access-Control-Allow-Origin"] = anyOrigin
	header["Access-Control-Expose-Headers"] = exposed
	header["X-Content-Type-Options"] = noSniff
	if r.Method == http.MethodOptions {
		header.Set("Access-Control-Allow-Methods", "GET, POST")
		header.Set("Access-Control-Allow-Headers", "Content-Type")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	if vote := r.URL.Query().Get(api.ManifestParameter); vote != "" && vote != h.vote {
		refuse(w, fmt.Errorf("%w: its manifest has the fingerprint %s", api.ErrOtherVote, h.manifest.Fingerprint()))
		return
	}
	h.announceAmendments(header)
	h.mux.ServeHTTP(w, r)
}

// Header values, which all answers share.
var (
	anyOrigin = []string{"*"}
	exposed   = []string{api.AmendmentsHeader + ", Retry-After"}
	noSniff   = []string{"nosniff"}

	binary    = []string{"application/octet-stream"}
	plainText = []string{"text/plain; charset=utf-8"}
	jsonText  = []string{"application/json"}

	changing = []string{"no-store"}
	// A later vote may reuse an address and a referendum's id, so even what
	// never changes is not cached for good.
	final = []string{"public, max-age=3600"}
)

// A resource is one kind of thing that the handler serves.
type resource struct {
	contentType, cache []string
	bulk               bool
	forVoters          bool   // they may need it to vote, so it waits for no queue however long it is
	spare              *Spare // paces its long answers, unless nil
	chained            bool   // the answer needs the chain, which is awaited before the gate
	maxRequest         int
	answer             func(query) ([]byte, error)
}

// A query is a request that has been read whole.
type query struct {
	*http.Request
	referendum int // one of the office's, if the path names any
	body       []byte
	chain      *api.Chain
}

func (h *Handler) route() {
	const referendum = api.ReferendumDir + "{referendum}/"
	get := func(name string, r resource) { h.handle("GET "+api.Prefix+name, r) }
	post := func(name string, r resource) { h.handle("POST "+api.Prefix+name, r) }

	get(api.StatusName, resource{contentType: jsonText, answer: h.status})
	get(api.AmendmentsName, resource{bulk: true, forVoters: true, answer: h.amendments})
	post(api.AmendmentsName, resource{bulk: true, maxRequest: federation.MaxAmendmentBytes, answer: h.amend})
	if h.config.Source == nil {
		return
	}
	get(api.ManifestName, resource{bulk: true, forVoters: true, answer: func(query) ([]byte, error) { return h.manifest.Encode(), nil }})
	get(referendum+api.SealName, resource{answer: h.seal})
	get(referendum+api.ChainName, resource{chained: true, answer: serveChain})
	get(referendum+api.SignedName, resource{bulk: true, answer: h.signed})
	get(api.HeldDir+"{office}/{question}", resource{answer: h.held})
	get(api.HeldPoolDir+"{office}/{question}", resource{bulk: true, answer: h.heldBatches})
	get(api.HeldBatchDir+"{office}/{question}/{batch}", resource{bulk: true, cache: final, answer: h.heldBatch})
	get(api.AnnouncementDir+"{office}/{question}", resource{contentType: plainText, answer: h.extension})
	post(api.AnnouncementDir+"{office}", resource{contentType: jsonText, maxRequest: record.MaxDocumentSize, answer: h.announcement})
	post(api.OrdersName, resource{contentType: jsonText, maxRequest: record.MaxPostedOrderSize, answer: h.order})
	get(api.BoardsName, resource{answer: h.boards})
	post(api.BoardsName, resource{contentType: jsonText, maxRequest: api.MaxLoggedBoardSize, answer: h.learnBoard})
	post(api.SuccessionName, resource{contentType: jsonText, maxRequest: federation.MaxBoardBytes, answer: h.succeed})
	post(api.FilingsName, resource{contentType: jsonText, maxRequest: record.MaxFilingSize, answer: h.file})
	get(referendum+api.PaperName, resource{answer: h.paperTotal})
	get(referendum+api.PaperSoFarName, resource{answer: h.paperSoFar})
	get(referendum+api.BookDir+"{range}", resource{bulk: true, answer: h.bookPage})
	if !h.office.Municipal() {
		get(referendum+api.SlotsName, resource{bulk: true, answer: h.slots})
		get(referendum+api.ConflictsName, resource{bulk: true, answer: h.conflicts})
		post(api.DeclareName, resource{maxRequest: record.MaxDocumentSize, answer: h.declare})
		return
	}
	h.mux.HandleFunc("GET "+api.Prefix+api.RollName, h.serveRoll)
	get(api.TranscriptDir+"{run}", resource{bulk: true, cache: final, answer: h.ofRun(Source.Transcript)})
	get(api.VotedDir+"{credential}", resource{contentType: jsonText, answer: h.voted})
	get(api.CancellationDir+"{credential}", resource{contentType: plainText, answer: h.cancellation})
	get(api.WithdrawalDir+"{page}", resource{bulk: true, contentType: plainText, answer: h.finalOrders})
	get(api.DepartureDir+"{credential}", resource{answer: h.departure})
	get(referendum+api.LateOrdersDir+"{page}", resource{bulk: true, answer: h.lateOrders})
	get(referendum+api.LateOrdersDir+"{page}/{orders}", resource{bulk: true, answer: h.lateOrders})
	get(api.TownsName, resource{bulk: true, answer: h.towns})
	get(referendum+api.SplitName, resource{answer: h.split})
	get(api.KeysName, resource{answer: h.keys})
	get(referendum+api.ClosingName, resource{answer: h.closing})
	get(referendum+api.ClosedDir+"{run}", resource{bulk: true, answer: h.closedBatch})
	get(referendum+api.ClosedTileDir+"{tile...}", resource{bulk: true, answer: h.closedTile})
	get(referendum+api.OpeningName, resource{bulk: true, answer: h.opening})
	post(referendum+api.OpeningName, resource{bulk: true, maxRequest: record.MaxRecoverySize, answer: h.recover})
	get(referendum+api.BatchListName, resource{bulk: true, answer: h.batchList})
	post(referendum+api.DepositsName, resource{bulk: true, maxRequest: record.MaxRecoverySize, answer: h.deposits})
	post(referendum+api.MixName, resource{bulk: true, maxRequest: api.MaxMixRequest(h.manifest, h.config.Signer.ID().Office), answer: h.recoverMix})
	get(referendum+api.KeptOutName, resource{bulk: true, answer: h.keptOut})
	get(api.VerdictsName, resource{bulk: true, answer: h.verdicts})
	get(api.BlameDir+"{run}", resource{bulk: true, cache: final, answer: h.ofRun(Source.Blame)})
	get(referendum+api.CheckpointName, resource{contentType: plainText, answer: h.checkpoint})
	get(referendum+"tile/{tile...}", resource{bulk: true, cache: final, answer: h.tile})
	get(referendum+api.BatchDir+"{run}", resource{bulk: true, chained: true, answer: h.batch})
}

func (h *Handler) handle(pattern string, res resource) {
	if res.contentType == nil {
		res.contentType = binary
	}
	if res.cache == nil {
		res.cache = changing
	}
	if res.bulk && !res.forVoters {
		res.spare = h.config.Spare
	}
	h.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		serve := h.serve
		if res.bulk {
			serve = h.serveBulk
		}
		if err := serve(w, r, &res); err != nil {
			refuse(w, err)
		}
	})
}

func (h *Handler) serve(w http.ResponseWriter, r *http.Request, res *resource) error {
	q, err := h.readQuery(w, r, res)
	if err != nil {
		return err
	}
	body, err := res.answer(q)
	if err != nil {
		return err
	}
	res.write(w, body)
	return nil
}

// serveBulk takes a place only once the request is whole, and holds the gate only while it
// computes, so that a slow client cannot keep others out.
func (h *Handler) serveBulk(w http.ResponseWriter, r *http.Request, res *resource) error {
	q, err := h.readQuery(w, r, res)
	if err != nil {
		return err
	}
	if !h.bulk.take() {
		return api.ErrBusy
	}
	defer h.bulk.leave()
	body, err := h.gated(q, res)
	if err != nil {
		return err
	}
	size := min(int64(len(body)), maxUnsent)
	if !h.unsent.TryAcquire(size) {
		return api.ErrBusy
	}
	defer h.unsent.Release(size)
	res.write(w, body)
	return nil
}

func (h *Handler) gated(q query, res *resource) ([]byte, error) {
	if !h.gate.await(q.Context(), bulkWait) {
		return nil, api.ErrBusy
	}
	defer h.gate.leave()
	// Go runs what is ready in order of arrival. Stepping aside here sends the
	// other bulk requests on to the gate, where they wait, so that whatever else
	// is ready comes next and not after them all.
	runtime.Gosched()
	return res.answer(q)
}

func (res *resource) write(w http.ResponseWriter, body []byte) {
	allowStep(w)
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = res.contentType, res.cache
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	var out io.Writer = steadyWriter{w}
	if res.spare != nil && len(body) > longAnswer {
		out = spareWriter{steadyWriter{w}, res.spare}
	}
	_, _ = out.Write(body) // a client that has gone needs no answer
}

func refuse(w http.ResponseWriter, err error) {
	allowStep(w)
	status, words := api.StatusOf(err), err.Error()
	if status == http.StatusInternalServerError {
		words = "the replica could not read its disk" // the error would name its files
	}
	if api.Passing(err) {
		w.Header().Set("Retry-After", "1")
	}
	w.Header()["Cache-Control"] = changing
	http.Error(w, words, status)
}

// locked calls the Source under the replica's lock.
func locked[T any](h *Handler, call func(Source) (T, error)) (T, error) {
	h.config.Lock.Lock()
	defer h.config.Lock.Unlock()
	return call(h.config.Source)
}

func refused(format string, args ...any) error {
	return fmt.Errorf("%w: %s", api.ErrRefused, fmt.Sprintf(format, args...))
}
