package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation"
	"referendum/wire"
)

// Recovery makes a replica as well informed as its peers, whatever has happened
// to its disk. It asks them for their terms and logs, takes the highest term as
// one that it has voted in, and copies the most advanced log. It goes no further
// if a witness knows of a log that went beyond that one.
//
// An earlier process may have promised something to just one peer: a vote to a
// candidate, or an acknowledgement to a leader. If that peer answers, its term and
// log cover the promise, the uncommitted tail included, and it refuses the earlier
// process's messages from then on. If a peer is missing, the replica moves to a
// term above all that a quorum of witnesses has heard of, so that no leader can go
// on counting an old promise. It is then ready only once it has applied an entry
// of a new leader.
//
// It asks until two rounds in a row are answered by the same processes. Between
// those rounds they all ran at once, and at that moment only a minority of disks
// was short of anything. Every committed entry and every won election was thus
// known to a process that went on to answer the second round, or to the
// witnesses. One round would not do: with five replicas, a loss can move from one
// peer to the next just ahead of the probes.
type recovery struct {
	since   time.Duration // when the process started
	began   time.Duration // this round
	round   uint64        // random, so that an old answer never fits
	answers []*answer     // to this round, by replica
	earlier []*answer     // to the round before
	floor   position      // the witnesses' when this round began
	tries   int           // of the request that is out
	stopped string        // why the answers will not do, if they show a loss

	abandoned int // copies so far, whose source fell silent
	copying   bool
	source    int      // whom to copy from, or this replica once there is no need
	goal      position // the end of the source's log when it answered
	next      uint64   // the first entry that is still missing; 0 if none is asked for
}

// An answer is a replica's state at some moment after it got a probe.
type answer struct {
	life, term, commit uint64
	whole, recovered   bool
	history            history
}

const (
	probeRetry = 50 * time.Millisecond
	fetchRetry = 250 * time.Millisecond
	fetchBytes = 4 << 20
	maxFetched = fetchBytes // entries in one message: each counts for a byte at least

	// patience is how long a replica waits for everybody before it makes do with
	// enough. At an office's first start it waits longer, so that replica 0 can lead.
	patience      = 500 * time.Millisecond
	firstPatience = 2500 * time.Millisecond
	// witnessPatience is how long an office that has restarted whole waits for its last witnesses.
	witnessPatience = time.Second
)

func (r *Replica) beginRound() {
	rec := r.recovery
	*rec = recovery{
		since: rec.since, began: r.host.Now(), round: r.random(), floor: r.panel.floor, stopped: rec.stopped, abandoned: rec.abandoned,
		answers: make([]*answer, len(r.peers)), earlier: rec.answers,
	}
	r.probeAll()
}

func (r *Replica) probeAll() {
	rec := r.recovery
	for _, to := range r.unanswered() {
		r.probe(to)
	}
	if rec.earlier == nil || rec.tries > 0 {
		r.askWitnesses()
	}
	r.setAlarm(backOff(probeRetry, rec.tries, 2), func() {
		r.probeAll()
		r.weighAnswers()
	})
	rec.tries++
}

func (r *Replica) probe(to int) {
	r.send(to, wire.AppendU64(r.header(to, kindProbe), r.recovery.round))
}

func (r *Replica) unanswered() (peers []int) {
	for i, a := range r.recovery.answers {
		if a == nil && r.isPeer(i) {
			peers = append(peers, i)
		}
	}
	return peers
}

// receiveProbe answers in any state, so that a whole office can start at once. The answer
// also opens the connection for entries, which a later leader then need not wait for.
func (r *Replica) receiveProbe(from int, in *wire.Reader) error {
	round := in.U64()
	if err := in.Done(); err != nil {
		return err
	}
	r.sendBulk(from, r.ownAnswer().append(wire.AppendU64(r.header(from, kindAnswer), round)))
	return nil
}

// ownAnswer includes what is not yet synced: a leader sends entries while it
// syncs them, so a follower may have acknowledged those too.
func (r *Replica) ownAnswer() *answer {
	a := &answer{life: r.life, commit: r.applied, recovered: r.recovery == nil}
	if r.node != nil {
		r.handleReady()
		a.commit = r.node.BasicStatus().GetCommit()
	}
	a.term, a.whole, a.history = r.log.state.term, r.log.state.whole, r.log.history
	return a
}

func (a *answer) append(b []byte) []byte {
	b = wire.AppendU64(wire.AppendU64(b, a.term), a.commit)
	return wire.AppendList(wire.AppendBool(wire.AppendBool(b, a.whole), a.recovered), a.history, appendPosition)
}

func readAnswer(in *wire.Reader) *answer {
	a := &answer{term: in.U64(), commit: in.U64(), whole: in.Bool(), recovered: in.Bool(), history: readHistory(in)}
	if last := a.history.last(); last.term > a.term || last.index < a.commit {
		in.Fail("an answer contradicts its own log")
	}
	return a
}

func (r *Replica) receiveAnswer(from int, in *wire.Reader) error {
	round, a := in.U64(), readAnswer(in)
	rec := r.recovery
	if a.term > r.lastTerm() {
		in.Fail("an answer's term is beyond belief")
	}
	if err := in.Done(); err != nil || rec == nil || round != rec.round || rec.copying || rec.answers[from] != nil {
		return err
	}
	a.life, rec.answers[from] = r.peers[from].life, a
	r.weighAnswers()
	return nil
}

