package federation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// mostFaults is how many faults of a layout an error names.
const mostFaults = 20

// Operators says who runs the machines of each office, by its index. An operator can read every secret on its
// machines, and can lose them all at once. An office with an empty name runs its own.
type Operators []string

// FoldOperator keeps only a name's letters and digits, in lower case, or "Alp IT" and "alp-it" would pass for two independent operators.
func FoldOperator(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// Operators returns those that the offices have named. A manifest before version 7 has none.
// An office that runs its own machines names nobody. If others name it, by its id or its name, all of them get its id.
func (m *Manifest) Operators() Operators {
	runsItself := map[string][]int{}
	for i := range m.Offices {
		if o := &m.Offices[i]; o.Operator == "" {
			for _, name := range []string{FoldOperator(o.ID), FoldOperator(o.Name)} {
				runsItself[name] = append(runsItself[name], i)
			}
		}
	}
	operators := make(Operators, len(m.Offices))
	for i := range m.Offices {
		name := m.Offices[i].Operator
		if name == "" {
			continue
		}
		hosts := runsItself[name] // several, if offices share a name
		if hosts != nil {
			name = FoldOperator(m.Offices[hosts[0]].ID)
		}
		operators[i] = name
		for _, host := range hosts {
			operators.rename(host, name)
		}
	}
	return operators
}

// rename gives an operator's name to an office, and to all that are in the same hands.
func (o Operators) rename(office int, name string) {
	old := o[office]
	if o[office] = name; old == "" || old == name {
		return
	}
	for i := range o {
		if o[i] == old {
			o[i] = name
		}
	}
}

// same reports whether two offices are in the same hands.
func (o Operators) same(a, b int) bool { return a == b || o[a] != "" && o[a] == o[b] }

// allSame reports whether there are several offices, and all in the same hands.
func (o Operators) allSame(offices []int) bool {
	return len(offices) > 1 && !slices.ContainsFunc(offices, func(other int) bool { return !o.same(offices[0], other) })
}

// canRecord reports whether any two sets of four among a town's six keepers share one that is not in the town's own hands.
// Otherwise its operator could have its two keepers record two closings, and the other four, two by two, complete both.
func (o Operators) canRecord(town int, keepers []int) bool {
	return o.inSameHands(town, keepers) <= 1
}

// inSameHands returns how many of some offices have the operator of another.
func (o Operators) inSameHands(office int, others []int) (n int) {
	for _, other := range others {
		n += oneIf(o.same(office, other))
	}
	return n
}

// chooseRoles gives each office its keepers, holders and relays.
func (m *Manifest) chooseRoles() error {
	operators := m.Operators()
	m.chooseKeepers(operators)
	assignRelays(m.Offices, operators)
	return m.CheckOperators(operators)
}

// CheckLayout returns an error if no manifest could be frozen for offices with these ids, parents and operators.
func CheckLayout(offices []DraftOffice) error {
	m, err := (&Draft{Offices: offices}).resolve()
	if err != nil {
		return err
	}
	if err := m.linkChildren(); err != nil {
		return err
	}
	for i := range m.Offices {
		m.Offices[i].Replicas = make([]Replica, MinRelays) // whose number and addresses have no bearing on it
	}
	return m.chooseRoles()
}

// CheckOperators returns an error if one operator has an office together with a relay or a holder
// of it, and so both sides of a secret, or has all the keepers of an office.
func (m *Manifest) CheckOperators(operators Operators) error {
	var faults []error
	for office := range m.Offices {
		faults = append(faults, m.operatorFaults(office, operators)...)
	}
	if more := len(faults) - mostFaults; more > 0 {
		faults = append(faults[:mostFaults], fmt.Errorf("and %d more", more))
	}
	return errors.Join(faults...)
}

func (m *Manifest) operatorFaults(office int, operators Operators) (faults []error) {
	o, operator := &m.Offices[office], operators[office]
	if i := slices.IndexFunc(o.Relays, func(relay ReplicaID) bool { return operators.same(office, relay.Office) }); i >= 0 {
		faults = append(faults, fmt.Errorf("%q would run both %s and its relay %s, and could tell whose each ballot is", operator, o.ID, m.ReplicaName(o.Relays[i])))
	}
	if o.Municipal() && operator != "" && len(o.Relays) < MinRelays {
		faults = append(faults, fmt.Errorf("%q would run both %s and its relays, since no other operator runs a town", operator, o.ID))
	}
	if i := slices.IndexFunc(o.Holders, func(holder int) bool { return operators.same(office, holder) }); i >= 0 {
		faults = append(faults, fmt.Errorf("%q would run both %s and its holder %s, and could decrypt its ballots: it needs %d holders with other operators",
			operator, o.ID, m.Offices[o.Holders[i]].ID, len(o.Holders)))
	}
	if o.KeepersRecord && !operators.canRecord(office, o.Keepers) {
		faults = append(faults, fmt.Errorf("%q would run both %s and two of its recorders, and could have two sums of its ballots decrypted", operator, o.ID))
	}
	// The others are chosen last, and may well be the office's own operator's.
	first := slices.Clone(o.Keepers[:min(MaxHolders, len(o.Keepers))])
	if o.Parent >= 0 && !slices.Contains(first, o.Parent) {
		first = append(first, o.Parent)
	}
	if operators.allSame(first) {
		faults = append(faults, fmt.Errorf("%q would run all the keepers of %s, and could stop it: add an operator, or give the office and its parent the same one",
			operators[o.Keepers[0]], o.ID))
	}
	return faults
}
