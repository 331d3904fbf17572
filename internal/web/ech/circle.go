package ech

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/web/results"
	"referendum/record"
)

// A circle is the smallest part of a canton whose ballots are counted apart from all others. That is a
// ballot box with all its places, and with any neighbours' boxes whose paper ballots were mixed with its own.
type circle struct {
	m          *federation.Manifest
	referendum int
	of         *results.Result
	boxes      []box // the one whose town counted the paper comes first
	// Paper that has crossed the canton's border cannot be put back, so the figures are never those of the circle's voters.
	crossed   bool
	outsiders []string // the names of the towns beyond it whose paper was counted here
}

type box struct {
	office int
	results.Area
}

func circlesOf(m *federation.Manifest, referendum int, r *results.Result) (circles []*circle) {
	byOffice := map[int]*circle{}
	for _, a := range slices.Concat([]results.Area{r.Office}, r.Beneath) {
		// A box without an electorate has no ballots either, unless newcomers were admitted.
		if office, _ := m.OfficeIndex(a.ID); m.Offices[office].Municipal() && (a.Electorate > 0 || a.Count != nil && a.Count.Ballots > 0 || a.Paper != nil && a.Paper.Received+a.Total.Ballots > 0) {
			byOffice[office] = &circle{m: m, referendum: referendum, of: r, boxes: []box{{office, a}}}
			circles = append(circles, byOffice[office])
		}
	}
	circleOf := func(t results.Town) *circle {
		town, _ := record.FindTown(m, t.ID)
		return byOffice[town.Office]
	}
	returns := slices.DeleteFunc(slices.Clone(cmp.Or(r.Returns, &results.Returns{}).List), func(made results.Return) bool {
		return !made.Counts || circleOf(made.Town) == nil
	})
	for _, made := range returns {
		if made.CountedWith == nil {
			continue
		}
		if guest, host := circleOf(made.Town), circleOf(*made.CountedWith); host != nil && host != guest {
			for _, b := range guest.boxes {
				byOffice[b.office] = host
			}
			host.boxes, guest.boxes = append(host.boxes, guest.boxes...), nil
		}
	}
	for _, made := range returns { // a town of another canton has no circle here
		c := circleOf(made.Town)
		c.crossed = c.crossed || made.CountedWith != nil && circleOf(*made.CountedWith) == nil
		for _, guest := range made.Includes {
			if circleOf(guest) == nil {
				c.crossed, c.outsiders = true, append(c.outsiders, guest.Name)
			}
		}
	}
	return slices.DeleteFunc(circles, func(c *circle) bool { return c.boxes == nil })
}

func (c *circle) info(version int) circleInfo {
	var names []string
	for _, b := range c.boxes {
		names = append(names, b.Name)
	}
	names = append(names, c.outsiders...)
	first := 0
	if places := c.m.Referenda[c.referendum].Places; len(places) > 0 {
		first = places[0]
	}
	info := circleInfo{ID: idOf(c.m.Offices[c.boxes[0].office].Sharers()[first]), Name: shorten(strings.Join(names, " + "), maxName), Type: domainTypes["municipal"]}
	if !c.isWithdrawn() && slices.ContainsFunc(c.boxes, func(b box) bool { return b.State == results.Sealed || b.Paper != nil }) {
		info.Result = c.result(version)
	}
	return info
}

// isWithdrawn reports whether the circle's ballots are no result, which the standard can say only by having no figures.
// A certificate counts them, since it is given only where the withdrawal cannot have changed the outcome.
func (c *circle) isWithdrawn() bool {
	everywhere := c.of.Seal != nil && c.of.Seal.WithdrawnEverywhere(c.m)
	return !c.of.Certified() && (everywhere || slices.ContainsFunc(c.boxes, func(b box) bool {
		return slices.Contains(c.of.WithdrawnAt, b.ID) || b.Count != nil && (b.Count.Withdrawn > 0 || b.Count.WithdrawnUnknown)
	}))
}

