package monitor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/record"
)

// A part is one office's part in one referendum.
type part struct{ referendum, office int }

// An end is how a part ended: with a seal, or with a record of failure.
type end struct {
	failed  bool
	reason  string // the officials', if it is known
	tokens  uint64 // under a seal
	turnout uint64 // its ballots, which leave out "no answer"; the tokens, until the seal itself is at hand
	// recorded says that a parent holds it. Otherwise it is only a replica's
	// word, and is kept only for as long as the office says nothing else.
	recorded bool
}

// askParents adds to the group a question to each parent, at or around the
// root, that may have recorded something new. Nothing is recorded before the
// close, and what is recorded is final.
func (s *Snapshot) askParents(ctx context.Context, group *errgroup.Group, source Source, before *Snapshot) {
	m := s.Manifest
	var known map[part]end
	if before != nil {
		known = before.ends
	}
	s.ends, s.empty = make(map[part]end), make(map[part]bool)
	maps.Copy(s.ends, known)
	var mu sync.Mutex
	for parent, o := range m.Offices {
		if !m.Covers(s.Root, parent) && !m.Covers(parent, s.Root) {
			continue
		}
		for _, referendum := range o.Questions() {
			if here := (part{referendum, parent}); o.Municipal() && m.Referenda[referendum].District == parent && !known[here].recorded && s.At.After(m.Referenda[referendum].Closes) {
				group.Go(func() error { // no parent has a town's own total
					ctx, cancel := context.WithTimeout(ctx, askTimeout)
					defer cancel()
					seal, _ := source.Seal(ctx, parent, referendum)
					mu.Lock()
					defer mu.Unlock()
					s.record(here, record.Filling{Seal: seal})
					return nil
				})
			}
			awaited := func(child int) bool { return !known[part{referendum, child}].recorded }
			if s.At.Before(m.Referenda[referendum].Closes) || !slices.ContainsFunc(o.Children, awaited) {
				continue
			}
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, askTimeout)
				defer cancel()
				fillings, err := source.Fillings(ctx, parent, referendum) // a parent's silence shows in its health
				mu.Lock()
				defer mu.Unlock()
				for slot, f := range fillings {
					child := part{referendum, o.Children[slot]}
					s.record(child, f)
					s.empty[child] = err == nil && !s.ends[child].recorded
				}
				return nil
			})
		}
	}
}

func (s *Snapshot) record(p part, f record.Filling) {
	switch {
	case f.Declaration != nil:
		s.ends[p] = end{failed: true, reason: f.Declaration.Reason, recorded: true}
	case f.Seal != nil:
		s.ends[p] = end{tokens: f.Seal.Tokens, turnout: f.Seal.Ballots(), recorded: true}
		for _, gap := range f.Seal.Gaps { // whose own parents may be silent by now
			if failed := (part{p.referendum, gap.Office}); !s.ends[failed].failed {
				s.ends[failed] = end{failed: true}
			}
		}
	}
}

// hearSeals notes the seals that an office's replicas say they have. One of
// them is enough, since they learn of the seal one after another.
func (s *Snapshot) hearSeals(o *Office) {
	for _, referendum := range s.Manifest.Offices[o.Index].Questions() {
		p, id := part{referendum, o.Index}, s.Manifest.Referenda[referendum].ID
		if e := s.ends[p]; e.recorded || e.failed || o.status == nil {
			continue
		}
		delete(s.ends, p)
		for i := range o.answers {
			if r := o.answers[i].Referendum(id); r != nil && r.Phase == api.Sealed {
				s.ends[p] = end{tokens: r.TokensIssued, turnout: r.TokensIssued}
			}
		}
	}
}

// overdue reports whether a part's closing time is longer past than a count, and its way up, should take.
func (s *Snapshot) overdue(p part) bool {
	const wayUp = 10 * time.Second
	return s.At.Sub(s.Manifest.Referenda[p.referendum].LastPoll()) > wayUp &&
		!slices.ContainsFunc(s.under(p.office), func(o *Office) bool { return s.At.Sub(o.Hours[p.referendum].LastPoll()) <= wayUp })
}

