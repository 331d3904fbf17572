// Package embargo keeps every count of a referendum back until its last poll, online or paper, has closed in the whole district.
//
// The invariant is that an all-clear exists only if each town's log has closed its last poll, or the town is recorded as
// failed. Neither is ever undone, and a town is not extended after either. So an extension and an all-clear exclude each other.
// Holders give no share of a sum without the all-clear, and no office takes a return of paper ballots without it.
//
// Each replica tells its parent's replicas once all polls at or beneath its office have closed. An office has said what a
// majority of its replicas has. The district's replicas then sign the all-clear, which comes down the same way, and which
// anybody can check. A town shows it to its holders.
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
	"referendum/internal/node/outbox"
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
	signatures map[signed][]federation.ReplicaSignature
	allClears  map[int]allClear // by referendum
}

// A round is what a replica has heard and said of one referendum.
type round struct {
	referendum int
	signs      bool                          // all who can vote in it are at or beneath this office
	reports    map[federation.ReplicaID]bool // the children's replicas that have said that their polls are closed

	closed, passedOn       bool
	reportedAt, answeredAt time.Duration // the second is by the parent
}

// signed names an all-clear by its referendum and the office that signs it.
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
		e.rounds = append(e.rounds, &round{referendum: referendum, signs: m.HasAllVoters(self.Office, referendum), reports: map[federation.ReplicaID]bool{}})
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

// HasClosed reports whether a majority of a child's replicas is known to have closed all polls.
func (e *Embargo) HasClosed(child, referendum int) bool {
	r := e.find(referendum)
	return r != nil && e.hasReported(r, child)
}

// SignedReport returns this replica's word that all polls at or beneath its office have closed, or nil if they have not.
// It is signed, so any server can carry it to the parent.
func (e *Embargo) SignedReport(referendum int) []federation.ReplicaSignature {
	if r := e.find(referendum); r == nil || !r.closed {
		return nil
	}
	return e.Signer.Statement(record.PurposeAllClear, record.AllClearBody(referendum)).Signatures
}

// TakeReport takes what [Embargo.SignedReport] has returned at a child.
func (e *Embargo) TakeReport(child, referendum int, report []federation.ReplicaSignature) {
	r := e.find(referendum)
	for _, signature := range report {
		by := federation.ReplicaID{Office: child, Replica: signature.Replica}
		if r != nil && !r.reports[by] && e.isTrue(signed{referendum, child}, signature) {
			r.reports[by], e.lookAt = true, 0
		}
	}
}

// Open returns the ids of the children that keep a parent from saying that all polls beneath it have closed.
func (e *Embargo) Open(referendum int) []string {
	r := e.find(referendum)
	if r == nil {
		return nil
	}
	return slices.DeleteFunc(e.WaitsFor(referendum), func(id string) bool {
		child, _ := e.m.OfficeIndex(id)
		return e.hasReported(r, child) || !e.m.HasVoters(child)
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
		switch {
		case !r.closed && e.hasClosed(r):
			e.close(r)
		case r.closed && e.isReportDue(r):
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
	return !e.Clock().Before(e.LastPoll(r.referendum).Add(-api.MaxSkew)) && len(e.Open(r.referendum)) == 0
}

func (e *Embargo) hasReported(r *round, child int) bool {
	return outbox.HasMajority(e.m, r.reports, child)
}

func (e *Embargo) close(r *round) {
	r.closed, r.answeredAt = true, e.Host.Now()
	if r.signs {
		e.keep(signed{r.referendum, e.self.Office}, e.SignedReport(r.referendum)[0])
	}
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
	return e.Host.Now() >= r.reportedAt+pause && (holds || !e.Sealed(r.referendum))
}

func (e *Embargo) isPastHardStop(r *round) bool {
	return !e.Clock().Before(e.LastPoll(r.referendum).Add(e.m.Mixing.Overtime))
}

// isUnanswered reports whether this office needs its parent for the all-clear, and has long been reporting to it in vain.
func (e *Embargo) isUnanswered(r *round) bool {
	return r.closed && !r.signs && e.Host.Now() >= r.answeredAt+parentSilence
}

// report tells the parent that all polls here have closed. Those who sign the all-clear tell each other, and the
// children, so that no round of messages is lost. The towns beneath an office that has failed get it from those above that.
func (e *Embargo) report(r *round) {
	r.reportedAt = e.Host.Now()
	report := e.message(topicClosed, r.referendum)
	if r.signs {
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
		e.tell(child, e.message(topicAnswer, r.referendum))
	}
}

// Show sends a referendum's all-clear to a holder's replica, ahead of a question for its share.
func (e *Embargo) Show(to federation.ReplicaID, referendum int) {
	if _, clear := e.allClears[referendum]; clear {
		e.Host.Send(to, host.KindEmbargo, e.message(topicAnswer, referendum))
	}
}

// message has the all-clear, or else the signatures that this replica has of its own office's.
func (e *Embargo) message(t topic, referendum int) []byte {
	if c, clear := e.allClears[referendum]; clear {
		return message{t, referendum, c.Office, c.Signatures}.encode()
	}
	return message{t, referendum, e.self.Office, e.signatures[signed{referendum, e.self.Office}]}.encode()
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
	e.takeSignatures(m)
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
	repeated := r.reports[from]
	if e.m.Offices[from.Office].Parent == e.self.Office && !repeated {
		r.reports[from], e.lookAt = true, 0
	}
	// An answer without signatures tells a child that has to wait that the all-clear will come this way.
	// An office that is cut off from above cannot promise that, and leaves its children to ask further up.
	if r.closed && r.signs || !e.Holds(m.referendum) || repeated && !e.isUnanswered(r) {
		e.Host.Send(from, host.KindEmbargo, e.message(topicAnswer, m.referendum))
	}
}

// takeSignatures believes nobody's word, so it does not matter who has sent them.
func (e *Embargo) takeSignatures(m message) {
	of := signed{m.referendum, m.signers}
	for _, signature := range m.signatures {
		if e.lacks(of, signature) && record.IsAllClearOf(e.m, m.referendum, of.statement(signature)) && e.isTrue(of, signature) {
			e.keep(of, signature)
		}
	}
}

func (of signed) statement(signatures ...federation.ReplicaSignature) federation.Statement {
	return federation.Statement{Office: of.office, Body: record.AllClearBody(of.referendum), Signatures: signatures}
}

func (e *Embargo) isTrue(of signed, signature federation.ReplicaSignature) bool {
	return e.m.CheckSigned(record.PurposeAllClear, of.statement(signature), nil) == nil
}

func (e *Embargo) lacks(of signed, signature federation.ReplicaSignature) bool {
	_, clear := e.allClears[of.referendum]
	return !clear && !slices.ContainsFunc(e.signatures[of], func(s federation.ReplicaSignature) bool { return s.Replica == signature.Replica })
}

// keep takes a true signature, and makes the all-clear once a majority has signed.
func (e *Embargo) keep(of signed, signature federation.ReplicaSignature) {
	if !e.lacks(of, signature) {
		return
	}
	e.signatures[of] = append(e.signatures[of], signature)
	if len(e.signatures[of]) >= e.m.Offices[of.office].Majority() {
		e.allClears[of.referendum], e.lookAt = allClear{of.statement(e.signatures[of]...), e.Clock()}, 0
	}
}

func (e *Embargo) find(referendum int) *round {
	if i := slices.IndexFunc(e.rounds, func(r *round) bool { return r.referendum == referendum }); i >= 0 {
		return e.rounds[i]
	}
	return nil
}
