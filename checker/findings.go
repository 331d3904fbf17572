package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
)

// rule names a promise, as in docs/checker.md.
type rule string

const (
	ruleSigned      rule = "signed"
	ruleReceipt     rule = "receipt"
	ruleSaved       rule = "saved"
	ruleProof       rule = "proof"
	ruleEligible    rule = "eligible"
	ruleOneToken    rule = "one-token"
	ruleCountedOnce rule = "counted-once"
	ruleNoStuffing  rule = "no-stuffing"
	ruleAsChosen    rule = "as-chosen"
	ruleExact       rule = "exact"
	ruleFinal       rule = "final"
	ruleWaits       rule = "waits"
	ruleHours       rule = "hours"
	ruleNoCount     rule = "no-running-count"
	ruleRefusal     rule = "refusal"
	ruleTold        rule = "told"
	ruleOutcome     rule = "outcome"
	ruleFloor       rule = "floor"
	ruleBlame       rule = "blame"
	ruleUnlinked    rule = "unlinked"
	ruleRelay       rule = "relay"
	ruleDeposit     rule = "deposit"
	ruleWhole       rule = "whole"
	ruleCrowd       rule = "crowd"
	ruleWithheld    rule = "withheld"
	ruleStatus      rule = "status"

	// missing is no breach: data that a promise needs could not be had.
	missing rule = "missing"
)

var rules = []rule{
	ruleSigned, ruleReceipt, ruleSaved, ruleProof, ruleEligible, ruleOneToken, ruleCountedOnce, ruleNoStuffing,
	ruleAsChosen, ruleExact, ruleFinal, ruleWaits, ruleHours, ruleNoCount, ruleRefusal, ruleTold, ruleOutcome,
	ruleFloor, ruleBlame, ruleUnlinked, ruleRelay, ruleDeposit, ruleWhole, ruleCrowd, ruleWithheld, ruleStatus,
}

// maxExamples is how many findings of one rule are spelt out.
const maxExamples = 8

// findings counts the cases that each rule met, so that a pass which checked
// nothing shows as such.
type findings struct {
	mu       sync.Mutex
	checked  map[rule]int
	broken   map[rule]int
	examples map[rule][]string
	notes    map[string]int
}

func newFindings() *findings {
	return &findings{checked: map[rule]int{}, broken: map[rule]int{}, examples: map[rule][]string{}, notes: map[string]int{}}
}

// hold records one case of a rule, and returns ok.
func (f *findings) hold(r rule, ok bool, where fmt.Stringer, breach string, args ...any) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checked[r]++
	if !ok {
		if f.broken[r]++; f.broken[r] <= maxExamples {
			f.examples[r] = append(f.examples[r], where.String()+": "+fmt.Sprintf(breach, args...))
		}
	}
	return ok
}

// note counts something that a reader should know, and that is no breach.
func (f *findings) note(what string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.notes[what]++
}

// print writes the findings, and returns the exit status.
func (f *findings) print(w io.Writer) int {
	breaches := 0
	for _, r := range rules {
		fmt.Fprintf(w, "%-17s %9d checked %7d broken\n", r, f.checked[r], f.broken[r])
		breaches += f.broken[r]
	}
	for _, what := range slices.Sorted(maps.Keys(f.notes)) {
		fmt.Fprintf(w, "note: %d %s\n", f.notes[what], what)
	}
	for _, r := range append(slices.Clone(rules), missing) {
		for _, example := range f.examples[r] {
			fmt.Fprintf(w, "%s: %s\n", r, example)
		}
	}
	switch {
	case breaches > 0:
		fmt.Fprintf(w, "BROKEN: %d breaches.\n", breaches)
		return 2
	case f.broken[missing] > 0:
		fmt.Fprintf(w, "INCOMPLETE: no breach, but %d things are missing.\n", f.broken[missing])
		return 3
	}
	fmt.Fprintln(w, "PASSED")
	return 0
}

// place says what a finding is about.
type place string

func (p place) String() string { return string(p) }