// weighAnswers goes on to another round or to the copying, or leaves the replica waiting.
func (r *Replica) weighAnswers() {
	rec := r.recovery
	if rec.copying {
		return
	}
	rec.answers[r.id.Replica] = r.ownAnswer()
	if !r.roundIsOver() {
		return
	}
	sameProcess := func(a, b *answer) bool { return a == nil && b == nil || a != nil && b != nil && a.life == b.life }
	// A witness that answered during the round may know of more than a peer did before it.
	if !slices.EqualFunc(rec.answers, rec.earlier, sameProcess) || rec.floor != r.panel.floor {
		r.beginRound()
		return
	}
	rec.source, rec.goal = r.id.Replica, r.log.history.last()
	for i, a := range rec.answers {
		if a != nil && a.history.last().compare(rec.goal) > 0 {
			rec.source, rec.goal = i, a.history.last()
		}
	}
	loss := r.findLoss()
	if loss != "" && loss != rec.stopped {
		r.host.Log().Error(loss)
	}
	switch rec.stopped = loss; {
	case loss == "" && (r.heardWitnesses() || r.needsNoWitness()):
		r.adopt()
	case r.host.Now()-rec.began >= patience: // somebody may yet put a disk back
		r.beginRound()
	}
}

// roundIsOver reports whether all peers have answered, or else enough of them and
// of the witnesses, with no more to be expected.
func (r *Replica) roundIsOver() bool {
	rec, missing := r.recovery, r.unanswered()
	switch {
	case len(missing) == 0:
		return true
	case len(r.peers)-len(missing) < r.majority() || r.panel.known() < r.panel.quorum():
		return false
	}
	expected := func(peer int) bool { return rec.earlier == nil || rec.earlier[peer] != nil }
	return !slices.ContainsFunc(missing, expected) || r.waited(rec.began)
}

func (r *Replica) waited(since time.Duration) bool {
	now := r.host.Now()
	return now-since >= patience && (!r.Unused() || now-r.recovery.since >= firstPatience)
}

// findLoss says in words what the answers show to be lost, if anything.
func (r *Replica) findLoss() string {
	var lost []int
	for i, a := range r.recovery.answers {
		if a != nil && !a.whole {
			lost = append(lost, i)
		}
	}
	switch {
	case len(lost) >= r.majority():
		return fmt.Sprintf("stopped: a majority of the office's disks is lost, those of replicas %v. "+
			"Put a current disk back, or have the office recorded as failed", lost)
	case r.recovery.goal.compare(r.panel.floor) < 0:
		return r.describeLoss(r.recovery.goal)
	}
	best := r.recovery.answers[r.recovery.source].history
	return cmp.Or(r.describeRestore(best), r.describeRewrite(best))
}

// describeRewrite says so if a peer's log would replace an entry that was applied here.
// A replica that copied it would lose the only true log, if that peer lies.
func (r *Replica) describeRewrite(best history) string {
	if r.log.history.shared(best) == r.log.history.last().index {
		return ""
	}
	applied, err := r.effects.last()
	must(err)
	if !r.log.history.holds(applied) || best.holds(applied) {
		return ""
	}
	return fmt.Sprintf("stopped: the log of replica %d lacks entry %d, which was applied here. That replica lies, "+
		"or a majority of the office's disks has lost data. Keep every disk", r.recovery.source, applied.index)
}

// heardWitnesses reports whether enough witnesses have answered. After a restart of the whole
// office that is all that can. What counted while too few were in reach may be known to just one.
func (r *Replica) heardWitnesses() bool {
	p := &r.panel
	return p.complete() || p.consulted() && (r.peerHasRecovered() || r.host.Now()-r.recovery.since >= witnessPatience)
}

func (r *Replica) peerHasRecovered() bool {
	return slices.ContainsFunc(r.recovery.answers, func(a *answer) bool { return a != nil && a.recovered })
}

// needsNoWitness reports whether the replica, which has heard all its peers, has
// waited for the witnesses and has other grounds to think that the office was not
// restored: a peer has got past this check, an official has vouched for the disk, or
// nobody can have voted yet.
func (r *Replica) needsNoWitness() bool {
	if !r.waited(r.recovery.since) {
		return false
	}
	if r.log.vouched || r.peerHasRecovered() {
		return true
	}
	now, agreed := r.Clock()
	opened := func(referendum federation.Referendum) bool { return !now.Before(referendum.Opens) }
	return agreed && !slices.ContainsFunc(r.signer.Manifest().Referenda, opened)
}

// adopt takes the highest term and starts to copy the most advanced log.
func (r *Replica) adopt() {
	rec, state := r.recovery, r.log.state
	state.term = max(state.term, r.panel.term)
	for _, a := range rec.answers {
		if a != nil {
			state.term = max(state.term, a.term)
		}
	}
	if !r.panel.complete() && !r.peerHasRecovered() {
		state.term += r.random() % termLeap
	}
	if len(r.unanswered()) > 0 {
		state.term++
		r.readyTerm = state.term
	}
	// A vote for itself keeps the replica from giving another in this term, and
	// is never counted, since a campaign starts a new term.
	state.vote = raftID(r.id.Replica)
	r.log.setState(state)
	rec.copying = true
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

// fetch asks for the next entries. It gives up a source that may have died, each time
// later, so that a slow one gets through in the end.
func (r *Replica) fetch() {
	rec := r.recovery
	if rec.tries > 1+rec.abandoned {
		rec.abandoned++
		r.beginRound()
		return
	}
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
	for i, a := range r.recovery.answers {
		r.peers[i].consulted = a != nil && a.life == r.peers[i].life
		if a != nil { // its commit index holds for this log as far as the logs agree
			r.readyAt = max(r.readyAt, min(a.commit, r.log.history.shared(a.history)))
		}
	}
	r.host.Log().Info("recovered", "term", r.log.state.term, "entries", len(r.log.places), "source", r.recovery.source)
	r.recovery = nil
	r.replay(r.effects.file.scan())
}
