package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/internal/base/figure"
	"referendum/record"
)

// Returns is how far the paper ballots of one referendum have come, in a part of the federation.
type Returns struct {
	Towns       uint64   `json:"towns"`
	Returned    uint64   `json:"returned"`    // as the top of that part has them
	Awaited     []string `json:"awaited"`     // the towns that owe a return
	Undelivered []string `json:"undelivered"` // the offices with one that is not known to have reached the district
	Certified   bool     `json:"certified"`

	ballots uint64
}

// A townIn is one town in one referendum.
type townIn struct {
	referendum int
	record.Town
}

func (s *Snapshot) hearReturns() {
	s.counted = map[townIn]bool{}
	for _, o := range s.under(s.Root) {
		for _, referendum := range s.Manifest.Offices[o.Index].Questions() {
			said := o.Says(s.Manifest.Referenda[referendum].ID)
			if said == nil || said.Returns == nil {
				continue
			}
			for i, town := range record.PossibleTowns(s.Manifest, o.Index, referendum) {
				if said.Returns.Counts(i) {
					s.counted[townIn{referendum, town}] = true
				}
			}
		}
	}
}

func (s *Snapshot) hasCount(referendum int) bool {
	for town := range s.counted {
		if town.referendum == referendum {
			return true
		}
	}
	return false
}

// owing returns an office's own towns that have yet to make their returns. One that is silent may have ballots if any paper is expected.
func (s *Snapshot) owing(referendum int, o *Office, paperExpected bool) []record.Town {
	m, said := s.Manifest, o.Says(s.Manifest.Referenda[referendum].ID)
	polls, uncounted := record.HasPaperPolls(m, referendum), false
	switch {
	case !m.Offices[o.Index].Municipal(), said != nil && (said.OnPaper == nil || said.PaperWithdrawn && !s.hasCount(referendum)): // a withdrawn town matters only to a count that goes on
		return nil
	case said != nil:
		uncounted = *said.OnPaper > cmp.Or(said.Returns, &api.ReturnsStatus{}).Ballots
	}
	return slices.DeleteFunc(record.PossibleTowns(m, o.Index, referendum), func(town record.Town) bool {
		owes := uncounted || town.Electorate(m, referendum) > 0 && (polls || said == nil && paperExpected)
		return !owes || s.counted[townIn{referendum, town}]
	})
}

// returns is nil while no office would take a return, while there is nothing to say of paper, or if the top of the part is silent.
func (s *Snapshot) returns(referendum, office int) *Returns {
	m, q := s.Manifest, &s.Manifest.Referenda[referendum]
	top := s.offices[office].Says(q.ID)
	if top == nil || top.Embargoed || top.MayBeOpen != nil {
		return nil
	}
	// Offices take returns by their own time, even if this machine's clock is behind.
	now := slices.MaxFunc([]time.Time{s.At, s.offices[office].status.Time}, time.Time.Compare)
	if now.Before(s.lastPoll(referendum)) || now.Before(top.LastPoll()) {
		return nil
	}
	r, book, all := &Returns{Awaited: []string{}, Undelivered: []string{}}, cmp.Or(top.Returns, &api.ReturnsStatus{}), s.under(office)
	r.Returned, r.Certified, r.ballots = uint64(max(book.Towns, 0)), book.Certified, min(book.Ballots, m.Electorate(office, referendum))
	paperExpected := top.Returns != nil || slices.ContainsFunc(all, func(o *Office) bool {
		said := o.Says(q.ID)
		return said != nil && said.OnPaper != nil && *said.OnPaper > 0
	})
	for _, o := range all {
		if said := o.Says(q.ID); said != nil && said.Returns != nil && said.Returns.Undelivered > 0 {
			r.Undelivered = append(r.Undelivered, o.ID)
		}
		if !r.Certified {
			r.Awaited = append(r.Awaited, each(s.owing(referendum, o, paperExpected), func(town record.Town) string { return town.ID(m) })...)
		}
	}
	if top.Returns == nil && len(r.Awaited)+len(r.Undelivered) == 0 {
		return nil
	}
	for i, town := range record.PossibleTowns(m, office, referendum) {
		if town.Electorate(m, referendum) > 0 || book.Counts(i) {
			r.Towns++
		}
	}
	return r
}

