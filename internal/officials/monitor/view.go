package monitor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// A View is a snapshot from one office downward.
type View struct {
	*Office
	At        time.Time
	Took      time.Duration
	Verdict   Verdict
	Steps     figure.List[Step] // what to do next
	Failures  figure.List[Failure]
	Own       []Replica // this office's replicas
	Children  []Child
	Attention figure.List[*Office] // at any depth, the worst first
	Referenda []Progress
	Amended   figure.List[api.Amendment]
	Releases  []Release // at any depth
	Pages     []Page

	manifest *federation.Manifest
	all      []*Office // this office and its descendants
}

// A Replica is one process.
type Replica struct {
	Name, Address string
	Release       string // empty if it did not answer
	Problem       string
	Fault         string      // the error, if no status came
	Status        *api.Status // nil if it did not answer
	Leads         bool
}

// A Child is one office directly beneath, with all that lies under it.
type Child struct {
	*Office
	All      []*Office // itself and its descendants
	Progress *Progress // in the first referendum of the view that it holds, or nil
}

// Progress is how far a referendum has come in a part of the federation.
type Progress struct {
	ID                 string
	Office             *Office // the top of that part
	Phase              string  // at that office
	Tokens, Electorate uint64
	Municipal, Sealed  uint64
	Unheard            uint64 // municipal offices that the figures lack
	Pools              Pools
	KeptOut            uint64              // voters who have left a notice
	Desks              record.Amended      // what orders have done, before and after the close
	Returns            *Returns            // may be nil
	Waits              figure.List[Holdup] // after the close

	referendum  int
	turnout     uint64 // as the results will count it, where that is known
	stuck       bool   // its total waits for something that will not pass by itself
	silentDesks bool   // some municipal office does not say what its desks have done
	settled     bool   // no total waits for this part
}

// A Holdup is an office that a total waits for, and that itself waits for nobody.
type Holdup struct {
	*Office
	Why string
}

// Turnout returns the share of the electorate that has tokens, or ballots where an office has sealed.
func (p Progress) Turnout() string {
	switch share := figure.Percent(p.turnout, p.Electorate); p.Unheard {
	case 0:
		return share
	case p.Municipal:
		return "not known"
	default:
		return share + " or more"
	}
}

// View returns the view from an office that the snapshot covers.
func (s *Snapshot) View(office int) *View {
	m := s.Manifest
	v := &View{Office: &s.offices[office], At: s.At, Took: s.Took, manifest: m, all: s.under(office)}
	for i := range v.answers {
		v.Own = append(v.Own, s.replica(federation.ReplicaID{Office: office, Replica: i}))
	}
	referenda := s.referendaAround(office)
	for _, referendum := range referenda {
		top := office
		if district := m.Referenda[referendum].District; m.Covers(office, district) {
			top = district
		}
		v.Referenda = append(v.Referenda, s.progress(referendum, top))
	}
	for _, child := range m.Offices[office].Children {
		c := Child{Office: &s.offices[child], All: s.under(child)}
		if len(referenda) > 0 && m.Offices[child].Holds(referenda[0]) {
			c.Progress = new(s.progress(referenda[0], child))
		}
		v.Children = append(v.Children, c)
	}
	v.Amended = figure.FirstOf(api.AmendmentsUnder(m, office))
	troubled := slices.DeleteFunc(s.under(office), func(o *Office) bool { return o.Health == Well })
	slices.SortStableFunc(troubled, func(a, b *Office) int {
		return cmp.Or(cmp.Compare(b.Health, a.Health), cmp.Compare(m.Offices[b.Index].Electorate, m.Offices[a.Index].Electorate))
	})
	v.Attention, v.Steps, v.Failures = figure.FirstOf(troubled), figure.FirstOf(slices.Concat(pageSteps(v.Office, s.pages), steps(troubled), s.paperSteps(v.Referenda))), figure.FirstOf(s.failuresAround(office))
	v.Verdict, v.Releases, v.Pages = s.verdict(v), releasesOf(v.all), s.pages
	v.Verdict.judgePages(v.Pages)
	return v
}

