package record

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/sig"
)

const (
	returnLabel               = "referendum return"
	purposeReturn sig.Purpose = "return"

	// MaxRevision is the most returns that a town can make in one referendum.
	MaxRevision = 100
	// MaxGuests is the most neighbours whose ballots one town counts with its own.
	MaxGuests = 64
)

// ErrBelowFloor means that a count is of so few ballots that it could show somebody's choice.
var ErrBelowFloor = errors.New("too few ballots to keep them secret")

// A Return is the word of a town's officials on its paper ballots in one referendum.
type Return struct {
	Document
	Figures

	ofGuests uint64 // in a return that is only supposed: the part of Received that other towns have received
}

// Figures are what a [Return] says. A town with fewer ballots to open than the manifest's paper floor has no Count.
// It names the Host that counts them with its own, or else leaves them unopened.
type Figures struct {
	Referendum int
	Town       Town
	Revision   int // from 1 on; see [NextRevision]
	// HandedTo is the office that takes the return: the town's own, which checks it
	// against its log, or one above if that cannot.
	HandedTo int

	Registered uint64 // the residents who are registered for paper
	// Logged is that number for the whole box, as the log or the seal of its office has it. Nobody types it. It
	// is 0 if neither could be read, and in a return that the office takes itself.
	Logged uint64
	// Withdrawn says that the vote was withdrawn there, so that no ballot is opened. Nobody types that either.
	Withdrawn bool
	Received  uint64 // the town's own ballots
	// SetAside are the contested ones among them, in a return without a Count. They stay closed, and go to no host.
	SetAside uint64
	Host     *Town
	Guests   []Guest     // by ascending town
	Count    *PaperCount // of its own ballots and its guests'
	Reason   string      // see [Figures.NeedsReason]

	Version1 bool
}

// A Guest is a town whose ballots a neighbour counts.
type Guest struct {
	Town    Town
	Ballots uint64
}

// A PaperCount sorts some paper ballots. All of them count toward turnout.
type PaperCount struct {
	Options                   []uint64
	Blank, Invalid, Contested uint64
}

// Ballots returns the number of all that were counted.
func (c PaperCount) Ballots() uint64 {
	return Tally{Counts: c.Options}.Ballots() + c.Blank + c.Invalid + c.Contested
}

// Opened returns the number of those among which a voter's choice is hidden. A contested envelope hides nobody.
func (c PaperCount) Opened() uint64 { return c.Ballots() - c.Contested }

func (c *PaperCount) add(d PaperCount) {
	c.Blank, c.Invalid, c.Contested = c.Blank+d.Blank, c.Invalid+d.Invalid, c.Contested+d.Contested
	for option, n := range d.Options {
		c.Options[option] += n
	}
}

// Plus returns the count of both together.
func (c PaperCount) Plus(d PaperCount) PaperCount {
	c.Options = slices.Clone(c.Options)
	c.add(d)
	return c
}

func (c PaperCount) appendText(b []byte) []byte {
	b = fmt.Appendf(b, "blank %d\ninvalid %d\ncontested %d\ncounts", c.Blank, c.Invalid, c.Contested)
	for _, n := range c.Options {
		b = fmt.Appendf(b, " %d", n)
	}
	return append(b, '\n')
}

func (p *textParser) paperCount(referendum int) PaperCount {
	c := PaperCount{Blank: p.key("blank").number(), Invalid: p.key("invalid").number(), Contested: p.key("contested").number()}
	c.Options = p.key("counts").numbers(len(p.m.Referenda[referendum].Options))
	return c
}

// Unregistered returns by how many the ballots exceed the residents who were registered for one.
func (f *Figures) Unregistered() uint64 { return less(f.Received, f.Registered) }

// Uncounted returns the ballots that a return without a Count leaves unopened, or to its host.
func (f *Figures) Uncounted() uint64 { return less(f.Received, f.SetAside) }

// less subtracts, but never goes below zero.
func less(a, b uint64) uint64 { return a - min(a, b) }

// BelowFloor reports whether the return shows how fewer ballots than the floor were cast. Only the
// district takes such a return, and only if the outcome depends on it.
func (f *Figures) BelowFloor(m *federation.Manifest) bool {
	return f.Count != nil && tooFew(m, f.towardFloor())
}

func (f *Figures) towardFloor() uint64 {
	if f.Version1 {
		return f.Count.Ballots()
	}
	return f.Count.Opened()
}

