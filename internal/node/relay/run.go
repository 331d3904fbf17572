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
	// remember is how long a run's news and replies outlast its last watcher.
	remember = 30 * time.Second

	// askEvery is the time between two asks about one run.
	askEvery = time.Second
	// maxAsks is the most asks in one tick. Anyone can make up a run to watch,
	// and the office may have to sign each answer.
	maxAsks = 64
	// spareCost is how many asks one for a spare counts as, since it is read from disk.
	spareCost = 8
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
	used     time.Duration

	status, outcome []byte      // frames for the watchers, once there are any
	kind            record.Kind // zero until there is an outcome
	source          int         // the replica that sent the news
	askAt           time.Duration
	askTo           int

	// members is the one set of places that the relay will act on, once the office has named it.
	members shuffle.Places
	lockers []locker // by place; only at the first relay, from the run's start to its outcome
	packed  bool     // a spare has left, so no blame may pass
	kept    int      // its share of Relay.kept

	recovery recovery

	// ballots is the run's bundle. It is nil until the run is issued, and at
	// another relay than the first until the spare has come.
	ballots *ballots
	sending int // of its envelopes that the office has yet to answer

	late      []parcel // envelopes that were not deposited
	lateSince time.Duration
}

func (run *run) final() bool  { return run.kind != 0 && run.kind != record.Blame }
func (run *run) failed() bool { return run.kind != 0 && run.kind != record.Issued }
func (run *run) wanted() bool { return len(run.watchers)+len(run.late)+run.sending > 0 }

// run finds or makes the state of a run. It returns nil if there is no room.
func (r *Relay) run(o *office, id shuffle.RunID) *run {
	key, now := runKey{o.index, id}, r.host.Now()
	found := r.runs[key]
	if found == nil {
		if len(r.runs) >= maxRuns && !r.shed(func(run *run) bool { return run.lockers == nil && (run.kind != record.Issued || !run.wanted()) }) {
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

// shed drops the oldest run that can be done without, and reports whether there was one.
// Anyone can make up runs, but the office soon speaks for a real one. So junk
// pushes out older junk, rather than keep real runs out.
func (r *Relay) shed(needless func(*run) bool) bool {
	i := slices.IndexFunc(r.runList, needless)
	if i < 0 {
		return false
	}
	run := r.runList[i]
	r.failLate(run, ErrBusy)
	r.sendAway(run)
	r.runList = slices.Delete(r.runList, i, i+1)
	r.forget(run)
	return true
}

func (r *Relay) forget(run *run) {
	r.keep(run, 0)
	delete(r.runs, runKey{run.office.index, run.id})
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
	run.source, run.askTo = from, from
	if d.Topic == protocol.TopicStatus {
		return r.takeStatus(run, d.Items[0])
	}
	return r.takeOutcome(run, d.Items[0])
}

func (r *Relay) takeOutcome(run *run, signed []byte) error {
	outcome, err := record.OpenOutcome(r.manifest, run.office.index, signed, nil)
	switch {
	case err != nil:
		return err
	case outcome.Run != run.id:
		return errOtherRun
	case outcome.Kind == run.kind:
		return nil
	}
	if err := r.settleDeposits(run, &outcome); err != nil {
		return err
	}
	run.kind, run.outcome = outcome.Kind, protocol.Frame(protocol.KindOutcome, signed)
	if run.final() {
		run.status, run.recovery, run.askAt = nil, recovery{}, r.host.Now()
	}
	if run.failed() {
		r.failLate(run, ErrUnopened)
	}
	// While the bundle is out the outcome waits, to leave in one write with the replies.
	for _, w := range run.watchers {
		if w.behind = true; run.sending == 0 {
			r.catchUp(w)
			r.answer(w)
		}
	}
	return nil
}

// ask asks for what runs lack: their final outcome, or their spare. It asks once
// for a run however many watch it, and for those first that have waited longest.
// The first relay is told unasked, so this is for fallbacks, for voters who come
// back, and for messages that were lost.
func (r *Relay) ask(isDue func(*run) bool) {
	now := r.host.Now()
	var due []*run
	for _, run := range r.runList {
		if run.wanted() && (!run.final() || run.lacksSpare()) && isDue(run) {
			due = append(due, run)
		}
	}
	slices.SortStableFunc(due, func(a, b *run) int { return cmp.Compare(a.askAt, b.askAt) })
	for asks := 0; asks < maxAsks && len(due) > 0; due = due[1:] {
		run, topic, cost := due[0], protocol.TopicAsk, 1
		if run.final() {
			topic, cost = protocol.TopicAskSpare, spareCost
		}
		to := run.office.pick(run.askTo, now)
		// Half a tick early, so that a timer's lateness never skips one.
		run.askTo, run.askAt, asks = to+1, now+askEvery-tick/2, asks+cost
		r.send(run.office, to, protocol.Dispatch{Topic: topic, Run: run.id})
		r.sendRecovered(run, true)
	}
}

// tendRun reports whether the run is worth keeping.
func (r *Relay) tendRun(run *run, now time.Duration) bool {
	r.tendLate(run, now)
	if run.wanted() || (run.outcome != nil || run.lockers != nil) && now-run.used < remember {
		return true
	}
	r.forget(run)
	return false
}