const (
	makeReturn    = "Count the paper ballots of each town that is named above, and hand them in with “referendum return”. If its office has failed, give --via."
	countFew      = "The outcome of %s depends on the unopened ballots of %s. Count those, and hand them in with “referendum return --recount”."
	certify       = "Check the result of %s, and run “referendum certify”."
	certifyOrRedo = "The vote on %s was withdrawn in some towns. Check its result: if that states an outcome, certify it, and otherwise hold the vote again."
	certifyAgain  = "Returns have come since %s was certified. They take effect only if you run “referendum certify” again."
)

// lastStep is for a count that lacks nothing. The monitor sees no choices, so it cannot tell whether a withdrawal voids the outcome.
func lastStep(p Progress) string {
	if len(p.Office.Says(p.ID).WithdrawnAt) > 0 {
		return certifyOrRedo
	}
	return certify
}

// paperSteps says what stands between the paper ballots and a certified result.
func (s *Snapshot) paperSteps(referenda []Progress) (steps []Step) {
	m, owing := s.Manifest, map[int]bool{}
	for _, p := range referenda {
		if p.Returns == nil {
			if s.isCertifiable(p) {
				steps = append(steps, Step{fmt.Sprintf(lastStep(p), p.ID), figure.FirstOf([]*Office{p.Office})})
			}
			continue
		}
		for _, id := range p.Returns.Awaited {
			town, _ := record.FindTown(m, id)
			owing[town.Office] = true
		}
		book := p.Office.Says(p.ID).Returns
		if book == nil || p.Office.Index != m.Referenda[p.referendum].District {
			continue
		}
		add := func(o *Office, do string, args ...any) {
			steps = append(steps, Step{fmt.Sprintf(do, args...), figure.FirstOf([]*Office{o})})
		}
		switch town, named := record.FindTown(m, book.MustCount); {
		case named:
			add(&s.offices[town.Office], countFew, p.ID, town.ID(m))
		case book.Later > 0:
			add(p.Office, certifyAgain, p.ID)
		case !book.Certified && len(p.Returns.Awaited)+len(p.Returns.Undelivered) == 0:
			add(p.Office, lastStep(p), p.ID)
		}
	}
	if len(owing) == 0 {
		return steps
	}
	offices := each(slices.Sorted(maps.Keys(owing)), func(office int) *Office { return &s.offices[office] })
	return append([]Step{{makeReturn, figure.FirstOf(offices)}}, steps...)
}

// isCertifiable reports whether a district says that it has its total, after all polls, and not every town has withdrawn the vote.
func (s *Snapshot) isCertifiable(p Progress) bool {
	m, q, said := s.Manifest, &s.Manifest.Referenda[p.referendum], p.Office.Says(p.ID)
	return record.TakesReturns(m) && p.Office.Index == q.District && said != nil && said.Phase == api.Sealed && !s.At.Before(q.PaperCloses) &&
		slices.ContainsFunc(s.under(q.District), func(o *Office) bool {
			town := o.Says(p.ID)
			return m.Offices[o.Index].Municipal() && town != nil && !town.PaperWithdrawn
		})
}

func (r *Returns) lines(id string) []figure.Sentence {
	if r == nil {
		return nil
	}
	var lines []figure.Sentence
	if r.Returned > 0 || !r.Certified { // or no town had any
		lines = append(lines, figure.Say("Towns whose paper ballots in %s are counted: %s of %s", id, figure.Count(r.Returned), figure.Count(r.Towns)))
	}
	if len(r.Awaited) > 0 {
		lines = append(lines, figure.Say("These have yet to run “referendum return”: %s", firstIDs(r.Awaited)))
	}
	if len(r.Undelivered) > 0 {
		lines = append(lines, figure.Say("These are still sending returns to the district: %s", firstIDs(r.Undelivered)))
	}
	if r.Certified {
		lines = append(lines, figure.Say("The result of %s is certified", id))
	}
	return lines
}

func firstIDs(ids []string) string {
	list := figure.FirstOf(ids)
	if list.More > 0 {
		return fmt.Sprintf("%s, and %d more", strings.Join(list.Items, ", "), list.More)
	}
	return strings.Join(ids, ", ")
}
