package figures

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"referendum/internal/lab/rehearsal/scenario"
)

const (
	// fullBatch is the most voters that the headline lets a batch wait for.
	fullBatch = 100
	// company is the fewest others of its batch with which a ballot is not alone.
	company = 10
)

// A Queue is what figures need to know of all of one office's voters together.
// If they ran on several machines, their Queues are merged first. It is kept
// small for that journey: times are whole milliseconds.
type Queue struct {
	Office  int
	Stays   []Stay
	Runs    map[RunKey]Run
	Bundles map[BundleKey]Bundle
}

// Millis is a time or a duration in milliseconds.
type Millis int32

func floorMillis(seconds float64) Millis { return Millis(math.Floor(seconds * 1000)) }

func ceilMillis(seconds float64) Millis { return Millis(math.Ceil(seconds * 1000)) }

func (m Millis) seconds() float64 { return float64(m) / 1000 }

// A RunKey is the end of a run's id, which is a hash. Zero is no run.
type RunKey uint64

func keyOf(hash []byte) uint64 { return binary.BigEndian.Uint64(hash[len(hash)-8:]) }

// A Run is what its members saw of a run.
type Run struct {
	Start    Millis // when the first invitation came
	Size     int    // of the roster; zero if no invitation was seen here
	LastCall Millis // the earliest of its lanes'
	// How it ended, as far as anyone learnt.
	Issued, Void, Blamed bool
}

// A Stay is one spell of one voter in the queue.
type Stay struct {
	Arrived Millis // by the schedule; for a dropout, when they came back
	Began   Millis // after Arrived; not zero if an earlier run came to nothing
	Run     RunKey // the run that ended it, if any
	Left    Millis // after Arrived, if no run ended it

	// On an honest voter's first stay, Measure is the service time that they
	// count in, if any, and Receipt their last one, after Arrived.
	Measure Measure
	Receipt Millis
	// Path is how they came to that, and the other two when they were first and last called, after Arrived.
	Path                Path
	FirstCalled, Called Millis
	// Lodged says that some receipt was for a lodgement. If that was held, Floor is when it could have been saved.
	Lodged bool
	Floor  Millis
	// Dropped says that the run went on without an honest voter who had neither
	// vanished nor been told why.
	Dropped bool
}

// A BundleKey names the ballots of one batch that were saved together.
type BundleKey struct {
	Run        RunKey
	Referendum int
	Root       uint64
}

// A Bundle counts those ballots, and the ones that were sent on time.
type Bundle struct{ Ballots, OnTime int }

// NewQueue returns an empty Queue.
func NewQueue() *Queue { return &Queue{Runs: map[RunKey]Run{}, Bundles: map[BundleKey]Bundle{}} }

// Merge adds the voters of another machine.
func (q *Queue) Merge(other *Queue) {
	q.Office, q.Stays = other.Office, append(q.Stays, other.Stays...)
	for key, run := range other.Runs {
		q.addRun(key, run)
	}
	for key, bundle := range other.Bundles {
		q.addBundle(key, bundle)
	}
}

func (q *Queue) addRun(key RunKey, seen Run) {
	run := q.Runs[key]
	if seen.Size > 0 && (run.Size == 0 || seen.Start < run.Start) {
		run.Start, run.Size, run.LastCall = seen.Start, seen.Size, seen.LastCall
	}
	run.Issued, run.Void, run.Blamed = run.Issued || seen.Issued, run.Void || seen.Void, run.Blamed || seen.Blamed
	q.Runs[key] = run
}

func (q *Queue) addBundle(key BundleKey, more Bundle) {
	q.Bundles[key] = Bundle{q.Bundles[key].Ballots + more.Ballots, q.Bundles[key].OnTime + more.OnTime}
}

// AddQueue adds the figures of an office whose Queue is complete.
func (t *Tally) AddQueue(mixing scenario.Mixing, q *Queue) {
	couldStart := q.couldStart(mixing)
	for _, stay := range q.Stays {
		if stay.Dropped && q.Runs[stay.Run].Issued {
			t.Counts[TimedOut]++
		}
		if stay.Measure == "" {
			continue
		}
		from := max(couldStart[stay.Run], stay.Arrived)
		if stay.Run == 0 { // they lodged without an invitation, so no patience is taken off
			from = max(stay.Floor, stay.Arrived)
		}
		t.addService(stay.Measure, q.Office, stay.Arrived.seconds(), (stay.Arrived + stay.Receipt - from).seconds())
		t.addPath(stay, from)
		if stay.Measure == Service && !stay.Lodged {
			t.Of(StepStart).Add((q.Runs[stay.Run].Start - from).seconds())
		}
	}
	for _, run := range q.Runs {
		t.countIf(RunsIssued, run.Issued)
		t.countIf(RunsVoid, run.Void || !run.Issued) // members hear no outcome before their vectors
		t.countIf(RunsBlamed, run.Blamed)
	}
	for _, bundle := range q.Bundles {
		if bundle.Ballots-1 < company {
			t.Counts[Alone] += int64(bundle.OnTime)
		}
	}
}

func (t *Tally) countIf(count Count, condition bool) {
	if condition {
		t.Counts[count]++
	}
}

// couldStart returns, for each run, when its batch could have started.
//
// A batch of n could start when the n-th voter then waiting had arrived, with n
// at most 100. Those waiting are all who had arrived by the schedule and were in
// no run, whether or not the office knew of them yet, so neither a slow
// connection nor a backlog moves the start. A shorter batch could start no
// sooner than its oldest member's patience ran out or last call came. And no
// batch could start later than it did.
func (q *Queue) couldStart(mixing scenario.Mixing) map[RunKey]Millis {
	oldest := map[RunKey]Millis{}
	var keys []RunKey
	for _, stay := range q.Stays {
		if at, seen := oldest[stay.Run]; stay.Run != 0 && !seen {
			keys, oldest[stay.Run] = append(keys, stay.Run), stay.Arrived
		} else if seen {
			oldest[stay.Run] = min(at, stay.Arrived)
		}
	}
	slices.SortFunc(keys, func(a, b RunKey) int { return cmp.Compare(q.Runs[a].Start, q.Runs[b].Start) })
	coming := slices.SortedFunc(slices.Values(q.Stays), func(a, b Stay) int { return cmp.Compare(a.Arrived+a.Began, b.Arrived+b.Began) })

	could := map[RunKey]Millis{}
	var waiting []Stay
	for _, key := range keys {
		run := q.Runs[key]
		for ; len(coming) > 0 && coming[0].Arrived+coming[0].Began <= run.Start; coming = coming[1:] {
			waiting = append(waiting, coming[0])
		}
		waiting = slices.DeleteFunc(waiting, func(stay Stay) bool { return q.end(stay) < run.Start })
		slices.SortFunc(waiting, func(a, b Stay) int { return cmp.Compare(a.Arrived, b.Arrived) })
		at := oldest[key]
		if n := min(run.Size, fullBatch, len(waiting)); n > 0 {
			at = waiting[n-1].Arrived
		}
		if run.Size < min(mixing.Batch, fullBatch) {
			at = max(at, min(oldest[key]+floorMillis(mixing.Patience), run.LastCall))
		}
		could[key] = min(at, run.Start)
	}
	return could
}

func (q *Queue) end(stay Stay) Millis {
	if stay.Run != 0 {
		return q.Runs[stay.Run].Start
	}
	return stay.Arrived + stay.Left
}