func (s *Snapshot) replica(id federation.ReplicaID) Replica {
	a := &s.offices[id.Office].answers[id.Replica]
	r := Replica{Name: s.Manifest.ReplicaName(id), Address: s.Manifest.Replica(id).Address}
	r.Problem, _ = a.problem()
	if a.Err != nil {
		r.Fault = a.Err.Error()
	} else {
		r.Status, r.Release, r.Leads = &a.Status, a.release(), a.Ready && a.Leader == id.Replica
	}
	return r
}

// under lists an office and its descendants, each before its own.
func (s *Snapshot) under(office int) []*Office {
	all := []*Office{&s.offices[office]}
	for _, child := range s.Manifest.Offices[office].Children {
		all = append(all, s.under(child)...)
	}
	return all
}

// referendaAround lists those held at or beneath an office, the widest first.
func (s *Snapshot) referendaAround(office int) (referenda []int) {
	m := s.Manifest
	for i := range m.Questions() {
		if m.Offices[office].Holds(i) || m.Covers(office, m.Referenda[i].District) {
			referenda = append(referenda, i)
		}
	}
	electorate := func(referendum int) uint64 { return m.Electorate(m.Referenda[referendum].District, referendum) }
	slices.SortStableFunc(referenda, func(a, b int) int { return cmp.Compare(electorate(b), electorate(a)) })
	return referenda
}

func (s *Snapshot) progress(referendum, office int) Progress {
	m, q := s.Manifest, &s.Manifest.Referenda[referendum]
	p := Progress{ID: q.ID, referendum: referendum, Office: &s.offices[office], Phase: "not known", Electorate: m.Electorate(office, referendum)}
	for _, o := range s.under(office) {
		if !m.Offices[o.Index].Municipal() {
			continue
		}
		p.Municipal++
		p.silentDesks = p.silentDesks || o.Says(q.ID) == nil
		p.Pools.add(o.Says(q.ID))
		if said := o.Says(q.ID); said != nil && said.KeptOut != nil {
			p.KeptOut += uint64(max(said.KeptOut.Notices, 0))
		}
		if said := o.Says(q.ID); said != nil && said.Desk != nil {
			p.Desks = p.Desks.Plus(said.Desk.Amended)
		}
		town, most := part{referendum, o.Index}, m.Electorate(o.Index, referendum)
		e, ended := s.ends[town]
		if r := o.status.Referendum(q.ID); ended && !e.failed {
			p.Sealed++
		} else if r != nil {
			e.tokens, e.turnout = r.TokensIssued, r.TokensIssued
		} else {
			p.Unheard++
		}
		if p.Tokens += min(e.tokens, most); !s.leftOut(town, office) {
			p.turnout += min(e.turnout, most)
		}
	}
	if p.Returns = s.returns(referendum, office); p.Returns != nil {
		p.turnout += p.Returns.ballots
	}
	here := part{referendum, office}
	r := p.Office.status.Referendum(q.ID)
	switch e, ended := s.ends[here]; {
	case e.failed:
		p.Phase = "failed"
	case ended:
		p.Phase = string(api.Sealed)
	case r != nil && slices.Contains([]api.Phase{api.Pending, api.Open, api.Closed}, r.Phase):
		p.Phase = string(r.Phase)
	}
	// An office that says nothing may have sealed before it fell silent.
	if p.settled = s.settled(here); !p.settled && s.At.After(q.Closes) {
		holdups := s.holdups(here)
		if causes := slices.DeleteFunc(slices.Clone(holdups), func(h Holdup) bool { return s.waitsForOthers(h, referendum) }); len(causes) > 0 {
			holdups = causes
		}
		p.stuck = slices.ContainsFunc(holdups, func(h Holdup) bool {
			at, said := part{referendum, h.Index}, h.Says(q.ID)
			return h.Health == Down || s.undelivered(at) || s.unheard(at) || said != nil && (said.OtherClosing != nil || said.Holders != nil && s.overdue(at))
		})
		if r != nil {
			p.Waits = figure.FirstOf(holdups)
		}
	}
	return p
}

