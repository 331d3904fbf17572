// Package results turns verified seals into what the public reads: one
// referendum at one office, as values, JSON, CSV or text.
//
// Every count here comes from a seal that a majority of its office signed.
// Where there is no such seal there is no count, not even a zero. Paper ballots come
// from the returns that the towns' officials signed, and stand beside the counts.
package results

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/web/texts"
	"referendum/record"
)

// Version is the version of the JSON form of a Result.
const Version = 1

// A State says what is known of an office's total.
type State string

// The states. Only the first two come with a Count, and in a list not for an office that is itself recorded as failed.
const (
	Sealed    State = "sealed"
	Excluded  State = "excluded"   // sealed, but no total above a failed office counts it
	Failed    State = "failed"     // recorded as failed
	NotSealed State = "not_sealed" // it has no seal
	Unknown   State = "unknown"    // nobody who could say gave a valid answer
)

// A Result is one referendum at one office.
type Result struct {
	Version    int        `json:"version"`
	Manifest   string     `json:"manifest"`
	Referendum Referendum `json:"referendum"`
	Voting     Voting     `json:"voting"`
	Office     Area       `json:"office"`
	Outcome    *Outcome   `json:"outcome"` // nil without a count
	// Group is set beside a district's count of a question that is in one.
	Group *Group `json:"group,omitempty"`
	// Returns is nil if paper is known to have no part in the vote, and until the office or one in its list has sealed or failed.
	Returns *Returns `json:"returns,omitempty"`
	// KeptOut is nil without a count, and in a vote that takes no notices.
	KeptOut *KeptOut `json:"kept_out,omitempty"`
	// Officials is nil unless one is known to have been replaced.
	Officials *Officials `json:"officials_replaced,omitempty"`
	// Roll is nil where KeptOut is.
	Roll *Roll `json:"roll_changes,omitempty"`
	// Amendments are those of the servers at and beneath the office.
	Amendments []api.Amendment `json:"amendments,omitempty"`
	// Failure is the office, this one or one above, whose recorded failure keeps
	// this office out of the totals from there on.
	Failure *Area `json:"failure,omitempty"`
	// UnreadAbove has the offices above that could not be read, and so may have recorded such a failure.
	UnreadAbove []Area `json:"unread_above,omitempty"`
	// Gaps are the failed offices at any depth beneath a sealed one.
	Gaps []Area `json:"gaps,omitempty"`
	// WaitsFor are the offices at any depth that hold up the count after the close.
	WaitsFor []Area `json:"waits_for,omitempty"`
	// WithdrawnAt has the ids of the towns at which the vote is withdrawn: those that the seal names, or without a count those that say so.
	WithdrawnAt []string `json:"withdrawn_at,omitempty"`
	// InterruptedAt has the towns that the seal knows to have been interrupted around the voters' deadline.
	InterruptedAt []Town `json:"interrupted_at,omitempty"`
	// LossAt has the towns that may have lost saved ballots, as their officials accepted.
	LossAt []Town `json:"loss_at,omitempty"`
	// Beneath has the office's children, or all its descendants, each before its own.
	Beneath []Area `json:"beneath,omitempty"`

	// Seal is what the office's count rests on, or nil.
	Seal *record.SignedSeal `json:"-"`
	// News stands in for the count, and is nil if there is one.
	News *News `json:"-"`

	// Awaited says that an office above has yet to take this one into its total, or to record a failure that leaves it out.
	// At the district it says that the outcome of the Group is not final.
	Awaited bool `json:"-"`

	m            *federation.Manifest
	referendum   int
	notices      noticed
	canvass      record.Canvass
	at           time.Time // when it was read
	l            *texts.Language
	withdrawnFor uint64       // the electorate of WithdrawnAt
	lastPoll     time.Time    // of the whole district, if the office is beneath that and has no count
	inParent     *record.Slot // what its parent's seal has of it, if its own cannot be read
}

// A Referendum is the question, as the manifest has it.
type Referendum struct {
	ID string `json:"id"`
	Wording
	Translations []Wording `json:"translations,omitempty"`
	District     string    `json:"district"`
	Classes      []Class   `json:"classes,omitempty"` // those that may vote, if the vote has any
	Rule         string    `json:"rule"`              // in words
	Proposal     *int      `json:"proposal"`          // the option that must win, or nil in a plurality
	Blank        []int     `json:"blank,omitempty"`   // the options that count for neither side
	Opens        time.Time `json:"opens"`
	Closes       time.Time `json:"closes"`
	PaperCloses  time.Time `json:"paper_closes,omitzero"`
	// Deadline and PaperDeadline are the voters' own, where the plan names them.
	Deadline      time.Time `json:"deadline,omitzero"`
	PaperDeadline time.Time `json:"paper_deadline,omitzero"`

	quorum, majority figure.Threshold
}

// A Class is a kind of voter.
type Class struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// A Wording is the question and its options in one language.
type Wording struct {
	Language string   `json:"language,omitempty"`
	Question string   `json:"question"`
	Options  []string `json:"options"`
}

// Paragraphs returns the paragraphs of the question. There is at least one.
func (w Wording) Paragraphs() []string { return federation.Wording(w).Paragraphs() }

