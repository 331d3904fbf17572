package guestbook

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file has a close take in the books. The leader asks the followers for their seconds, each of which
// is the signed list of one book. The close carries those of a majority, and every replica adds them to its list.
// So the leader can leave out neither a join that it has never seen, nor one that it would rather hide.

// Requests returns the genuine ones that the book has for a lane and the log lacks, of voters who have no ballot in it.
func (b *Book) Requests(lane int) (requests []federation.Request) {
	b.forgetLogged()
	b.check(b.joins)
	for _, j := range b.joinsIn(lane) {
		requests = append(requests, j.Request)
	}
	return requests
}

func (b *Book) joinsIn(lane int) []*join {
	return slices.DeleteFunc(slices.Clone(b.joins), func(j *join) bool { return !j.Lanes.Has(lane) })
}

// A closing is a close that this leader has decided on, and that has yet to take effect.
type closing struct {
	*ballotbox.Close
	seconds    []ballotbox.Second
	isProposed bool
	mark       uint64 // the end of the log at some time after that, or zero
}

func (c *closing) hasSecondOf(replica int) bool {
	return slices.ContainsFunc(c.seconds, func(s ballotbox.Second) bool { return s.Replica == replica })
}

// Propose gets a close seconded and into the log. It goes on until the lane is closed or extended, or the term ends.
// The close must list the leader's own [Book.Requests].
func (b *Book) Propose(decided *ballotbox.Close) {
	own := decided.Motion(b.term).Second(b.Signer, nil)
	c := &closing{Close: decided, seconds: []ballotbox.Second{own}}
	b.closings[c.Lane] = c
	b.pursue(c)
}

func (b *Book) pursue(c *closing) {
	if b.closings[c.Lane] != c || b.Box.Closed().Has(c.Lane) || !b.Box.Closes(c.Lane).Equal(c.Closes) {
		return
	}
	switch applied, last := b.Log.Progress(); {
	case !c.isProposed:
		for to := range b.office.Replicas {
			if !c.hasSecondOf(to) {
				b.Outbox.Add(to, door.Note{Kind: door.Closing, Body: c.Motion(b.term).Append(nil)})
			}
		}
		b.proposeSeconded(c)
	case c.mark == 0:
		c.mark = last
	case c.mark <= applied: // it has had no effect, since the log has replaced a seconder's key meanwhile
		b.Propose(c.Close)
		return
	}
	b.Host.After(timing.Tick, func() { b.pursue(c) })
}

func (b *Book) proposeSeconded(c *closing) {
	if len(c.seconds) == b.office.Majority() {
		b.addNews(c.Close)
		c.isProposed = b.Log.Propose(c.SecondedEntry(c.seconds)) == nil
	}
}

// addNews has a close list the joins that the book has got since the leader decided on it.
func (b *Book) addNews(c *ballotbox.Close) {
	listed := map[federation.Request]bool{}
	for _, q := range c.Requests {
		listed[q] = true
	}
	all := slices.Concat(c.Requests, slices.DeleteFunc(b.Requests(c.Lane), func(q federation.Request) bool { return listed[q] }))
	c.Requests, c.Uncounted = all[:min(len(all), ballotbox.MaxRequests)], c.Uncounted || len(all) > ballotbox.MaxRequests
}

// second answers the leader's motion, unless that comes before the closing time that it names.
func (b *Book) second(body []byte) {
	r := wire.NewReader(body)
	motion := ballotbox.ReadMotion(r)
	if r.Done() != nil || motion.Term != b.term || !b.office.Lanes().Has(motion.Lane) || b.Log.IsEarly(b.leader, motion.Closes) {
		return
	}
	requests := b.Requests(motion.Lane)
	if len(requests) > ballotbox.MaxSeconded { // the leader gets the rest first, and lists them itself
		b.handIn(b.joinsIn(motion.Lane)[ballotbox.MaxSeconded:], []int{b.leader})
	}
	second := motion.Second(b.Signer, requests)
	b.Outbox.Add(b.leader, door.Note{Kind: door.Seconded, Body: ballotbox.AppendSecond(wire.AppendU8(nil, motion.Lane), second)})
}

func (b *Book) takeSecond(from int, body []byte) {
	r := wire.NewReader(body)
	lane, second := r.U8(), ballotbox.ReadSecond(r)
	if r.Done() != nil || lane >= len(b.closings) || second.Replica != from {
		return
	}
	c := b.closings[lane]
	if c == nil || len(c.seconds) == b.office.Majority() || c.hasSecondOf(from) {
		return
	}
	if c.Motion(b.term).IsSecondedBy(b.Signer.Manifest(), b.Signer.ID().Office, second) {
		c.seconds = append(c.seconds, second)
		b.proposeSeconded(c)
	}
}
