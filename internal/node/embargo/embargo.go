// Package embargo keeps every count of a referendum back until its last poll, online or paper, has closed in the whole district.
//
// The invariant is that an all-clear exists only if each town's log has closed its last poll, or the town is recorded as
// failed. Neither is ever undone, and a town is not extended after either. So an extension and an all-clear exclude each other.
// Holders give no share of a sum without the all-clear, and no office takes a return of paper ballots without it.
//
// Each replica signs a report once all polls at or beneath its office have closed, and sends it to its parent's replicas. An office
// has said what a majority of its replicas has signed. The district's report is the all-clear, which comes down the same way, and
// which anybody can check. A town shows it to its holders.
//
// A signature is as good from any server, so no single route matters. A replica that waits shows its colleagues what it has,
// and one that has more answers. For example, P/0 cannot reach the town A, and gets the report of A from P/1.
//
// An office that has said nothing may be open, however late it is, since it may have been extended while it was cut off.
// So nothing is stored, and no restart or lost message lets a count out.
package embargo

import (
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/record"
)

const (
	// remindEvery paces the reports of an office that has the all-clear, or has waited long for it.
	remindEvery = 5 * timing.Pulse
	// parentSilence is how long a parent may fail to answer before the offices above it are asked for the all-clear.
	parentSilence = 3 * remindEvery
)

// Config ties an Embargo to its replica.
type Config struct {
	Host   host.Host
	Signer *federation.Signer
	Clock  func() time.Time // the office's

	// LastPoll returns the latest closing time, online or paper, that is known to be in force at or beneath this office.
	LastPoll func(referendum int) time.Time
	// Sealed reports whether this office has its seal, which tells the parent as much as any report.
	Sealed func(referendum int) bool

	// Closed reports whether a town's log has closed its last poll.
	Closed func(referendum int) bool
	// Advanced tells a town that it has closed its last poll, and again that it has the all-clear.
	Advanced func(referendum int)

	// WaitsFor returns the ids of the children of which a parent has no seal, and which it has not recorded as failed.
	WaitsFor func(referendum int) []string
}

// An Embargo is one replica's part in that. Its methods run in host turns.
type Embargo struct {
	Config
	m      *federation.Manifest
	self   federation.ReplicaID
	office *federation.Office
	lookAt time.Duration
	rounds []*round // of the office's own questions

	// These are also of other districts' referenda, for which this office is a holder.
	signatures map[signed][]federation.ReplicaSignature // the true ones of each report
	allClears  map[int]allClear                         // by referendum
}

// A round is what a replica has heard and said of one referendum.
type round struct {
	referendum int
	signs      bool                          // all who can vote in it are at or beneath this office
	askers     map[federation.ReplicaID]bool // the children's replicas that have asked for the all-clear

	// A replica waits for the all-clear once it has closed, or has been asked for that, or a parent's time has come.
	closed, waits, passedOn bool
	reportedAt, answeredAt  time.Duration // the second is by the parent
}

// signed names a report by its referendum and the office that signs it.
type signed struct{ referendum, office int }

// An allClear is one that a majority has signed.
type allClear struct {
	federation.Statement
	came time.Time
}

// New returns the part of a process that has just started.
func New(c Config) *Embargo {
	m, self := c.Signer.Manifest(), c.Signer.ID()
	e := &Embargo{
		Config: c, m: m, self: self, office: &m.Offices[self.Office],
		signatures: map[signed][]federation.ReplicaSignature{}, allClears: map[int]allClear{},
	}
	for _, referendum := range e.office.Questions() {
		e.rounds = append(e.rounds, &round{referendum: referendum, signs: m.HasAllVoters(self.Office, referendum), askers: map[federation.ReplicaID]bool{}})
	}
	return e
}

// Holds reports whether no count of a referendum may be decrypted or published yet, as far as this replica knows.
// The test before the vote has no embargo, since it decides nothing.
func (e *Embargo) Holds(referendum int) bool {
	_, clear := e.allClears[referendum]
	return !clear && !e.m.IsTest(referendum) && e.Clock().Before(record.EmbargoEnds(e.m, referendum))
}

// AllClear returns a referendum's encoded all-clear, or nil.
func (e *Embargo) AllClear(referendum int) []byte {
	if c, clear := e.allClears[referendum]; clear {
		return c.Append(nil)
	}
	return nil
}

// DelaysSeals reports whether the embargo holds, or has ended so lately that no office has had an overtime in which to count.
func (e *Embargo) DelaysSeals(referendum int) bool {
	return e.Holds(referendum) || e.Clock().Before(e.allClears[referendum].came.Add(e.m.Mixing.Overtime))
}

// HasClosed reports whether a majority of an office's replicas is known to have closed all polls.
func (e *Embargo) HasClosed(office, referendum int) bool {
	return len(e.signatures[signed{referendum, office}]) >= e.m.Offices[office].Majority()
}

