// Package ech writes a canton's results in eCH-0252, the format in which Swiss cantons deliver
// theirs. docs/reference/results.md says what becomes of each figure.
package ech

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"referendum/federation"
	"referendum/internal/base/self"
	"referendum/internal/web/results"
)

// Versions has those of the standard, by the name of their format.
var Versions = map[string]int{"ech-0252": 2, "ech-0252-v1": 1}

// The limits of the standard.
const (
	cantons      = 26
	maxQuestions = 999
	maxCount     = 9_999_999
)

// ErrNoCanton means that a delivery was asked of an office that is no canton.
var ErrNoCanton = errors.New("a delivery is of one canton: an office with others under it, and an official_number from 1 to 26 in the tree")

// A Delivery is some of the questions that are put in one canton on one polling day.
type Delivery struct {
	Sender string // by default a URN made from the canton's id
	// ID and Name are the canton's, with the day if it has several.
	ID, Name string

	m         *federation.Manifest
	canton    int
	day       string
	referenda []int
}

// Cantons returns the deliveries of each canton that can deliver all its questions.
func Cantons(m *federation.Manifest) (all []*Delivery) {
	for office := range m.Offices {
		days, _ := byDay(m, office, nil)
		all = append(all, days...)
	}
	return all
}

// cantonNumber returns 0 for an office that is no canton. Some municipalities have the same numbers.
func cantonNumber(o *federation.Office) int {
	number, err := strconv.Atoi(o.Number)
	if err != nil || o.Municipal() || number > cantons {
		return 0
	}
	return number
}

// New returns the delivery of some referenda, or else of all that are put anywhere in a canton.
// It refuses a vote that the standard cannot hold, so that every delivery can be written.
func New(m *federation.Manifest, canton int, referenda []int) (*Delivery, error) {
	days, err := byDay(m, canton, referenda)
	if err != nil {
		return nil, err
	}
	if len(days) > 1 {
		first, second := days[0], days[1]
		return nil, fmt.Errorf("a delivery is of one polling day, but %s ends on %s and %s on %s: name the questions of one day",
			m.Referenda[first.referenda[0]].ID, first.day, m.Referenda[second.referenda[0]].ID, second.day)
	}
	return days[0], nil
}

// byDay is [New] with a delivery for each polling day.
func byDay(m *federation.Manifest, canton int, referenda []int) ([]*Delivery, error) {
	o := &m.Offices[canton]
	if cantonNumber(o) == 0 {
		return nil, ErrNoCanton
	}
	d := &Delivery{Sender: "urn:referendum:" + o.ID, ID: o.ID, Name: o.Name, m: m, canton: canton}
	for referendum := range m.Questions() {
		ref, named := &m.Referenda[referendum], slices.Contains(referenda, referendum)
		switch inside := o.Holds(referendum) || m.Covers(canton, ref.District); {
		case named && !inside:
			return nil, fmt.Errorf("%s %w %s", o.ID, results.ErrNoPart, ref.ID)
		case !inside, !named && len(referenda) > 0, m.Electorate(d.topOf(referendum), referendum) == 0:
		case len(titles(ref)) == 0:
			return nil, fmt.Errorf("the standard needs the language of %s, and the plan gave none of two letters", ref.ID)
		default:
			d.referenda = append(d.referenda, referendum)
		}
	}
	if len(d.referenda) == 0 || len(d.referenda) > maxQuestions || keysUnder(m, canton) > maxCount {
		return nil, fmt.Errorf("a delivery has from 1 to %d questions, and at most %d voters", maxQuestions, maxCount)
	}
	return d.split(), nil
}

func (d *Delivery) split() (days []*Delivery) {
	referenda := map[string][]int{}
	for _, referendum := range d.referenda {
		day := results.PollingDay(d.m, referendum)
		referenda[day] = append(referenda[day], referendum)
	}
	for _, day := range slices.Sorted(maps.Keys(referenda)) {
		own := *d
		if own.day, own.referenda = day, referenda[day]; len(referenda) > 1 {
			own.ID, own.Name = d.ID+"."+day, d.Name+", "+day
		}
		days = append(days, &own)
	}
	return days
}

