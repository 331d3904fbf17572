// Package embargo keeps a town's count back while another town may still be taking ballots in that referendum.
// An office that has had trouble takes voters' word after the closing time, and whoever gets in by a lie must vote blind.
//
// From last call on, each replica tells its parent's replicas that its office is open, and later that it has closed.
// They answer "hold" until the district has heard that all have closed, and then "release". An office has said
// what a majority of its replicas has. The hard stop ends every embargo, since no ballot is taken after it.
//
// An office that has been away since before last call has said nothing, and so holds no count back. Nothing
// is stored: a process that has started since last call takes every neighbour to have spoken.
package embargo

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// maxRounds is how many rounds one replica of a child can have its parent keep.
const maxRounds = 4 * federation.MaxLanes

// Config ties an Embargo to its replica.
type Config struct {
	Host     host.Host
	Manifest *federation.Manifest
	Office   int
	Clock    func() time.Time // the office's

	// Closes returns a town's closing time in force, and whether its log has the close.
	Closes func(referendum int) (at time.Time, closed bool)
	// Lifted tells a town that [Embargo.Holds] has ceased to hold a referendum.
	Lifted func(referendum int)
	// WaitsFor returns the ids of the children of which a parent has no seal, and which it has not recorded as failed.
	WaitsFor func(referendum int) []string
}

// An Embargo is one replica's part in that. Its methods run in host turns.
type Embargo struct {
	Config
	office  *federation.Office
	started time.Time // by this machine's clock
	lookAt  time.Duration
	rounds  []*round // those whose hard stop has not come
}

// A round is what a replica has heard and said of one closing.
type round struct {
	closing
	opener         federation.ReplicaID // the first of a child to name it
	spoke, closed  map[int]smallset.Set // the replicas of each child
	held, released smallset.Set         // those of the parent that have answered at all, and with a release

	said   topic
	saidAt time.Duration
	lifted bool
}

// New returns the part of a process that has just started.
func New(c Config) *Embargo {
	return &Embargo{Config: c, office: &c.Manifest.Offices[c.Office], started: c.Host.Wall()}
}

// Holds reports whether a town that has closed a referendum must not decrypt its count yet.
func (e *Embargo) Holds(referendum int) bool {
	at, _ := e.Closes(referendum)
	r := e.townRound(closing{referendum, at.UnixMilli()})
	return r != nil && e.parentHolds(r)
}

// Look does what the time has made due. It is called in every turn, of which heartbeats make enough.
func (e *Embargo) Look() {
	if e.Host.Now() >= e.lookAt {
		e.Advance()
	}
}

// Advance says at once what there is to say.
func (e *Embargo) Advance() {
	e.lookAt = e.Host.Now() + timing.Tick
	if e.office.Municipal() {
		e.beginRounds()
	}
	for _, r := range e.rounds {
		e.advance(r)
	}
	e.rounds = slices.DeleteFunc(e.rounds, func(r *round) bool { return r.lifted && e.isOver(r.closing) })
}

// beginRounds begins a town's. One that has been extended must also say that the others need not wait for it.
func (e *Embargo) beginRounds() {
	now := e.Clock()
	for _, referendum := range e.office.Questions() {
		if planned := e.Manifest.Referenda[referendum].Closes; !now.Before(e.Manifest.Mixing.LastCallBefore(planned)) {
			at, _ := e.Closes(referendum)
			e.townRound(closing{referendum, planned.UnixMilli()})
			e.townRound(closing{referendum, at.UnixMilli()})
		}
	}
}

// townRound returns a town's round, which it begins if need be, or nil if no other town can be concerned.
func (e *Embargo) townRound(c closing) *round {
	if !e.takesPart(c) || e.isDistrict(c) {
		return nil
	}
	if e.find(c) == nil {
		e.rounds = append(e.rounds, &round{closing: c})
	}
	return e.find(c)
}

func (e *Embargo) find(c closing) *round {
	if i := slices.IndexFunc(e.rounds, func(r *round) bool { return r.closing == c }); i >= 0 {
		return e.rounds[i]
	}
	return nil
}

func (e *Embargo) takesPart(c closing) bool {
	return slices.Contains(e.office.Questions(), c.referendum) && !e.isOver(c)
}

func (e *Embargo) isOver(c closing) bool {
	return !e.Clock().Before(c.time().Add(e.Manifest.Mixing.Overtime))
}

func (e *Embargo) isDistrict(c closing) bool {
	return e.Manifest.Referenda[c.referendum].District == e.Office
}

