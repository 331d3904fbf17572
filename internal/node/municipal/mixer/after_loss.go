package mixer

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/sig"
)

// A town that has accepted a loss of entries may have lost a batch that its recorders have. They record no batch that overlaps that one,
// and the pool still has its oldest members. If the town just went on, it could never seal.
//
// Such a town therefore takes no voters, and shows no batch, until most recorders have borne its log out: each has named only batches that
// the log knows. The leader fetches any other and logs it, and the ballot box then cuts it again or gives it up.
// The next ballot in the log shows that this has happened, so no later start waits again.

// An enquiry has the recorders' answers about one lane.
type enquiry struct {
	enquiredAt time.Duration
	bearsOut   map[federation.ReplicaID]bool // by its last answer; false if that named a batch which the log lacks
	fetchedAt  map[int]bool                  // the recorders that have been asked for such batches since the last enquiry
}

// mostFetched bounds the batches that one recorder is asked for at once.
const mostFetched = 64

// doubts reports whether a lane must still be borne out. A test counts for nothing.
func (x *Mixer) doubts(q *queue) bool {
	if !x.Box.MayLackBatches(q.lane) || x.m.IsTest(q.referendum) {
		return false
	}
	return !x.m.MostRecorders(x.self.Office, x.recordersSaying(q, true))
}

// recordersSaying returns the recorders in which a majority has answered in the same way.
func (x *Mixer) recordersSaying(q *queue, bearsOut bool) []int {
	return slices.DeleteFunc(x.m.Recorders(x.self.Office), func(office int) bool {
		replicas := 0
		for id, said := range q.bearsOut {
			if id.Office == office && said == bearsOut {
				replicas++
			}
		}
		return replicas < x.m.Offices[office].Majority()
	})
}

func (x *Mixer) enquire(q *queue) {
	if now := x.Host.Now(); q.bearsOut == nil {
		q.enquiry = enquiry{now, map[federation.ReplicaID]bool{}, map[int]bool{}}
	} else if now-q.enquiredAt >= longestPause {
		q.enquiredAt = now
		clear(q.fetchedAt)
	} else {
		return
	}
	for id := range holder.Replicas(x.m, x.self.Office, holder.LastBatches) {
		x.send(q, id, holder.LastBatches, nil)
	}
}

func (x *Mixer) takeLastBatches(q *queue, from federation.ReplicaID, ids []byte) {
	if q.bearsOut == nil || len(ids)%len(sig.Digest{}) != 0 || !x.m.RecordsFor(from.Office, x.self.Office) || !x.doubts(q) {
		return
	}
	own := map[sig.Digest]bool{}
	for _, id := range x.Box.SettledBatches(q.lane) {
		own[id] = true
	}
	lacking := slices.DeleteFunc(slices.Collect(slices.Chunk(ids, len(sig.Digest{}))), func(id []byte) bool { return own[sig.Digest(id)] })
	if q.bearsOut[from] = len(lacking) == 0; q.bearsOut[from] || !x.status.Leading || !x.Box.LogsLostBatches() || q.fetchedAt[from.Office] {
		return
	}
	q.fetchedAt[from.Office] = true
	for _, id := range lacking[:min(len(lacking), mostFetched)] {
		x.send(q, from, holder.LastBatches, id)
	}
}

// takeLostBatch leaves it to the ballot box to check the batch. If the entry is lost, the next enquiry brings it again.
func (x *Mixer) takeLostBatch(q *queue, from federation.ReplicaID, shown []byte) {
	if x.status.Leading && q.fetchedAt[from.Office] && x.doubts(q) {
		_ = x.Propose(ballotbox.LostBatchEntry(shown))
	}
}

// describeDoubt says for whom a lane waits, or that it waits in vain.
func (x *Mixer) describeDoubt(q *queue) string {
	recorders, refusing, agreeing := x.m.Recorders(x.self.Office), x.recordersSaying(q, false), x.recordersSaying(q, true)
	if x.Box.LogsLostBatches() {
		refusing = nil // they agree once their batches are logged
	}
	if why := x.describeRefusal(q, refusing); why != "" {
		return why
	}
	var awaited []string
	for _, office := range recorders {
		if !slices.Contains(refusing, office) && !slices.Contains(agreeing, office) {
			awaited = append(awaited, x.m.Offices[office].ID)
		}
	}
	return fmt.Sprintf("waiting for its recorders: this office has gone on after a loss of data, and takes no votes until most of them have said "+
		"that they have no batch which its log lacks. Otherwise it might never seal. Have the offices %v started, or rebuilt from their backups", awaited)
}