// Report returns the signatures that this replica has of its office's report. Any server can carry those to the parent.
func (e *Embargo) Report(referendum int) []federation.ReplicaSignature {
	return e.signatures[signed{referendum, e.self.Office}]
}

// TakeReport keeps the true ones among some signatures of an office's report. It does not matter who has sent them.
func (e *Embargo) TakeReport(office, referendum int, signatures []federation.ReplicaSignature) {
	of := signed{referendum, office}
	isNear := e.m.HasOffice(office) && (office == e.self.Office || e.m.Offices[office].Parent == e.self.Office)
	if !isNear && (!e.Holds(referendum) || !record.IsAllClearOf(e.m, referendum, of.statement())) {
		return
	}
	for _, signature := range signatures {
		if e.lacks(of, signature) && e.m.CheckSigned(record.PurposeAllClear, of.statement(signature), nil) == nil {
			e.keep(of, signature)
		}
	}
}

// Open returns the ids of the children that keep a parent from saying that all polls beneath it have closed.
func (e *Embargo) Open(referendum int) []string {
	if e.find(referendum) == nil {
		return nil
	}
	return slices.DeleteFunc(e.WaitsFor(referendum), func(id string) bool {
		child, _ := e.m.OfficeIndex(id)
		return e.HasClosed(child, referendum) || !e.m.HasVoters(child)
	})
}

// Look does what news or the time has made due. It is called in every turn, of which heartbeats make enough.
func (e *Embargo) Look() {
	if e.Host.Now() >= e.lookAt {
		e.Advance()
	}
}

// Advance says at once what there is to say.
func (e *Embargo) Advance() {
	e.lookAt = e.Host.Now() + timing.Tick
	for _, r := range e.rounds {
		if !e.office.Municipal() && e.mayHaveClosed(r) {
			e.wait(r)
		}
		switch {
		case !r.closed && e.hasClosed(r):
			e.close(r)
		case r.waits && e.isReportDue(r):
			e.askColleagues(r)
			e.report(r)
		}
		if !r.passedOn && !e.Holds(r.referendum) {
			r.passedOn = true
			e.passOn(r)
		}
	}
}

// hasClosed has a parent go by its own clock too, so that a town which lies about its close lets no count out before the hours that are known.
func (e *Embargo) hasClosed(r *round) bool {
	if e.office.Municipal() {
		return e.Closed(r.referendum)
	}
	_, clear := e.allClears[r.referendum]
	return clear || e.mayHaveClosed(r) && len(e.Open(r.referendum)) == 0
}

func (e *Embargo) mayHaveClosed(r *round) bool {
	return !e.Clock().Before(e.LastPoll(r.referendum).Add(-api.MaxSkew))
}

func (e *Embargo) wait(r *round) {
	if !r.waits {
		r.waits, r.reportedAt, r.answeredAt = true, e.Host.Now(), e.Host.Now()
	}
}

func (e *Embargo) close(r *round) {
	r.closed = true
	e.wait(r)
	own := e.Signer.Statement(record.PurposeAllClear, record.AllClearBody(r.referendum))
	e.keep(signed{r.referendum, e.self.Office}, own.Signatures[0])
	e.report(r)
	if e.office.Municipal() {
		e.Advanced(r.referendum)
	}
}

// isReportDue goes on after the all-clear until the seal, since the parent may restart before another town has it.
func (e *Embargo) isReportDue(r *round) bool {
	holds, pause := e.Holds(r.referendum), remindEvery
	if holds && !e.isPastHardStop(r) {
		pause = timing.Pulse
	}
	return e.Host.Now() >= r.reportedAt+pause && (holds || r.closed && !e.Sealed(r.referendum))
}

func (e *Embargo) isPastHardStop(r *round) bool {
	return !e.Clock().Before(e.LastPoll(r.referendum).Add(e.m.Mixing.Overtime))
}

// isUnanswered reports whether this office needs its parent for the all-clear, and has long been reporting to it in vain.
func (e *Embargo) isUnanswered(r *round) bool {
	return r.waits && !r.signs && e.Host.Now() >= r.answeredAt+parentSilence
}

// askColleagues comes before a report is repeated. It shows them the reports that this replica lacks a
// majority of, and its office's own if the parent does not answer, since they may have another route.
func (e *Embargo) askColleagues(r *round) {
	if !e.Holds(r.referendum) {
		return
	}
	if !r.closed && e.mayHaveClosed(r) {
		for _, id := range e.Open(r.referendum) {
			child, _ := e.m.OfficeIndex(id)
			e.tell(e.self.Office, e.message(topicClosed, signed{r.referendum, child}))
		}
	}
	if !r.signs && r.answeredAt <= r.reportedAt {
		e.tell(e.self.Office, e.message(topicClosed, signed{r.referendum, e.self.Office}))
	}
}

