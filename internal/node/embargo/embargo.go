// Package embargo keeps a town's count back while another town may still be taking ballots in that referendum.
// An office that has had trouble takes voters' word after the closing time, and whoever gets in by a lie must vote blind.
//
// Each replica tells its parent's replicas the earliest closing time of any town at or beneath it that may be open.
// The district's answer comes down the same way, and a town counts once that is later than its own closing time.
// An office has said what a majority of its replicas has. The hard stop ends every embargo, since no ballot is taken after it.
//
// An office that has said nothing may be open. So nothing is stored, and no restart or lost message lets a count out.
package embargo

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// remindEvery paces the reports of an office that needs no answer.
const remindEvery = 5 * timing.Pulse

// Config ties an Embargo to its replica.
type Config struct {
	Host     host.Host
	Manifest *federation.Manifest
	Office   int
	Clock    func() time.Time // the office's

	// Closes returns the latest closing time that is known to be in force at or beneath this office, or a child.
	Closes func(office, referendum int) time.Time
	// Closed reports whether a town's log takes no more ballots.
	Closed func(referendum int) bool
	// Lifted tells a town that [Embargo.Holds] has ceased to hold a referendum.
	Lifted func(referendum int)
	// Sealed reports whether this office has its seal, which tells the parent as much as any report.
	Sealed func(referendum int) bool
	// WaitsFor returns the ids of the children of which a parent has no seal, and which it has not recorded as failed.
	WaitsFor func(referendum int) []string
}

// An Embargo is one replica's part in that. Its methods run in host turns.
type Embargo struct {
	Config
	office *federation.Office
	lookAt time.Duration
	rounds []*round
}

// A round is what a replica has heard and said of one referendum.
type round struct {
	referendum int
	isTop      bool            // all who can vote in it are at or beneath this office
	heard      map[int][]bound // from the parent and each child, by replica

	reported, answered bound // the last that went up, and down
	reportedAt         time.Duration
	lifted             bool
}

// New returns the part of a process that has just started.
func New(c Config) *Embargo {
	e := &Embargo{Config: c, office: &c.Manifest.Offices[c.Office]}
	for _, referendum := range e.office.Questions() {
		r := &round{referendum: referendum, isTop: e.hasAllVoters(referendum), heard: map[int][]bound{}}
		if r.answered = e.planned(r); !e.office.Municipal() || !r.isTop {
			e.rounds = append(e.rounds, r)
		}
	}
	return e
}

// Holds reports whether a town that has closed a referendum must not decrypt its count yet, or an office above it publish one.
func (e *Embargo) Holds(referendum int) bool {
	r := e.find(referendum)
	return r != nil && !r.isTop && e.holds(r)
}

// holds reports whether a town at or beneath this office may have to wait for others.
func (e *Embargo) holds(r *round) bool {
	closes := e.Closes(e.Office, r.referendum)
	return e.said(r, e.office.Parent) <= boundAt(closes) && e.Clock().Before(closes.Add(e.Manifest.Mixing.Overtime))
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
		if e.office.Municipal() {
			e.advanceTown(r)
		} else {
			e.advanceParent(r)
		}
	}
}

// advanceTown is silent about an extension, which the parent has in its log.
func (e *Embargo) advanceTown(r *round) {
	if !e.Closed(r.referendum) {
		return
	}
	e.report(r, allClosed)
	if !r.lifted && !e.holds(r) {
		r.lifted = true
		e.Lifted(r.referendum)
	}
}

func (e *Embargo) advanceParent(r *round) {
	if len(r.heard) == 0 && boundAt(e.Clock()) < e.planned(r) {
		return
	}
	district := e.beneath(r)
	if !r.isTop {
		e.report(r, district)
		district = e.said(r, e.office.Parent)
	}
	if district > r.answered {
		r.answered = district
		for _, child := range e.office.Children {
			e.tell(child, message{r.referendum, district})
		}
	}
}

// beneath returns what a parent knows of the towns beneath it.
func (e *Embargo) beneath(r *round) bound {
	least := allClosed
	for _, id := range e.WaitsFor(r.referendum) {
		child, _ := e.Manifest.OfficeIndex(id)
		if !e.hasVoters(child) {
			continue
		}
		known := e.said(r, child)
		if e.Manifest.Offices[child].Municipal() {
			known = max(known, boundAt(e.Closes(child, r.referendum)))
		}
		least = min(least, known)
	}
	return least
}

// said returns the latest bound for which a majority of an office's replicas vouches. The planned closing time needs nobody's word.
func (e *Embargo) said(r *round, office int) bound {
	heard := slices.Sorted(slices.Values(r.heard[office]))
	if beyond := len(heard) - e.Manifest.Offices[office].Majority(); beyond >= 0 {
		return max(heard[beyond], e.planned(r))
	}
	return e.planned(r)
}

// report tells the parent what is news, and repeats it for as long as a town at or beneath this office may need the answer.
// It then goes on more slowly until the seal, since the parent may restart, and a town elsewhere may close later.
func (e *Embargo) report(r *round, b bound) {
	since := e.Host.Now() - r.reportedAt
	if b > e.planned(r) && (b > r.reported || since >= timing.Pulse && !r.lifted && e.holds(r) || since >= remindEvery && !e.Sealed(r.referendum)) {
		r.reported, r.reportedAt = b, e.Host.Now()
		e.tell(e.office.Parent, message{r.referendum, b})
	}
}

func (e *Embargo) tell(office int, m message) {
	for replica := range e.Manifest.Offices[office].Replicas {
		e.Host.Send(federation.ReplicaID{Office: office, Replica: replica}, host.KindEmbargo, m.encode())
	}
}

// Peer takes a message of host.KindEmbargo.
func (e *Embargo) Peer(from federation.ReplicaID, body []byte) {
	m, err := parse(body)
	r, sender := e.find(m.referendum), &e.Manifest.Offices[from.Office]
	if err != nil || r == nil || from.Office != e.office.Parent && sender.Parent != e.Office {
		return
	}
	if r.heard[from.Office] == nil {
		r.heard[from.Office] = make([]bound, len(sender.Replicas))
	}
	if heard := &r.heard[from.Office][from.Replica]; m.bound > *heard {
		*heard, e.lookAt = m.bound, 0
	}
	if sender.Parent == e.Office && r.answered > e.planned(r) {
		e.Host.Send(from, host.KindEmbargo, message{r.referendum, r.answered}.encode())
	}
}

func (e *Embargo) find(referendum int) *round {
	if i := slices.IndexFunc(e.rounds, func(r *round) bool { return r.referendum == referendum }); i >= 0 {
		return e.rounds[i]
	}
	return nil
}

func (e *Embargo) planned(r *round) bound { return boundAt(e.Manifest.Referenda[r.referendum].Closes) }

// hasVoters reports whether anybody can vote at or beneath an office.
func (e *Embargo) hasVoters(office int) bool {
	o := &e.Manifest.Offices[office]
	return o.Electorate+o.Reserve > 0 || slices.ContainsFunc(o.Children, e.hasVoters)
}

func (e *Embargo) hasAllVoters(referendum int) bool {
	m := e.Manifest
	for o := e.Office; o != m.Referenda[referendum].District; o = m.Offices[o].Parent {
		if slices.ContainsFunc(m.Offices[m.Offices[o].Parent].Children, func(other int) bool { return other != o && e.hasVoters(other) }) {
			return false
		}
	}
	return true
}
