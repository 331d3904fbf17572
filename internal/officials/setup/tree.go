package setup

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"referendum/federation"
	"referendum/internal/officials/residents"
)

// A Tree is the organiser's list of every office and place, by id. Offices take their
// names and parents from it, and their entries are checked against it.
type Tree map[string]*Node

// A Node is one office or place of a Tree.
type Node struct {
	ID, Parent, Name string
	Number           string   // the official one; may be empty
	Children         []string // in the order of the file

	line int
}

// ReadTree reads a table with the columns id, parent and name, and perhaps official_number.
func ReadTree(path string) (Tree, error) {
	lines, err := residents.ReadFile(path, "", "id", "parent", "name")
	if err != nil {
		return nil, err
	}
	tree, err := newTree(lines)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return tree, nil
}

func newTree(lines []residents.Line) (Tree, error) {
	if len(lines) < 2 || len(lines) > federation.MaxOffices {
		return nil, fmt.Errorf("it must list from 2 to %d offices", federation.MaxOffices)
	}
	tree, folded := Tree{}, map[string]int{}
	for _, line := range lines {
		n := &Node{ID: line.Cells[0], Parent: line.Cells[1], Name: line.Cells[2], line: line.Number}
		n.Number, _ = line.Under("official_number")
		if err := line.CheckHeading("official_number"); err != nil {
			return nil, err
		}
		if err := errors.Join(federation.CheckID(n.ID), federation.CheckText("name", n.Name, federation.MaxNameBytes), federation.CheckNumber(n.Number)); err != nil {
			return nil, fmt.Errorf("line %d: %w", n.line, err)
		}
		if other, repeated := folded[federation.FoldID(n.ID)]; repeated {
			return nil, fmt.Errorf("line %d: the id %s is also on line %d, but for case and punctuation", n.line, n.ID, other)
		}
		tree[n.ID], folded[federation.FoldID(n.ID)] = n, n.line
	}
	var top *Node
	for _, line := range lines {
		switch n := tree[line.Cells[0]]; {
		case tree[n.Parent] != nil:
			tree[n.Parent].Children = append(tree[n.Parent].Children, n.ID)
		case n.Parent != "":
			return nil, fmt.Errorf("line %d: the parent %q is not an id of the list", n.line, n.Parent)
		case top != nil:
			return nil, fmt.Errorf("line %d: neither %s nor %s has a parent, but only one office can be at the top", n.line, top.ID, n.ID)
		default:
			top = n
		}
	}
	for _, line := range lines {
		if id := line.Cells[0]; len(tree.Above(id)) == federation.MaxDepth {
			return nil, fmt.Errorf("line %d: the parents of %s run in a circle, or are more than %d", line.Number, id, federation.MaxDepth-1)
		}
	}
	return tree, tree.checkNumbers(lines)
}

// checkNumbers refuses an official number that a reader of the results could take for another's. Towns are
// numbered throughout the highest office that has a number itself, and other offices among their siblings.
func (t Tree) checkNumbers(lines []residents.Line) error {
	type numbered struct {
		within, number string
		town           bool
	}
	taken := map[numbered]*Node{}
	for _, line := range lines {
		n := t[line.Cells[0]]
		if n.Number == "" {
			continue
		}
		key := numbered{n.Parent, strings.TrimLeft(n.Number, "0"), n.Children == nil}
		for _, above := range t.Above(n.ID) {
			if key.town && t[above].Number != "" {
				key.within = above
			}
		}
		if other := taken[key]; other != nil {
			return fmt.Errorf("line %d: %s has the official number %s, and so has %s on line %d", n.line, n.ID, n.Number, other.ID, other.line)
		}
		taken[key] = n
	}
	return nil
}

// Above lists the offices above one, from its parent up, and no more than federation.MaxDepth.
func (t Tree) Above(id string) (above []string) {
	for id = t[id].Parent; id != "" && len(above) < federation.MaxDepth; id = t[id].Parent {
		above = append(above, id)
	}
	return above
}

// addVillages gives an entry to each place that a neighbour counts, and that so needs no keys.
func (t Tree) addVillages(offices []federation.DraftOffice, countWith map[string]string) []federation.DraftOffice {
	for id := range countWith {
		if n := t[id]; n != nil && !slices.ContainsFunc(offices, func(o federation.DraftOffice) bool { return o.ID == id }) {
			village, _ := Office{ID: id, Name: n.Name, Parent: n.Parent, TakesVotes: true}.drawKeys()
			offices = append(offices, village)
		}
	}
	return offices
}

// number gives the offices their official numbers.
func (t Tree) number(offices []federation.DraftOffice) {
	for i := range offices {
		if n := t[offices[i].ID]; n != nil {
			offices[i].Number = n.Number
		}
	}
}

// check reports every difference between the entries and the tree. Without a tree, it makes
// sure that no office could have named a wrong parent.
func (t Tree) check(offices []federation.DraftOffice) error {
	if t == nil {
		return checkOneAbove(offices)
	}
	var faults []string
	sent := map[string]bool{}
	for _, o := range offices {
		sent[o.ID] = true
		switch n := t[o.ID]; {
		case n == nil:
			faults = append(faults, fmt.Sprintf("%s has sent an entry, but is not in the tree", o.ID))
		case n.Parent != o.Parent:
			faults = append(faults, fmt.Sprintf("%s names the parent %q, but the tree has %q", o.ID, o.Parent, n.Parent))
		case n.Name != norm.NFC.String(o.Name):
			faults = append(faults, fmt.Sprintf("%s calls itself %q, but the tree has %q", o.ID, o.Name, n.Name))
		}
	}
	for id := range t {
		if !sent[id] {
			faults = append(faults, fmt.Sprintf("%s is in the tree, but has sent no entry", id))
		}
	}
	return listFaults(faults)
}

func checkOneAbove(offices []federation.DraftOffice) error {
	var above []string
	for _, o := range offices {
		if !takesVotes(o) {
			above = append(above, o.ID)
		}
	}
	if len(above) < 2 {
		return nil
	}
	return fmt.Errorf("both %s and %s have offices under them, so an entry could name the wrong parent and change an outcome: "+
		"give --tree, your own list of all offices with the columns id, parent and name", above[0], above[1])
}

// listFaults returns an error with a line for each fault, or nil.
func listFaults(faults []string) error {
	if len(faults) == 0 {
		return nil
	}
	slices.Sort(faults)
	return errors.New(strings.Join(faults, "\n"))
}