// report asks the parent for the all-clear, and shows who here has closed. Those who sign the all-clear tell each other, and the
// children, so that no round of messages is lost. The towns beneath an office that has failed get it from those above that.
func (e *Embargo) report(r *round) {
	r.reportedAt = e.Host.Now()
	report := e.message(topicClosed, signed{r.referendum, e.self.Office})
	if r.signs && r.closed {
		e.tell(e.self.Office, report)
		if e.Holds(r.referendum) {
			e.tellChildren(r)
		}
	}
	skips := e.Holds(r.referendum) && e.isPastHardStop(r) && e.isUnanswered(r)
	for o := e.self.Office; o != e.m.Referenda[r.referendum].District; o = e.m.Offices[o].Parent {
		if o == e.self.Office || skips {
			e.tell(e.m.Offices[o].Parent, report)
		}
	}
}

func (e *Embargo) passOn(r *round) {
	if e.office.Municipal() {
		e.Advanced(r.referendum)
	}
	e.tellChildren(r)
}

func (e *Embargo) tellChildren(r *round) {
	for _, child := range e.office.Children {
		e.tell(child, e.answer(r.referendum))
	}
}

// Show sends a referendum's all-clear to a holder's replica, ahead of a question for its share.
func (e *Embargo) Show(to federation.ReplicaID, referendum int) {
	if _, clear := e.allClears[referendum]; clear {
		e.Host.Send(to, host.KindEmbargo, e.answer(referendum))
	}
}

// message has the all-clear, or else the signatures that this replica has of one report.
func (e *Embargo) message(t topic, of signed) []byte {
	if c, clear := e.allClears[of.referendum]; clear {
		return message{t, of.referendum, c.Office, c.Signatures}.encode()
	}
	return message{t, of.referendum, of.office, e.signatures[of]}.encode()
}

func (e *Embargo) answer(referendum int) []byte {
	return e.message(topicAnswer, signed{referendum, e.self.Office})
}

func (e *Embargo) tell(office int, message []byte) {
	for replica := range e.m.Offices[office].Replicas {
		if to := (federation.ReplicaID{Office: office, Replica: replica}); to != e.self {
			e.Host.Send(to, host.KindEmbargo, message)
		}
	}
}

// Peer takes a message of host.KindEmbargo.
func (e *Embargo) Peer(from federation.ReplicaID, body []byte) {
	m, err := parse(body)
	if err != nil || m.referendum >= len(e.m.Referenda) {
		return
	}
	e.TakeReport(m.signers, m.referendum, m.signatures)
	r := e.find(m.referendum)
	if r == nil {
		return
	}
	if from.Office == e.office.Parent {
		r.answeredAt = e.Host.Now()
	}
	if m.topic != topicClosed || !e.m.Covers(e.self.Office, from.Office) {
		return
	}
	if from.Office == e.self.Office {
		if of := (signed{m.referendum, m.signers}); !e.Holds(m.referendum) || len(e.signatures[of]) > len(m.signatures) {
			e.Host.Send(from, host.KindEmbargo, e.message(topicAnswer, of))
		}
		return
	}
	repeated := r.askers[from]
	r.askers[from] = true
	e.wait(r)
	// An answer without the all-clear tells a child that has to wait that it will come this way.
	// An office that is cut off from above cannot promise that, and leaves its children to ask further up.
	if r.closed && r.signs || !e.Holds(m.referendum) || repeated && !e.isUnanswered(r) {
		e.Host.Send(from, host.KindEmbargo, e.answer(m.referendum))
	}
}

func (of signed) statement(signatures ...federation.ReplicaSignature) federation.Statement {
	return federation.Statement{Office: of.office, Body: record.AllClearBody(of.referendum), Signatures: signatures}
}

func (e *Embargo) lacks(of signed, signature federation.ReplicaSignature) bool {
	return !slices.ContainsFunc(e.signatures[of], func(s federation.ReplicaSignature) bool { return s.Replica == signature.Replica })
}

// keep takes a true signature, and makes the all-clear once a majority of an office that can give it has signed.
func (e *Embargo) keep(of signed, signature federation.ReplicaSignature) {
	if !e.lacks(of, signature) {
		return
	}
	e.signatures[of], e.lookAt = append(e.signatures[of], signature), 0
	_, clear := e.allClears[of.referendum]
	if s := of.statement(e.signatures[of]...); !clear && e.HasClosed(of.office, of.referendum) && record.IsAllClearOf(e.m, of.referendum, s) {
		e.allClears[of.referendum] = allClear{s, e.Clock()}
	}
}

func (e *Embargo) find(referendum int) *round {
	if i := slices.IndexFunc(e.rounds, func(r *round) bool { return r.referendum == referendum }); i >= 0 {
		return e.rounds[i]
	}
	return nil
}
