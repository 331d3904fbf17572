package main

import (
	"encoding/binary"
	"slices"
	"strings"
)

// Times of docs/protocol.md and docs/network.md, in seconds.
const (
	earlyDialLasts = 20  // how old a connection may be at the invitation
	holdEndsBefore = 1   // a close cuts a relay's hold short by then
	lastRounds     = 20  // so near a close, one round of the relays is enough
	cutLingers     = 2.5 // a relay may act on a cut this long after its end
)

// checkFirstRelay checks that a member, by the vector at place i of their
// events, has dialled the relay that the run's id picks for all.
func (t *town) checkFirstRelay(v *visit, i int) {
	vector, relays := v.Events[i], t.m.offices[t.office].relays
	due := relays[binary.BigEndian.Uint64(vector.Run[24:])%uint64(len(relays))]
	invited := vector.At
	for _, e := range slices.Backward(v.Events[:i]) {
		if e.Device != vector.Device {
			continue
		}
		if e.What == "invited" && slices.Equal(e.Run, vector.Run) {
			invited = e.At
		}
		if e.What == "dialled" && e.Server == due {
			t.hold(ruleRelay, e.At >= invited-earlyDialLasts-t.slack, v, "they kept a relay's connection from %.3f s to %.3f s", e.At, invited)
			return
		}
	}
	t.hold(ruleRelay, false, v, "they did not dial %v, the first relay of run %x", due, vector.Run)
}

func (e event) withheld() bool { return e.What == "failed" && strings.Contains(e.Detail, "kept back") }

// checkWithheld checks that only a close has a ballot withheld, that the client
// then sends it nowhere else, and that the relay did drop it.
func (t *town) checkWithheld(v *visit) {
	at := slices.IndexFunc(v.Events, event.withheld)
	if !t.hold(ruleWithheld, at < 0 || t.nearClose(v.Began, v.Events[at].At, holdEndsBefore), v, "their ballot was withheld with no close near") || at < 0 {
		return
	}
	t.note("voters whose ballots were withheld")
	sent := map[ballot]int{}
	for i, e := range v.Events {
		if e.What == "cast" {
			sent[ballot(e.Ballot)]++
			t.hold(ruleWithheld, i < at || e.Device != v.Events[at].Device, v, "they sent a withheld ballot again")
		}
	}
	for b, times := range sent {
		if log := t.logs[b.referendum()]; log != nil && times == 1 && v.Kind == "honest" && !v.saved[b] {
			t.hold(ruleWithheld, !log.has(b), v, "a ballot that was sent once and withheld is counted")
		}
	}
}

// nearClose says whether a span reaches into the last seconds before one of the
// office's closes.
func (t *town) nearClose(from, to, last float64) bool {
	return slices.ContainsFunc(t.m.held(t.office), func(q int) bool { return from < t.closes(q) && to >= t.closes(q)-last-t.slack })
}

// passage is how the ballots of a run's punctual members reached the office.
type passage struct {
	from, to float64             // the first vector, and the last answer
	bundles  map[int]map[key]int // by referendum and root, how many of them
	moved    bool                // somebody left the first relay
	round    bool                // somebody went round all the relays
}

// passages follows the members who have one device and stayed after their vector.
func (t *town) passages() map[key]*passage {
	runs := map[key]*passage{}
	for _, v := range t.visits {
		at := len(v.Events) - 1
		for at >= 0 && v.Events[at].What != "mixing" && v.Events[at].What != "vanished" {
			at--
		}
		if v.Kind != "honest" || at < 0 || v.Events[at].What != "mixing" || len(v.bundle) == 0 {
			continue
		}
		run := key(v.Events[at].Run)
		if runs[run] == nil {
			runs[run] = &passage{from: v.Events[at].At, bundles: map[int]map[key]int{}}
		}
		runs[run].add(v, v.Events[at:], len(t.m.offices[t.office].relays))
	}
	return runs
}

func (p *passage) add(v *visit, sinceVector []event, relays int) {
	dials := 0
	for _, e := range sinceVector {
		p.from, p.to = min(p.from, e.At), max(p.to, e.At)
		if e.What == "dialled" {
			dials++
		}
	}
	p.moved, p.round = p.moved || dials > 0, p.round || dials >= relays
	for q, root := range v.bundle {
		if p.bundles[q] == nil {
			p.bundles[q] = map[key]int{}
		}
		p.bundles[q][root]++
	}
}

// parts gives the sizes of the bundles, in the referendum that has most.
func (p *passage) parts() (sizes []int) {
	for _, bundles := range p.bundles {
		if len(bundles) > len(sizes) {
			sizes = sizes[:0]
			for _, size := range bundles {
				sizes = append(sizes, size)
			}
		}
	}
	slices.Sort(sizes)
	return sizes
}

// checkBatchesWhole checks that a failover splits no batch, but for the
// causes that docs/privacy.md admits.
func (t *town) checkBatchesWhole() {
	for run, p := range t.passages() {
		parts, faults := p.parts(), t.relayFaults(p.from-cutLingers, p.to)
		var cause string
		switch {
		case len(parts) == 1:
		case len(faults) == 0 && !p.moved:
			cause = "members who were late"
		case slices.Contains(faults, "isolate"):
			cause = "a relay that was cut off"
		case t.nearClose(p.from, p.to, holdEndsBefore), p.round && t.nearClose(p.from, p.to, lastRounds):
			cause = "a failover near a close"
		}
		if cause != "" {
			t.note("batches split by " + cause)
		} else {
			t.hold(ruleWhole, len(parts) == 1, t.name, "run %x came in parts of %v between %.3f s and %.3f s, after %v", run, parts, p.from, p.to, faults)
		}
	}
}

// relayFaults lists what befell the office's relays in a span.
func (t *town) relayFaults(from, to float64) (kinds []string) {
	for _, relay := range t.m.offices[t.office].relays {
		for _, f := range t.h.offices[relay[0]].faults {
			if f.during(from, to) && slices.Contains(f.Replicas, relay[1]) && f.Do != "cut_uplink" {
				kinds = append(kinds, f.Do)
			}
		}
	}
	return kinds
}