func tooFew(m *federation.Manifest, ballots uint64) bool {
	return ballots > 0 && ballots < uint64(m.PaperFloor)
}

// NeedsReason says what about the return must be explained in public. It is empty if nothing must.
func (f *Figures) NeedsReason() string {
	switch {
	case f.Unregistered() > 0:
		return "has more ballots than residents registered for paper"
	case f.Revision > 1:
		return "supersedes an earlier one"
	case f.HandedTo != f.Town.Office:
		return "passes by the town's own office"
	}
	return ""
}

// NewReturn checks all that figures show by themselves, and returns a return that nobody has signed yet.
func NewReturn(m *federation.Manifest, f Figures) (*Return, error) {
	if err := f.check(m); err != nil {
		return nil, err
	}
	body := fmt.Appendf(heading(m, returnHeading(f.Version1), f.Referendum, f.Town.Office), "town %s\nrevision %d\nhanded-to %s\nregistered %d\nreceived %d\n",
		f.Town.ID(m), f.Revision, m.Offices[f.HandedTo].ID, f.Registered, f.Received)
	if f.Logged > 0 {
		body = fmt.Appendf(body, "logged %d\n", f.Logged)
	}
	if f.Withdrawn {
		body = append(body, "withdrawn\n"...)
	}
	if f.SetAside > 0 {
		body = fmt.Appendf(body, "set-aside %d\n", f.SetAside)
	}
	for _, guest := range f.Guests {
		body = fmt.Appendf(body, "includes %s %d\n", guest.Town.ID(m), guest.Ballots)
	}
	switch {
	case f.Count != nil:
		body = f.Count.appendText(body)
	case f.Host != nil:
		body = fmt.Appendf(body, "counted-with %s\n", f.Host.ID(m))
	default:
		body = append(body, "unopened\n"...)
	}
	body, err := appendAnyReason(body, f.Reason)
	if err != nil {
		return nil, err
	}
	return &Return{Document: Document{Signers: m.OrderSigners(f.Town.Office), purpose: purposeReturn, body: body}, Figures: f}, nil
}

func (f *Figures) check(m *federation.Manifest) error {
	if !TakesReturns(m) {
		return malformed("a vote under a manifest of version %d takes no returns", m.Version)
	}
	if err := f.Town.checkVotes(m, f.Referendum); err != nil {
		return err
	}
	electorate, reserve := f.Town.Electorate(m, f.Referendum), m.Offices[f.Town.Office].Reserve
	switch {
	case f.Revision < 1 || f.Revision > MaxRevision:
		return malformed("a town can make at most %d returns in one referendum, which are numbered from 1", MaxRevision)
	case !m.Covers(f.HandedTo, f.Town.Office) || !m.Offices[f.HandedTo].Holds(f.Referendum):
		return malformed("a return goes to the town's own office, or to one above it within the district")
	case f.Logged > 0 && (f.Version1 || f.HandedTo == f.Town.Office || f.Logged > m.Electorate(f.Town.Office, f.Referendum)+reserve):
		return malformed("only a return that passes by its office quotes that office's log, and with no more residents than its roll has")
	case f.Withdrawn && (f.Version1 || f.Received > 0 || len(f.Guests) > 0):
		return ErrWithdrawn
	case f.SetAside > 0 && (f.Version1 || f.Count != nil):
		return malformed("only a return without a count sets ballots aside")
	case f.Received > electorate+reserve:
		return inconsistent("%d ballots were received, but the electorate is %d, and the reserve %d", f.Received, electorate, reserve)
	case f.Registered > electorate+reserve:
		return inconsistent("%d are registered for paper, but the electorate is %d, and the reserve %d", f.Registered, electorate, reserve)
	}
	check := f.checkUncounted
	if f.Count != nil {
		check = f.checkCount
	}
	if err := check(m); err != nil {
		return err
	}
	if why := f.NeedsReason(); why != "" && f.Reason == "" {
		return malformed("the return %s, so it needs a reason", why)
	}
	return nil
}

func (f *Figures) checkUncounted(m *federation.Manifest) error {
	switch {
	case len(f.Guests) > 0:
		return inconsistent("%s counts no ballots, so it cannot count a neighbour's", f.Town.ID(m))
	case !tooFew(m, f.Uncounted()) && (f.Host == nil || f.Revision == 1 || !f.fitsGuest(m, f.Uncounted())):
		return inconsistent("a town with %d uncontested ballots gives its own count. Only one with fewer than %d, and more than none, does not", f.Uncounted(), m.PaperFloor)
	case f.Host != nil:
		return f.checkNeighbour(m, *f.Host)
	}
	return nil
}

