package main

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

type batch struct {
	run        key
	polynomial polynomial
	ballots    []*ballot
}

// sealedLog is one municipal office's log of one referendum.
type sealedLog struct {
	slot
	size    int
	root    key
	batches map[key]*batch  // by run
	ballots map[key]*ballot // by token
	spent   map[key]key     // the run in which each credential got its token
}

// tilePath spells the path of an entry bundle as C2SP does.
func tilePath(n, width int) string {
	path := fmt.Sprintf("%03d", n%1000)
	for n /= 1000; n > 0; n /= 1000 {
		path = fmt.Sprintf("x%03d/%s", n%1000, path)
	}
	if width < 256 {
		path += fmt.Sprintf(".p/%d", width)
	}
	return "tile/entries/" + path
}

func (c *checker) readEntries(s slot) (entries [][]byte, err error) {
	sizes := c.seals[s].lines("size")
	if len(sizes) == 0 {
		return nil, errors.New("the seal has no size")
	}
	size, err := strconv.Atoi(sizes[0][0])
	for n := 0; err == nil && 256*n < size; n++ {
		r := &reader{}
		r.rest, err = c.data.get(s.office, c.m.path(s.referendum, tilePath(n, size-256*n)))
		for len(r.rest) > 0 && !r.bad {
			entries = append(entries, r.take(r.u16()))
		}
	}
	return entries, err
}

// recount reads a sealed log, and checks it against its seal and transcripts.
// It returns nil if the log cannot be had whole.
func (t *town) recount(s slot) *sealedLog {
	entries, err := t.readEntries(s)
	if !t.owed(s, err) {
		return nil
	}
	log := &sealedLog{s, len(entries), treeRoot(entries), map[key]*batch{}, map[key]*ballot{}, map[key]key{}}
	tokens, counts := 0, make([]int, len(t.m.referenda[s.referendum].options))
	var current *batch
	for i, entry := range entries {
		if len(entry) == len(ballot{}) && entry[0] == 1 && entry[1] == 2 && current != nil {
			b := (*ballot)(entry)
			current.ballots = append(current.ballots, b)
			if b.choice() < len(counts) {
				counts[b.choice()]++
			}
			continue
		}
		r := &reader{rest: entry}
		r.expect("\x01\x01")
		run, hash, polynomial := r.key(), r.key(), r.polynomial()
		if !t.hold(ruleExact, r.end() == nil, t.at(s), "entry %d is neither a batch nor a ballot of one", i) {
			continue
		}
		t.hold(ruleCountedOnce, current == nil || bytes.Compare(current.run[:], run[:]) < 0, t.at(s), "batch %x is repeated or out of order", run)
		current = &batch{run: run, polynomial: polynomial}
		log.batches[run] = current
		tokens += polynomial.degree()
		if !t.owed(s, t.checkMembers(log, current, hash)) {
			return nil
		}
	}
	for _, b := range log.batches {
		t.checkBallots(log, b)
	}
	due := t.m.spellSeal(s, entries, tokens, counts)
	t.hold(ruleExact, t.seals[s].text == due, t.at(s), "the seal is\n%sbut its log gives\n%s", t.seals[s].text, due)
	return log
}

// checkMembers checks that a batch issues one token to each of a crowd of
// eligible voters. Its error is for a transcript that cannot be had.
func (t *town) checkMembers(log *sealedLog, b *batch, hash key) error {
	where := t.at(log.slot) + place(fmt.Sprintf(", run %x", b.run))
	script := t.transcripts[b.run]
	if script == nil {
		file, err := t.data.get(t.office, fmt.Sprintf("transcripts/%x", b.run))
		if err != nil {
			return err
		}
		if script, err = t.m.parseTranscript(t.office, file); !t.hold(ruleSigned, err == nil, where, "the transcript: %v", err) {
			return nil
		}
		t.transcripts[b.run] = script
	}
	t.hold(ruleSigned, script.hash == hash && script.run == b.run, where, "the transcript is not the batch's")
	m := b.polynomial.degree()
	t.hold(ruleOneToken, m == len(script.members), where, "%d tokens for %d members", m, len(script.members))
	t.hold(ruleFloor, m >= t.m.floor && connected(script.ring), where, "its %d members are no crowd", m)
	for _, member := range script.members {
		t.hold(ruleEligible, t.onRoll(member), where, "member %x is not on the roll", member)
		_, twice := log.spent[member]
		t.hold(ruleOneToken, !twice, where, "member %x has two tokens", member)
		log.spent[member] = b.run
	}
	return nil
}

func (t *town) checkBallots(log *sealedLog, of *batch) {
	where := t.at(log.slot) + place(fmt.Sprintf(", run %x", of.run))
	var last element
	for i, b := range of.ballots {
		token, tag := b.token(), b.tag()
		t.hold(ruleCountedOnce, log.ballots[token] == nil, where, "token %x is counted twice", token)
		log.ballots[token] = b
		t.hold(ruleUnlinked, i == 0 || !tag.less(last), where, "its ballots are not in the order of their tags")
		last = tag
		t.hold(ruleNoStuffing, b.run() == of.run && b.referendum() == log.referendum && of.polynomial.hasRoot(tag) &&
			b.choice() < len(t.m.referenda[log.referendum].options), where, "the batch did not issue token %x for this ballot", token)
	}
	t.hold(ruleSigned, t.m.signedByTokens(of.ballots...), where, "a ballot's signature is false")
}

// checkProofs asks the running office to prove each saved ballot.
func (t *town) checkProofs(log *sealedLog, saved []*ballot) {
	for some := range slices.Chunk(saved, 256) {
		queries := append([]byte{1}, be32(len(some))...)
		for _, b := range some {
			queries = append(append(queries, b[2:34]...), b[38:70]...)
		}
		answer, err := t.data.live(t.office, t.m.path(log.referendum, "proofs"), queries)
		if !t.owed(log.slot, err) {
			return
		}
		r := &reader{rest: answer}
		r.expect(string(queries[:5]))
		for _, b := range some {
			proved := false
			if r.u8() == 1 {
				entry, index, path := r.take(len(b)), r.u32(), r.path()
				proved = bytes.Equal(entry, b[:]) && included(entry, index, path, log.size, log.root)
			}
			t.hold(ruleProof, proved, t.at(log.slot), "no proof for the saved ballot of token %x", b.token())
		}
	}
}
