package holder

import (
	"slices"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// A town's majority can sign any sum as that of its log, such as one voter's ballot. So the replica that is asked
// for the share first fetches the log and audits it. Like all else here this repeats nothing by itself: each
// further warrant has the replica ask its sender for the pieces that are missing, so any of the town's replicas can go on.

const (
	// SignEvery is how often a replica tells all of a town that its audit is getting on, so that none of them asks for a second one.
	SignEvery = 500 * time.Millisecond
	// abandonAfter without a piece, a town's audits are forgotten. It has had its share from another replica, or is away.
	abandonAfter = 10 * time.Minute
	// maxBallots bounds the memory for a town with many questions. A log waits while those under way and itself have more ballots.
	maxBallots = 1 << 20
	// A log that has failed is audited again after firstRetry, since the replica may have lacked an amendment. The pause then doubles.
	firstRetry, longestRetry = 10 * time.Second, time.Hour
)

// A verdict is what the audits of one subject have found. It is not stored, so a replica that has restarted audits again.
type verdict struct {
	passed         merkle.Hash // the closing
	retryAt, pause time.Duration
}

// An inspection is the audits of one town that are under way. They share its roll.
type inspection struct {
	*Holder
	town int

	keys         []sig.PublicKey // of the pieces so far
	keysDownload *download[[]sig.PublicKey]
	roll         *federation.Roll // once it has been made of those
	audits       []*logAudit

	jobs    int           // that have not ended
	movedAt time.Duration // when a piece last came, or a job ended
	signing bool          // the timer of the signs runs
}

// A logAudit is that of one closing.
type logAudit struct {
	warrant  *record.Warrant
	closing  merkle.Hash
	askers   []federation.ReplicaID
	source   federation.ReplicaID // sent the last piece
	download *download[audit.Bundle]
	served   bool // a piece has come

	closed    *audit.Closed // once it has begun
	uncounted []*stretch    // in their order
	finishing bool
}

type stretch struct {
	*audit.Stretch
	checked bool
}

func (h *Holder) inspection(town int) *inspection {
	if h.inspections[town] == nil {
		office, now := &h.m.Offices[town], h.Host.Now()
		open := func(n int, r *wire.Reader) ([]sig.PublicKey, error) { return openRollPiece(office, n, r) }
		h.inspections[town] = &inspection{Holder: h, town: town, keysDownload: newDownload(RollPieces(int(office.RollSize())), now, open), movedAt: now}
		h.forgetIfAbandoned(town)
	}
	return h.inspections[town]
}

// forgetIfAbandoned also frees the roll of a town that has all its shares.
func (h *Holder) forgetIfAbandoned(town int) {
	h.Host.After(abandonAfter, func() {
		if in := h.inspections[town]; in.jobs > 0 || h.Host.Now() < in.movedAt+abandonAfter {
			h.forgetIfAbandoned(town)
		} else {
			delete(h.inspections, town)
		}
	})
}

func (in *inspection) auditOf(referendum int) *logAudit {
	if i := slices.IndexFunc(in.audits, func(a *logAudit) bool { return a.warrant.Closing.Referendum == referendum }); i >= 0 {
		return in.audits[i]
	}
	return nil
}

// ask takes a warrant whose log has not passed. Only one closing of a referendum ever has a warrant.
func (in *inspection) ask(from federation.ReplicaID, w *record.Warrant) {
	a := in.auditOf(w.Closing.Referendum)
	if a == nil {
		open := func(n int, r *wire.Reader) (audit.Bundle, error) { return openLogPiece(w.Closing, n, r) }
		a = &logAudit{warrant: w, closing: w.Closing.Hash(in.m), download: newDownload(LogPieces(w.Closing), in.Host.Now(), open)}
		a.download.more()
		in.audits = append(in.audits, a)
	}
	if !slices.Contains(a.askers, from) {
		a.askers = append(a.askers, from)
	}
	in.keysDownload.more()
	in.want(from, RollPiece, a, in.keysDownload.missing())
	in.want(from, LogPiece, a, a.download.missing())
}

func (in *inspection) want(from federation.ReplicaID, topic Topic, a *logAudit, pieces []int) {
	if pieces != nil {
		in.answer(from, Message{Topic: topic, Referendum: a.warrant.Closing.Referendum}, Want{a.closing, pieces}.Encode())
	}
}

// take takes a piece.
func (in *inspection) take(from federation.ReplicaID, q Message) (err error) {
	a := in.auditOf(q.Referendum)
	if a == nil {
		return nil
	}
	var isNews bool
	if q.Topic == RollPiece {
		if isNews, err = in.keysDownload.take(q.Body, in.Host.Now()); isNews {
			in.advanceRoll(from, a)
		}
	} else {
		isNews, err = a.download.take(q.Body, in.Host.Now())
	}
	if isNews {
		a.source, a.served = from, true
		in.moved()
	}
	return err
}

func (in *inspection) advanceRoll(source federation.ReplicaID, a *logAudit) {
	for in.keysDownload.hasNext() {
		in.keys = append(in.keys, in.keysDownload.giveNext()...)
	}
	if !in.keysDownload.isDone() {
		in.want(source, RollPiece, a, in.keysDownload.more())
		return
	}
	var roll *federation.Roll
	var err error
	in.compute(func() { roll, err = in.m.RollOf(in.town, in.keys) }, func() {
		if err != nil { // the manifest has frozen something that is no roll, so the town has never run
			in.Host.Log().Error("cannot audit a town", "town", in.m.Offices[in.town].ID, "error", err)
			return
		}
		in.roll = roll
	})
}

func (in *inspection) compute(work, done func()) {
	in.jobs++
	in.checks.add(work, func() {
		in.jobs--
		done()
		in.moved()
	})
}

// moved takes the steps that a piece, or the end of a job, allows.
func (in *inspection) moved() {
	in.movedAt = in.Host.Now()
	for _, a := range slices.Clone(in.audits) {
		if err := in.advance(a); err != nil {
			in.end(a, err)
		}
	}
	if !in.signing && len(in.audits) > 0 {
		in.signing = true
		in.Host.After(SignEvery, in.giveSigns)
	}
}

// giveSigns says nothing of an audit that waits in vain for a piece, or for room. The town then asks again, here and elsewhere.
func (in *inspection) giveSigns() {
	rollGetsOn := in.roll == nil && (in.keysDownload.hasNews() || in.keysDownload.isDone() && in.jobs > 0)
	in.signing = false
	for _, a := range in.audits {
		if getsOn := a.download.hasNews() || a.served && rollGetsOn || len(a.uncounted) > 0 || a.finishing; !getsOn {
			continue
		}
		in.signing = true
		sign := Message{LogPiece, a.warrant.Closing.Referendum, Want{Closing: a.closing}.Encode()}.Encode()
		for replica := range in.m.Offices[in.town].Replicas {
			in.Host.Send(federation.ReplicaID{Office: in.town, Replica: replica}, host.KindFromHolder, sign)
		}
	}
	if in.signing {
		in.Host.After(SignEvery, in.giveSigns)
	}
}

func (in *inspection) hasRoomFor(closing *record.Closing) bool {
	var ballots uint64
	for _, a := range in.audits {
		if a.closed != nil {
			ballots += a.warrant.Closing.Saved
		}
	}
	return ballots == 0 || ballots+closing.Saved <= maxBallots
}

func (in *inspection) advance(a *logAudit) error {
	closing := a.warrant.Closing
	if a.closed == nil && in.roll != nil && a.served && in.hasRoomFor(closing) {
		a.closed = audit.NewClosed(in.m, in.roll, a.warrant.Keys, closing)
	}
	if a.closed == nil || a.finishing {
		return nil
	}
	for len(a.uncounted) > 0 && a.uncounted[0].checked {
		if err := a.closed.Count(a.uncounted[0].Stretch); err != nil {
			return err
		}
		a.uncounted = slices.Delete(a.uncounted, 0, 1)
	}
	for a.download.hasNext() && len(a.uncounted) < 2*maxChecks {
		whole, err := a.closed.Add(a.download.giveNext())
		if err != nil {
			return err
		}
		for _, next := range whole {
			s := &stretch{Stretch: next}
			a.uncounted = append(a.uncounted, s)
			in.compute(s.Check, func() { s.checked = true })
		}
	}
	in.want(a.source, LogPiece, a, a.download.more())
	if a.finishing = a.download.isDone() && len(a.uncounted) == 0; a.finishing {
		var err error
		in.compute(func() { err = a.closed.Finish() }, func() { in.end(a, err) })
	}
	return nil
}

// end is the only place where a log passes.
func (in *inspection) end(a *logAudit, fault error) {
	in.audits = slices.DeleteFunc(in.audits, func(other *logAudit) bool { return other == a })
	closing := a.warrant.Closing
	s, log := subject{in.town, closing.Referendum}, in.Host.Log().With("town", in.m.Offices[in.town].ID, "referendum", in.m.Referenda[closing.Referendum].ID)
	if fault != nil {
		pause := min(max(firstRetry, 2*in.verdicts[s].pause), longestRetry)
		in.verdicts[s] = verdict{retryAt: in.Host.Now() + pause, pause: pause}
		log.Error("gives no share, since the town's closed log fails the audit", "error", fault)
		return
	}
	in.verdicts[s] = verdict{passed: a.closing}
	for _, asker := range a.askers {
		if err := in.shareOnceAudited(asker, a.warrant); err != nil {
			log.Warn("gives no share", "error", err)
		}
	}
}
