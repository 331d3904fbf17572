// Package audit recounts a vote from what its offices publish, trusting nothing
// but the manifest. It reads from the offices themselves or from an archive,
// which it can also download. docs/auditors.md lists the checks.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/self"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A Source holds what the offices published. It is a *remote.Client or an
// *Archive.
type Source = api.Source

// Options narrow an audit, and watch it. The zero value audits everything.
type Options struct {
	// Referenda lists those to audit. Nil means all.
	Referenda []int
	// Offices selects those to audit. Nil means all. Each office is checked
	// against its own data and its parent's seal, so audits of shares that
	// together hold every office are as good as one audit of all.
	Offices func(office int) bool
	// Batch is called with each batch that passed, in the order of its log.
	// Calls for different offices overlap.
	Batch func(Batch)
	// NotServed is called with each checked request of a voter who was not served.
	// Calls for different offices overlap.
	NotServed func(office, referendum int, credential sig.PublicKey)
	// Order is called with each checked order, once for each log that holds it.
	// Calls for different offices overlap.
	Order func(*record.Order)
	// Progress is called as log entries are checked. Calls never overlap.
	Progress func(done, total int64)
}

// A Batch is one checked batch of one referendum, with its counted ballots.
type Batch struct {
	Office, Referendum int
	Run                shuffle.RunID
	Entry              int   // the batch's index in the sealed log; its ballots follow it
	Members            []int // places on the roll
	Roll               *federation.Roll
	Ballots            []record.Ballot
}

// An auditor is the state of one audit.
type auditor struct {
	source   Source
	manifest *federation.Manifest
	options  Options
	// shallow stops at making sure that all data is what was signed, which is
	// enough for a download.
	shallow bool

	seals map[place]fetchedSeal // does not change after fetchSeals
	bytes atomic.Int64

	mu          sync.Mutex
	report      Report
	done, total int64
}

// A place is one referendum at one office.
type place struct{ office, referendum int }

// noReferendum stands in a place for what all referenda of an office share.
const noReferendum = -1

// Run audits a source. What it finds is in the report; the error is only ever
// that of ctx.
func Run(ctx context.Context, source Source, options Options) (*Report, error) {
	return (&auditor{source: source, manifest: source.Manifest(), options: options}).run(ctx)
}

func (a *auditor) run(ctx context.Context) (*Report, error) {
	start, startCPU := time.Now(), self.CPU()
	var offices []int
	for office := range a.manifest.Offices {
		if a.selected(office) && len(a.referendaOf(office)) > 0 {
			offices = append(offices, office)
		}
	}
	a.fetchSeals(ctx, offices)
	a.checkOffices(ctx, offices)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}

	r := &a.report
	slices.SortFunc(r.Seals, func(x, y *record.SignedSeal) int {
		return cmp.Or(x.Referendum-y.Referendum, x.Office-y.Office)
	})
	slices.SortFunc(r.Findings, func(x, y Finding) int {
		return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(x.String(), y.String()))
	})
	slices.Sort(r.Notes)
	slices.SortFunc(r.Changes, func(x, y Changes) int {
		return cmp.Or(cmp.Compare(x.Referendum, y.Referendum), cmp.Compare(x.Office, y.Office))
	})
	r.Bytes, r.Elapsed, r.CPU = a.bytes.Load(), time.Since(start), self.CPU()-startCPU
	return r, nil
}

func (a *auditor) selected(office int) bool {
	return a.options.Offices == nil || a.options.Offices(office)
}

func (a *auditor) referendaOf(office int) []int {
	return slices.DeleteFunc(slices.Clone(a.manifest.Offices[office].Referenda), func(referendum int) bool {
		return a.options.Referenda != nil && !slices.Contains(a.options.Referenda, referendum)
	})
}

// checkOffices runs offices side by side, each as wide as its logs can use, the
// largest first so that none is left to finish alone. The widths add up to a
// fixed number, and that bounds the batches and the rolls in memory.
func (a *auditor) checkOffices(ctx context.Context, offices []int) {
	const entriesPerWorker, votersPerWorker = 1 << 10, 1 << 14 // a roll takes room even if nobody voted
	widest := max(8, 2*int64(runtime.GOMAXPROCS(0)))           // more than the cores, to hide the network
	entries := map[int]int64{}
	for _, office := range offices {
		entries[office] = a.entriesOf(office)
		a.total += entries[office]
	}
	slices.SortStableFunc(offices, func(x, y int) int { return cmp.Compare(entries[y], entries[x]) })

	room := semaphore.NewWeighted(2 * widest)
	var running sync.WaitGroup
	defer running.Wait()
	for _, office := range offices {
		width, check := int64(1), a.checkParent
		if o := &a.manifest.Offices[office]; o.Municipal() {
			width = min(1+max(entries[office]/entriesPerWorker, int64(o.Electorate/votersPerWorker)), widest)
			check = func(ctx context.Context, office int) { a.checkMunicipal(ctx, office, int(width)) }
		}
		if room.Acquire(ctx, width) != nil {
			return
		}
		running.Go(func() {
			defer room.Release(width)
			check(ctx, office)
		})
	}
}

// read returns the result of the first copy of an office's data that satisfies
// get.
func read[T any](ctx context.Context, a *auditor, office int, get func(api.Reader) (T, error)) (value T, err error) {
	err = a.source.Read(ctx, office, func(r api.Reader) (err error) {
		value, err = get(r.Watched(func(_ string, body []byte) { a.bytes.Add(int64(len(body))) }))
		return err
	})
	return value, err
}

// fail records a finding. An office that was recorded as failed owes no data,
// but what it does show must be right.
func (a *auditor) fail(at place, err error) {
	f := Finding{Kind: kindOf(err), Office: a.manifest.Offices[at.office].ID, Detail: err.Error()}
	if f.Kind > Altered && a.excused(at) {
		return
	}
	if at.referendum != noReferendum {
		f.Referendum = a.manifest.Referenda[at.referendum].ID
	}
	if entry, ok := errors.AsType[api.EntryError](err); ok {
		f.Entry = &entry.Index
	}
	a.update(func(r *Report) { r.Findings = append(r.Findings, f) })
}

func (a *auditor) note(at place, format string, args ...any) {
	text := fmt.Sprintf("referendum %s, office %s: ", a.manifest.Referenda[at.referendum].ID, a.manifest.Offices[at.office].ID)
	a.update(func(r *Report) { r.Notes = append(r.Notes, text+fmt.Sprintf(format, args...)) })
}

// settle records the result of all the checks behind one seal.
func (a *auditor) settle(seal *record.SignedSeal, err error) {
	if err != nil {
		a.fail(place{seal.Office, seal.Referendum}, err)
		return
	}
	a.update(func(r *Report) { r.Seals = append(r.Seals, seal) })
}

// count records a batch that passed.
func (a *auditor) count(b Batch) {
	a.update(func(r *Report) {
		r.Batches++
		r.Ballots += int64(len(b.Ballots))
	})
	a.advance(1 + len(b.Ballots))
	if a.options.Batch != nil {
		a.options.Batch(b)
	}
}

// advance reports that so many more entries have been checked.
func (a *auditor) advance(entries int) {
	a.update(func(*Report) {
		if a.done += int64(entries); a.options.Progress != nil {
			a.options.Progress(a.done, a.total)
		}
	})
}

func (a *auditor) update(change func(*Report)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.report)
}
