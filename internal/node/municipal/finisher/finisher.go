// Package finisher is what a municipal office's leader does for runs that are in
// the log: it gets the key of each held run and proposes its issue, and it gathers
// the signatures that tell voters how a run ended.
//
// It needs nothing but the ballot box, so any leader finishes what another began.
// A Finisher lasts one term, and runs in host turns.
package finisher

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// Config is what a Finisher works with.
type Config struct {
	// Host must do nothing more for the Finisher once its term is over.
	Host    host.Host
	Signer  *federation.Signer
	Box     *ballotbox.Box
	Cosign  *cosign.Collector
	Propose func(entry []byte) error
	// Ended is called once for each Follow of a run, or once for several.
	Ended func(shuffle.RunID, End)
}

// An End is the frames that tell how a run ended.
type End struct {
	Mixed      shuffle.Mixed // zero for a void run
	ForMembers []byte
	ForOthers  []byte
}

// A Finisher is the leader's part in one term.
type Finisher struct {
	Config
	office   *federation.Office
	tasks    map[shuffle.RunID]*task
	receipts map[shuffle.RunID][]federation.ReplicaSignature
	voids    map[shuffle.RunID]protocol.Void // countersigned
}

// A task takes a run from one stage in the log to the next thing that is due.
type task struct {
	run      shuffle.RunID
	stage    ballotbox.Stage
	followed bool // some voter waits for the end
	tries    int
	stop     func()

	signed   *federation.Statement // the hold or the void, by a majority
	opening  bool                  // the key has come
	entry    []byte                // to be proposed
	unopened []shuffle.RelaySignature
}

// New returns a Finisher that starts on the runs that are held.
func New(c Config) *Finisher {
	f := &Finisher{
		Config: c, office: &c.Signer.Manifest().Offices[c.Signer.ID().Office], tasks: map[shuffle.RunID]*task{},
		receipts: map[shuffle.RunID][]federation.ReplicaSignature{}, voids: map[shuffle.RunID]protocol.Void{},
	}
	for _, h := range c.Box.Holds() {
		f.begin(h.Spare.Run, false, false)
	}
	return f
}

// Follow asks for the end of a run. One that the log has yet to mention waits for Applied.
func (f *Finisher) Follow(run shuffle.RunID) {
	if t := f.tasks[run]; t != nil {
		t.followed = true
	} else {
		f.begin(run, true, false)
	}
}

// Applied says that the log has taken a run to a new stage.
func (f *Finisher) Applied(run shuffle.RunID) {
	t := f.tasks[run]
	if t != nil {
		f.drop(t)
	}
	f.begin(run, t != nil && t.followed, true)
}

// begin starts the task of a run's present stage. If that is fresh, the followers
// offer their signatures unasked.
func (f *Finisher) begin(run shuffle.RunID, followed, fresh bool) {
	t := &task{run: run, stage: f.Box.Run(run).Stage, followed: followed, stop: func() {}}
	if followed || t.stage == ballotbox.Held {
		f.tasks[run] = t
		f.try(t, fresh)
	}
}

func (f *Finisher) drop(t *task) {
	t.stop()
	delete(f.tasks, t.run)
}

func (f *Finisher) live(t *task) bool { return f.tasks[t.run] == t }

// Stop drops every task, since signatures may still come.
func (f *Finisher) Stop() { clear(f.tasks) }

// try takes the task's next step, and sees to it that it is tried again. Every
// message may be lost, and every step may be repeated.
func (f *Finisher) try(t *task, fresh bool) {
	t.stop()
	if t.stage == ballotbox.Unknown {
		return
	}
	t.stop = f.Host.After(min(timing.RelayWait*time.Duration(1+t.tries/4), timing.MostPause), func() {
		t.tries++
		f.try(t, false)
	})
	switch t.stage {
	case ballotbox.Held:
		f.reveal(t, fresh)
	case ballotbox.Issued:
		f.tellIssued(t, fresh)
	case ballotbox.Void:
		f.tellVoid(t, fresh)
	}
}

// collect gathers a majority's statement of the stage that a task's run has reached.
func (f *Finisher) collect(t *task, fresh bool, done func(federation.Statement)) {
	switch purpose, body := f.Box.Word(t.run); {
	case body == nil:
	case fresh:
		f.Cosign.Collect(purpose, body, done)
	default:
		f.Cosign.Ask(purpose, body, done)
	}
}

// sign collects a task's statement, and then tries the task again.
func (f *Finisher) sign(t *task, fresh bool) {
	f.collect(t, fresh, func(signed federation.Statement) {
		if f.live(t) && t.signed == nil {
			t.signed, t.tries = &signed, 0
			f.try(t, false)
		}
	})
}

