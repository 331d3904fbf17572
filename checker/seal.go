package main

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// seal is the text that an office signed. It is never trusted field by field:
// the checker spells the text that is due, and compares.
type seal struct {
	text   string
	hash   key
	tokens int
	counts []int
}

func parseSeal(body []byte) *seal {
	s := &seal{text: string(body), hash: sha256.Sum256(body)}
	for _, words := range s.lines("tokens") {
		s.tokens, _ = strconv.Atoi(words[0])
	}
	for _, words := range s.lines("counts") {
		for _, word := range words {
			n, _ := strconv.Atoi(word) // a bad number fails the comparison with the text that is due
			s.counts = append(s.counts, n)
		}
	}
	return s
}

// lines gives the other words of each line that starts with a word.
func (s *seal) lines(first string) (found [][]string) {
	for l := range strings.Lines(s.text) {
		if words := strings.Fields(l); len(words) > 1 && words[0] == first {
			found = append(found, words[1:])
		}
	}
	return found
}

func (s *seal) failed(child string) bool { return strings.Contains(s.text, "\nfailed "+child+" ") }

func numbers(list []int) string { return strings.Trim(fmt.Sprint(list), "[]") }

// spellSeal gives the lines that every seal starts with.
func (m *manifest) spellSeal(s slot, entries [][]byte, tokens int, counts []int) string {
	o := &m.offices[s.office]
	return fmt.Sprintf("referendum seal v1\nmanifest %x\nreferendum %s\noffice %s\nsize %d\nroot %x\nelectorate %d\ntokens %d\ncounts %s\n",
		m.hash, m.referenda[s.referendum].id, o.id, len(entries), treeRoot(entries), o.electorate, tokens, numbers(counts))
}

func (c *checker) readSeals() {
	c.seals = map[slot]*seal{}
	var mu sync.Mutex
	failures := map[slot]error{}
	c.eachOffice(func(o int) {
		for _, q := range c.m.held(o) {
			s := slot{o, q}
			file, err := c.data.get(o, c.m.path(q, "seal"))
			mu.Lock()
			if failures[s] = err; err == nil {
				c.seals[s] = c.sawSignedSeal(s, file, "published")
			}
			mu.Unlock()
		}
	})
	for s, err := range failures {
		c.owed(s, err)
	}
}

// sawSeal holds every seal of a slot, wherever it was seen, to one hash.
func (c *checker) sawSeal(s slot, hash key, how string) {
	first, _ := c.firstSeen.LoadOrStore(s, hash)
	c.hold(ruleFinal, first == hash, c.at(s), "the seal %s is %x, and another is %x", how, hash, first)
}

func (c *checker) sawSignedSeal(s slot, file []byte, how string) *seal {
	signed, err := parseStatement(file)
	c.hold(ruleSigned, err == nil, c.at(s), "the seal %s: %v", how, err)
	return c.sawStatement(s, signed, how)
}

func (c *checker) sawStatement(s slot, signed statement, how string) *seal {
	c.hold(ruleSigned, c.m.signedByMajority(signed, "seal", s.office), c.at(s), "no majority signed the seal %s", how)
	parsed := parseSeal(signed.body)
	c.sawSeal(s, parsed.hash, how)
	return parsed
}

// sawCount checks that something which shows choices came after the close.
func (c *checker) sawCount(s slot, at float64, what string) {
	for o := range c.h.offices {
		if len(c.h.offices[o].faults) > 0 && c.m.under(o, s.office) && !c.keepsTime(o) {
			return
		}
	}
	c.hold(ruleNoCount, at >= c.closes(s.referendum)-c.slack, c.at(s), "%s was served at %.3f s, before the close", what, at)
}

func (c *checker) checkSealsSeen(o int) {
	for _, seen := range c.h.offices[o].seals {
		s := slot{o, seen.Referendum}
		c.sawSeal(s, key(seen.Hash), "that a client got")
		c.sawCount(s, seen.At, "the seal")
		if seen.Signed != nil {
			c.sawSignedSeal(s, seen.Signed, "that a client got")
		}
	}
}

// filling is what a parent holds for one child. Both fields are nil while the
// slot is empty.
type filling struct {
	seal        *seal
	declaration *key
}

// readSlots parses a parent's slots and checks the signatures in them.
func (c *checker) readSlots(s slot, file []byte) []filling {
	children := c.m.offices[s.office].children
	r, slots := &reader{rest: file}, make([]filling, len(children))
	r.expect("\x01" + string(be32(len(children))))
	for i, child := range children {
		switch child := (slot{child, s.referendum}); r.u8() {
		case 0:
		case 1:
			slots[i].seal = c.sawStatement(child, r.statement(), "in its parent's slot")
		case 2:
			hash, err := c.m.checkDeclaration(child, r.text())
			c.hold(ruleWaits, err == nil, c.at(child), "it is left out, but %v", err)
			slots[i].declaration = &hash
		default:
			r.bad = true
		}
	}
	c.hold(ruleWaits, r.end() == nil, c.at(s), "its slots are not one for each child")
	return slots
}

func (m *manifest) checkDeclaration(s slot, text string) (key, error) {
	lines := slices.Collect(strings.Lines(text))
	if len(lines) < 5+2 {
		return key{}, errors.New("fewer than two officials signed the declaration")
	}
	body := []byte(strings.Join(lines[:5], ""))
	hash := sha256.Sum256(body)
	head := fmt.Sprintf("referendum failure v1\nmanifest %x\nreferendum %s\noffice %s\nreason ",
		m.hash, m.referenda[s.referendum].id, m.offices[s.office].id)
	if !strings.HasPrefix(text, head) {
		return hash, errors.New("the declaration is about something else")
	}
	officials, last := m.offices[m.offices[s.office].parent].officials, -1
	for _, l := range lines[5:] {
		var official int
		var spelt string
		_, scanErr := fmt.Sscanf(l, "signature %d %s\n", &official, &spelt)
		signature, err := base64.StdEncoding.DecodeString(spelt)
		if scanErr != nil || err != nil || official <= last || official >= len(officials) ||
			!m.verify(officials[official], labelled(m.hash, "failure", body), signature) {
			return hash, errors.New("a signature of the declaration is false or repeated")
		}
		last = official
	}
	return hash, nil
}
