package replica

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/wire"
)

// Recovery makes a replica at least as well informed as it ever claimed to be,
// whatever has happened to its disk. It asks every peer for its term and log,
// takes the highest term as one that it has voted in, and copies the most
// advanced log.
//
// It needs every peer because an earlier process may have promised something to
// just one: a vote to a candidate, or an acknowledgement to a leader. That peer
// answers with a term and a log that cover the promise, the uncommitted tail
// included, and refuses the earlier process's messages from then on.
//
// It asks until two rounds in a row are answered by the same processes. Between
// those rounds they all ran at once, and at that moment only a minority of disks
// was short of anything. Every committed entry and every won election was thus
// known to a process that went on to answer the second round. One round would
// not do: with five replicas, a loss can move from one peer to the next just
// ahead of the probes.
type recovery struct {
	round   uint64    // random, so that an old answer never fits
	answers []*answer // to this round, by replica
	earlier []*answer // to the round before
	tries   int       // of the request that is out

	lost   []int    // the replicas with lost disks, if they are a majority
	source int      // whom to copy from, or this replica once there is no need
	goal   position // the end of the source's log when it answered
	next   uint64   // the first entry that is still missing; 0 if none is asked for
}

// An answer is a replica's state at some moment after it got a probe.
type answer struct {
	life, term, commit uint64
	whole              bool
	history            history
}

const (
	probeRetry = 50 * time.Millisecond
	fetchRetry = 250 * time.Millisecond
	fetchBytes = 4 << 20
	maxFetched = fetchBytes // entries in one message: each counts for a byte at least
)

func (r *Replica) beginRound() {
	rec := r.recovery
	*rec = recovery{round: r.random(), answers: make([]*answer, len(r.peers)), earlier: rec.answers, lost: rec.lost}
	r.probeAll()
}

func (r *Replica) probeAll() {
	for _, to := range r.unanswered() {
		r.probe(to)
	}
	r.setAlarm(backOff(probeRetry, r.recovery.tries, 4), r.probeAll)
	r.recovery.tries++
}

func (r *Replica) probe(to int) {
	r.send(to, wire.AppendU64(wire.AppendU64(r.header(to, kindProbe), r.life), r.recovery.round))
}

func (r *Replica) unanswered() (peers []int) {
	for i, a := range r.recovery.answers {
		if a == nil && r.isPeer(i) {
			peers = append(peers, i)
		}
	}
	return peers
}

// receiveProbe answers in any state, so that a whole office can start at once.
func (r *Replica) receiveProbe(from int, in *wire.Reader) error {
	life, round := in.U64(), in.U64()
	if err := in.Done(); err != nil {
		return err
	}
	if p := &r.peers[from]; p.life != life {
		p.life = life
		p.issued++
		r.lostTouch(from)
		if r.recovery != nil && r.recovery.answers[from] == nil {
			r.probe(from) // it has just come up, and missed the last one
		}
	}
	r.send(from, r.ownAnswer().append(wire.AppendU64(r.header(from, kindAnswer), round)))
	return nil
}

// ownAnswer includes what is not yet synced: a leader sends entries while it
// syncs them, so a follower may have acknowledged those too.
func (r *Replica) ownAnswer() *answer {
	a := &answer{life: r.life, commit: r.applied}
	if r.node != nil {
		r.handleReady()
		a.commit = r.node.BasicStatus().GetCommit()
	}
	a.term, a.whole, a.history = r.log.state.term, r.log.state.whole, r.log.history
	return a
}

func (a *answer) append(b []byte) []byte {
	b = wire.AppendU64(wire.AppendU64(wire.AppendU64(b, a.life), a.term), a.commit)
	return wire.AppendList(wire.AppendBool(b, a.whole), a.history, appendPosition)
}

func readAnswer(in *wire.Reader) *answer {
	a := &answer{life: in.U64(), term: in.U64(), commit: in.U64(), whole: in.Bool(), history: readHistory(in)}
	if last := a.history.last(); last.term > a.term || last.index < a.commit {
		in.Fail("an answer contradicts its own log")
	}
	return a
}

func (r *Replica) receiveAnswer(from int, in *wire.Reader) error {
	round, a := in.U64(), readAnswer(in)
	rec := r.recovery
	if err := in.Done(); err != nil || rec == nil || round != rec.round || rec.answers[from] != nil {
		return err
	}
	rec.answers[from] = a
	if len(r.unanswered()) > 0 {
		return nil
	}
	rec.answers[r.id.Replica] = r.ownAnswer()
	sameProcess := func(a, b *answer) bool { return a.life == b.life }
	switch {
	case !slices.EqualFunc(rec.answers, rec.earlier, sameProcess):
		r.beginRound()
	case r.majorityLost():
		r.setAlarm(time.Second, r.beginRound) // somebody may yet put a disk back
	default:
		r.adopt()
	}
	return nil
}

