package main

import (
	"fmt"
	"maps"
	"slices"
)

func (c *checker) checkParent(o int) {
	for _, q := range c.m.held(o) {
		s := slot{o, q}
		if c.seals[s] == nil {
			continue
		}
		if file, err := c.data.get(o, c.m.path(q, "slots")); c.owed(s, err) {
			c.checkSum(s, c.readSlots(s, file))
		}
		if file, err := c.data.get(o, c.m.path(q, "conflicts")); c.owed(s, err) {
			c.checkConflicts(s, file)
		}
	}
}

// checkSum spells the only seal that these slots allow. Every child's seal has
// been held to the hash of the one that it publishes, so by induction a total
// is the sum of the sealed logs beneath it.
func (c *checker) checkSum(s slot, slots []filling) {
	var entries [][]byte
	tokens, counts := 0, make([]int, len(c.m.referenda[s.referendum].options))
	gaps := map[int]bool{}
	for i, child := range c.m.offices[s.office].children {
		id, filled := c.m.offices[child].id, slots[i]
		switch {
		case !c.hold(ruleWaits, filled != filling{}, c.at(s), "it sealed without %s", id):
			return
		case filled.declaration != nil:
			entries = append(entries, fmt.Appendf(nil, "failed %s %x\n", id, *filled.declaration))
			gaps[child] = true
			c.note("slots filled by a declaration of failure")
		default:
			entries = append(entries, fmt.Appendf(nil, "sealed %s %x %d %s\n", id, filled.seal.hash, filled.seal.tokens, numbers(filled.seal.counts)))
			tokens += filled.seal.tokens
			for option := range min(len(counts), len(filled.seal.counts)) {
				counts[option] += filled.seal.counts[option]
			}
			for _, words := range filled.seal.lines("gap") {
				if gap := slices.IndexFunc(c.m.offices, func(o office) bool { return o.id == words[0] }); gap >= 0 {
					gaps[gap] = true
				}
			}
		}
	}
	due := c.m.spellSeal(s, entries, tokens, counts) + string(slices.Concat(entries...))
	for _, gap := range slices.Sorted(maps.Keys(gaps)) {
		due += fmt.Sprintf("gap %s %d\n", c.m.offices[gap].id, c.m.offices[gap].electorate)
	}
	c.hold(ruleExact, c.seals[s].text == due, c.at(s), "the seal is\n%sbut its slots give\n%s", c.seals[s].text, due)
}

// checkConflicts holds the seals that came to a full slot to the same hash as
// every other seal of that child.
func (c *checker) checkConflicts(s slot, file []byte) {
	r := c.signedList(s.office, c.m.path(s.referendum, "conflicts"), file)
	for range r.count() {
		late := r.statement()
		if c.hold(ruleSigned, slices.Contains(c.m.offices[s.office].children, late.office), c.at(s), "a conflict is no child's") {
			c.sawStatement(slot{late.office, s.referendum}, late, "that came to a full slot")
			c.note("seals that came after a declaration of failure")
		}
	}
}

// signedList checks a list of docs/api.md, and returns a reader at its count.
func (c *checker) signedList(o int, name string, file []byte) *reader {
	signed, err := parseStatement(file)
	r := &reader{rest: signed.body}
	r.expect(string(be32(len(name))) + name + "\x01")
	c.hold(ruleSigned, err == nil && !r.bad && c.m.signedBy(signed, "published list", o, 1),
		place(c.m.offices[o].id), "the list %s is not signed", name)
	return r
}