// hasSpoken reports whether an office has, of which some replicas have been heard, or may have to an earlier process.
func (e *Embargo) hasSpoken(r *round, office int, heard smallset.Set) bool {
	return e.isMajority(office, heard) || e.started.After(e.Manifest.Mixing.LastCallBefore(r.time()))
}

func (e *Embargo) isMajority(office int, replicas smallset.Set) bool {
	return replicas.Len() >= e.Manifest.Offices[office].Majority()
}

func (e *Embargo) parentHolds(r *round) bool {
	return !e.isDistrict(r.closing) && e.hasSpoken(r, e.office.Parent, r.held) && !e.isMajority(e.office.Parent, r.released)
}

// allClosed reports whether the closing time has come, and no town at or beneath this office is in its overtime.
func (e *Embargo) allClosed(r *round) bool {
	if e.office.Municipal() {
		at, closed := e.Closes(r.referendum)
		return closed || at.UnixMilli() != r.at && !e.Clock().Before(r.time())
	}
	hasClosed := func(child int) bool { return e.isMajority(child, r.closed[child]) }
	if !slices.ContainsFunc(e.office.Children, hasClosed) {
		return false
	}
	unsealed := e.WaitsFor(r.referendum)
	return !slices.ContainsFunc(e.office.Children, func(child int) bool {
		return !hasClosed(child) && e.hasSpoken(r, child, r.spoke[child]) && slices.Contains(unsealed, e.Manifest.Offices[child].ID)
	})
}

// advance passes on what has changed in a round, upwards and downwards.
func (e *Embargo) advance(r *round) {
	over, closed, was := e.isOver(r.closing), e.allClosed(r), r.lifted
	if !over && !e.isDistrict(r.closing) {
		e.report(r, closed)
	}
	r.lifted = over || closed && !e.parentHolds(r)
	switch {
	case was || !r.lifted:
	case e.office.Municipal():
		e.Lifted(r.referendum)
	case !over: // each town goes by its own clock for that
		for _, child := range e.office.Children {
			e.tell(child, 0, message{topicRelease, r.closing})
		}
	}
}

// report tells the parent how a round stands, and repeats that to each replica until it has the answer.
func (e *Embargo) report(r *round, closed bool) {
	says, answered := topicOpen, r.held
	if closed {
		says, answered = topicClosed, r.released
	}
	if says != r.said {
		answered = 0
	} else if e.Host.Now()-r.saidAt < timing.Pulse || e.isMajority(e.office.Parent, r.released) {
		return
	}
	r.said, r.saidAt = says, e.Host.Now()
	e.tell(e.office.Parent, answered, message{says, r.closing})
}

func (e *Embargo) tell(office int, except smallset.Set, m message) {
	for replica := range e.Manifest.Offices[office].Replicas {
		if !except.Has(replica) {
			e.Host.Send(federation.ReplicaID{Office: office, Replica: replica}, host.KindEmbargo, m.encode())
		}
	}
}

// Peer takes a message of host.KindEmbargo.
func (e *Embargo) Peer(from federation.ReplicaID, body []byte) {
	m, err := parse(body)
	switch {
	case err != nil || !e.takesPart(m.closing):
	case m.topic >= topicHold && from.Office == e.office.Parent:
		e.takeAnswer(from.Replica, m)
	case m.topic < topicHold && e.Manifest.Offices[from.Office].Parent == e.Office:
		e.takeReport(from, m)
	}
}

func (e *Embargo) takeAnswer(from int, m message) {
	if r := e.find(m.closing); r != nil {
		r.held, r.released = r.held.With(from, true), r.released.With(from, m.topic == topicRelease)
		e.advance(r)
	}
}

func (e *Embargo) takeReport(from federation.ReplicaID, m message) {
	r := e.find(m.closing)
	if r == nil {
		if e.openedBy(from) >= maxRounds {
			return
		}
		r = &round{closing: m.closing, opener: from, spoke: map[int]smallset.Set{}, closed: map[int]smallset.Set{}}
		e.rounds = append(e.rounds, r)
	}
	r.spoke[from.Office] = r.spoke[from.Office].With(from.Replica, true)
	r.closed[from.Office] = r.closed[from.Office].With(from.Replica, m.topic == topicClosed)
	was := r.lifted
	switch e.advance(r); {
	case !r.lifted:
		e.Host.Send(from, host.KindEmbargo, message{topicHold, m.closing}.encode())
	case was:
		e.Host.Send(from, host.KindEmbargo, message{topicRelease, m.closing}.encode())
	}
}

func (e *Embargo) openedBy(id federation.ReplicaID) (n int) {
	for _, r := range e.rounds {
		if r.opener == id {
			n++
		}
	}
	return n
}