func keysUnder(m *federation.Manifest, office int) (keys uint64) {
	o := &m.Offices[office]
	if o.Municipal() {
		return o.Electorate + o.Reserve
	}
	for _, child := range o.Children {
		keys += keysUnder(m, child)
	}
	return keys
}

// topOf returns the highest office of the canton that takes part in a referendum.
func (d *Delivery) topOf(referendum int) int {
	if d.m.Offices[d.canton].Holds(referendum) {
		return d.canton
	}
	return d.m.Referenda[referendum].District
}

// Read returns the results for [Delivery.Write].
func (d *Delivery) Read(ctx context.Context, reader *results.Reader) ([]*results.Result, error) {
	return reader.ReadAt(ctx, d.referenda, d.topOf, results.Descendants)
}

// Write writes what [Delivery.Read] returned, in one of the [Versions].
func (d *Delivery) Write(w io.Writer, version int, all []*results.Result) error {
	doc := document{
		Namespace: fmt.Sprint("http://www.ech.ch/xmlns/eCH-0252/", version),
		Headers:   "http://www.ech.ch/xmlns/eCH-0058/5", Rights: "http://www.ech.ch/xmlns/eCH-0155/5",
		Header: header{
			Sender: d.Sender, ID: rand.Text(), Type: messageType, Application: application{"referendum", "referendum", self.Release},
			Date: d.m.Local(time.Now()).Format(time.RFC3339), Action: newMessage,
		},
		Body: body{Canton: cantonNumber(&d.m.Offices[d.canton]), Day: d.day, Entries: len(all)},
	}
	for i, referendum := range d.referenda {
		info := voteInfo{Vote: d.vote(referendum)}
		for _, c := range circlesOf(d.m, referendum, all[i]) {
			info.Circles = append(info.Circles, c.info(version))
		}
		if ref := &d.m.Referenda[referendum]; ref.Rule.IsPlurality() {
			doc.Body.extend(ref, &info)
		}
		doc.Body.Votes = append(doc.Body.Votes, info)
	}
	text, err := xml.MarshalIndent(doc, "", "  ")
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(w, "%s%s\n", xml.Header, text)
	return err
}

func (d *Delivery) vote(referendum int) vote {
	ref := &d.m.Referenda[referendum]
	v := vote{ID: ref.ID, Domain: d.domain(referendum), Titles: titles(ref), Majority: ofPeople, SubType: 1, Day: d.day}
	if slices.ContainsFunc(ref.Rule.Areas, func(a federation.Area) bool { return a.Office == d.canton }) {
		v.Majority = ofPeopleAndCantons
	} else if len(ref.Rule.Areas) > 0 {
		v.Majority = ofPeopleAndAreas
	}
	if ref.Number != "" {
		v.Other = &namedID{"official", ref.Number}
		if v.Domain.Type == domainTypes["federal"] {
			v.Other.Name = "idBund"
		}
	}
	if group, role, _ := d.m.GroupOf(referendum); role != federation.Initiative {
		v.Main, v.SubType = d.m.Referenda[group.First].ID, 1+int(role)
	}
	return v
}

// domainTypes has the standard's name for each of [federation.Levels].
var domainTypes = map[string]string{"federal": "CH", "regional": "CT", "provincial": "BZ", "municipal": "MU"}

func (d *Delivery) domain(referendum int) domain {
	ref := &d.m.Referenda[referendum]
	district, level := &d.m.Offices[ref.District], "provincial"
	switch {
	case district.Municipal():
		level = "municipal"
	case ref.District == d.canton:
		level = "regional"
	case d.m.Covers(ref.District, d.canton):
		level = "federal"
	}
	id := cmp.Or(district.Number, district.ID)
	if len(ref.Places) > 0 {
		id = idOf(district.Sharers()[ref.Places[0]])
	}
	return domain{domainTypes[cmp.Or(ref.Level, level)], id, shorten(d.m.NameIn(ref.District, referendum), maxName)}
}

func idOf(place federation.Place) string { return cmp.Or(place.Number, place.ID) }