// A Place is a municipality whose voters are counted with those of a neighbour.
type Place struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Voters int    `json:"electorate"`
}

// An Area is one office's part in a referendum.
type Area struct {
	ID         string  `json:"id"`
	Name       string  `json:"name"` // with those of its Places
	Places     []Place `json:"places,omitempty"`
	Parent     string  `json:"parent,omitempty"`
	Electorate uint64  `json:"electorate"`
	State      State   `json:"state"`
	Count      *Count  `json:"count"`
	// Paper and Total are nil until a return counts here.
	Paper *Paper `json:"paper_count,omitempty"`
	Total *Total `json:"total,omitempty"`
	// KeptOut counts the notices at or beneath it. It is nil unless all of those offices have been asked.
	KeptOut *uint64 `json:"kept_out,omitempty"`
	// Roll counts the changes of the rolls at or beneath it. It is nil unless all of them are known.
	Roll *record.RollChanges `json:"roll_changes,omitempty"`
	// Reason is the officials' for the failure behind Failed or Excluded, or the error behind Unknown.
	Reason string `json:"reason,omitempty"`
	Cause  Cause  `json:"cause,omitempty"` // of Unknown
	// ExtendedUntil is the later closing time of an office that was extended as a whole.
	ExtendedUntil time.Time `json:"extended_until,omitzero"`
	// ExtendedBeneath is the latest closing time of the offices beneath it, if any was extended.
	ExtendedBeneath time.Time `json:"extended_beneath_until,omitzero"`
	// PaperUntil is when the last paper poll at or beneath it closes, if it has not sealed and that is after its online close.
	PaperUntil time.Time `json:"paper_until,omitzero"`
	// Embargoed says that it keeps its count back until all polls of the district have closed.
	Embargoed bool `json:"embargoed,omitempty"`
	// Holders are those that a closed municipal office says it waits for, if any.
	Holders []Holder `json:"waits_for_holders,omitempty"`
	// Stopped says that a municipal office should be taking votes, and cannot.
	Stopped bool `json:"stopped,omitempty"`

	// These three come from a municipal office's seal and log, if they were read.
	ClosedAt          time.Time          `json:"closed_at,omitzero"`
	LastVoterAt       time.Time          `json:"last_voter_at,omitzero"`
	Interruptions     []api.Interruption `json:"interruptions,omitempty"`
	Extensions        []Extension        `json:"extensions,omitempty"`
	ExtensionsUnknown bool               `json:"extensions_unknown,omitempty"`

	municipal  bool
	withdrawn  bool // it says that it takes no more ballots for that reason
	hoursKnown bool // it has closed, or has just said when it will
	declared   bool // it is itself recorded as failed, whether or not it has sealed since
	awaited    bool // it is listed because its parent lacks its seal
	lost       bool // a failure keeps it out of the total that it is listed under
}

// A Holder is an office whose help another needs to decrypt its sum.
type Holder struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

func (a Area) holderNames() string {
	names := make([]string, len(a.Holders))
	for i, holder := range a.Holders {
		names[i] = holder.Name
	}
	return strings.Join(names, ", ")
}

// A Count is what a seal says.
type Count struct {
	Options []uint64 `json:"options"` // in the order of the referendum's
	Ballots uint64   `json:"ballots"`
	Tokens  uint64   `json:"tokens"`
	Missing uint64   `json:"missing"` // the electorate of the gaps
	// These four are nil in a vote whose seals do not count them.
	NoAnswer  *uint64 `json:"no_answer"`  // voters who skipped this question; no part of Ballots
	NotServed *uint64 `json:"not_served"` // voters who asked in time and got no token, less those of a box below its floor who took paper or were cancelled since
	Uncounted *uint64 `json:"uncounted"`  // the other non-voters of offices that could not count their line
	Paper     *uint64 `json:"paper"`      // residents whose ballots are on paper
	// These three are nil in a vote without lodging. The first two add up to Ballots and NoAnswer.
	Joint  *uint64 `json:"shuffled_jointly"` // ballots that their voters shuffled together
	Lodged *uint64 `json:"lodged"`           // ballots that the office and a holder mixed
	Spoilt *uint64 `json:"spoilt"`           // lodgements that held no valid ballot
	// Dropped is the part of NotServed that cast a ballot in a box which never reached the floor. It is nil if the seal does not tell.
	Dropped *uint64 `json:"dropped"`
	// CutShort counts the offices that stopped waiting while they had signs that voters were being kept out. It is nil in a vote without lodging.
	CutShort *uint64 `json:"cut_short"`
	// NonVoters is the other entitled non-voters of those offices. It is also nil if one of them does not say.
	NonVoters *uint64 `json:"cut_short_non_voters"`

	// Withdrawn is the electorate of the offices at which officials withdrew the vote.
	Withdrawn uint64 `json:"withdrawn,omitempty"`
	// WithdrawnUnknown says that the vote was withdrawn somewhere above, and that no seal which could be read tells whether it was here.
	WithdrawnUnknown bool `json:"withdrawn_unknown,omitempty"`
	// Interrupted counts the towns that were interrupted around the voters' deadline. It is nil if no seal that was read tells.
	Interrupted *uint64 `json:"interrupted"`
	// Losses counts the towns that may have lost saved ballots, as their officials accepted.
	Losses uint64 `json:"losses,omitempty"`
	// Voided counts the voters of boxes below the floor who were registered for paper or cancelled after the online close.
	Voided uint64 `json:"voided,omitempty"`

	Seal string `json:"seal"` // the seal's hash, in hex

	roll record.RollChanges
}

