//go:build js && wasm

package main

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall/js"
	"time"

	"referendum/internal/base/plainjson"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// Each function here takes a code, and a Shelf on which only this tab can write. It reads the
// stored vote anew, since another tab may have changed it.

// unknownWork is what a slow phone takes for its answer without a dry run.
const unknownWork = 200 * time.Millisecond

// visitFor returns the booth's visit if it is that of the code, and else a new one.
func (c *client) visitFor(code string) (*visit, error) {
	if c.booth != nil && c.booth.code == code {
		return c.booth, nil
	}
	return c.visitOf(code)
}

// keep also takes the choices that the voter has just cast, and stores them in place of any others.
func (c *client) keep(args []js.Value) (any, error) {
	v, err := c.visitFor(args[0].String())
	if err != nil {
		return nil, err
	}
	config, earlier := v.config, v.config
	config.Choices, v.prepared = choicesFrom(args[2]), v == c.booth
	earlier.Choices = nil
	if saved, err := v.choices.on(args[1]).Load(); err == nil && earlier.RecallChoices(saved) != nil {
		earlier.Choices = nil // they are replaced, so damage costs only their date
	}
	config.CastOver(&earlier, time.Now())
	return nil, v.choices.on(args[1]).Save(config.EncodeChoices())
}

// withdraw deletes the choices, and reports whether any was still waiting. It leaves them while
// ballots have left the device and have no answer.
func (c *client) withdraw(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	results, err := v.recall()
	if err != nil || v.sent.binding() || !slices.ContainsFunc(results, voter.Result.Unfinished) {
		return false, err
	}
	return true, v.choices.on(args[1]).Save(nil)
}

// vote carries the stored vote on. It also takes a function for progress, an AbortSignal, how many
// votes may have to answer on this page at once, and an AbortSignal that ends the wait for a batch.
func (c *client) vote(args []js.Value) (any, error) {
	shelf, report, signal, household := args[1], args[2], args[3], args[4].Int()
	v, err := c.visitFor(args[0].String())
	if err != nil {
		return nil, err
	}
	if v == c.booth {
		c.booth = nil
	}
	defer v.foyer.Close()
	v.wallet, v.choices, v.refused = v.wallet.on(shelf), v.choices.on(shelf), v.refused.on(shelf)
	v.config.Work, v.config.Keep = cmp.Or(c.work, unknownWork)*time.Duration(household), v.choices.Save
	v.config.Household = func() voter.Household {
		return voter.Household{Votes: max(household, c.voting), Opened: c.transport.SinceOpened()}
	}
	c.voting++
	defer func() { c.voting-- }()
	ctx, stop := contextOf(signal)
	defer stop()
	waiting, stopWaiting := contextOf(args[5])
	defer stopWaiting()
	v.config.Lodge, v.config.StopWaiting = waiting.Err() != nil, waiting.Done()
	results, err := v.recall()
	if err != nil {
		return nil, err
	}
	report.Invoke(plain(progressView{Stage: "joining", Skew: v.skew, Binding: v.sent.binding()}))
	if !v.prepared {
		// Voting may have closed since, or another tab may have ended the vote.
		if view := v.describe(ctx, results); !view.Unfinished || ctx.Err() != nil {
			return view, ctx.Err()
		}
		if p := v.foyer.Preparation(); p != nil { // or else the session would freeze the page with it
			p.Choose(v.config.Choices)
			inSlices(func() bool { return ctx.Err() == nil && p.Step() })
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	results, err = v.foyer.Vote(ctx, v.config, v.wallet, v.reportTo(report, c.transport))
	unkept := errors.Is(err, voter.ErrNotKept)
	if err != nil && !errors.Is(err, voter.ErrNoChoice) && (results == nil || slices.ContainsFunc(results, voter.Result.Unfinished)) {
		return nil, err
	}
	if !unkept {
		_ = v.conclude(results) // choices that are left over only lead to the same answers
	}
	view := v.describe(ctx, results)
	view.Unkept = unkept
	return view, nil
}

// collectLimit is as long as a voter is kept from the screen for news of a held ballot. It allows for the slowest line.
const collectLimit = 20 * time.Second

// collect has the wallet take what the office now says of its held ballots, and reports whether that has answered.
func (c *client) collect(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), collectLimit)
	defer cancel()
	_, err = voter.Vote(ctx, v.config, c.transport, v.wallet.on(args[1]), nil)
	if errors.Is(err, errStorage) || errors.Is(err, voter.ErrNotKept) {
		return nil, err
	}
	return err == nil, nil
}