// holdups follows the empty slots down to the offices that are the cause.
func (s *Snapshot) holdups(p part) (found []Holdup) {
	o := &s.offices[p.office]
	r := o.status.Referendum(s.Manifest.Referenda[p.referendum].ID)
	switch e, ended := s.ends[p]; {
	case e.recorded || e.failed:
		return nil
	case ended:
		return []Holdup{{o, "has sealed, but its parent does not have the seal"}}
	case r != nil && r.OtherClosing != nil:
		return []Holdup{{o, "cannot count, since another closing of its own is recorded at " + s.holders(p.office, r.OtherClosing)}}
	case r != nil && r.Holders != nil:
		return []Holdup{{o, "has closed, and waits for its holders " + s.holders(p.office, r.Holders)}}
	case o.Health == Down && s.isWithdrawn(p):
		return []Holdup{{o, "is down, and its vote was withdrawn"}}
	case o.Health == Down && o.Hours[p.referendum].Closes.After(s.At):
		return []Holdup{{o, "is down, and was extended until " + moment(s.Manifest, o.Hours[p.referendum].Closes)}}
	case o.Health == Down:
		return []Holdup{{o, "is down"}}
	case s.unheard(p):
		return []Holdup{{o, "has closed, but its parent has not heard that"}}
	case r == nil:
		return []Holdup{{o, "does not say how it stands"}}
	}
	for _, child := range s.Manifest.Offices[p.office].Children {
		if slices.Contains(r.WaitsFor, s.offices[child].ID) {
			found = append(found, s.holdups(part{p.referendum, child})...)
		}
	}
	switch doors := o.shutting(r.ID); {
	case found != nil:
		return found
	case r.Phase == api.Closed && r.PaperCloses.After(s.At):
		return []Holdup{{o, "takes paper ballots until " + moment(s.Manifest, r.PaperCloses)}}
	case r.Embargoed && s.lastPoll(p.referendum).After(s.At):
		return []Holdup{{o, "has closed, and keeps its count back for the district's last poll, which closes on " + moment(s.Manifest, s.lastPoll(p.referendum))}}
	case r.Embargoed:
		return []Holdup{{o, "has closed, and keeps its count back until its parent says that all polls of the district have"}}
	case r.Closes.After(s.At):
		return []Holdup{{o, "takes votes until " + moment(s.Manifest, r.Closes) + ", by an extension"}}
	case doors != nil && doors.Shuts.After(s.At):
		return []Holdup{{o, "stays open after an interruption, until " + moment(s.Manifest, doors.Shuts) + " if that is over"}}
	case s.Manifest.Offices[p.office].Municipal() && o.Queue+o.InFlight > 0:
		return []Holdup{{o, "is still serving its line"}}
	}
	return []Holdup{{o, "has not sealed"}}
}

// isWithdrawn reports whether an office above a town has logged its withdrawal.
func (s *Snapshot) isWithdrawn(p part) bool {
	return slices.ContainsFunc(s.Manifest.Ancestors(p.office), func(above int) bool {
		said := s.offices[above].Says(s.Manifest.Referenda[p.referendum].ID)
		return said != nil && slices.Contains(said.WithdrawnAt, s.offices[p.office].ID)
	})
}

// waitsForOthers reports whether an office is only held by the embargo, and is not itself a cause of it.
func (s *Snapshot) waitsForOthers(h Holdup, referendum int) bool {
	said := h.Says(s.Manifest.Referenda[referendum].ID)
	return said != nil && said.Embargoed && !said.PaperCloses.After(s.At) && h.Health != Down && !s.unheard(part{referendum, h.Index})
}

// holders lists those of an office's holders that its status names, and nothing else that it says.
func (s *Snapshot) holders(office int, named []string) string {
	var ids []string
	for _, holder := range s.Manifest.Recorders(office) {
		if id := s.Manifest.Offices[holder].ID; slices.Contains(named, id) {
			ids = append(ids, id)
		}
	}
	return strings.Join(ids, ", ")
}