// fitsGuest lets a count find that a guest had a floor of ballots after all. They are mixed by then.
func (f *Figures) fitsGuest(m *federation.Manifest, ballots uint64) bool {
	return tooFew(m, ballots) || !f.Version1 && ballots > 0 && ballots <= 2*federation.MaxRoll
}

func (f *Figures) checkCount(m *federation.Manifest) error {
	if f.Host != nil || len(f.Guests) > MaxGuests || len(f.Count.Options) != len(m.Referenda[f.Referendum].Options) {
		return malformed("a count has a figure for each option, no host, and the ballots of at most %d neighbours", MaxGuests)
	}
	ballots := f.Received
	for i, guest := range f.Guests {
		if err := f.checkNeighbour(m, guest.Town); err != nil {
			return err
		}
		if !f.fitsGuest(m, guest.Ballots) || i > 0 && f.Guests[i-1].Town.Compare(guest.Town) >= 0 {
			return inconsistent("the neighbours must stand in order, each once and with 1 to %d ballots", m.PaperFloor-1)
		}
		ballots += guest.Ballots
	}
	c := f.Count
	switch largest := max(slices.Max(c.Options), c.Blank, c.Invalid, c.Contested); {
	case largest > 2*federation.MaxRoll: // so that the sum cannot wrap
		return inconsistent("no town has %d ballots", largest)
	case c.Ballots() != ballots:
		return inconsistent("%d ballots were received, but the options and the blank, invalid and contested ones add up to %d", ballots, c.Ballots())
	case f.BelowFloor(m) && (f.HandedTo != m.Referenda[f.Referendum].District || f.Revision == 1):
		return fmt.Errorf("%w: there are %d that are not contested, and the floor is %d", ErrBelowFloor, f.towardFloor(), m.PaperFloor)
	}
	return nil
}

// checkNeighbour keeps ballots within their area, so that no area's majority depends on who counts them.
func (f *Figures) checkNeighbour(m *federation.Manifest, neighbour Town) error {
	if err := neighbour.checkVotes(m, f.Referendum); err != nil {
		return err
	}
	if area := f.Town.Area(m, f.Referendum); neighbour == f.Town || neighbour.Area(m, f.Referendum) != area {
		return inconsistent("the ballots of %s can be counted only with those of another town in %s", f.Town.ID(m), m.Offices[area].ID)
	}
	return nil
}

func readReturn(p *textParser) (*Return, error) {
	f := Figures{Version1: strings.HasPrefix(p.rest, returnHeading(true))}
	f.Referendum, _ = p.heading(returnHeading(f.Version1)) // the office is that of the town, or the text comes out otherwise
	f.Town, f.Revision = p.key("town").town(), int(min(p.key("revision").number(), MaxRevision+1))
	f.HandedTo, f.Registered, f.Received = p.key("handed-to").office(), p.key("registered").number(), p.key("received").number()
	if p.skips("logged ") {
		f.Logged = p.number()
	}
	f.Withdrawn = p.skips("withdrawn\n")
	if p.skips("set-aside ") {
		f.SetAside = p.number()
	}
	for p.skips("includes ") {
		f.Guests = append(f.Guests, Guest{p.town(), p.number()})
	}
	switch {
	case p.err != nil, p.skips("unopened\n"):
	case p.skips("counted-with "):
		f.Host = new(p.town())
	default:
		f.Count = new(p.paperCount(f.Referendum))
	}
	if f.Reason = p.anyReason(); p.err != nil {
		return nil, p.err
	}
	return NewReturn(p.m, f)
}

// skips reports whether the text goes on with a prefix, and if so passes over it.
func (p *textParser) skips(prefix string) (found bool) {
	if p.err == nil {
		p.rest, found = strings.CutPrefix(p.rest, prefix)
	}
	return found
}

func (p *textParser) anyReason() string {
	if !p.skips("reason ") {
		return ""
	}
	return p.until("\n")
}

func appendAnyReason(body []byte, reason string) ([]byte, error) {
	if reason == "" {
		return body, nil
	}
	return appendReason(body, reason)
}

// TakesReturns reports whether the offices of a vote take returns and certificates.
func TakesReturns(m *federation.Manifest) bool { return m.Version >= federation.LodgingVersion }
