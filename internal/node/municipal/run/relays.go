package run

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A relay is what a Runner knows of one of the office's relays. It keeps one
// run key from each, and asks for the next as it starts a run with that.
// So the reply shows, while the voters answer, whether that relay is still there.
type relay struct {
	key       *shuffle.RunKey
	heard     time.Duration   // when it came
	last      sig.ExchangeKey // the key that came last
	asked     time.Duration
	owes      bool // an answer
	late      bool // with it, so the others have been asked too
	roundTrip time.Duration
	lied      bool
	probation int           // runs that it must mix without a hitch before another is passed over for it
	slowUntil time.Duration // a long message to or from it is taken to be on its way
	request   int           // bytes, of the last one to mix
	slowSigns int           // since its last reply to a run
	crawls    bool          // its last run, or the present one, has spent crawlSigns on the line
}

// probationRuns is a relay's probation after it has failed a run, held one up or left a voter out.
// None of those can be blamed on it, so a liar could otherwise draw every run by giving its keys quickly.
const probationRuns = 8

// crawlSigns stand for about a second.
const crawlSigns = int(time.Second / timing.SlowMessage)

func (n *Runner) toRelay(i int, topic protocol.Topic, run shuffle.RunID, body []byte) {
	n.Host.Send(n.office.Relays[i], host.KindToRelay, protocol.Dispatch{Topic: topic, Run: run, Body: body}.Encode())
}

func (n *Runner) stocked(i int) bool {
	return n.relays[i].key != nil && n.Host.Now()-n.relays[i].heard < timing.KeyUse && !n.relays[i].lied
}

// slowRelay returns the round trip beyond which a relay is passed over, since one that is far quicker
// has a key at hand. A run there would keep its voters waiting, and add to what holds that relay up.
func (n *Runner) slowRelay() time.Duration {
	quickest := time.Hour
	for i := range n.relays {
		if n.stocked(i) && n.relays[i].probation == 0 {
			quickest = min(quickest, n.relays[i].roundTrip)
		}
	}
	return 2*quickest + timing.LongQueue
}

// stockedRelay returns the next relay in turn whose key is at hand, and that is not slow, or -1.
func (n *Runner) stockedRelay() int {
	slow := n.slowRelay()
	for step := range n.relays {
		if i := (n.nextRelay + step) % len(n.relays); n.stocked(i) && n.relays[i].roundTrip <= slow {
			return i
		}
	}
	return -1
}

// takeKey uses up the key of the stocked relay.
func (n *Runner) takeKey() shuffle.RunKey {
	i, slow := n.stockedRelay(), n.slowRelay()
	for other := range n.relays {
		if c := &n.relays[other]; n.stocked(other) && c.roundTrip > slow && n.Host.Now()-c.heard >= timing.RetimeQueue {
			c.key = nil
			n.askKey(other)
		}
	}
	key := *n.relays[i].key
	n.relays[i].key, n.nextRelay = nil, i+1
	n.askKey(i)
	return key
}

// Ready reports whether a run can start.
func (n *Runner) Ready() bool { return n.stockedRelay() >= 0 }

// StockUp asks the relays whose keys are lacking. They may not answer, so it is called
// again for as long as the Runner is not ready.
func (n *Runner) StockUp() {
	for i := range n.relays {
		if !n.stocked(i) {
			n.askKey(i)
		}
	}
}

// askKey asks a relay for a key, unless it was asked a moment ago and may still answer.
func (n *Runner) askKey(i int) {
	c, now := &n.relays[i], n.Host.Now()
	if n.Far != nil && timing.Detour(n.Far()) > 0 {
		c.roundTrip = max(c.roundTrip, n.Far()) // its last answer may have been to the question before the last
	}
	if c.owes && now-c.asked < timing.RetryAfter+2*c.roundTrip || c.lied {
		return
	}
	c.owes, c.asked = true, now
	n.toRelay(i, protocol.TopicAskKey, shuffle.RunID{}, nil)
	n.Host.After(timing.RelayWait+2*c.roundTrip, func() {
		if c.owes && c.asked == now {
			n.doubt(i)
		}
	})
}

// Slow says that a long message to or from a replica is still on its way.
func (n *Runner) Slow(peer federation.ReplicaID) {
	if i := slices.Index(n.office.Relays, peer); i >= 0 {
		c := &n.relays[i]
		c.slowUntil, c.slowSigns = n.Host.Now()+timing.SlowFor, c.slowSigns+1
		c.crawls = c.crawls || c.slowSigns >= crawlSigns
	}
}

// Full reports whether another run would only share a slow line with one that is under way, so that
// both might come too late.
func (n *Runner) Full() bool {
	return len(n.runs) > 0 && n.ownLineCrawls() || !n.fast && n.crawling() > 0 && len(n.runs) >= trials
}

