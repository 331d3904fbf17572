package residents

import (
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
)

// ClassColumn is the heading of the classes in a list, and in the poll book and the reserve of a list that has any.
const ClassColumn = "class"

// Classes are those of a list's residents, with what a registry calls each. The zero value has none.
type Classes struct {
	ids   []string
	named map[string]string // ids, by matchKey
}

// Add notes a class, and a name by which the list may give it beside its id. Case and spacing do not matter in either.
func (c *Classes) Add(name, id string) error {
	if err := federation.CheckID(id); err != nil {
		return fmt.Errorf("the class %q: %w", name, err)
	}
	switch known := slices.Index(c.folded(), federation.FoldID(id)); {
	case known >= 0:
		id = c.ids[known]
	case len(c.ids) == federation.MaxClasses:
		return fmt.Errorf("there must be at most %d classes", federation.MaxClasses)
	default:
		c.ids = append(c.ids, id)
	}
	if c.named == nil {
		c.named = map[string]string{}
	}
	for _, name := range []string{name, id} {
		if other, taken := c.named[matchKey(name)]; taken && other != id {
			return fmt.Errorf("%q is given to both of the classes %s and %s", name, other, id)
		}
		c.named[matchKey(name)] = id
	}
	return nil
}

// IDs returns the classes in the order in which they were added.
func (c *Classes) IDs() []string { return c.ids }

func (c *Classes) folded() (ids []string) {
	for _, id := range c.ids {
		ids = append(ids, federation.FoldID(id))
	}
	return ids
}

// maxClassCells bounds the spellings of classes that a scan remembers.
const maxClassCells = 1024

// classOf returns the id of a row's class. It is empty if the list has no classes, or the row is faulty.
// An unknown class is reported at its first row only, since it may have a million.
func (s *scan) classOf(r row) string {
	classes := &s.list.Classes
	if len(classes.ids) == 0 {
		return ""
	}
	if len(s.table.columns[columnClass]) == 0 { // which the table allows only for one class
		return classes.ids[0]
	}
	cell := s.table.cell(r, columnClass)
	class, seen := s.classes[cell]
	if seen {
		return class
	}
	class = classes.named[matchKey(cell)]
	switch {
	case class == "" && cell == "":
		s.report(Fault{r.line, "the class is empty"})
		return ""
	case class == "":
		s.report(Fault{r.line, fmt.Sprintf(`the class %.100q is none of %s. If it is another name for one, say so with --class "NAME=ID"`,
			cell, strings.Join(classes.ids, ", "))})
	}
	if len(s.classes) < maxClassCells && len(cell) <= federation.MaxNameBytes {
		s.classes[strings.Clone(cell)] = class
	}
	return class
}
