package server

import (
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/municipal/line"
	"referendum/internal/server/admission"
	"referendum/internal/server/admission/gate"
	"referendum/internal/transport"
	"referendum/protocol"
)

// This file tells package admission what it needs to know of the replica.

// trickleLanes is the fewest referenda at an office that has a trickle. With fewer an entry is soon checked, and
// joins are much of the work, so the lobby must hold them back.
const trickleLanes = 8

func (t *turns) newAdmission(roll *federation.Roll, options Options, cores int) (*admission.Control, error) {
	office := &t.manifest.Offices[t.self.Office]
	limits, err := admission.NewLimits(options.Connections, cores, transport.OpenFileLimit()-linkFiles(t.manifest, office), office.Municipal())
	if err != nil {
		return nil, err
	}
	part := options.window
	if part == nil {
		part = func() int { return 2 * line.MaxWaiting / (len(office.Replicas) + len(office.Doors)) }
	}
	return admission.New(admission.Config{
		Limits: limits, Roll: roll, Now: t.Now, Part: part, Share: t.share, Behind: t.behind, MayTrickle: t.mayTrickle,
		IsSigned: func(j *protocol.Join) bool {
			signed := make(chan bool, 1) // the check needs four times the stack that a voter's goroutine otherwise does
			t.crew.Go(func() {
				signed <- j.Credential.Verify(new(j.Request(t.manifest)).Digest(t.manifest, t.self.Office), j.Signature)
			})
			return <-signed
		},
		TurnedAway: func() { t.trouble.note(t.Now()) },
	}), nil
}

// linkFiles is the descriptors that an office's children may take: two links to each replica, which both ends may dial,
// and the copy of the child's log with its lock. All its other links and copies fit in those that the limits keep spare.
func linkFiles(m *federation.Manifest, office *federation.Office) (files int) {
	for _, child := range office.Children {
		files += 4*len(m.Offices[child].Replicas) + 2
	}
	return files
}

// mayTrickle reports whether a few newcomers should pass although jobs are waiting. Entries of many referenda
// keep every replica checking for seconds on end. If nobody got in meanwhile, the line would run dry: batches
// would shrink, and then the leader would idle. Only followers do this, since the leader has the most work.
func (t *turns) mayTrickle() bool {
	return len(t.manifest.Offices[t.self.Office].Questions()) >= trickleLanes && !t.behindWith(0) && t.follows()
}

// Arriving implements host.Host.
func (t *turns) Arriving(by time.Duration) bool { return t.admission.Limits.Arriving(by, t.Now()) }

func (s *server) gateState() gate.State {
	state := s.admission.State()
	_, _, state.Leads = s.turns.share()
	state.Closed = s.hasNothingOpen()
	return state
}

// hasNothingOpen reports whether the replica knows that no referendum is open. It does not wait.
func (s *server) hasNothingOpen() bool {
	last := s.turns.snapshot.last.Load()
	if s.admission.Window() < s.admission.Part() { // only then is a fresh one worth a turn
		last = s.turns.recentReading()
	}
	isOpen := func(r api.ReferendumStatus) bool { return r.Phase == api.Open }
	return last != nil && len(last.status.Referenda) > 0 && !slices.ContainsFunc(last.status.Referenda, isOpen)
}

// share is [admission.Config.Share]. It does not wait.
func (t *turns) share() (passOn float64, others int, leads bool) {
	if !t.isLarge() {
		return 0, 0, false
	}
	last := t.recentReading()
	if last == nil || t.Now()-last.at > statusStuck { // nobody has dialled since
		return 0, 0, false
	}
	return last.share.PassOn, last.share.Others, last.leads
}

// leads does not wait.
func (t *turns) leads() bool {
	last := t.recentReading()
	return last != nil && last.status.Leader == t.self.Replica
}

// serves does not wait. Voters may be kept out for a no, so it then orders a fresh reading.
func (t *turns) serves() bool {
	last := t.recentReading()
	if last == nil || last.status.Ready && last.status.Leader >= 0 {
		return true
	}
	t.orderReading(t.Now())
	return false
}

func (t *turns) isLarge() bool { return protocol.Breadth(&t.manifest.Offices[t.self.Office]).Large }
