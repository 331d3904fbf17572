package ech

import (
	"encoding/xml"
	"slices"

	"referendum/federation"
)

// The standard's figures must give a count of yes and of no, which a choice among several options does not have. Such a question
// is therefore listed without figures, and those go into the extension with which the standard lets a sender end a delivery.

type extension struct {
	Pluralities []plurality
}

type plurality struct {
	XMLName xml.Name     `xml:"urn:referendum:plurality:1 plurality"`
	ID      string       `xml:"voteIdentification"`
	Options []option     `xml:"option"`
	Circles []circleInfo `xml:"countingCircleInfo"`
}

type option struct {
	Position int    `xml:"position"` // on the ballot, from 1
	Name     string `xml:"name"`
}

type optionCount struct {
	Position int    `xml:"position"`
	Count    uint64 `xml:"countOf"`
}

// extend moves the figures of a plurality into the extension.
func (b *body) extend(ref *federation.Referendum, info *voteInfo) {
	p := plurality{ID: ref.ID, Circles: slices.Clone(info.Circles)}
	for i, name := range ref.Options {
		if !ref.Rule.IsBlank(i) {
			p.Options = append(p.Options, option{i + 1, name})
		}
	}
	for i := range info.Circles {
		info.Circles[i].Result = nil
	}
	if b.Extension == nil {
		b.Extension = &extension{}
	}
	b.Extension.Pluralities = append(b.Extension.Pluralities, p)
}
