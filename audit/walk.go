package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/self"
	"referendum/merkle"
	"referendum/record"
)

// A walker goes through the offices of one audit or download. It reads what they signed,
// and leaves it to a visitor to judge or keep that.
type walker struct {
	moves map[place]moves // changed only within update
	successions
	source   Source
	manifest *federation.Manifest
	options  Options
	ofTest   bool // it goes through the test, and otherwise through the questions

	seals     map[place]fetchedSeal // does not change after fetchSeals
	bytes     atomic.Int64
	splits    sync.Map // by place: the paper voters of each town in a shared box, where those are proved
	silent    sync.Map // the offices for whose majority it has waited in vain
	unrenewed sync.Map // those of which a download may lack the latest

	mu          sync.Mutex
	report      Report
	done, total int64
}

// A visitor deals with one office at a time, and with several side by side.
type visitor interface {
	// visitMunicipal may run width jobs at once.
	visitMunicipal(ctx context.Context, office, width int)
	visitParent(ctx context.Context, office int)
	// visitTop is for a seal whose parent is not visited.
	visitTop(ctx context.Context, at place)
	// finish comes last, with the books of returns that could be read.
	finish(context.Context, map[place]*record.Book)
}

// A place is one referendum at one office.
type place struct{ office, referendum int }

// noReferendum stands in a place for what all referenda of an office share.
const noReferendum = -1

func (w *walker) run(ctx context.Context, v visitor) (*Report, error) {
	start, startCPU := time.Now(), self.CPU()
	var offices []int
	for office := range w.manifest.Offices {
		if w.selected(office) && len(w.referendaOf(office)) > 0 {
			offices = append(offices, office)
		}
	}
	w.fetchSeals(ctx, offices)
	for _, office := range offices {
		for _, referendum := range w.referendaOf(office) {
			at := place{office, referendum}
			if w.seals[at].seal != nil && office != w.manifest.Referenda[referendum].District && !w.selected(w.manifest.Offices[office].Parent) {
				v.visitTop(ctx, at)
			}
		}
	}
	// A return comes after the last registration for paper, so the logs that are read after it have them all.
	books := w.readBooks(ctx, w.withBooks(offices))
	w.readBoards(ctx, offices)
	w.visitOffices(ctx, offices, v)
	v.finish(ctx, books)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}

	w.reportUnrenewed()
	w.checkMoves()
	w.reportSuccessions()
	w.checkAmendments()
	r := &w.report
	slices.SortFunc(r.Seals, func(x, y *record.SignedSeal) int {
		return cmp.Or(x.Referendum-y.Referendum, x.Office-y.Office)
	})
	r.sortFindings()
	r.Notes = slices.Compact(slices.Sorted(slices.Values(r.Notes)))
	slices.SortFunc(r.Changes, func(x, y Changes) int {
		return cmp.Or(cmp.Compare(x.Referendum, y.Referendum), cmp.Compare(x.Office, y.Office))
	})
	r.Bytes, r.Elapsed, r.CPU = w.bytes.Load(), time.Since(start), self.CPU()-startCPU
	return r, nil
}

// withBooks returns the places whose books are read. A part needs each district's too, which says which returns count.
func (w *walker) withBooks(offices []int) map[place]bool {
	places := map[place]bool{}
	for _, office := range offices {
		for _, referendum := range w.referendaOf(office) {
			places[place{office, referendum}] = true
			places[place{w.manifest.Referenda[referendum].District, referendum}] = true
		}
	}
	return places
}

func (r *Report) sortFindings() {
	slices.SortFunc(r.Findings, func(x, y Finding) int {
		return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(x.String(), y.String()))
	})
	r.Findings = slices.CompactFunc(r.Findings, func(x, y Finding) bool { return x.String() == y.String() })
}

func (w *walker) selected(office int) bool {
	return w.options.Offices == nil || w.options.Offices(office)
}

func (w *walker) referendaOf(office int) []int {
	return slices.DeleteFunc(slices.Clone(w.manifest.Offices[office].Referenda), func(referendum int) bool {
		unwanted := w.options.Referenda != nil && !slices.Contains(w.options.Referenda, referendum)
		return unwanted || w.manifest.IsTest(referendum) != w.ofTest
	})
}