// undelivered reports whether a part has sealed, and its parent, which is at work, says that it still waits for it.
func (s *Snapshot) undelivered(p part) bool {
	listed, q := &s.Manifest.Offices[p.office], &s.Manifest.Referenda[p.referendum]
	if e, ended := s.ends[p]; !ended || e.recorded || e.failed || q.District == p.office || !s.overdue(p) {
		return false
	}
	if p.office == s.Root { // whose parent is not asked how it is
		return s.empty[p]
	}
	parent := &s.offices[listed.Parent]
	said := parent.Says(q.ID)
	return parent.Health != Down && said != nil && slices.Contains(said.WaitsFor, listed.ID)
}

// awaitsAllClear reports whether a part says that it only waits for other offices, although its own polls closed a while ago.
func (s *Snapshot) awaitsAllClear(p part) bool {
	q := &s.Manifest.Referenda[p.referendum]
	said := s.offices[p.office].Says(q.ID)
	return said != nil && said.Embargoed && q.District != p.office && s.overdue(p)
}

// unheard reports whether a part waits for the all-clear, and its parent, which is at work, waits to hear that it has closed.
func (s *Snapshot) unheard(p part) bool {
	if !s.awaitsAllClear(p) || s.ends[p].failed {
		return false
	}
	listed, id := &s.Manifest.Offices[p.office], s.Manifest.Referenda[p.referendum].ID
	said := s.above.Referendum(id)
	if parent := &s.offices[listed.Parent]; p.office != s.Root {
		if parent.Health == Down {
			return false
		}
		said = parent.Says(id)
	}
	return said != nil && slices.Contains(said.MayBeOpen, listed.ID)
}

// askAbove gets the status of the root's parent, if that could show the root to be unheard.
func (s *Snapshot) askAbove(ctx context.Context, source Source) {
	root := &s.Manifest.Offices[s.Root]
	if !slices.ContainsFunc(root.Questions(), func(referendum int) bool { return s.awaitsAllClear(part{referendum, s.Root}) }) {
		return
	}
	s.above = askAnyReplica(ctx, source, root.Parent)
}

// askAnyReplica returns the status of an office outside the snapshot, or nil if no ready replica gives one.
func askAnyReplica(ctx context.Context, source Source, office int) *api.Status {
	for replica := range source.Manifest().Offices[office].Replicas {
		if reading := ask(ctx, source, office, replica); reading.Err == nil && reading.Ready {
			return &reading.Status
		}
	}
	return nil
}

// leftOut reports whether a part, or an office above it up to a top, was recorded as failed.
func (s *Snapshot) leftOut(p part, top int) bool {
	for ; p.office != top; p.office = s.Manifest.Offices[p.office].Parent {
		if s.ends[p].failed {
			return true
		}
	}
	return false
}

// delivered reports whether no total waits for a part any more. Its own word that it has sealed
// is not enough, since it may have fallen silent before its parent had the seal.
func (s *Snapshot) delivered(p part) bool {
	e, ended := s.ends[p]
	if p.office == s.Manifest.Referenda[p.referendum].District {
		return ended
	}
	return e.recorded || e.failed || s.settled(part{p.referendum, s.Manifest.Offices[p.office].Parent})
}

// settled reports whether a part, or an office above it, has ended.
func (s *Snapshot) settled(p part) bool {
	for ; p.office >= 0; p.office = s.Manifest.Offices[p.office].Parent {
		if _, ended := s.ends[p]; ended {
			return true
		}
	}
	return false
}

// A Failure is an office that was recorded as failed in a referendum.
type Failure struct {
	ID         string `json:"id"`
	Name       string `json:"name"`
	Referendum string `json:"referendum"`
	Reason     string `json:"reason"`
}

// failuresAround lists the failures at, beneath and above an office.
func (s *Snapshot) failuresAround(office int) (failures []Failure) {
	m := s.Manifest
	for i, o := range m.Offices {
		for _, referendum := range o.Questions() {
			if e := s.ends[part{referendum, i}]; e.failed && (m.Covers(office, i) || m.Covers(i, office)) {
				failures = append(failures, Failure{o.ID, o.FullName(), m.Referenda[referendum].ID, e.reason})
			}
		}
	}
	return failures
}
