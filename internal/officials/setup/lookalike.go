package setup

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/mtibben/confusables"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"referendum/federation"
)

// A look is what a reader sees of a text: no invisible characters, no widths of
// spaces, and one letter for all that Unicode lists as confusable. Case makes no
// difference either, but letters can be alike in one case only, so it has two forms.
type look struct{ written, folded string }

func lookOf(text string) look {
	visible := strings.Map(func(c rune) rune {
		if unicode.In(c, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		return c
	}, norm.NFKC.String(text))
	visible = strings.Join(strings.Fields(visible), " ")
	return look{confusables.Skeleton(visible), confusables.Skeleton(cases.Fold().String(visible))}
}

func (a look) like(b look) bool { return a.written == b.written || a.folded == b.folded }

func checkOptionsDiffer(options []string) error {
	if len(options) > federation.MaxOptions {
		return fmt.Errorf("it must have from 2 to %d options", federation.MaxOptions)
	}
	var looks []look
	for _, option := range options {
		l := lookOf(option)
		if l.written == "" {
			return fmt.Errorf("the option %+q has nothing that a voter could see", option)
		}
		if other := slices.IndexFunc(looks, l.like); other >= 0 {
			return fmt.Errorf("two options both read %q: they are spelt %+q and %+q", options[other], options[other], option)
		}
		looks = append(looks, l)
	}
	return nil
}

// checkQuestionsDiffer refuses two questions that one voter would see side by
// side and could not tell apart. Different towns may well ask the same.
func checkQuestionsDiffer(m *federation.Manifest) error {
	looks := make([][]look, len(m.Referenda))
	for i := range m.Referenda {
		for _, wording := range m.Referenda[i].Wordings() {
			looks[i] = append(looks[i], lookOf(wording.Question))
		}
	}
	for i, a := range m.Referenda {
		// Of two referenda that share voters, one is held in the other's whole district.
		for _, j := range m.Offices[a.District].Referenda {
			b := &m.Referenda[j]
			alike := func(l look) bool { return slices.ContainsFunc(looks[j], l.like) }
			if i != j && shareVoters(a.Franchise, b.Franchise) && a.Opens.Before(b.Closes) && b.Opens.Before(a.Closes) && slices.ContainsFunc(looks[i], alike) {
				return fmt.Errorf("the questions of %s and %s read the same, and are put to the same voters at the same time", a.ID, b.ID)
			}
		}
	}
	return nil
}