// ownLineCrawls takes half of the relays to show that, or all the trials of a line that has not been fast yet.
func (n *Runner) ownLineCrawls() bool {
	return 2*n.crawling() >= len(n.relays) || !n.fast && n.crawling() >= trials
}

func (n *Runner) crawling() (relays int) {
	for i := range n.relays {
		if n.relays[i].crawls {
			relays++
		}
	}
	return relays
}

// trials is how many requests to mix may be under way until one has shown the line to be fast.
// With two, no single relay can keep that from being shown.
const trials = 2

// hasRoomToSend reports whether another request can go without the risk that all come too late.
//
// The line may have turned slow since it was last used, so it is trusted with twice the requests that it had
// when it last carried one quickly. A burst thus begins with two, and at least doubles with each round trip.
func (n *Runner) hasRoomToSend() bool {
	sent := n.requestsSent()
	if n.fast {
		return sent < max(trials, 2*n.carried)
	}
	return sent == 0 || sent < trials && !n.ownLineCrawls()
}

func (n *Runner) requestsSent() (sent int) {
	for _, r := range n.runs {
		if r.sent {
			sent++
		}
	}
	return sent
}

// lineIsSlow reports whether any relay's answer may be waiting behind a long message. They
// all share the office's line. A relay that is gone is then found out by its link.
func (n *Runner) lineIsSlow() bool {
	return slices.ContainsFunc(n.relays, func(c relay) bool { return c.isSlow(n.Host.Now()) })
}

// isSlow allows for gaps between the signs of a long transfer, which share a line that is losing packets.
func (c *relay) isSlow(now time.Duration) bool {
	return now < c.slowUntil || c.slowSigns >= crawlSigns && now < c.slowUntil+timing.SlowLinkPatience*timing.LinkPulse
}

// doubt asks the other relays when one is late and runs depend on it. If they are as
// slow, the fault is likely to be here, and giving up its runs would only add to the load.
func (n *Runner) doubt(i int) {
	c := &n.relays[i]
	c.key = nil
	if c.late = n.hasRun(i); c.late {
		for other := range n.relays {
			n.askKey(other)
		}
	}
}

// Relayed takes a relay's answer. One that is out of turn is passed over.
func (n *Runner) Relayed(from federation.ReplicaID, d protocol.Dispatch) {
	i := slices.Index(n.office.Relays, from)
	if d.Topic == protocol.TopicKey {
		n.stock(i, d.Body)
	} else if r := n.byID[d.Run]; r != nil && r.relay == i && r.sent && !r.busy {
		if d.Topic != protocol.TopicPads { // after which the run is still on the line
			n.judgeLine(&n.relays[i], d.Topic)
		}
		r.relayed(d)
	}
}

// judgeLine takes what a relay's last reply to a run shows of the office's line.
func (n *Runner) judgeLine(c *relay, reply protocol.Topic) {
	c.crawls, c.slowSigns = c.slowSigns >= crawlSigns, 0
	if c.crawls || reply == protocol.TopicLost {
		n.fast = n.fast && !n.ownLineCrawls()
		return
	}
	// The line has carried a run quickly. A relay that is in use will soon give its own word again.
	// One that can be given no run never will, so what it showed earlier must not go on counting.
	n.fast, n.carried = true, n.requestsSent()
	for i := range n.relays {
		if !n.stocked(i) && !n.hasRun(i) {
			n.relays[i].crawls, n.relays[i].slowSigns = false, 0
		}
	}
}

func (n *Runner) hasRun(relay int) bool {
	return slices.ContainsFunc(n.runs, func(r *run) bool { return r.relay == relay })
}

func (n *Runner) stock(i int, body []byte) {
	c, now, in := &n.relays[i], n.Host.Now(), wire.NewReader(body)
	key := shuffle.ReadRunKey(in)
	// A link may repeat a message, and a key that served two runs would void the second.
	if !c.owes || in.Done() != nil || key.By.Relay != i || key.Mix == c.last || key.Check(n.manifest, n.Signer.ID().Office, nil) != nil {
		return
	}
	c.key, c.last, c.heard, c.owes, c.late, c.roundTrip = &key, key.Mix, now, false, false, now-c.asked
	n.emit(Stocked{})
	for other := range n.relays {
		if silent := &n.relays[other]; silent.late && c.asked-silent.asked >= timing.RelayWait && !n.lineIsSlow() {
			n.loseRelay(other)
		}
	}
}

// loseRelay gives up the runs that a relay has yet to mix.
func (n *Runner) loseRelay(i int) {
	n.relays[i].key, n.relays[i].late = nil, false
	for _, r := range slices.Clone(n.runs) {
		if r.relay == i {
			r.abandon()
		}
	}
}

// LinkDown gives up on a relay whose link has broken.
func (n *Runner) LinkDown(peer federation.ReplicaID) {
	if i := slices.Index(n.office.Relays, peer); i >= 0 {
		n.loseRelay(i)
	}
}
