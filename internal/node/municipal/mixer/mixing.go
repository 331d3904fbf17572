package mixer

import (
	"cmp"
	"slices"

	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/lodging"
	"referendum/wire"
)

// mixing is the part of a job that gets a recorded batch mixed twice, and into the log.
type mixing struct {
	hasMixer   bool                         // somebody has been asked in this round
	mixer      federation.ReplicaID         // who
	isLost     bool                         // the link to that one has broken since, so no slow line is carrying the question or its reply
	asked      map[int]int                  // how often each holder has been
	owing      map[federation.ReplicaID]int // replies that were asked for; no others are checked
	passedOnBy map[int]bool                 // the office's own replicas, in this round
	checking   int                          // replies

	reply      []byte // the first true one
	transcript *lodging.Transcript
	entry      []byte
	proposedIn uint64 // the term in which this replica proposed it
}

func newMixing() mixing {
	return mixing{asked: map[int]int{}, owing: map[federation.ReplicaID]int{}, passedOnBy: map[int]bool{}}
}

// askToMix sends the deposits to one replica in each round. It turns to another holder
// before it asks the same one again, since all of a holder's replicas may lie alike.
func (x *Mixer) askToMix(j *job) {
	if j.records == nil || j.hasMixer || j.transcript != nil {
		return
	}
	var alive []federation.ReplicaID
	for id := range holder.Replicas(x.m, x.self.Office, holder.Mix) {
		if j.heard[id] {
			alive = append(alive, id)
		}
	}
	if len(alive) == 0 || !x.findPlace(j) {
		return
	}
	chosen := slices.MinFunc(alive, func(a, b federation.ReplicaID) int {
		return cmp.Or(cmp.Compare(j.asked[a.Office], j.asked[b.Office]), cmp.Compare(x.burden[a], x.burden[b]))
	})
	j.hasMixer, j.mixer, j.isLost = true, chosen, false
	j.asked[chosen.Office]++
	j.owing[chosen]++
	x.burden[chosen]++
	x.sendWithKeys(j, chosen, holder.Mix, x.Keys(), holder.MixQuestion(x.Keys(), j.batch, j.records, j.deposits))
}

// loseMixes notes that the link to a replica has broken, for each job that waits for its reply.
func (x *Mixer) loseMixes(peer federation.ReplicaID) {
	for _, q := range x.queues {
		for _, j := range q.jobs {
			j.isLost = j.isLost || j.hasMixer && j.mixer == peer && j.owing[peer] > 0
		}
	}
}

func (x *Mixer) takeReply(j *job, from federation.ReplicaID, reply []byte) {
	if j.owing[from] == 0 {
		return
	}
	j.owing[from]--
	x.mix(j, reply, func(err error) {
		if err == nil {
			x.burden[from]--
			return
		}
		x.warnOfMix(from)(err)
		if j.asked[from.Office] == 1 { // or else liars could keep the office busy without a pause
			j.hasMixer = false
			x.askToMix(j)
		}
	})
}

// takePassedOn takes a holder's reply that another replica of this office has got.
func (x *Mixer) takePassedOn(j *job, from federation.ReplicaID, reply []byte) {
	if !j.passedOnBy[from.Replica] {
		j.passedOnBy[from.Replica] = true
		x.mix(j, reply, x.warnOfMix(from))
	}
}

func (x *Mixer) warnOfMix(from federation.ReplicaID) func(error) {
	return func(err error) {
		if err != nil {
			x.Host.Log().Warn("refused a mix of a batch", "from", x.m.ReplicaName(from), "error", err)
		}
	}
}

// mix checks a holder's reply and does the second mix, in the background. It does
// nothing for a job that has its transcript.
//
// An envelope that an earlier batch has opened must stay shut. Only cheats make those, so a batch does
// not wait for the earlier ones. It goes by those that the log has so far, and propose redoes it if that was wrong.
func (x *Mixer) mix(j *job, encoded []byte, done func(error)) {
	if j.transcript != nil {
		return
	}
	r := wire.NewReader(encoded)
	reply := lodging.ReadReply(r)
	if err := r.Done(); err != nil {
		done(err)
		return
	}
	keys, repeats := x.Box.Keys(), x.Box.Repeated(j.queue.lane, &reply.Mix)
	var transcript *lodging.Transcript
	var entry []byte
	var err error
	j.checking++
	x.Host.Compute(func() {
		if transcript, err = j.lane.MixEnvelopes(keys.OfficeLodgingSecret(x.Secrets), j.batch, reply, repeats); err == nil {
			entry = ballotbox.MixedEntry(j.queue.referendum, transcript)
		}
	}, func() {
		j.checking--
		if err == nil && j.transcript == nil {
			j.reply, j.transcript, j.entry, j.waits = encoded, transcript, entry, false
			x.passOn(j)
			x.lookIn(0)
		}
		done(err)
	})
}

// passOn gives a follower's true reply to the leader, which checks it like any other.
func (x *Mixer) passOn(j *job) {
	if leader := x.status.Leader; leader != replica.NoLeader && leader != x.self.Replica {
		message := holder.Message{Topic: holder.Mix, Referendum: j.queue.referendum, Body: slices.Concat(j.id[:], j.reply)}
		x.Host.Send(federation.ReplicaID{Office: x.self.Office, Replica: leader}, host.KindFromHolder, message.Encode())
	}
}

// propose puts a lane's transcripts into the log in order, without waiting for each to be applied.
// The log ignores one that comes out of turn or has the wrong repeats, and never publishes it.
func (x *Mixer) propose(q *queue) {
	for i, j := range q.jobs {
		switch {
		case j.transcript == nil || !x.status.Leading:
			return
		case !slices.Equal(j.transcript.Repeats, x.Box.Repeated(q.lane, &j.transcript.Deposits)):
			for _, later := range q.jobs[i:] {
				later.proposedIn = 0
			}
			j.transcript = nil
			x.mix(j, j.reply, x.warnOfMix(x.self))
			return
		case j.proposedIn == x.status.Term: // a leader keeps its entry for as long as it keeps its term
			continue
		}
		if err := x.Propose(j.entry); err != nil {
			return
		}
		j.proposedIn = x.status.Term
	}
}
