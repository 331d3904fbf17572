package replica_test

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"referendum/internal/base/smallset"
	"referendum/internal/node/keeping"
)

// This file searches every state of a small model of recovery.go and Raft, in which the package keeping takes each decision.
// An office of three has two or three keepers, each of which stands for sound offices. Votes and acknowledgements
// outlive the process that gave them. There are no twins, and model_liar_test.go has the liars.

// A modelPanel has the offices that each sound keeper stands for, and those of the office's own operator.
// These take whatever a sound one does and forget it, as if they were restored each time.
type modelPanel struct {
	sound     []smallset.Set
	forgetful smallset.Set
	terms     int8 // how far the search goes
}

var (
	// Either sound keeper completes a note, and a reading takes both.
	modelOfThree = modelPanel{[]smallset.Set{0b001, 0b010}, 0b100, 4}
	// The first sound keeper completes a note, and so do the other two together. A reading takes the first and one more.
	modelOfSix = modelPanel{[]smallset.Set{0b000011, 0b000100, 0b001000}, 0b110000, 3}
)

func (p modelPanel) everybody() uint8 { return 1<<len(p.sound) - 1 }

func (p modelPanel) offices(keepers uint8) (offices smallset.Set) {
	for i, own := range p.sound {
		if smallset.Set(keepers).Has(i) {
			offices |= own | p.forgetful
		}
	}
	return offices
}

func (p modelPanel) rule() keeping.Rule {
	rule := keeping.Rule{LeftOut: keeping.LeftOut{HasList: true}}
	for office := range p.offices(p.everybody()).Len() {
		rule.Panel = append(rule.Panel, 1<<office)
	}
	return rule
}

var model = flag.Bool("model", false, "search the model of the rules, which takes some minutes and 1 GB")

const modelRestarts = 2

// A modelLog has each entry's term.
type modelLog struct {
	n     int8
	terms [2]int8
}

func (l modelLog) term() int8 { return l.terms[l.n-1] }
func (l modelLog) end() int8  { return 8*l.term() + l.n }

func (l modelLog) cut(n int8) modelLog {
	clear(l.terms[n:])
	l.n = n
	return l
}

func (l modelLog) holds(other modelLog) bool { return l.n >= other.n && l.cut(other.n) == other }

func (l modelLog) add(term int8) modelLog {
	l.terms[l.n] = term
	l.n++
	return l
}

type modelReplica struct {
	log            modelLog
	term, sureFrom int8
	up, short      bool
	modelRole
}

type modelRole struct {
	votes, sure, held uint8
	leads, wary       bool // wary: it has seen a fence beyond its log
	basis             int8
	acked             [3]int8 // by follower
}

type modelKeeper struct{ claim, reached, fence int8 }

type modelState struct {
	r        [3]modelReplica
	w        [3]modelKeeper
	counted  modelLog
	restarts int8
	lost     bool // a replica leads, or is ready, without an entry that has counted
}

// A search says which faults there are, and which rule is taken out.
type search struct {
	panel    modelPanel
	rule     keeping.Rule
	restores bool
	without  string
	visit    func(modelState)
}

func TestModel(t *testing.T) {
	if !*model {
		t.Skip("-model asks for it")
	}
	t.Run("three keepers", func(t *testing.T) {
		searchModel(t, modelOfThree, search{without: "fences"}, search{without: "wariness"})
	})
	t.Run("six keepers", func(t *testing.T) { searchModel(t, modelOfSix) })
	t.Run("a liar", searchModelsWithALiar)
}

func searchModel(t *testing.T, panel modelPanel, more ...search) {
	for _, s := range append([]search{
		{}, {restores: true},
		{without: "the new term"},
		{restores: true, without: "the reading"}, {restores: true, without: "doubt of unsure peers"},
	}, more...) {
		s.panel, s.rule = panel, panel.rule()
		states, way := s.run()
		t.Logf("restores %v, without %q: %d states, and a loss in %d steps", s.restores, s.without, states, len(way))
		if (way == nil) != (s.without == "") {
			t.Errorf("the way to a loss is:\n%s", strings.Join(way, "\n"))
		}
	}
}

// run returns the shortest way to a loss, if there is one.
func (s *search) run() (states int, way []string) {
	log := modelLog{}.add(1)
	follower, keeper := modelReplica{log: log, term: 1, up: true}, modelKeeper{claim: 1, reached: log.end()}
	first := modelState{r: [3]modelReplica{follower, follower, follower}, w: [3]modelKeeper{keeper, keeper, keeper}, counted: log}
	first.r[0].leads = true
	return shortestWay(first, s.step, func(m modelState) bool { return m.lost })
}

func (s *search) step(m modelState, visit func(modelState)) {
	s.visit = visit
	for i, r := range m.r {
		s.restart(m, i)
		switch {
		case !r.up:
			s.recoverAt(m, i)
		case r.leads:
			s.lead(m, i)
		case r.votes != 0:
			s.stand(m, i)
		}
		s.follow(m, i)
	}
}

// shortestWay searches all states that steps can reach, until it finds a loss.
func shortestWay[State comparable](first State, step func(_ State, visit func(State)), isLost func(State) bool) (states int, way []string) {
	from, queue := map[State]State{first: first}, []State{first}
	visit := func(m State) {
		if _, seen := from[m]; !seen {
			from[m], queue = queue[0], append(queue, m)
		}
	}
	for ; len(queue) > 0 && !isLost(queue[0]); queue = queue[1:] {
		step(queue[0], visit)
	}
	if len(queue) > 0 {
		for m := queue[0]; m != first; m = from[m] {
			way = slices.Insert(way, 0, fmt.Sprint(m))
		}
	}
	return len(from), way
}