// Turnout returns the ballots that are shown of an area as a share of its whole electorate.
func (q *Referendum) Turnout(a Area) string {
	if a.ID == q.District {
		return figure.PercentNear(a.Shown().Ballots, a.Electorate, q.quorum)
	}
	return figure.Percent(a.Shown().Ballots, a.Electorate)
}

func newResult(m *federation.Manifest, referendum int) *Result {
	q := &m.Referenda[referendum]
	var classes []Class
	for _, i := range q.Classes {
		classes = append(classes, Class{m.Classes[i].ID, m.Classes[i].Name})
	}
	proposal := &q.Rule.Proposal
	if q.Rule.IsPlurality() {
		proposal = nil
	}
	return &Result{
		Version: Version, Voting: Closed, Manifest: hex.EncodeToString(m.Hash[:]), m: m, referendum: referendum, at: time.Now(),
		Referendum: Referendum{
			ID: q.ID, District: m.Offices[q.District].ID, Classes: classes, Opens: q.Opens, Closes: q.Closes, PaperCloses: q.PaperCloses,
			Deadline: m.FirmDeadline(referendum), PaperDeadline: q.PaperDeadline,
			Proposal: proposal, Blank: q.Rule.Blank, quorum: threshold(q.Rule.Quorum), majority: threshold(q.Rule.Majority),
		},
	}
}

func newArea(m *federation.Manifest, referendum, office int, state State) Area {
	o := &m.Offices[office]
	a := Area{ID: o.ID, Name: m.NameIn(office, referendum), Electorate: m.Electorate(office, referendum), State: state, municipal: o.Municipal()}
	if o.Parent >= 0 {
		a.Parent = m.Offices[o.Parent].ID
	}
	for i, place := range o.Places {
		if only := m.Referenda[referendum].Places; len(only) == 0 || slices.Contains(only, i+1) {
			a.Places = append(a.Places, Place{place.ID, place.Name, int(m.PlaceElectorate(office, i+1, referendum))})
		}
	}
	return a
}

// tallyVersion is the first version of a manifest whose seals count those who
// gave no answer and those who were not served.
const tallyVersion = 3

// closeVersion is the first whose seals say when an office closed, whether it
// could count its line, and how many vote on paper.
const closeVersion = 4

// WasCutShort reports whether the wait of any office in the count was.
func (c *Count) WasCutShort() bool { return positive(c.CutShort) }

// MostUncounted is Uncounted, or zero if the seal does not count those.
func (c *Count) MostUncounted() uint64 { return *cmp.Or(c.Uncounted, new(uint64)) }

func (c *Count) setDropped(ballots uint64, exact bool) {
	if exact && c.Lodged != nil {
		c.Dropped = &ballots
	}
}

// noteTowns adds what a seal says of the towns at or beneath an office, which is its own or lies beneath it.
func (c *Count) noteTowns(m *federation.Manifest, seal *record.Seal, office int) {
	var known bool
	c.Withdrawn, known = seal.WithdrawnUnder(m, office)
	c.WithdrawnUnknown = !known
	c.Losses = uint64(len(slices.DeleteFunc(slices.Clone(seal.LossAt), func(town int) bool { return !m.Covers(office, town) })))
	if positive(c.Dropped) && record.DroppedMayGiveWay(m, seal.Referendum) { // only their late orders tell
		c.Dropped = nil
	}
	if record.NamesTowns(m) || m.Version >= federation.LineageVersion && m.Offices[seal.Office].Municipal() {
		c.Interrupted = new(uint64)
		for _, town := range seal.InterruptedTowns(m) {
			if m.Covers(office, town) {
				*c.Interrupted++
			}
		}
	}
}

func newCount(m *federation.Manifest, office int, t record.Tally, missing uint64, seal [32]byte) *Count {
	c := &Count{Options: t.Counts, Ballots: t.Ballots(), Tokens: t.Tokens, Missing: missing, Seal: hex.EncodeToString(seal[:]), Voided: t.Voided, roll: t.Roll}
	if m.Version >= tallyVersion {
		c.NoAnswer, c.NotServed = &t.NoAnswer, new(t.NotServed-t.Voided)
	}
	if m.Version >= closeVersion {
		c.Uncounted, c.Paper = &t.Uncounted, &t.Paper
	}
	if m.HasPools() {
		c.Joint, c.Lodged, c.Spoilt = new(t.Joint()), &t.Lodged, &t.Spoilt
		c.CutShort = &t.CutShort
	}
	c.setDropped(t.DroppedAt(m, office))
	if m.HasPools() && t.Weighed == t.CutShort {
		c.NonVoters = &t.NonVoters
	}
	return c
}