// restore also takes the locked receipts of a vote that could not keep them, and puts them in the wallet.
func (c *client) restore(args []js.Value) (any, error) {
	v, receipts, err := c.unlock(args[0], args[2])
	if err != nil {
		return nil, err
	}
	return nil, v.config.KeepReceipts(v.wallet.on(args[1]), receipts)
}

// toKeep takes a code and its locked receipts, and no Shelf. It returns them without their choices. That takes
// as long as making the lodged ballots again, so it is left until a voter downloads them.
func (c *client) toKeep(args []js.Value) (any, error) {
	v, receipts, err := c.unlock(args[0], args[1])
	if err != nil {
		return nil, err
	}
	results := make([]voter.Result, len(receipts))
	for i := range receipts {
		results[i].Receipt = receipts[i]
	}
	return string(v.config.LockReceipts(voter.ReceiptsToKeep(v.config.Manifest, results))), nil
}

func (c *client) unlock(code, locked js.Value) (*visit, []*record.Receipt, error) {
	v, err := c.visitOf(code.String())
	if err != nil {
		return nil, nil, err
	}
	file, err := v.config.UnlockReceipts([]byte(locked.String()))
	if err != nil {
		return nil, nil, err
	}
	receipts, err := voter.OpenReceipts(v.config.Manifest, file)
	return v, receipts, err
}

// forget also takes the referenda whose answers the voter has seen, and erases their choices and check code from the wallet.
func (c *client) forget(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	referenda := make([]int, args[2].Length())
	for i := range referenda {
		referenda[i] = args[2].Index(i).Int()
	}
	return nil, v.config.Forget(v.wallet.on(args[1]), referenda...)
}

// conclude drops the choices, and keeps the refusals for a voter who is no longer at the screen.
// While a notice is unconfirmed the choices stay, so that the next visit tries again.
func (v *visit) conclude(results []voter.Result) error {
	if slices.ContainsFunc(results, voter.Result.NeedsChoice) {
		return nil
	}
	if err := v.choices.Save(nil); err != nil {
		return err
	}
	refusals := map[int]*problem{}
	maps.Copy(refusals, v.refusals) // of earlier votes, on other questions
	for _, result := range results {
		if delete(refusals, result.Referendum); result.Err != nil && result.State == voter.NotSaved {
			refusals[result.Referendum] = refusalOf(result)
		}
	}
	if len(refusals)+len(v.refusals) == 0 {
		return nil
	}
	return v.refused.Save(plainjson.Marshal(refusals))
}

func choicesFrom(pairs js.Value) voter.Choices {
	choices := voter.Choices{}
	for i := range pairs.Length() {
		referendum, choice := pairs.Index(i).Index(0).Int(), pairs.Index(i).Index(1).Int()
		if choice == skipped {
			choice = voter.NoAnswer
		}
		choices[referendum] = choice
	}
	return choices
}

func (v *visit) lastCall() (first int64) {
	m := v.config.Manifest
	for referendum := range v.config.Choices {
		if at := milliseconds(m.Mixing.LastCallBefore(m.Referenda[referendum].Closes)); first == 0 || at < first {
			first = at
		}
	}
	return first
}

func (v *visit) reportTo(report js.Value, browser *voter.Browser) func(voter.Progress) {
	saved, sent, cancelled := 0, v.sent, false
	return func(p voter.Progress) {
		if p.Stage == voter.Receipted || p.Stage == voter.Lodged {
			saved++
		}
		sent = sent.after(p)
		stage, shown := stageNames[p.Stage]
		refusal, _ := errors.AsType[protocol.Refusal](p.Err)
		cancelled = refusal.Undoable || cancelled && (!shown || p.Stage == voter.Joined) // the voter goes on asking
		switch {
		case errors.Is(p.Err, voter.ErrBlocked), browser.HoldsSockets():
			stage = "blocked"
		case refusal.Code == protocol.NotOpen:
			stage = "early"
		case p.Stage == voter.AwaitingTurn:
			p.Count = int(p.Wait/time.Second) + 1
		case cancelled:
			stage, shown = "cancelled", true
		}
		if shown && !p.OfPool {
			report.Invoke(plain(progressView{stage, p.Count, p.Needed, saved, v.skew, sent.binding(), v.lastCall()}))
		}
	}
}