func (s *search) restart(m modelState, i int) {
	if m.restarts++; m.restarts > modelRestarts {
		return
	}
	r := m.r[i]
	m.r[i] = modelReplica{log: r.log, term: r.term, short: r.short}
	s.visit(m)
	for n := int8(1); n <= r.log.n && (s.restores || !m.r[(i+1)%3].short && !m.r[(i+2)%3].short); n++ {
		m.r[i] = modelReplica{log: r.log.cut(n), term: r.log.cut(n).term(), short: true}
		s.visit(m)
	}
}

func (s *search) recoverAt(m modelState, i int) {
	for missing := range 3 { // itself stands for nobody
		next := modelReplica{log: m.r[i].log, up: true}
		var answered, sure smallset.Set
		for j, p := range m.r {
			if j == missing && j != i {
				continue
			}
			if next.term = max(next.term, p.term); p.log.end() > next.log.end() {
				next.log = p.log
			}
			answered, sure = answered.With(j, true), sure.With(j, p.up && (p.sureFrom == 0 || s.without == "doubt of unsure peers"))
		}
		if !keeping.StartNeedsReading(len(m.r), answered, sure) || s.without == "the reading" {
			s.adopt(m, i, next, missing == i)
			continue
		}
		for heard := range s.panel.everybody() + 1 {
			var known modelKeeper
			for j, w := range m.w {
				if smallset.Set(heard).Has(j) {
					known.claim, known.reached = max(known.claim, w.claim), max(known.reached, w.reached)
				}
			}
			if read := next; s.rule.IsReadAtStart(s.panel.offices(heard), missing == i) && next.log.end() >= known.reached {
				read.term = max(next.term, known.claim)
				s.adopt(m, i, read, missing == i)
			}
		}
	}
}

func (s *search) adopt(m modelState, i int, next modelReplica, heardAll bool) {
	if !heardAll {
		if s.without != "the new term" {
			next.term++
		}
		next.sureFrom, next.short = next.term, m.r[i].short
	}
	m.r[i], m.lost = next, heardAll && !next.log.holds(m.counted)
	s.visit(m)
}

// follow has a replica become sure, campaign, vote, or take a leader's log.
func (s *search) follow(m modelState, i int) {
	r := m.r[i]
	if !r.up {
		return
	}
	if after := m; r.sureFrom > 0 && m.counted.term() >= r.sureFrom && r.log.holds(m.counted) {
		after.r[i].sureFrom, after.r[i].short = 0, false
		s.visit(after)
	}
	var own, sure uint8 = 1 << i, 0
	if r.sureFrom == 0 {
		sure = own
	}
	for after := m; after.r[i].term < s.panel.terms && int(r.log.n) < len(r.log.terms); {
		after.r[i].term++
		after.r[i].modelRole = modelRole{votes: own, sure: sure}
		s.visit(after)
	}
	for j, p := range m.r {
		after := m
		after.r[i].term, after.r[i].modelRole = p.term, modelRole{}
		switch {
		case j == i:
			continue
		case p.votes != 0 && p.term > r.term && p.log.end() >= r.log.end():
			after.r[j].votes, after.r[j].sure = p.votes|own, p.sure|sure
		case p.leads && p.term >= r.term:
			after.r[i].log, after.r[j].acked[i] = p.log, p.log.n
		default:
			continue
		}
		s.visit(after)
	}
}

func (s *search) stand(m modelState, i int) {
	r := m.r[i]
	if bits.OnesCount8(r.votes) < 2 {
		return
	}
	election := keeping.Election{Replicas: len(m.r), Voters: smallset.Set(r.votes), Sure: smallset.Set(r.sure), BehindFence: r.wary}
	if s.without == "fences" {
		election.Sure = election.Voters
	}
	for j, w := range m.w[:len(s.panel.sound)] {
		if w.claim >= r.term || w.reached > r.log.end() {
			continue
		}
		after := m
		c := &after.r[i]
		if r.held == 0 {
			c.basis = int8(s.rule.BasisFor(election, s.panel.offices(s.panel.everybody())))
		}
		c.held, c.wary, after.w[j].claim = r.held|1<<j, r.wary || w.fence > r.log.term() && s.without != "wariness", r.term
		if keeping.Basis(c.basis) == keeping.Fence {
			after.w[j].fence = r.term
		}
		s.visit(after)
	}
	if s.rule.IsElected(election, keeping.Basis(r.basis), s.panel.offices(r.held)) {
		m.r[i].log, m.r[i].modelRole, m.lost = r.log.add(r.term), modelRole{leads: true}, r.term >= m.counted.term() && !r.log.holds(m.counted)
		s.visit(m)
	}
}

func (s *search) lead(m modelState, i int) {
	r := m.r[i]
	if after := m; int(r.log.n) < len(r.log.terms) {
		after.r[i].log = r.log.add(r.term)
		s.visit(after)
	}
	r.acked[i] = r.log.n
	if slices.Sort(r.acked[:]); r.acked[1] < int8(len(r.log.terms)) { // the first entry has counted from the start
		return
	}
	for j, w := range m.w[:len(s.panel.sound)] {
		if after := m; w.claim <= r.term {
			after.w[j].claim, after.w[j].reached, after.r[i].held = r.term, max(w.reached, r.log.end()), r.held|1<<j
			s.visit(after)
		}
	}
	if s.rule.IsWritten(s.panel.offices(r.held), keeping.DepthFor(r.acked[0] == r.log.n)) {
		m.counted, m.lost = r.log, !r.log.holds(m.counted)
		s.visit(m)
	}
}
