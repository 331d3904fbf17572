package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/residents"
	"referendum/sig"
)

const sampleTree = "id,parent,name\nTOP,,Office TOP\nM0,TOP,Office M0\nM1,TOP,Office M1\n"

func TestEntriesAreCheckedAgainstTheTree(t *testing.T) {
	c := newCeremony(t)
	for _, edit := range []struct{ from, to, want string }{
		{"M1,TOP", "M1,M0", `M1 names the parent "TOP", but the tree has "M0"`},
		{"Office M1", "Isle", `M1 calls itself "Office M1"`},
		{"M1,TOP", "M2,TOP", "M1 has sent an entry, but is not in the tree\nM2 is in the tree, but has sent no entry"},
		{"M1,TOP", "m-0,TOP", "line 4: the id m-0 is also on line 3"},
		{"M1,TOP", "M1,", "only one office can be at the top"},
		{"M1,TOP", "M1,EAST", `line 4: the parent "EAST"`},
		{"TOP,,", "TOP,M0,", "run in a circle"},
		{"parent", "above", "no line names the columns"},
	} {
		c.tree = strings.Replace(sampleTree, edit.from, edit.to, 1)
		_, err := c.freeze(t, samplePlan)
		wantError(t, err, edit.want)
	}
	c.tree = "Offices;;\r\n" + strings.ReplaceAll(sampleTree, ",", ";")
	must.Do(os.Remove(filepath.Join(c.entries, "M0.json")))
	if m := must.Get(c.freeze(t, sharingPlan)); m.Offices[0].FullName() != "Office M1 + Office M0" {
		t.Errorf("a village that hands in only its roll gave %+v", m.Offices)
	}
}

func TestAParentThatCouldBeWrongNeedsTheTree(t *testing.T) {
	c := newCeremony(t)
	east := Office{ID: "EAST", Name: "East", Parent: "TOP", Addresses: []string{"a:443", "b:443", "c:443"}, Officials: []sig.PublicKey{{1}, {2}}}
	files := must.Get(CreateOffice(filepath.Join(t.TempDir(), "keys"), east))
	put(t, filepath.Join(c.entries, "EAST.json"), must.Get(os.ReadFile(files.Entry)))
	_, err := c.freeze(t, samplePlan)
	wantError(t, err, "give --tree")
}

func TestARollBelongsToOneOffice(t *testing.T) {
	c := newCeremony(t)
	first, second := c.rolls[0], c.rolls[1]
	_, err := CreateOffice(filepath.Join(t.TempDir(), "keys"), Office{ID: "M1", Name: "M1", Roll: first})
	wantError(t, err, "this is the roll of M0")
	_, err = ReadOwnRoll(put(t, filepath.Join(t.TempDir(), "roll"), first.Encode()))
	wantError(t, err, "names no office")
	for want, other := range map[string][]byte{
		"M0 has two rolls":             labelled("M0", second),
		"M0 and M1 have the same roll": labelled("M1", first),
		"no office of that id":         labelled("TOP", second),
	} {
		c.rolls = []*federation.Roll{first, must.Get(federation.ParseRoll(other))}
		_, err := c.freeze(t, samplePlan)
		wantError(t, err, want)
	}
}

func FuzzTree(f *testing.F) {
	f.Add(sampleTree)
	f.Fuzz(func(t *testing.T, text string) {
		lines, _ := residents.ReadColumns(strings.NewReader(text), "", "id", "parent", "name")
		tree, err := newTree(lines)
		children := 0
		for _, node := range tree {
			children += len(node.Children)
		}
		if err == nil && children != len(tree)-1 {
			t.Errorf("%d offices have %d children: %v", len(tree), children, fmt.Sprint(tree))
		}
	})
}
