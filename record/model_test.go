package record_test

import (
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

var (
	nights     = flag.Uint64("nights", 200, "how many random counts of paper to play")
	firstNight = flag.Uint64("first-night", 0, "the seed of the first")
)

const (
	nightFloor   = 6
	nightReserve = 3
)

// A parish is what truly happened in one town, and what its officials have last said.
type parish struct {
	record.Town
	id                     string
	area                   int
	online, paper          [2]uint64 // yes and no
	registered, contested  uint64
	failed, withdrawn      bool
	host                   *parish
	opened, spoken, misled bool // it has given a count below the floor; any return; a false number of residents
}

func (p *parish) ballots() uint64 { return p.paper[0] + p.paper[1] }
func (p *parish) small() bool     { return p.ballots() > 0 && p.ballots() < nightFloor }

// A night is a random count. Its officials check what their program checks, and its offices ask [record.Book.Judge].
type night struct {
	*federationtest.Federation
	*rand.Rand
	t         *testing.T
	seed      uint64
	parishes  []*parish
	logs      map[int]record.Register
	sealed    []record.Filling
	books     []*record.Book
	published []*record.Return
	piles     [][]*parish // of each count that is not below the floor
	met       map[string]int
}

func nightFederation(polls, areas bool) *federationtest.Federation {
	q := federation.DraftReferendum{ID: "rail", Options: []string{"yes", "no"}, Rule: federation.Rule{Majority: federation.MoreThanHalf}}
	if polls {
		q.PaperCloses = federationtest.Closes.Add(time.Hour)
	}
	if areas {
		withAreas(&q.Rule)
	}
	town := func(id, parent string, voters int, places ...federation.Place) federationtest.Office {
		return federationtest.Office{ID: id, Parent: parent, Voters: voters, Reserve: nightReserve, Places: places}
	}
	return federationtest.New(federationtest.Spec{PaperFloor: nightFloor, Referenda: []federation.DraftReferendum{q}, Offices: []federationtest.Office{
		{ID: "TOP"}, {ID: "WEST", Parent: "TOP"}, {ID: "EAST", Parent: "TOP"},
		town("A", "WEST", 30, federation.Place{ID: "H", Name: "Hamlet", Voters: 6}), town("B", "WEST", 8), town("C", "WEST", 4), town("D", "EAST", 20), town("E", "EAST", 4),
	}})
}

// vote makes up the truth. Newcomers and movers take spares, some of them after the seal.
func (n *night) vote() {
	m, polls := n.Manifest, record.HasPaperPolls(n.Manifest, 0)
	n.sealed = rt.RollUp(n.Federation, 0, func(office int) record.Filling {
		if !m.Offices[office].Municipal() {
			return record.Filling{}
		}
		fate, spares, tally, log := n.IntN(14), uint64(nightReserve), record.NewTally(m, 0), record.Register{}
		for _, town := range record.PossibleTowns(m, office, 0) {
			p := &parish{Town: town, id: town.ID(m), area: m.Offices[office].Parent, failed: fate == 0, withdrawn: fate == 1}
			residents, added := town.Electorate(m, 0), n.Uint64N(spares+1)
			voted := n.Uint64N(residents/2 + 1)
			p.registered, spares = min(n.Uint64N(2*residents), residents-voted)*n.Uint64N(2)+added, spares-added
			p.contested = min(p.registered, n.Uint64N(8)/6*n.Uint64N(nightFloor))
			p.online, p.paper = n.split(voted), n.split(min(n.Uint64N(2*p.registered+1), p.registered-p.contested))
			atSeal := p.registered
			if polls && n.IntN(2) == 0 {
				atSeal, added = n.Uint64N(p.registered-added+1), 0
			}
			tally.Counts[0], tally.Counts[1] = tally.Counts[0]+p.online[0], tally.Counts[1]+p.online[1]
			tally.Paper, tally.Roll.Newcomers = tally.Paper+atSeal, tally.Roll.Newcomers+added
			log = record.Register{Paper: log.Paper + p.registered, Tokens: log.Tokens + voted, Withdrawn: p.withdrawn, ByTown: append(log.ByTown, p.registered)}
			n.parishes = append(n.parishes, p)
		}
		if n.logs[office] = log; fate == 0 {
			return rt.Failed(n.Federation, 0, office, "flooded")
		}
		seal := *rt.SealedTally(n.Federation, 0, office, tally).Seal.Seal
		if log.Withdrawn {
			seal.Withdrawn = seal.Electorate
		}
		return record.Filling{Seal: rt.Sign(n.Federation, &seal)}
	})
	for office := range m.Offices {
		n.books = append(n.books, record.NewBook(m, office, 0))
	}
}

func (n *night) split(ballots uint64) [2]uint64 {
	yes := max(n.Uint64N(ballots+1), n.Uint64N(ballots+1)*n.Uint64N(2))
	return [2]uint64{yes, ballots - yes}
}

func (n *night) pileOf(host *parish) []*parish {
	return slices.DeleteFunc(slices.Clone(n.parishes), func(p *parish) bool { return p != host && p.host != host })
}

// draft returns a town's true figures, or nil if they are no return.
func (n *night) draft(p *parish, careless bool) *record.Return {
	own := slices.DeleteFunc(slices.Clone(n.published), func(r *record.Return) bool { return r.Town != p.Town })
	f := record.Figures{Town: p.Town, Revision: record.NextRevision(own), Registered: p.registered, Received: p.ballots() + p.contested, Reason: "Any"}
	switch f.HandedTo = []int{p.Office, p.Office, p.area, 0}[n.IntN(4)]; {
	case p.failed || p.opened:
		f.HandedTo = 0
	case !careless:
		f.HandedTo = p.Office
	}
	switch {
	case f.HandedTo == p.Office || p.failed:
	case careless && n.IntN(2) == 0: // its office is silent
		f.Registered += n.Uint64N(9)
	default:
		f.Logged = n.logs[p.Office].Paper
	}
	switch pile := n.pileOf(p); {
	case p.host != nil:
		f.Host, f.SetAside = &p.host.Town, p.contested
	case len(pile) == 1 && p.small() && !p.opened:
		f.SetAside = p.contested
	default:
		f.Count = &record.PaperCount{Options: make([]uint64, 2), Contested: p.contested}
		for _, part := range pile {
			if *f.Count = f.Count.Plus(record.PaperCount{Options: part.paper[:]}); part != p {
				f.Guests = append(f.Guests, record.Guest{Town: part.Town, Ballots: part.ballots()})
			}
		}
		slices.SortFunc(f.Guests, func(a, b record.Guest) int { return a.Town.Compare(b.Town) })
	}
	if p.withdrawn && !careless {
		f.Received, f.SetAside, f.Count = 0, 0, &record.PaperCount{Options: make([]uint64, 2)}
		f.Withdrawn = true
	}
	r, _ := record.NewReturn(n.Manifest, f)
	return r
}

// hand gives an office a return, and reports whether it was taken.
func (n *night) hand(p *parish, r *record.Return) bool {
	if r == nil || record.CheckNewCount(n.Manifest, r, n.published) != nil {
		return false
	}
	book, log := n.books[r.HandedTo], new(n.logs[p.Office])
	if r.HandedTo != p.Office {
		if p.withdrawn && book.CheckWithinRegister(r, *log) != nil {
			return false
		}
		log = nil
	}
	if book.Judge(r.Filing(), n.sealed[r.HandedTo].Seal, log) != nil {
		return false
	}
	must.Do(book.Add(r.Filing()))
	n.published, p.spoken, p.misled = append(n.published, r), true, r.HandedTo != p.Office && !p.failed && (r.Logged == 0 || r.Registered != p.registered)
	if pile := n.pileOf(p); r.Count != nil && !p.opened && !p.withdrawn && !slices.ContainsFunc(n.piles, func(other []*parish) bool { return slices.Equal(pile, other) }) {
		sum := map[*parish]int{}
		for _, part := range pile {
			sum[part] = 1
		}
		n.checkSecrecy(n.piles, sum)
		n.piles = append(n.piles, pile)
	}
	n.require(!p.withdrawn || r.Received == 0, "a withdrawn town has given a count")
	return true
}

// regroup has a small town change its host, in one sheet with all whom that concerns.
func (n *night) regroup(p, host *parish) {
	if host == p {
		host = nil
	}
	if !p.small() || p.opened || p.withdrawn || len(n.pileOf(p)) > 1 || host == p.host || host != nil && (host.host != nil || host.opened || host.withdrawn) {
		return
	}
	rows, former, published := slices.DeleteFunc([]*parish{p, p.host, host}, func(row *parish) bool { return row == nil }), p.host, slices.Clone(n.published)
	p.host = host
	for _, row := range rows {
		r := n.draft(row, false)
		// The command also tries each row on the book of the office that is to take it.
		refuses := func(office int) bool {
			return record.CheckSubtraction(n.Manifest, r, n.books[office].AllReturns()) != nil
		}
		if r == nil || r.BelowFloor(n.Manifest) || record.CheckNewCount(n.Manifest, r, published) != nil || slices.ContainsFunc([]int{row.Office, row.area, 0}, refuses) {
			p.host = former
			return
		}
		published = append(published, r)
	}
	for _, row := range rows {
		row.spoken = n.hand(row, n.draft(row, false))
	}
	n.met["a change of host"]++
}

// open tries to have a small count published.
func (n *night) open(p *parish) bool {
	if !p.small() || p.opened || p.withdrawn || p.host != nil || len(n.pileOf(p)) > 1 {
		return false
	}
	matters, wasVoid := n.canMatter(p), n.isVoid()
	p.opened = true
	if p.opened = n.hand(p, n.draft(p, false)); p.opened {
		n.require(matters, "a needless small count is published")
		n.require(!slices.ContainsFunc(n.piles, p.isMixedIn), "a small count shows a neighbour's")
		n.require(!wasVoid, "a small count is published for a vote that has no outcome")
		n.met["a small count"]++
	}
	return p.opened
}

func (p *parish) isMixedIn(pile []*parish) bool {
	return slices.Contains(pile, p) && slices.ContainsFunc(pile, func(other *parish) bool { return other != p && other.ballots() > 0 })
}

// rejoin has unopened ballots counted with all that they were ever mixed with, and with those that these have been mixed with.
func (n *night) rejoin(p *parish) {
	all := []*parish{p}
	for i := 0; i < len(all); i++ {
		for _, pile := range n.piles {
			for _, other := range pile {
				if slices.Contains(pile, all[i]) && !slices.Contains(all, other) {
					all = append(all, other)
				}
			}
		}
	}
	for _, other := range all[1:] {
		if other.host = p; other.ballots() == 0 {
			other.host = nil
		}
	}
	for _, row := range all {
		n.hand(row, n.draft(row, false))
		n.deliver(row.Office, 0)
	}
	n.met["a joint count that came back"]++
}

func (n *night) isVoid() bool {
	return n.books[0].Canvass().Decide(n.Manifest, n.sealed[0].Seal.Seal).IsVoid()
}

func (n *night) deliver(from, to int) {
	for _, f := range n.books[from].Filings() {
		_ = n.books[to].Add(f) // it may have come already
	}
}

// passes decides by plain arithmetic, with the paper that a function gives for each town.
func (n *night) passes(paper func(*parish) [2]uint64) bool {
	var lead [3]int
	for _, p := range n.parishes {
		own := int(paper(p)[0]) - int(paper(p)[1])
		if !p.failed {
			own += int(p.online[0]) - int(p.online[1])
		}
		lead[0], lead[p.area] = lead[0]+own, lead[p.area]+own
	}
	return lead[0] > 0 && (n.Manifest.Referenda[0].Rule.Areas == nil || lead[1] > 0 && lead[2] > 0)
}

// due returns the paper that belongs in the result. A failed town's does only once it is returned.
func (n *night) due(p *parish) [2]uint64 {
	if p.withdrawn || p.failed && n.books[0].Settled(p.Town) == nil {
		return [2]uint64{}
	}
	return p.paper
}

// canMatter also asks, after a withdrawal, whether the ballots decide if the outcome holds against all who are left out.
func (n *night) canMatter(own *parish) bool {
	if !slices.ContainsFunc(n.parishes, func(p *parish) bool { return p.withdrawn }) {
		return n.turns(own, [2]uint64{})
	}
	return n.turns(own, [2]uint64{1, 0}) || n.turns(own, [2]uint64{0, 1})
}

func (n *night) leftOut(p *parish) uint64 {
	switch sum := n.books[0].SumOf(p.Town); {
	case p.withdrawn:
		return p.registered
	case p.failed:
		return max(p.Electorate(n.Manifest, 0), sum.Received) - sum.Received + sum.Contested
	}
	return p.contested
}

// turns tries every way in which the unopened ballots can have been cast. Each voter who is left out casts a given ballot.
func (n *night) turns(own *parish, leftOut [2]uint64) bool {
	supposed := map[*parish][2]uint64{}
	with := func(yes uint64) bool {
		supposed[own] = [2]uint64{yes, own.ballots() - yes}
		return n.passes(func(p *parish) [2]uint64 {
			return [2]uint64{supposed[p][0] + leftOut[0]*n.leftOut(p), supposed[p][1] + leftOut[1]*n.leftOut(p)}
		})
	}
	var try func(rest []*parish) bool
	try = func(rest []*parish) bool {
		if len(rest) == 0 {
			return with(0) != with(own.ballots())
		}
		p := rest[0]
		if supposed[p] = n.due(p); p == own || n.books[0].SumOf(p.Town).Unopened == 0 {
			return try(rest[1:])
		}
		for yes := range p.ballots() + 1 {
			if supposed[p] = [2]uint64{yes, p.ballots() - yes}; try(rest[1:]) {
				return true
			}
		}
		return false
	}
	return try(n.parishes)
}

// checkSecrecy adds and subtracts the counts in every way.
func (n *night) checkSecrecy(piles [][]*parish, sum map[*parish]int) {
	if len(piles) == 0 {
		var left uint64
		for p, times := range sum {
			if times != 0 {
				left += p.ballots()
			}
		}
		n.require(left == 0 || left >= nightFloor, "a small count follows by subtraction")
		return
	}
	for _, sign := range []int{-1, 0, 1} {
		next := maps.Clone(sum)
		for _, p := range piles[0] {
			next[p] += sign
		}
		n.checkSecrecy(piles[1:], next)
	}
}

// certify does as the command does. It makes the audit's checks first.
func (n *night) certify() error {
	book, seal := n.books[0], n.sealed[0].Seal
	c, err := book.Certify(seal, "No more will come")
	n.require(errors.Is(err, record.ErrWithdrawn) == n.isVoid(), "the certificate and the results differ on whether the vote is void")
	if err != nil {
		return err
	}
	for _, town := range book.Owing(seal.Seal) {
		err = errors.Join(err, book.CheckExcused(town, n.logs[town.Office]))
	}
	if err != nil {
		return err
	}
	must.Do(errors.Join(book.Judge(c.Filing(), seal, nil), book.Add(c.Filing())))
	if c.IsWaiver() {
		n.met["a waiver"]++
		return errors.New("only a waiver")
	}
	ballots := seal.Ballots()
	for _, p := range n.parishes {
		ballots += n.due(p)[0] + n.due(p)[1]
	}
	n.require(c.Count.Opened()+c.Unopened == ballots, "a certificate has not each ballot once")
	n.require((c.Outcome == "carried") == n.passes(n.due), "a wrong outcome is certified")
	if _, _, err := book.InForce(seal); err != nil {
		n.require(false, err.Error())
	}
	if n.met["a certificate"]++; seal.Withdrawn > 0 {
		n.met["a certificate despite a withdrawal"]++
	}
	return nil
}

func (n *night) step() {
	p, other := n.parishes[n.IntN(len(n.parishes))], n.parishes[n.IntN(len(n.parishes))]
	switch n.IntN(9) {
	case 0, 1, 2:
		n.hand(p, n.draft(p, true))
	case 3, 4:
		n.regroup(p, other)
	case 5:
		n.deliver(p.Office, []int{p.area, 0}[n.IntN(2)])
	case 6:
		n.deliver(p.area, 0)
	case 7:
		n.open(p)
	default:
		_ = n.certify() // it may well be too early
	}
	passed, _ := n.books[0].Canvass().Decide(n.Manifest, n.sealed[0].Seal.Seal).Stated()
	n.require(passed == nil || *passed == n.passes(n.due), "a wrong outcome is stated")
	n.require(passed == nil || *passed == n.passes(n.dueOnceAgreed), "an outcome is stated that a return in the book overturns")
}

// dueOnceAgreed also has a failed town's paper while its returns are in the district's book, and none of them counts.
func (n *night) dueOnceAgreed(p *parish) [2]uint64 {
	if p.failed && n.books[0].Revision(p.Town) > 0 {
		return p.paper
	}
	return n.due(p)
}

// finish has everybody tell the truth, which must lead to a certificate.
func (n *night) finish() {
	for range 2 {
		for _, p := range n.parishes {
			if burnt := p.failed && n.seed%3 > 0 && !p.spoken; !burnt && (!p.spoken || p.misled) {
				n.hand(p, n.draft(p, false))
			}
			n.deliver(p.Office, p.area)
			n.deliver(p.area, 0)
		}
	}
	book, seal := n.books[0], n.sealed[0].Seal.Seal
	var err error
	for range 2 + len(n.parishes) {
		if err = n.certify(); err == nil || book.Canvass().Decide(n.Manifest, seal).Withdrawn {
			return
		}
		n.open(n.parishes[n.IntN(len(n.parishes))])
		if town, found := book.NextToCount(seal); found {
			p := n.parishes[slices.IndexFunc(n.parishes, func(p *parish) bool { return p.Town == town })]
			if !n.open(p) && slices.ContainsFunc(n.piles, p.isMixedIn) {
				n.rejoin(p)
			}
		}
	}
	n.require(false, "the true count cannot be certified: "+err.Error())
}

func (n *night) require(holds bool, otherwise string) {
	if holds {
		return
	}
	for _, p := range n.parishes {
		n.t.Logf("%+v", *p)
	}
	for _, r := range n.published {
		n.t.Logf("%+v %v", r.Figures, r.Count)
	}
	n.t.Fatalf("seed %d: %s", n.seed, otherwise)
}

func TestRandomCountsAgreeWithAPlainModel(t *testing.T) {
	t.Parallel()
	federations := []*federationtest.Federation{nightFederation(false, false), nightFederation(true, false), nightFederation(false, true), nightFederation(true, true)}
	met := map[string]int{}
	for seed := *firstNight; seed < *firstNight+*nights; seed++ {
		n := &night{Federation: federations[seed%4], Rand: rand.New(rand.NewPCG(seed, 0)), t: t, seed: seed, logs: map[int]record.Register{}, met: met}
		n.vote()
		for range n.IntN(80) {
			n.step()
		}
		n.finish()
	}
	if t.Log(met); len(met) < 5 {
		t.Errorf("the counts met only %v", met)
	}
}
