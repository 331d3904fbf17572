package relay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

const (
	maxRuns = 8192
	// remember is how long news of a run outlasts its last watcher.
	remember = 30 * time.Second

	// askEvery is the time between two asks about one run.
	askEvery = time.Second
	// maxAsks is the most asks in one tick. Anyone can make up a run to watch,
	// and the office may have to sign each answer.
	maxAsks = 64
)

type runKey struct {
	office int
	id     shuffle.RunID
}

// A run is what the relay knows of one run, which may be only that somebody
// watches it.
type run struct {
	office   *office
	id       shuffle.RunID
	watchers []*watcher
	watched  time.Duration // the tick after the first watcher came
	used     time.Duration

	news   [][]byte    // the frames that a new watcher needs
	kind   record.Kind // zero until there is an outcome
	source int         // the replica that sent the news
	askAt  time.Duration
	askTo  int

	recovery recovery

	move      move
	ear       ear
	listening bool
	crowd     int // the members that the outcome names

	hold        time.Duration
	lanes       []int
	holdEnds    time.Duration // as the office asked, before any failover is allowed for
	held        []parcel
	heldSince   time.Duration
	holdStarted bool
	released    time.Duration // when the last bundle went
	shut        time.Duration // when the first would have gone, had no close cut its hold short
	issued      time.Duration // when the outcome came
	releasing   bool          // a timer will send what is held
}

func (run *run) final() bool  { return run.kind != 0 && run.kind != record.Blame }
func (run *run) failed() bool { return run.kind != 0 && run.kind != record.Issued }
func (run *run) wanted() bool { return len(run.watchers)+len(run.held) > 0 }

// run finds or makes the state of a run. It returns nil if there is no room.
func (r *Relay) run(o *office, id shuffle.RunID) *run {
	key, now := runKey{o.index, id}, r.host.Now()
	found := r.runs[key]
	if found == nil {
		if len(r.runs) >= maxRuns && !r.shed(func(run *run) bool { return run.kind != record.Issued || !run.wanted() }) {
			return nil
		}
		found = &run{office: o, id: id, askAt: now, source: o.contact, askTo: o.contact}
		r.runs[key] = found
		r.runList = append(r.runList, found)
		r.wake()
	}
	found.used = now
	return found
}

// shed drops the oldest run that is spare, and reports whether there was one.
// Anyone can make up runs, but the office soon speaks for a real one. So junk
// pushes out older junk, rather than keep real runs out.
func (r *Relay) shed(spare func(*run) bool) bool {
	i := slices.IndexFunc(r.runList, spare)
	if i < 0 {
		return false
	}
	run := r.runList[i]
	r.failHeld(run, ErrBusy)
	for _, w := range slices.Clone(run.watchers) {
		r.hangup(w)
	}
	r.runList = slices.Delete(r.runList, i, i+1)
	delete(r.runs, runKey{run.office.index, run.id})
	return true
}

var errOtherRun = errors.New("it is not one item about the run that it names")

// news takes a status or an outcome. Either may come late, or again.
func (r *Relay) news(o *office, from int, d protocol.Dispatch) error {
	if len(d.Items) != 1 {
		return errOtherRun
	}
	run := r.run(o, d.Run)
	if run == nil || run.final() {
		return nil
	}
	take := r.takeOutcome
	if d.Topic == protocol.TopicStatus {
		take = r.takeStatus
	}
	frame, err := take(run, d.Items[0])
	if err != nil {
		return err
	}
	run.source, run.askTo = from, from
	if frame != nil {
		run.askAt = r.host.Now() + askEvery
		run.news = append(run.news, frame)
		r.noticePause()
		run.move.told = r.host.Now()
		for _, w := range run.watchers {
			r.tell(w, frame)
		}
		r.startHold(run)
	}
	return nil
}

// takeOutcome returns the frame for the watchers, or nil if there is nothing new.
func (r *Relay) takeOutcome(run *run, signed []byte) ([]byte, error) {
	outcome, err := record.OpenOutcome(r.manifest, run.office.index, signed, nil)
	switch {
	case err != nil:
		return nil, err
	case outcome.Run != run.id:
		return nil, errOtherRun
	case outcome.Kind == run.kind:
		return nil, nil
	}
	run.kind, run.hold, run.lanes, run.crowd = outcome.Kind, outcome.Hold, outcome.Lanes, outcome.Members.Len()
	run.issued = r.host.Now()
	if run.final() {
		run.news, run.recovery = nil, recovery{}
	}
	if run.failed() {
		r.failHeld(run, ErrUnopened)
	}
	return protocol.Frame(protocol.KindOutcome, signed), nil
}

// ask asks about the runs that have watchers and no final outcome: once for a
// run however many watch it, and those first that have waited longest. The
// leader tells the first relay unasked, so this is for fallbacks, for voters who
// come back, and for messages that were lost.
func (r *Relay) ask(isDue func(*run) bool) {
	now := r.host.Now()
	var due []*run
	for _, run := range r.runList {
		if run.wanted() && !run.final() && isDue(run) {
			due = append(due, run)
		}
	}
	slices.SortStableFunc(due, func(a, b *run) int { return cmp.Compare(a.askAt, b.askAt) })
	for _, run := range due[:min(len(due), maxAsks)] {
		to := run.office.pick(run.askTo, now)
		// Half a tick early, so that a timer's lateness never skips one.
		run.askTo, run.askAt = to+1, now+askEvery-tick/2
		r.send(run.office, to, protocol.Dispatch{Topic: protocol.TopicAsk, Run: run.id})
		r.sendRecovered(run, true)
	}
}

// tendRun reports whether the run is worth keeping.
func (r *Relay) tendRun(run *run, now time.Duration) bool {
	run.move.told = now
	for _, w := range run.watchers {
		run.move.told = min(run.move.told, w.told)
	}
	if run.released > 0 && !run.releasing && now-run.released >= run.newsLimit() &&
		slices.ContainsFunc(run.watchers, func(w *watcher) bool { return w.unanswered > 0 }) && r.mayMove(run) {
		r.abandon(run) // another relay may still reach the office
	}
	if !run.holdStarted && len(run.held) > 0 && now-run.heldSince >= giveUp {
		r.failHeld(run, ErrNoAnswer)
	}
	if run.wanted() || run.releasing || (run.news != nil || run.move.passedOn) && now-run.used < remember {
		return true
	}
	delete(r.runs, runKey{run.office.index, run.id})
	return false
}