// visitOffices runs offices side by side, each as wide as its logs can use, the
// largest first so that none is left to finish alone. The widths add up to a
// fixed number, and that bounds the batches and the rolls in memory.
func (w *walker) visitOffices(ctx context.Context, offices []int, v visitor) {
	const entriesPerWorker, votersPerWorker = 1 << 10, 1 << 14 // a roll takes room even if nobody voted
	widest := max(8, 2*int64(runtime.GOMAXPROCS(0)))           // more than the cores, to hide the network
	entries := map[int]int64{}
	for _, office := range offices {
		entries[office] = w.entriesOf(office)
		w.total += entries[office]
	}
	slices.SortStableFunc(offices, func(x, y int) int { return cmp.Compare(entries[y], entries[x]) })

	room := semaphore.NewWeighted(2 * widest)
	var running sync.WaitGroup
	defer running.Wait()
	for _, office := range offices {
		width, visit := int64(1), v.visitParent
		if o := &w.manifest.Offices[office]; o.Municipal() {
			width = min(1+max(entries[office]/entriesPerWorker, int64(o.Electorate/votersPerWorker)), widest)
			visit = func(ctx context.Context, office int) { v.visitMunicipal(ctx, office, int(width)) }
		}
		if room.Acquire(ctx, width) != nil {
			return
		}
		running.Go(func() {
			defer room.Release(width)
			visit(ctx, office)
		})
	}
}

// read returns the result of the first copy of an office's data that satisfies
// get.
func read[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error)) (value T, err error) {
	err = w.source.Read(ctx, office, func(r api.Reader) (err error) {
		value, err = get(r.Watched(func(_ string, body []byte) { w.bytes.Add(int64(len(body))) }))
		return err
	})
	return value, err
}

// fail records a finding. An office that was recorded as failed owes no data,
// but what it does show must be right.
func (w *walker) fail(at place, err error) {
	f := Finding{Kind: kindOf(err), Office: w.manifest.Offices[at.office].ID, Detail: err.Error()}
	if f.Kind > Altered && !w.owesData(at) {
		return
	}
	if at.referendum != noReferendum {
		f.Referendum = w.manifest.Referenda[at.referendum].ID
	}
	if entry, ok := errors.AsType[api.EntryError](err); ok {
		f.Entry = &entry.Index
	}
	w.update(func(r *Report) { r.Findings = append(r.Findings, f) })
}

func (w *walker) owesData(at place) bool {
	return !w.excused(at) || w.options.Insist != nil && w.options.Insist(at.office)
}

func (w *walker) note(at place, format string, args ...any) {
	text := fmt.Sprintf("referendum %s, office %s: ", w.manifest.Referenda[at.referendum].ID, w.manifest.Offices[at.office].ID)
	w.update(func(r *Report) { r.Notes = append(r.Notes, text+fmt.Sprintf(format, args...)) })
}

// settle records the result of all the checks behind one seal.
func (w *walker) settle(seal *record.SignedSeal, err error) {
	if err != nil {
		w.fail(place{seal.Office, seal.Referendum}, err)
		return
	}
	w.update(func(r *Report) { r.Seals = append(r.Seals, seal) })
}

// count records a batch that passed.
func (w *walker) count(b Batch) {
	w.update(func(r *Report) {
		r.Batches++
		r.Ballots += int64(len(b.Ballots))
	})
	w.advance(1 + len(b.Ballots))
	if w.options.Batch != nil {
		w.options.Batch(b)
	}
}

// advance reports that so many more entries have been checked.
func (w *walker) advance(entries int) {
	w.update(func(*Report) {
		if w.done += int64(entries); w.options.Progress != nil {
			w.options.Progress(w.done, w.total)
		}
	})
}

func (w *walker) update(change func(*Report)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.report)
}

// readLog returns a sealed log's opening, which is nil if its seal names no closing, and its entries.
func (w *walker) readLog(ctx context.Context, seal *record.Seal, width int) (opening *record.Opening, _ iter.Seq2[stretch, error], err error) {
	_, err = read(ctx, w, seal.Office, func(r api.Reader) ([]byte, error) { return r.Checkpoint(seal) })
	if errors.Is(err, errNoFile) { // the seal has the same root, so its absence must not hide a fault in the log
		w.fail(place{seal.Office, seal.Referendum}, err)
		err = nil
	}
	if err == nil && seal.Closing != (merkle.Hash{}) {
		opening, err = read(ctx, w, seal.Office, func(r api.Reader) (*record.Opening, error) { return r.Opening(seal) })
	}
	if err != nil {
		return nil, nil, err
	}
	log, err := w.readStretches(ctx, seal, width)
	return opening, log, err
}

// readStretches fetches a log's bundles side by side, and cuts them into stretches in order. Of the seal it needs only the size and the root.
func (w *walker) readStretches(ctx context.Context, seal *record.Seal, width int) (iter.Seq2[stretch, error], error) {
	outline, err := read(ctx, w, seal.Office, func(r api.Reader) (*api.Outline, error) { return r.Outline(seal) })
	if err != nil {
		return nil, err
	}
	return stretches(inOrder(width/2+1, upTo(outline.Bundles()), func(n int) ([][]byte, error) {
		return read(ctx, w, seal.Office, func(r api.Reader) ([][]byte, error) { return r.Bundle(outline, n) })
	})), nil
}
