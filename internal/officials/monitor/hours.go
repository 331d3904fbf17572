package monitor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
)

// Hours are what a municipal office last said of the close of one referendum.
// They outlast its silence, since an extension is never taken back.
type Hours struct {
	Closes      time.Time // the manifest's, unless it named a later time
	PaperCloses time.Time // likewise, of its paper polls. It is zero if the plan has none
	Closed      bool      // it has said that it takes no more ballots
	Heard       bool      // in this round, from a ready replica
}

// LastPoll returns when the later of the two polls closes.
func (h Hours) LastPoll() time.Time {
	if h.PaperCloses.After(h.Closes) {
		return h.PaperCloses
	}
	return h.Closes
}

// hearHours goes by the ready replicas. Without one, it adds what the others
// say to what was known, since one that is catching up may lack an extension.
func (o *Office) hearHours(m *federation.Manifest, before *Office) {
	o.Hours = make(map[int]Hours)
	for _, referendum := range m.Offices[o.Index].Questions() {
		q := &m.Referenda[referendum]
		h := Hours{Closes: q.Closes, PaperCloses: q.PaperCloses, Heard: o.status != nil}
		if before != nil && !h.Heard {
			h = before.Hours[referendum]
			h.Heard = false
		}
		for i := range o.answers {
			if r := o.answers[i].Referendum(q.ID); r != nil {
				if r.Closes.After(h.Closes) {
					h.Closes = r.Closes
				}
				if r.PaperCloses.After(h.PaperCloses) {
					h.PaperCloses = r.PaperCloses
				}
				h.Closed = h.Closed || r.Phase == api.Closed || r.Phase == api.Sealed
			}
		}
		o.Hours[referendum] = h
	}
}

// hearParent adds what its parent has logged of the extensions of a municipal office, which may be silent itself.
func (s *Snapshot) hearParent(o *Office) {
	for referendum, h := range o.Hours {
		said := s.offices[s.Manifest.Offices[o.Index].Parent].Says(s.Manifest.Referenda[referendum].ID)
		if said != nil && said.Extended[o.ID].After(h.Closes) {
			h.Closes = said.Extended[o.ID]
			o.Hours[referendum] = h
		}
	}
}

// askDistricts gets the status of each district above the root, once its question was to close. Only
// a district knows of the extensions in its other branches, for which every count waits.
func (s *Snapshot) askDistricts(ctx context.Context, source Source) {
	s.districts = map[int]*api.Status{}
	for _, referendum := range s.Manifest.Offices[s.Root].Questions() {
		q := &s.Manifest.Referenda[referendum]
		if _, asked := s.districts[q.District]; !asked && q.District != s.Root && s.At.After(q.Closes) && !s.settled(part{referendum, s.Root}) {
			s.districts[q.District] = askAnyReplica(ctx, source, q.District)
		}
	}
}

// lastPoll returns when the last poll of a referendum's district closes, as far as that is known. No count is out before then.
func (s *Snapshot) lastPoll(referendum int) time.Time {
	q := &s.Manifest.Referenda[referendum]
	district := cmp.Or(s.offices[q.District].status, s.districts[q.District])
	return slices.MaxFunc([]time.Time{q.LastPoll(), district.Referendum(q.ID).LastPoll()}, time.Time.Compare)
}

// moment gives a time in the zone of the vote, or in this machine's if the vote has none.
func moment(m *federation.Manifest, t time.Time) string { return figure.Moment(inZone(m, t)) }

func inZone(m *federation.Manifest, t time.Time) time.Time {
	if m.Zone.Name == "" {
		return t.Local()
	}
	return m.Local(t)
}

// Spell words a sentence, with its time in that zone too.
func Spell(m *federation.Manifest, s figure.Sentence) string {
	if s.At.IsZero() {
		return s.String()
	}
	return s.Words + " " + moment(m, s.At) + "."
}