func (c *circle) result(version int) *resultData {
	ref := &c.m.Referenda[c.referendum]
	count, complete := record.PaperCount{Options: make([]uint64, len(ref.Options))}, !c.crossed
	var online, unopened, dropped, losses uint64
	for _, b := range c.boxes {
		if b.State == results.Sealed { // and not left out by a failure
			count, online = count.Plus(record.PaperCount{Options: b.Count.Options}), online+b.Count.Tokens
			dropped, losses = dropped+*cmp.Or(b.Count.Dropped, new(uint64)), losses+b.Count.Losses
		}
		if b.Paper != nil {
			count, unopened = count.Plus(record.PaperCount(b.Paper.PaperCount)), unopened+b.Paper.Unopened
		}
		complete = complete && c.isComplete(b)
	}
	r := sortBallots(ref, count, unopened)
	if losses > 0 {
		r.Named = append(r.Named, namedCount{"losses", losses})
	}
	if dropped > 0 { // so that a box below the floor does not pass for one in which nobody voted
		r.Named = append(r.Named, namedCount{"dropped", dropped})
	}
	if r.Voters = c.voters(); r.Received <= r.Voters.Total && r.Voters.Total > 0 && !c.crossed {
		hundredths := (10_000*r.Received + r.Voters.Total/2) / r.Voters.Total
		r.Turnout = fmt.Sprintf("%d.%02d", hundredths/100, hundredths%100)
	}
	if version == 1 {
		r.CardsV1, r.CompleteV1 = &cards{online}, &complete
	} else {
		r.Cards, r.Complete = &cards{online}, &complete
	}
	return r
}

// isComplete reports whether no more ballots are to come from a box.
func (c *circle) isComplete(b box) bool {
	switch paper := cmp.Or(b.Paper, &results.Paper{}); {
	case c.of.ReturnsUnread():
		return false
	case c.of.Certified():
		return true
	case b.State != results.Sealed, c.of.Outcome != nil && c.of.Outcome.Ground == record.WasWithdrawn:
		return false
	case b.Paper != nil && paper.Returned == paper.Towns:
		return true
	default:
		return !record.HasPaperPolls(c.m, c.referendum) && *b.Count.Paper <= paper.Received-paper.Unregistered
	}
}

// sortBallots counts the contested and unopened ballots as invalid, since readers expect the three kinds to add up.
func sortBallots(ref *federation.Referendum, count record.PaperCount, unopened uint64) *resultData {
	r := &resultData{Received: count.Ballots() + unopened, Invalid: count.Invalid + count.Contested + unopened, Blank: count.Blank}
	for option, n := range count.Options {
		switch {
		case !ref.Rule.IsBlank(option):
			r.Valid, r.Options = r.Valid+n, append(r.Options, optionCount{option + 1, n})
		case strings.EqualFold(ref.Options[option], "invalid"):
			r.Invalid += n
		default:
			r.Blank += n
		}
	}
	if !ref.Rule.IsPlurality() {
		yes := count.Options[ref.Rule.Proposal]
		r.Yes, r.No, r.Options = &yes, new(r.Valid-yes), nil
	}
	r.Named = slices.DeleteFunc([]namedCount{{"contested", count.Contested}, {"unopened", unopened}}, func(n namedCount) bool { return n.Count == 0 })
	return r
}

// voterTypes are the standard's numbers for Swiss at home, Swiss abroad and foreigners.
var voterTypes = []string{"1", "2", "3"}

// voters has subtotals only if they can add up, which takes a type for each of the question's classes.
func (c *circle) voters() (v voters) {
	ref, byType := &c.m.Referenda[c.referendum], map[string]uint64{}
	typed := len(ref.Classes) > 0 && !slices.ContainsFunc(ref.Classes, func(class int) bool { return !slices.Contains(voterTypes, c.m.Classes[class].Number) })
	for _, b := range c.boxes {
		v.Total += b.Electorate
		for _, cohort := range c.m.Offices[b.office].Cohorts {
			if typed && ref.Admits(cohort) {
				byType[c.m.Classes[cohort.Class].Number] += uint64(cohort.Voters)
			}
		}
	}
	for _, voterType := range slices.Sorted(maps.Keys(byType)) {
		v.Subtotals = append(v.Subtotals, subtotal{byType[voterType], voterType})
	}
	return v
}