func (r *Replica) majorityLost() bool {
	rec := r.recovery
	var lost []int
	for i, a := range rec.answers {
		if !a.whole {
			lost = append(lost, i)
		}
	}
	if len(lost) < r.majority() {
		lost = nil
	} else if rec.lost == nil {
		r.host.Log().Error("the office has stopped: a majority of its disks is lost", "replicas", lost)
	}
	rec.lost = lost
	return lost != nil
}

// adopt takes the highest term and starts to copy the most advanced log.
func (r *Replica) adopt() {
	rec := r.recovery
	rec.source, rec.goal = r.id.Replica, r.log.history.last()
	state := r.log.state
	for i, a := range rec.answers {
		state.term = max(state.term, a.term)
		if last := a.history.last(); last.compare(rec.goal) > 0 {
			rec.source, rec.goal = i, last
		}
	}
	// A vote for itself keeps the replica from giving another in this term, and
	// is never counted, since a campaign starts a new term.
	state.vote = raftID(r.id.Replica)
	r.log.setState(state)
	r.copyFrom(r.log.history.shared(rec.answers[rec.source].history) + 1)
}

func (r *Replica) copyFrom(next uint64) {
	rec := r.recovery
	if next <= rec.goal.index {
		rec.next, rec.tries = next, 0
		r.fetch()
		return
	}
	r.alarm.cancel()
	state := r.log.state
	state.whole = true
	r.log.setState(state)
	r.log.whenDurable(r.finishRecovery)
}

func (r *Replica) fetch() {
	rec := r.recovery
	b := wire.AppendU64(r.header(rec.source, kindFetch), rec.round)
	r.send(rec.source, appendPosition(wire.AppendU64(b, rec.next), rec.goal))
	r.setAlarm(backOff(fetchRetry, rec.tries, 3), r.fetch)
	rec.tries++
}

// receiveFetch sends entries that lead up to the asker's goal, or none if this
// log no longer does.
func (r *Replica) receiveFetch(from int, in *wire.Reader) error {
	round, next, goal := in.U64(), in.U64(), readPosition(in)
	if err := in.Done(); err != nil {
		return err
	}
	var entries []*pb.Entry
	if next > 0 && r.log.history.holds(goal) {
		var err error
		entries, err = r.log.entries(next, goal.index+1, fetchBytes)
		must(err)
	}
	b := wire.AppendU64(wire.AppendU64(r.header(from, kindEntries), round), next)
	r.send(from, wire.AppendList(b, entries, func(b []byte, e *pb.Entry) []byte { return wire.AppendBytes(b, e.GetData()) }))
	return nil
}

func (r *Replica) receiveEntries(from int, in *wire.Reader) error {
	round, next := in.U64(), in.U64()
	data := wire.ReadList(in, maxFetched, func(in *wire.Reader) []byte { return in.Bytes(MaxEntry) })
	rec := r.recovery
	if err := in.Done(); err != nil || rec == nil || round != rec.round || from != rec.source || next != rec.next || next == 0 {
		return err
	}
	if len(data) == 0 || uint64(len(data)-1) > rec.goal.index-next {
		r.beginRound()
		return nil
	}
	// The first entry may replace a tail of this log. No entry of that tail was
	// committed, or the most advanced log would hold it.
	for _, d := range data {
		r.log.put(newEntry(position{term: rec.answers[from].history.term(next), index: next}, d))
		next++
	}
	rec.next = 0
	r.alarm.cancel()
	r.log.whenDurable(func() { r.copyFrom(next) })
	return nil
}

func (r *Replica) finishRecovery() {
	for _, a := range r.recovery.answers {
		// A peer's commit index holds for this log as far as the logs agree.
		r.readyAt = max(r.readyAt, min(a.commit, r.log.history.shared(a.history)))
	}
	r.host.Log().Info("recovered", "term", r.log.state.term, "entries", len(r.log.places), "source", r.recovery.source)
	r.recovery, r.inherited = nil, r.log.history.last().index
	r.replay(r.effects.file.scan())
}

func (r *Replica) recoveryWaitsFor() string {
	rec := r.recovery
	if rec.lost != nil {
		return fmt.Sprintf("stopped: a majority of the office's disks is lost, those of replicas %v", rec.lost)
	}
	if peers := r.unanswered(); len(peers) > 0 {
		return fmt.Sprintf("waiting for an answer from replicas %v", peers)
	}
	return fmt.Sprintf("copying the log of replica %d: at entry %d of %d", rec.source, len(r.log.places), rec.goal.index)
}
