package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/smallset"
	"referendum/internal/lab/known"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/sig"
)

// This file searches every state of a model in which replica 0 leads and lies, and the package keeping judges its proofs.
// The liar can follow the term's first entry with either of two others, and begin a later term behind any of the three. It keeps
// every signature that it is given. One follower is restored again and again, and one has signed a waiver for an order.
// The replicas of a keeper office act as one, and their disks are sound.

// An end is where a log ends: at the term's first entry, or at one of the two that can follow it.
type end int8

const (
	atFirst end = iota
	atOne
	atOther
	ends
)

func (e end) head() chain.Head {
	return chain.Head{Position: disklog.Position{Term: 1, Index: uint64(1 + min(e, atOne))}, Hash: sig.Digest{1 + byte(e)}}
}

func (e end) log() keeping.Log {
	heads := map[uint64]chain.Head{1: atFirst.head(), e.head().Index: e.head()}
	leaders := keeping.Leaders(nil).Put(atFirst.head().Position, keeping.Mandate{Votes: []keeping.Vote{{}}}.Entry())
	return keeping.Log{End: e.head().Position, Head: func(index uint64) chain.Head { return heads[index] }, Leaders: leaders}
}

// A disk is an honest follower's or a keeper's.
type disk struct {
	end         end
	inLaterTerm bool
}

func (d disk) rank() int {
	if d.inLaterTerm {
		return int(ends + d.end)
	}
	return int(d.end)
}

type liarState struct {
	followers    [2]disk
	keepers      [6]disk
	acked, voted [2]smallset.Set // by follower: the ends that it has ever acknowledged, and those with which it has voted
	isMisled     bool            // a follower has become ready without an entry that had counted at its start
}

// A liarSearch says what the order names, which follower is restored, and which rule is taken out.
type liarSearch struct {
	*federationtest.Federation
	judge    keeping.Judge
	named    smallset.Set
	restored int
	without  string

	certified map[[2]smallset.Set]bool // by the followers that have acknowledged an entry, and the offices that hold it
}

func searchModelsWithALiar(t *testing.T) {
	for _, f := range []*federationtest.Federation{newFederation(1, 3), twoKeeperOffices, federations[3], fourKeeperOffices, sixKeepers} {
		panel, _ := keeping.PanelOf(f.Manifest, 0)
		last := smallset.Set(0).With(len(panel)-1, true)
		searches := []liarSearch{{}, {without: "the reports"}, {without: "the cross-check"}}
		if len(panel) > 2 { // the last office breaks ties, and the others are all alike
			searches = append(searches, liarSearch{named: 1}, liarSearch{named: last}, liarSearch{named: 1, restored: 1}, liarSearch{named: last, restored: 1},
				liarSearch{named: 1, without: "the names in a waiver"})
		}
		for _, s := range searches {
			t.Run(fmt.Sprintf("%d keepers, an order for %b, follower %d restored, without %q", len(panel), s.named, s.restored, s.without), func(t *testing.T) {
				t.Parallel()
				s.run(t, f)
			})
		}
	}
}

// The follower votes in a later term, which only one keeper hears of, and is restored. An order then gives that keeper up.
func TestModelOfTwoKeepersLosesNothingWithOneThatAnOrderHasGivenUp(t *testing.T) {
	known.Bug(t, "liar-beside-an-old-disk", "the way to a loss is")
	(&liarSearch{named: 1}).run(t, twoKeeperOffices)
}

func (s *liarSearch) run(t *testing.T, f *federationtest.Federation) {
	panel, _ := keeping.PanelOf(f.Manifest, 0)
	s.Federation, s.certified = f, map[[2]smallset.Set]bool{}
	s.judge = keeping.Judge{Checker: keeping.Checker{Manifest: f.Manifest}, Panel: panel}
	if s.without == "the names in a waiver" {
		s.named = panel.Offices()
	}
	states, way := shortestWay(liarState{}, s.step, s.isLost)
	if (way == nil) != (s.without == "") {
		t.Fatalf("the way to a loss is:\n%s", strings.Join(way, "\n"))
	}
	t.Logf("%d states, and a loss in %d steps", states, len(way))
}

