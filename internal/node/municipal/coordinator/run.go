package coordinator

import (
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/queue"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A stage is what a run is waiting for.
type stage uint8

const (
	busy stage = iota // work off the turn, or the log; it takes no input
	commits
	vectors
	keys
	spare
	openings
)

// A run takes one batch through the shuffle. This file has the steps in which
// members answer by name; outcome.go has those that go through the relay.
type run struct {
	c       *Coordinator
	id      shuffle.RunID
	lanes   queue.Lanes
	shuffle *shuffle.Run
	members []*voter // by place
	stage   stage

	relay        int           // the first, among the office's
	link         time.Duration // the round trip to it
	lost         bool          // it has failed, which is no member's fault
	stopWatching func()

	invited time.Duration
	pending int // members whose answer to this step is awaited
	watch   stopwatch
	slack   time.Duration // what the last step needed

	keysDue   time.Duration // from a relay that is not overloaded
	deadline  time.Duration
	stopTimer func()
	decoded   decoded
	blame     *blame // nil unless the log has said that the run is jammed
}

// start signs a batch's roster, and has the doors invite its members.
func (c *Coordinator) start(batch queue.Batch[*voter]) {
	joins := make([]shuffle.Join, len(batch.Tickets))
	byCredential := make(map[sig.PublicKey]*voter, len(joins))
	var pace time.Duration
	for i, ticket := range batch.Tickets {
		v := ticket.Voter
		joins[i], byCredential[v.join.Credential], pace = v.join, v, max(pace, v.allowed)
	}
	roster, err := shuffle.NewRoster(c.Signer, c.Term, queue.Pick(batch.Lanes, c.referenda), pace, joins)
	if err != nil {
		c.Host.Log().Warn("a batch could not be seated", "error", err)
		for _, ticket := range batch.Tickets {
			c.strike(ticket.Voter)
			c.restart(ticket.Voter)
			c.release(ticket.Voter)
		}
		return
	}
	roster = c.steer(roster)
	r := &run{c: c, id: roster.Run, lanes: batch.Lanes, shuffle: shuffle.NewRun(c.Signer, roster), invited: c.Host.Now(), stopTimer: func() {}}
	r.relay, r.link = c.next.index, min(c.Relays.Probe(c.next.index).RoundTrip, maxRoundTrip)
	encoded, doors, passes := roster.Encode(), 0, make([][]byte, len(joins))
	for place := range roster.Joins {
		v := byCredential[roster.Joins[place].Credential]
		v.run, v.place, passes[place] = r, place, v.pass[:]
		r.members = append(r.members, v)
		if doors&(1<<v.door) == 0 {
			doors |= 1 << v.door
			c.Outbox.Add(v.door, door.Note{Kind: door.Invite, Body: encoded})
		}
	}
	c.runs[r.id] = r
	c.takeTurns()
	c.News.Begin(roster)
	r.toRelay(protocol.TopicBegin, passes...)
	r.stopWatching = c.after(firstCheck, func() { r.watchRelay(Health{}, 0) })
	r.beginStep(commits)
}

// beginStep awaits an answer from every member who is still connected.
func (r *run) beginStep(s stage) {
	r.stage, r.pending, r.watch = s, 0, r.newStopwatch()
	for _, v := range r.members {
		if v.pending = r.c.seated(v); v.pending {
			r.pending++
		}
		v.needs = v.allowed
	}
	r.deadline = 0
	r.review()
}

func (r *run) answer(v *voter, frame []byte) {
	var err error
	switch kind, body := protocol.Split(frame); {
	case !v.pending:
		return
	case r.stage == commits && kind == protocol.KindCommit:
		err = r.shuffle.AddCommit(v.place, body)
	case r.stage == vectors && kind == protocol.KindVector:
		err = r.shuffle.AddVector(v.place, body)
		delete(r.c.seats, v.seat) // the door has hung up
	case r.stage == vectors && kind == protocol.KindWaiting:
		r.watch.waits(v, r.c.Host.Now(), r.link)
		return
	default:
		return
	}
	if err != nil {
		r.c.dismiss(v, protocol.Refusal{Code: protocol.Malformed})
	}
	r.watch.answered(v, r.c.Host.Now())
	r.stopAwaiting(v)
}

// left takes the end of a member's connection. It shows that voters drop out here,
// so the silence of others need not be delay.
func (r *run) left(v *voter) {
	r.watch.sawLeaver = r.watch.sawLeaver || v.pending
	r.stopAwaiting(v)
}

// stopAwaiting takes a member off the list of those whom the step waits for.
func (r *run) stopAwaiting(v *voter) {
	if v.pending && (r.stage == commits || r.stage == vectors) {
		v.pending = false
		if r.pending--; r.pending <= len(r.members)/4 {
			r.review()
		}
	}
}

// review ends the step if nobody is left to wait for, and otherwise makes sure
// that it is looked at again by its deadline.
func (r *run) review() {
	if r.pending == 0 {
		r.endStep()
		return
	}
	if deadline := r.watch.deadline(r.members); r.deadline == 0 || deadline < r.deadline {
		r.setTimer(deadline, r.expire)
	}
}

func (r *run) setTimer(deadline time.Duration, fn func()) {
	r.stopTimer()
	now := r.c.Host.Now()
	r.deadline = max(deadline, now)
	r.stopTimer = r.c.after(r.deadline-now, fn)
}

func (r *run) expire() {
	now := r.c.Host.Now()
	// If this process was held up, the answers may be lying unread in its sockets.
	if overslept := now - r.deadline; overslept > baseSlack/4 && r.watch.notBefore == 0 {
		r.watch.notBefore = now + min(overslept, stall)
	}
	if deadline := r.watch.deadline(r.members); deadline > now {
		r.setTimer(deadline, r.expire)
	} else {
		r.endStep()
	}
}

// work runs the costly part of a step off the turn. The run takes no input meanwhile.
func (r *run) work(work, done func()) {
	r.stopTimer()
	r.stage = busy
	r.c.Host.Work(work, r.c.whileLeading(done))
}

func (r *run) endStep() {
	r.slack = r.watch.slack()
	var err error
	if r.stage == commits {
		var lists [][]byte
		r.work(func() { lists, err = r.shuffle.CloseCommits() }, func() { r.listed(lists, err) })
		return
	}
	var status []byte
	r.shuffle.Gather = r.gatherTime()
	r.work(func() { status, err = r.shuffle.CloseVectors() }, func() { r.summed(status, err) })
}

// listed sends out the list. Whoever did not commit can get no token from this
// run, and is free to join again at once.
func (r *run) listed(lists [][]byte, err error) {
	if r.cut(); err != nil || r.lost {
		r.abandon()
		return
	}
	for place, v := range r.members {
		if v.listed = lists[place] != nil; v.listed {
			r.c.tell(v, protocol.Frame(protocol.KindList, lists[place]))
		} else {
			r.drop(v)
		}
	}
	r.beginStep(vectors)
}

// cut hangs up on the members whom a step has waited for in vain, unless the relay is to blame.
func (r *run) cut() {
	for _, v := range r.members {
		if v.pending && !r.lost {
			r.c.dismiss(v, protocol.Refusal{Code: protocol.TimedOut})
		}
	}
}

// drop frees a member who will get nothing from the run.
func (r *run) drop(v *voter) {
	if r.c.present[v.index] == v {
		r.c.dismiss(v, protocol.Refusal{Code: protocol.Malformed}) // its signature was false
		r.c.strike(v)
		r.c.release(v)
	}
}

// abandon ends a run before its list has gone out. No vector can exist, so the
// log need not hear of it.
func (r *run) abandon() {
	r.c.News.Abandon(r.id)
	r.expectBack()
	r.rerun()
	r.end()
}

// end frees every credential that the run still reserves.
func (r *run) end() {
	r.stopTimer()
	r.stopWatching()
	r.stage = busy
	for _, v := range r.members {
		r.c.release(v)
	}
	if !r.lost {
		r.c.queue.Ended(len(r.members), len(r.members)-r.shuffle.Members().Len())
	}
	delete(r.c.runs, r.id)
	r.shuffle, r.decoded = nil, decoded{} // megabytes, and a voter may still point here
	r.c.stale = true
	for _, v := range r.members {
		r.c.unpark(v.next)
	}
}
