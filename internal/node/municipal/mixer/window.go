package mixer

import (
	"time"

	"referendum/internal/timing"
)

// All lanes are cut at about the same time, and entries share the line with their batches. So a job needs
// a place in the window before it sends anything long, and keeps it until the log has its transcript.
// Only while it waits for its records, and the line is idle, does it lend that place to others.

const (
	// firstWindow is in bytes of deposits. One batch is let in whatever its size.
	firstWindow = 2 * timing.SlowestLine
	// windowTime is for how long a full window should keep the line busy.
	windowTime = 4 * time.Second
	// growth is the most by which a window is multiplied while it is worked off once.
	growth = 16
	// showTime is how long after a batch was shown a slow line has given a sign of that.
	showTime = 2 * timing.SlowMessage
	// trafficPerDeposit bounds what a batch puts on the line, as a multiple of its deposits:
	// those, its members for each holder, and its transcript for each keeper.
	trafficPerDeposit = 12
)

type window struct {
	size int
	// yieldUntil is how long the next batch leaves a busy line to the voters' entries.
	yieldUntil time.Duration
}

// A place is what a job has of the window.
type place struct {
	waits, placed bool
	placedAt      time.Duration
	spent         time.Duration // of the line, until then
	company       int           // the most bytes that have been in the window since
}

// inWindow leaves out a job whose transcript waits for an earlier batch, which may need its place.
func (x *Mixer) inWindow() (jobs []*job, bytes int) {
	for _, q := range x.queues {
		inTurn := true
		for _, j := range q.jobs {
			if inTurn = inTurn && j.transcript != nil; j.placed && (inTurn || j.transcript == nil) {
				jobs, bytes = append(jobs, j), bytes+j.bytes
			}
		}
	}
	return jobs, bytes
}

// findPlace reports whether a job has a place. If not, it waits for one.
func (x *Mixer) findPlace(j *job) bool {
	if j.placed {
		return true
	}
	others, bytes := x.inWindow()
	if j.waits = bytes > 0 && bytes+j.bytes > x.window.size || x.yields(); j.waits {
		return false
	}
	j.place = place{placed: true, placedAt: x.Host.Now(), spent: x.Line.Spent()}
	for _, member := range append(others, j) {
		member.company = max(member.company, bytes+j.bytes)
	}
	return true
}

// lendPlaces takes their places from the jobs whose batches have crossed the line, and are being recorded. When all towns close at once
// that is the longest step, and a town's questions would otherwise go through it one after another. Each needs a place again for its mix.
func (x *Mixer) lendPlaces(q *queue) {
	for _, j := range q.jobs {
		if j.placed && j.records == nil && x.Host.Now() >= j.placedAt+showTime && x.Line.HasRoom() {
			j.placed = false
		}
	}
}

func (x *Mixer) yields() bool {
	isOpen := x.m.Offices[x.self.Office].QuestionLanes()&^x.Box.Closed() != 0
	return isOpen && !x.Line.HasRoom() && x.Host.Now() < x.window.yieldUntil
}

// resume goes on with a job that was waiting, if it now gets a place.
func (x *Mixer) resume(j *job) {
	if j.waits && x.findPlace(j) {
		j.askedAt, j.polledAt = x.Host.Now(), x.Host.Now()
		x.askToMix(j)
		x.poll(j)
	}
}

// fitWindow learns from a job whose batch the log has mixed.
func (x *Mixer) fitWindow(j *job) {
	if !j.placed {
		return
	}
	x.window.size += (growth - 1) * j.bytes
	spent := x.Line.Spent() - j.spent
	if spent > 0 {
		x.window.size = min(x.window.size, int(float64(j.company)*float64(windowTime)/float64(spent)))
	}
	if spent > windowTime {
		x.window.yieldUntil = x.Host.Now() + spent
	}
}

// isUnderWay reports whether the line may still be carrying a step that began at some time.
func (x *Mixer) isUnderWay(j *job, began time.Duration) bool {
	if !x.Line.IsBusy() || j.isLost && j.hasMixer && j.transcript == nil {
		return false
	}
	keySets := (len(x.m.Recorders(x.self.Office)) + 1) * len(x.Box.Keys().Body())
	return x.Line.Excuses(began, keySets+trafficPerDeposit*max(j.bytes, j.company, firstWindow))
}