func (s *liarSearch) step(m liarState, visit func(liarState)) {
	for i, d := range m.followers {
		voting := m
		voting.followers[i].inLaterTerm, voting.voted[i] = true, m.voted[i].With(int(d.end), true)
		visit(voting)
		for e := atOne; e < ends && d == (disk{}); e++ {
			storing := m
			storing.followers[i].end, storing.acked[i] = e, m.acked[i].With(int(e), true)
			visit(storing)
		}
	}
	count := len(s.judge.Panel)
	visitKeeper := func(office int, d disk) {
		after := m
		after.keepers[office] = d
		slices.SortFunc(after.keepers[1:max(1, count-1)], func(a, b disk) int { return a.rank() - b.rank() })
		visit(after)
	}
	for office, d := range m.keepers[:count] { // a keeper takes only what an honest replica has signed too
		if m.voted != [2]smallset.Set{} {
			visitKeeper(office, disk{d.end, true})
		}
		for e := atOne; e < ends && d == (disk{}); e++ {
			if (m.acked[0] | m.acked[1]).Has(int(e)) {
				visitKeeper(office, disk{end: e})
			}
		}
	}
	s.restore(m, visit)
}

// restore has a follower copy the longer of its peers' logs. The liar shows whichever it likes.
func (s *liarSearch) restore(m liarState, visit func(liarState)) {
	peer := m.followers[1-s.restored]
	for e := min(peer.end, atOne); e < ends; e++ {
		after := m
		after.followers[s.restored] = disk{e, peer.inLaterTerm}
		if e != atFirst {
			after.acked[s.restored] = m.acked[s.restored].With(int(e), true)
		} else {
			mayBeReady := s.without == "the cross-check" || s.judge.Panel.MeetsEveryCertificate(keeping.Absence{}, s.keepersAt(m, atFirst))
			after.isMisled = mayBeReady && (s.counts(m, atOne) || s.counts(m, atOther))
		}
		visit(after)
	}
}

func (s *liarSearch) keepersAt(m liarState, e end) (keepers smallset.Set) {
	for office, members := range s.judge.Panel {
		if m.keepers[office].end == e {
			keepers |= members
		}
	}
	return keepers
}

// isLost reports whether a follower was misled, or the liar can prove an entry and also a log without it.
func (s *liarSearch) isLost(m liarState) bool {
	for e := atOne; e < ends; e++ {
		if rival := atOne + atOther - e; s.counts(m, e) && (s.counts(m, rival) || s.mayFollow(m, rival) || s.mayFollow(m, atFirst)) {
			return true
		}
	}
	return m.isMisled
}

// counts reports whether the liar can make a certificate of an entry.
func (s *liarSearch) counts(m liarState, e end) bool {
	acked := smallset.Set(0).With(0, m.acked[0].Has(int(e))).With(1, m.acked[1].Has(int(e)))
	key := [2]smallset.Set{acked, s.keepersAt(m, e)}
	if _, found := s.certified[key]; !found {
		s.certified[key] = s.canCertify(key[0].Len() == len(m.followers), key[1])
	}
	return s.certified[key]
}

func (s *liarSearch) canCertify(allHaveSigned bool, holders smallset.Set) bool {
	const everybody = 0b111
	strict := keeping.Certificate{Head: atOne.head()}
	for place, id := range s.Manifest.KeeperReplicas(0) {
		if holders.Has(place) {
			report := keeping.SignReport(s.Signer(id.Office, id.Replica), 0, keeping.Report{Term: 1, Head: strict.Head})
			strict.Reports = append(strict.Reports, keeping.KeeperReport{Keeper: place, Report: report})
		}
	}
	light := strict
	light.Acks, light.Waiver = []keeping.SignedAck{{}}, keeping.SignWaiver(s.Signer(0, 2), strict.Head, s.named)
	passes := func(c keeping.Certificate) bool { return s.judge.CheckCertificate(atOne.log(), c, everybody) == nil }
	return passes(strict) || allHaveSigned && (passes(light) || s.without == "the reports")
}

// mayFollow reports whether the liar can make a mandate for a log, from all the reports of the later term and any of the votes.
func (s *liarSearch) mayFollow(m liarState, e end) bool {
	const laterTerm = 2
	mandate := keeping.Mandate{Waiver: keeping.Waiver{Offices: s.named}}
	for office, members := range s.judge.Panel {
		for place := range s.Manifest.KeeperReplicas(0) {
			if d := m.keepers[office]; d.inLaterTerm && members.Has(place) {
				mandate.Reports = append(mandate.Reports, keeping.KeeperReport{Keeper: place, Report: keeping.Report{Term: laterTerm, Head: d.end.head()}})
			}
		}
	}
	log := e.log()
	for choice := range ends * ends {
		mandate.Votes = []keeping.Vote{{End: e.head()}}
		for i, with := range []end{choice / ends, choice % ends} {
			if m.voted[i].Has(int(with)) {
				mandate.Votes = append(mandate.Votes, keeping.Vote{Replica: 1 + i, End: with.head()})
			}
		}
		if len(mandate.Votes) > 1 && s.judge.Suffices(mandate, log, laterTerm) {
			return true
		}
	}
	return false
}
