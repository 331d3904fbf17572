//go:build js && wasm && !casting

package main

import (
	"context"
	"errors"
	"syscall/js"

	"referendum/api"
	"referendum/record"
	"referendum/voter"
)

// This file is the check on a second device. It stores nothing.

func init() {
	errorKeys[record.ErrMistypedCheckCode], errorKeys[voter.ErrNoCheckCodes] = "checkCode", "noCheckCodes"
	errorKeys[errUnchecked] = "unchecked"
}

var errUnchecked = errors.New("the office has not answered the check")

type secondView struct {
	Office   string      `json:"office"`
	Receipts string      `json:"receipts"`
	Found    []foundView `json:"found"`
}

type foundView struct {
	Referendum int    `json:"referendum"`
	State      string `json:"state"`
	Paper      bool   `json:"paper"`
	Choice     *int   `json:"choice,omitempty"`
	Failed     string `json:"failed,omitempty"` // the name of the office, if the state is "uncounted"
}

// checkChoices takes a code, and the check codes as typed.
func (c *client) checkChoices(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	codes, err := record.ParseCheckCodes(args[1].String())
	if err != nil {
		return nil, err
	}
	found, err := voter.Check(context.Background(), v.config, c.transport, codes...)
	if errors.Is(err, voter.ErrNoCheckCodes) || errors.Is(err, api.ErrOtherVote) {
		return nil, err
	} else if err != nil {
		return nil, errUnchecked
	}
	m := v.config.Manifest
	view := secondView{Office: m.Offices[v.config.Office].FullName(), Found: []foundView{}}
	var results []voter.Result
	for _, checked := range found {
		one := foundView{Referendum: checked.Referendum, State: stateOfChecked(checked), Paper: hasPaperPolls(m, checked.Referendum)}
		if checked.Verdict == voter.Shown {
			one.Choice, results = shownChoice(checked.Choice), append(results, voter.Result{Receipt: checked.Receipt})
		}
		if checked.Fate == voter.Uncounted {
			one.Failed = m.Offices[checked.Failed].FullName()
		}
		view.Found = append(view.Found, one)
	}
	if results != nil {
		view.Receipts = string(v.config.LockReceipts(voter.EncodeReceipts(m, results)))
	}
	return view, nil
}

func stateOfChecked(c voter.Checked) string {
	switch {
	case c.Verdict == voter.Unmatched:
		return "unmatched"
	case c.Fate != voter.Pending:
		return standingNames[c.Fate]
	case c.Verdict == voter.NotVoted && c.Closed:
		return "missed"
	case c.Verdict == voter.NotVoted:
		return "notVoted"
	case c.Receipt.Held():
		return "held"
	}
	return "saved"
}
