package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/node/disklog"
	"referendum/internal/node/uplink"
	"referendum/wire"
)

// A recovery copies a peer's log piece by piece. On a slow link a piece may take any time, so it is never
// asked for again on a timeout. The replica polls instead. The reply is small and travels behind
// the piece, so if it comes first, the piece was lost.

const (
	pollEvery  = 250 * time.Millisecond
	fetchBytes = 4 << 20
	maxFetched = fetchBytes // entries in one message: each counts for a byte at least
)

func (r *Replica) copyFrom(next uint64) {
	rec := r.recovery
	if next <= rec.goal.Index {
		rec.next = next
		r.fetch()
		return
	}
	r.alarm.cancel()
	state := r.log.State()
	state.Whole = !r.owesLossMark
	r.log.SetState(state)
	r.log.WhenDurable(r.finishRecovery)
}

func (r *Replica) fetch() {
	rec := r.recovery
	if rec.request = r.random(); rec.askedAt == 0 {
		r.peers[rec.source].refill.budget.Begin(r.host.Now())
	}
	bytes, wait := r.copyBudget()
	if wait > 0 { // the office may need this replica before that is over
		r.setAlarm(min(wait, pollEvery), r.fetch)
		return
	}
	b := wire.AppendU64(r.header(rec.source, kindFetch), rec.round)
	r.sendBulk(rec.source, wire.AppendU32(disklog.AppendPosition(wire.AppendU64(b, rec.next), rec.goal), bytes))
	rec.askedAt = r.host.Now()
	r.peers[rec.source].refill.budget.Sent(rec.askedAt)
	r.setAlarm(pollEvery, r.poll)
}

// poll gives up a source that may have died, each time later, so that one behind a full link gets through in the end.
func (r *Replica) poll() {
	rec := r.recovery
	if silence := r.host.Now() - max(rec.askedAt, r.peers[rec.source].heardAt); silence > backOff(lately, rec.abandoned, 4) {
		rec.abandoned++
		r.beginRound()
		return
	}
	// Behind a queue the polls get rarer, but the source must not seem silent for want of one.
	if now := r.host.Now(); now-rec.polledAt >= min(uplink.RepeatAfter(r.handover.queue, now-rec.askedAt), lately/2) {
		rec.polledAt = now
		r.sendBulk(rec.source, wire.AppendU64(r.header(rec.source, kindPoll), rec.request))
	}
	r.setAlarm(pollEvery, r.poll)
}

func (r *Replica) receivePoll(from, kind int, in *wire.Reader) error {
	request, rec := in.U64(), r.recovery
	switch err := in.Done(); {
	case err != nil:
		return err
	case kind == kindPoll:
		r.peers[from].refill.copiesUntil = r.host.Now() + lately
		r.send(from, r.header(from, kindTicket)) // a sign of life, which need not wait
		r.sendBulk(from, wire.AppendU64(r.header(from, kindPolled), request))
	case rec != nil && rec.next != 0 && from == rec.source && request == rec.request:
		r.fetch()
	}
	return nil
}

// receiveFetch sends entries that lead up to the asker's goal, or none if this
// log no longer does.
func (r *Replica) receiveFetch(from int, in *wire.Reader) error {
	round, next, goal, bytes := in.U64(), in.U64(), disklog.ReadPosition(in), in.U32()
	if err := in.Done(); err != nil {
		return err
	}
	r.peers[from].refill.copiesUntil = r.host.Now() + lately
	var entries []*pb.Entry
	if next > 0 && r.log.History().Holds(goal) {
		var err error
		entries, err = r.log.Entries(next, goal.Index+1, uint64(min(bytes, fetchBytes)))
		must(err)
	}
	b := wire.AppendU64(wire.AppendU64(r.header(from, kindEntries), round), next)
	r.sendBulk(from, wire.AppendList(b, entries, func(b []byte, e *pb.Entry) []byte { return wire.AppendBytes(b, e.GetData()) }))
	return nil
}

func (r *Replica) receiveEntries(from int, in *wire.Reader) error {
	round, next := in.U64(), in.U64()
	data := wire.ReadList(in, maxFetched, func(in *wire.Reader) []byte { return in.Bytes(MaxEntry) })
	rec := r.recovery
	if err := in.Done(); err != nil || rec == nil || round != rec.round || from != rec.source || next != rec.next || next == 0 {
		return err
	}
	if len(data) == 0 || uint64(len(data)-1) > rec.goal.Index-next {
		r.beginRound()
		return nil
	}
	r.peers[from].refill.budget.Arrived(r.host.Now())
	entries := make([]*pb.Entry, len(data))
	for i, d := range data {
		entries[i] = disklog.NewEntry(disklog.Position{Term: rec.answers[from].history.Term(next), Index: next}, d)
		next++
	}
	if r.tooEarly(from, entries) { // the next poll takes them for lost
		return nil
	}
	b := &rec.branch
	if len(b.entries) == 0 {
		b.base = rec.next - 1
	}
	switch err := r.grow(b, entries); {
	case err != nil:
		r.doubtSource(err)
		return nil
	case !b.mustWait(r.log):
		r.log.Put(b.entries...)
		*b = branch{}
	case next > rec.goal.Index:
		// Both logs end in the same term, and this one may be the one that counts.
		r.noteLie(from, errFork)
		r.noteFork()
		r.readyGoal = r.log.History().Last()
	}
	rec.next = 0
	r.alarm.cancel()
	r.log.WhenDurable(func() { r.copyFrom(next) })
	return nil
}

// doubtSource is for entries that do not follow from this log. An earlier leader may have given the two replicas different
// entries for one position, so it first compares all that may not have counted. If that does not help, the source lies.
func (r *Replica) doubtSource(err error) {
	if rec := r.recovery; !rec.compared {
		rec.compared, rec.branch = true, branch{}
		r.copyFrom(r.lastAppliedOnDisk().Index + 1)
		return
	}
	r.noteLie(r.recovery.source, err)
	r.peers[r.recovery.source].lied = true
	r.beginRound()
}
