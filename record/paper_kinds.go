package record

import "strings"

// Reported returns the count as officials gave it. An option that is called "blank", "invalid" or "contested"
// holds the ballots of that kind, and here they stand under both. So its figures do not add up to the ballots.
func (c PaperCount) Reported(options []string) PaperCount {
	kinds := map[string]*uint64{"blank": &c.Blank, "invalid": &c.Invalid, "contested": &c.Contested}
	for option, name := range options {
		if kind := kinds[strings.ToLower(name)]; kind != nil {
			*kind += c.Options[option]
		}
	}
	return c
}
