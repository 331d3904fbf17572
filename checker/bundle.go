package main

import (
	"maps"
	"slices"
)

// maxBundle is the most envelopes in a bundle. More are split by whole lanes; see docs/network.md.
const maxBundle = 512

// bundle is the tree of casts that a receipt leads to.
type bundle struct {
	root key
	size int
}

// passage is what became of the ballots that a run's members deposited.
type passage struct {
	began        float64                // the first deposit
	taken, lost  map[int]int            // by referendum, how many the office took and how many it did not
	sent         int                    // in all referenda
	receiptsFrom map[int]map[bundle]int // by referendum
}

// passages follows the deposits of every member, also of one who vanished or cheated.
func (t *town) passages() map[key]*passage {
	runs := map[key]*passage{}
	for _, v := range t.visits {
		for b, at := range v.deposits {
			log := t.logs[b.referendum()]
			from, hasReceipt := v.saved[b]
			if !hasReceipt && (log == nil || log.spent[key(v.Credential)] != b.run()) {
				continue
			}
			p := runs[b.run()]
			if p == nil {
				p = &passage{began: at, taken: map[int]int{}, lost: map[int]int{}, receiptsFrom: map[int]map[bundle]int{}}
				runs[b.run()] = p
			}
			p.began = min(p.began, at)
			p.sent++
			if hasReceipt {
				if p.receiptsFrom[b.referendum()] == nil {
					p.receiptsFrom[b.referendum()] = map[bundle]int{}
				}
				p.receiptsFrom[b.referendum()][from]++
			}
			switch {
			case hasReceipt || log.has(b):
				p.taken[b.referendum()]++
			case log.ballots[b.token()] == nil: // and so no second device came first
				p.lost[b.referendum()]++
			}
		}
	}
	return runs
}

// checkBundles checks that the ballots of a run's members reached the office
// all together. A receipt shows that even for those who never fetched theirs,
// since it has the size of its bundle.
func (t *town) checkBundles() {
	for run, p := range t.passages() {
		if max(p.sent, t.tokensOf(run)) <= maxBundle { // a history may lack some members
			t.checkWhole(run, p, slices.Collect(maps.Keys(p.taken))...)
		} else {
			for q := range p.taken {
				t.checkWhole(run, p, q)
			}
		}
		for q := range p.taken {
			t.hold(ruleDeposit, p.lost[q] == 0, t.at(slot{t.office, q}), "%d deposits of run %x's members are counted, and %d are not", p.taken[q], run, p.lost[q])
		}
		for q, lost := range p.lost {
			if p.taken[q] == 0 && t.hold(ruleDeposit, t.troubled(p.began, t.closes(q)), t.at(slot{t.office, q}),
				"none of the %d deposits that run %x began at %.3f s is counted, with no fault before the close", lost, run, p.began) {
				t.note("batches whose ballots missed the close after a fault")
			}
		}
	}
}

// checkWhole checks that a run's deposits in some referenda came in one bundle.
func (t *town) checkWhole(run key, p *passage, referenda ...int) {
	saved, parts := 0, map[bundle]int{}
	for _, q := range referenda {
		saved += p.taken[q]
		for from, receipts := range p.receiptsFrom[q] {
			parts[from] += receipts
		}
	}
	t.hold(ruleWhole, len(parts) <= 1, t.name, "the receipts of run %x in referenda %v are in parts of %v", run, referenda, slices.Sorted(maps.Values(parts)))
	for from := range parts {
		t.hold(ruleWhole, from.size >= saved, t.name, "a bundle of %d came from run %x, which saved %d deposits in referenda %v", from.size, run, saved, referenda)
	}
}

// tokensOf counts the tokens that a run issued, in all referenda.
func (t *town) tokensOf(run key) (tokens int) {
	for _, log := range t.logs {
		if b := log.batches[run]; b != nil {
			tokens += b.polynomial.degree()
		}
	}
	return tokens
}

// troubled says whether a fault met the office or one of its relays in a span.
func (t *town) troubled(from, to float64) bool {
	for o := range t.h.offices {
		for _, f := range t.h.offices[o].faults {
			relays := func(replica int) bool { return slices.Contains(t.m.offices[t.office].relays, server{o, replica}) }
			if f.during(from, to) && (o == t.office || slices.ContainsFunc(f.Replicas, relays)) {
				return true
			}
		}
	}
	return false
}
