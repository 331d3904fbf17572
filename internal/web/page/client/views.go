//go:build js && wasm

package main

import (
	"errors"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// The views are what the page is told, and types.d.ts repeats them. A state, a
// stage, a standing and a problem's key each name one of the page's texts.

type voteView struct {
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
}

type visitView struct {
	Wallet     string         `json:"wallet"`
	Office     string         `json:"office"`
	Questions  []questionView `json:"questions"`
	Unfinished bool           `json:"unfinished"`
	Receipts   string         `json:"receipts"`
}

type questionView struct {
	ID      string      `json:"id"`
	Text    string      `json:"text"`
	Options []string    `json:"options"`
	Opens   int64       `json:"opens"`
	Closes  int64       `json:"closes"`
	Result  *resultView `json:"result,omitempty"`
}

type resultView struct {
	Option  string   `json:"option"`
	Saved   bool     `json:"saved"`
	Problem *problem `json:"problem,omitempty"`
}

type progressView struct {
	Stage  string `json:"stage"`
	Count  int    `json:"count"`
	Needed int    `json:"needed"`
}

type checkView struct {
	Question string     `json:"question"`
	Option   string     `json:"option"`
	Standing string     `json:"standing"`
	Office   string     `json:"office"`
	Seals    []sealView `json:"seals"`
}

type sealView struct {
	Office  string `json:"office"`
	Ballots uint64 `json:"ballots"`
}

type problem struct {
	Key    string `json:"key"`
	Detail string `json:"detail"`
}

var stageNames = map[voter.Stage]string{
	voter.Joined: "joined", voter.Queued: "queued", voter.Invited: "invited", voter.Deposited: "deposited",
	voter.Resumed: "resumed", voter.Issued: "issued", voter.Cast: "cast",
	voter.LeftOut: "again", voter.Voided: "again", voter.Retrying: "retrying",
}

var refusalKeys = map[protocol.Code]string{
	protocol.NotOpen: "notOpen", protocol.NotOnRoll: "notOnRoll", protocol.Served: "served", protocol.Closed: "closed",
	protocol.Stranded: "stranded", protocol.Blamed: "blamed", protocol.TokenUsed: "tokenUsed",
}

var errorKeys = map[error]string{
	federation.ErrMistyped: "mistyped", federation.ErrForeignCredential: "foreign",
	voter.ErrNotOffered: "notOffered", voter.ErrAnotherVisit: "anotherVisit", voter.ErrUnsafe: "unsafe", voter.ErrWithheld: "withheld",
	voter.ErrWallet: "wallet", voter.ErrReceipt: "receipt", errStorage: "storage", errOwnOffice: "ownOffice",
}

func problemOf(err error) *problem {
	if refusal, ok := errors.AsType[protocol.Refusal](err); ok && refusalKeys[refusal.Code] != "" {
		return &problem{refusalKeys[refusal.Code], err.Error()}
	}
	for known, key := range errorKeys {
		if errors.Is(err, known) {
			return &problem{key, err.Error()}
		}
	}
	return &problem{"other", err.Error()}
}

func unfinished(result voter.Result) bool { return result.State != voter.Saved && result.Err == nil }

func visitViewOf(config *voter.Config, wallet string, results []voter.Result) visitView {
	m := config.Manifest
	office := &m.Offices[config.Office]
	view := visitView{Wallet: wallet, Office: office.Name, Questions: []questionView{}, Receipts: string(voter.EncodeReceipts(m, results))}
	answers := map[int]*resultView{}
	for _, result := range results {
		answer := &resultView{Option: m.Referenda[result.Referendum].Options[result.Choice], Saved: result.State == voter.Saved}
		if result.Err != nil {
			answer.Problem = problemOf(result.Err)
		}
		answers[result.Referendum] = answer
		view.Unfinished = view.Unfinished || unfinished(result)
	}
	for _, i := range office.Referenda {
		r := &m.Referenda[i]
		view.Questions = append(view.Questions, questionView{r.ID, r.Question, r.Options, r.Opens.UnixMilli(), r.Closes.UnixMilli(), answers[i]})
	}
	return view
}

var standingNames = [...]string{voter.Pending: "pending", voter.Counted: "counted", voter.Uncounted: "uncounted"}

func checkViewOf(m *federation.Manifest, receipt *record.Receipt, found voter.Verification, err error) checkView {
	r := &m.Referenda[receipt.Cast.Referendum]
	view := checkView{r.Question, r.Options[receipt.Cast.Choice], standingNames[found.Standing], m.Offices[found.Office].Name, []sealView{}}
	if errors.Is(err, voter.ErrBroken) {
		view.Standing = "broken"
	} else if err != nil {
		view.Standing = "unreachable"
	}
	for _, seal := range found.Seals {
		view.Seals = append(view.Seals, sealView{m.Offices[seal.Office].Name, seal.Ballots()})
	}
	return view
}