func (f *Finisher) reveal(t *task, fresh bool) {
	h := f.Box.Hold(t.run)
	switch {
	case t.entry != nil:
		if f.Propose(t.entry) == nil {
			t.stop() // it is committed in this term or the term is over
		}
	case t.opening:
	case t.signed == nil:
		f.sign(t, fresh)
	default:
		body := (&protocol.Reveal{Cover: h.Spare.Cover, Signatures: t.signed.Signatures}).Encode()
		if t.tries == 0 {
			f.send(h.Spare.By.Relay, protocol.TopicReveal, t.run, body) // it answered a moment ago
		} else {
			f.sendSome(t, protocol.TopicReveal, body)
		}
	}
}

// sendSome asks a few relays, and others at each try.
func (f *Finisher) sendSome(t *task, topic protocol.Topic, body []byte) {
	for i := range federation.MinRelays {
		f.send((t.tries*federation.MinRelays+i)%len(f.office.Relays), topic, t.run, body)
	}
}

func (f *Finisher) send(relay int, topic protocol.Topic, run shuffle.RunID, body []byte) {
	f.Host.Send(f.office.Relays[relay], host.KindToRelay, protocol.Dispatch{Topic: topic, Run: run, Body: body}.Encode())
}

// Relayed takes a relay's answer. One that is false or out of turn is passed over.
func (f *Finisher) Relayed(d protocol.Dispatch) {
	switch t := f.tasks[d.Run]; {
	case t == nil || t.opening || t.entry != nil:
	case t.stage == ballotbox.Held && d.Topic == protocol.TopicKey:
		f.open(t, d.Body)
	case t.stage == ballotbox.Held && d.Topic == protocol.TopicUnopened:
		f.takeUnopened(t, d.Body)
	case t.stage == ballotbox.Void && d.Topic == protocol.TopicCountersigned:
		if void, err := protocol.OpenVoid(f.Signer.Manifest(), f.Signer.ID().Office, t.run, d.Body, nil); err == nil && void.By != nil {
			f.voids[t.run] = void
			f.tellVoid(t, false)
		}
	}
}

func (f *Finisher) open(t *task, key []byte) {
	h := f.Box.Hold(t.run)
	if len(key) != len(sig.Cipher{}) || !h.Spare.Fits(sig.Cipher(key)) {
		return
	}
	t.opening = true
	var entry []byte
	f.Host.Compute(func() { entry = f.Box.IssueEntry(h, sig.Cipher(key)) }, func() {
		if t.entry = entry; f.live(t) {
			f.try(t, false)
		}
	})
}

func (f *Finisher) takeUnopened(t *task, body []byte) {
	r, spare := wire.NewReader(body), f.Box.Hold(t.run).Spare
	word := shuffle.ReadRelaySignature(r)
	if r.Done() != nil || slices.ContainsFunc(t.unopened, func(other shuffle.RelaySignature) bool { return other.Relay == word.Relay }) ||
		word.Check(f.Signer.Manifest(), f.Signer.ID().Office, protocol.PurposeUnopened, spare.Name(), nil) != nil {
		return
	}
	for _, other := range t.unopened {
		if f.Box.Independent(spare.By.Relay, other.Relay, word.Relay) {
			t.entry = ballotbox.UnopenedEntry(t.run, other, word)
			f.try(t, false)
			return
		}
	}
	t.unopened = append(t.unopened, word)
}

func (f *Finisher) tellIssued(t *task, fresh bool) {
	run := f.Box.Run(t.run)
	tell := func(signatures []federation.ReplicaSignature) {
		x := protocol.Mixed{Mixed: run.Mixed}
		end := End{Mixed: run.Mixed, ForOthers: x.Frame()}
		x.Receipts = &record.Receipts{Bundle: run.Bundle, Signatures: signatures}
		end.ForMembers = x.Frame()
		f.drop(t)
		f.Ended(t.run, end)
	}
	if signatures := f.receipts[t.run]; signatures != nil {
		tell(signatures)
		return
	}
	f.collect(t, fresh, func(signed federation.Statement) {
		if f.live(t) {
			f.receipts[t.run] = signed.Signatures
			tell(signed.Signatures)
		}
	})
}

// maxVoids bounds the voids that are remembered. A voter can ask about a run that never was.
const maxVoids = 4096

func (f *Finisher) tellVoid(t *task, fresh bool) {
	void, countersigned := f.voids[t.run]
	switch {
	case countersigned:
	case t.signed == nil:
		f.sign(t, fresh)
		return
	case f.Box.Closed() == f.office.Lanes():
		void.Statement = *t.signed // nobody can vote again, so the voters need no relay's word
	default:
		f.sendSome(t, protocol.TopicVoid, protocol.Void{Statement: *t.signed}.Append(nil))
		return
	}
	if len(f.voids) > maxVoids {
		clear(f.voids)
	}
	f.drop(t)
	frame := void.Frame()
	f.Ended(t.run, End{ForMembers: frame, ForOthers: frame})
}
