//go:build js && wasm

package main

import (
	"errors"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// The views are what the page is told, and types.d.ts repeats them. Hours, a
// stage, a standing and a problem's key each name one of the page's texts.
// Times are in milliseconds since 1970, and zero for none.

// skipped is the page's choice for voter.NoAnswer, which is less. It is the index of no option.
const skipped = -1

// shownChoice returns a choice as the page numbers it, or nil if it is forgotten.
func shownChoice(choice int) *int {
	if choice == voter.Forgotten {
		return nil
	}
	return new(max(choice, skipped))
}

type wordingView struct {
	Language   string   `json:"language"`
	Paragraphs []string `json:"paragraphs"`
	Options    []string `json:"options"`
	Role       string   `json:"role"` // in a group, or "test", or empty
}

type visitView struct {
	Wallet     string         `json:"wallet"`
	Office     string         `json:"office"`
	Questions  []questionView `json:"questions"`
	Unfinished bool           `json:"unfinished"`
	Chosen     bool           `json:"chosen"`
	Binding    bool           `json:"binding"`
	Unkept     bool           `json:"unkept"`
	Receipts   string         `json:"receipts"`
	CheckCodes []string       `json:"checkCodes"`
	TestAnswer string         `json:"testAnswer"`
	Floor      int            `json:"floor"`
	Skew       int64          `json:"skew"`
	NotOnRoll  bool           `json:"notOnRoll"`
	Alone      bool           `json:"alone"`
	Unheard    *problem       `json:"unheard,omitempty"`
}

type questionView struct {
	Referendum int         `json:"referendum"`
	Opens      int64       `json:"opens"`
	LastCall   int64       `json:"lastCall"`
	Closes     int64       `json:"closes"`
	Hours      string      `json:"hours"`
	Used       bool        `json:"used"`
	Held       bool        `json:"held"`
	Barred     string      `json:"barred"` // "voteWithdrawn", "cancelled", or empty
	BelowFloor bool        `json:"belowFloor"`
	Paper      bool        `json:"paper"`
	Result     *resultView `json:"result,omitempty"`
}

type resultView struct {
	Choice  *int     `json:"choice,omitempty"`
	State   string   `json:"state"`
	Lodged  bool     `json:"lodged"`
	Problem *problem `json:"problem,omitempty"`
}

type progressView struct {
	Stage    string `json:"stage"`
	Count    int    `json:"count"`
	Needed   int    `json:"needed"`
	Saved    int    `json:"saved"` // ballots of this visit that have their receipts
	Skew     int64  `json:"skew"`
	Binding  bool   `json:"binding"`  // ballots have left the device, and may count
	LastCall int64  `json:"lastCall"` // the first of the chosen questions, without any extension
}

type problem struct {
	Key    string `json:"key"`
	Detail string `json:"detail"`
	Notice string `json:"notice,omitempty"` // what became of the word that the voter was kept out
}

var stageNames = map[voter.Stage]string{
	voter.Joined: "joined", voter.Queued: "queued", voter.Invited: "invited", voter.Mixing: "mixing", voter.Lodging: "lodging",
	voter.Resumed: "resumed", voter.Issued: "issued", voter.LeftOut: "again", voter.Voided: "again", voter.Retrying: "retrying",
	voter.KeptOut: "keptOut", voter.AwaitingTurn: "turn",
}

var noticeNames = [...]string{
	voter.NoticeUnconfirmed: "unconfirmed", voter.NoticeRecorded: "recorded", voter.NoticeInSeal: "inSeal", voter.NoticeDeclined: "declined",
}

var stateNames = [...]string{voter.NotSaved: "notSaved", voter.NotKnown: "notKnown", voter.Saved: "saved", voter.Held: "held"}

var hoursNames = [...]string{voter.BeforeOpening: "early", voter.Open: "open", voter.AfterLastCall: "late", voter.AfterClose: "closed"}

var refusalKeys = map[protocol.Code]string{
	protocol.NotOpen: "notOpen", protocol.NotOnRoll: "notOnRoll", protocol.Served: "served", protocol.Closed: "closed",
	protocol.Stranded: "stranded", protocol.Blamed: "blamed", protocol.NoRelay: "noRelay", protocol.HardStop: "hardStop",
	protocol.Cancelled: "cancelled", protocol.Unheard: "closed",
}

var errorKeys = map[error]string{
	federation.ErrMistyped: "mistyped", federation.ErrForeignCredential: "foreign", voter.ErrNoQuestion: "foreign", federation.ErrNoTest: "foreign",
	voter.ErrNoReceipt: "noReceipt", voter.ErrNotRecast: "notRecast", voter.ErrNoLongerHeld: "noLongerHeld", voter.ErrOldVote: "oldVote",
	voter.ErrVoteWithdrawn: "voteWithdrawn",
	voter.ErrWallet:        "wallet", voter.ErrReceipt: "receipt", voter.ErrLocked: "locked", voter.ErrOtherCode: "otherCode",
	api.ErrOtherVote: "otherVote", errStorage: "storage", errOwnOffice: "ownOffice", errDownload: "download",
}

func problemOf(err error) *problem {
	if err == nil {
		return nil
	}
	if errors.Is(err, voter.ErrHeldElsewhere) { // which comes with a refusal that says less
		return &problem{Key: "heldElsewhere", Detail: err.Error()}
	}
	if errors.Is(err, record.ErrNotOwn) { // which comes with ErrReceipt
		return &problem{Key: "notOwn", Detail: err.Error()}
	}
	if refusal, ok := errors.AsType[protocol.Refusal](err); ok && refusalKeys[refusal.Code] != "" {
		return &problem{Key: refusalKeys[refusal.Code], Detail: err.Error()}
	}
	for known, key := range errorKeys {
		if errors.Is(err, known) {
			return &problem{Key: key, Detail: err.Error()}
		}
	}
	return &problem{Key: "other", Detail: err.Error()}
}

// refusalOf returns why a ballot is not saved, or nil.
func refusalOf(result voter.Result) *problem {
	p := problemOf(result.Err)
	if p != nil {
		p.Notice = noticeNames[result.Notice]
	}
	return p
}

func milliseconds(t time.Time) int64 { return max(t.UnixMilli(), 0) }

func held(result voter.Result) bool { return result.State == voter.Held }

func hasPaperPolls(m *federation.Manifest, referendum int) bool {
	return !m.Referenda[referendum].PaperCloses.IsZero()
}

func barredBy(enquiry voter.Enquiry, referendum int) string {
	switch {
	case slices.Contains(enquiry.Withdrawn, referendum):
		return "voteWithdrawn"
	case slices.Contains(enquiry.Cancelled, referendum):
		return "cancelled"
	}
	return ""
}

func visitViewOf(v *visit, results []voter.Result, enquiry voter.Enquiry, unheard error) visitView {
	m := v.config.Manifest
	office, own := &m.Offices[v.config.Office], v.config.Referenda()
	view := visitView{
		Wallet: v.wallet.name, Office: office.FullName(), Questions: []questionView{}, Chosen: len(v.config.Choices) > 0, Binding: v.sent.binding(),
		Floor: m.Mixing.Floor, Skew: enquiry.Skew.Milliseconds(), NotOnRoll: enquiry.NotOnRoll, Unheard: problemOf(unheard),
		TestAnswer: v.config.TestAnswer(), CheckCodes: []string{}, Alone: enquiry.Alone,
	}
	for _, code := range voter.CheckCodes(m, results) {
		view.CheckCodes = append(view.CheckCodes, code.Text())
	}
	if receipts := voter.EncodeReceipts(m, results); receipts != nil {
		view.Receipts = string(v.config.LockReceipts(receipts))
	}
	hours := func(referendum int) string {
		// This device's clock may be wrong, and it knows of no extension. So unless the office has spoken, the
		// clock only keeps back a question that opens after another, whose skip would be called final and not be.
		opensLater := slices.ContainsFunc(own, func(i int) bool { return m.Referenda[i].Opens.Before(m.Referenda[referendum].Opens) })
		if unheard != nil && (!opensLater || enquiry.Hours[referendum] != voter.BeforeOpening) {
			return "unknown"
		}
		return hoursNames[enquiry.Hours[referendum]]
	}
	results = slices.Clone(results)
	enquiry.Overrule(results)
	taken := slices.Concat(enquiry.Voted, enquiry.Held)
	answers := map[int]*resultView{}
	for _, result := range results {
		switch closed := hours(result.Referendum) == "closed"; {
		case !result.Unfinished():
		case result.State == voter.NotSaved: // after the close it may still leave a notice
			view.Unfinished = true
		case !v.stopped(result) || closed || slices.Contains(taken, result.Referendum):
			view.Unfinished = true
		case result.Receipt != nil && (unheard == nil || v.denied[result.Referendum]):
			result.Err = voter.ErrNoLongerHeld
		default: // the office has nothing to say of it yet
			result.Err = voter.ErrNotRecast
		}
		lodged := result.Receipt != nil && result.Receipt.Lodged != nil
		answers[result.Referendum] = &resultView{shownChoice(result.Choice), stateNames[result.State], lodged, refusalOf(result)}
	}
	for _, i := range own {
		if answer, refusal := answers[i], v.refusals[i]; refusal != nil && (answer == nil || answer.State == "notSaved" && answer.Problem == nil) &&
			!slices.Contains(taken, i) && (hours(i) == "late" || hours(i) == "closed") {
			answers[i] = &resultView{Choice: new(skipped), State: "notSaved", Problem: refusal}
		}
		opens, closes := m.Referenda[i].Opens, enquiry.Closes[i]
		view.Questions = append(view.Questions, questionView{
			Referendum: i, Opens: milliseconds(opens), LastCall: milliseconds(m.Mixing.LastCallBefore(closes)), Closes: milliseconds(closes),
			Hours: hours(i), Used: slices.Contains(enquiry.Voted, i), Held: slices.Contains(enquiry.Held, i), Result: answers[i],
			Barred: barredBy(enquiry, i), BelowFloor: slices.Contains(enquiry.BelowFloor, i), Paper: hasPaperPolls(m, i),
		})
	}
	return view
}
