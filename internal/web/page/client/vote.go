//go:build js && wasm

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"syscall/js"
	"time"

	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/voter"
)

// unknownWork is what a slow phone takes for its answer without a dry run.
const unknownWork = 200 * time.Millisecond

var errStale = errors.New("another tab has changed the wallet")

// vote takes a code, the choices that its voter has just cast, a function for progress,
// an AbortSignal, and a function that makes this tab the wallet's holder and returns the
// Shelf on which only the holder can write. With no choices it goes on with those that were kept.
func (c *client) vote(args []js.Value) (any, error) {
	code, cast, report, signal, hold := args[0].String(), choicesFrom(args[1]), args[2], args[3], args[4]
	v := c.booth
	signedIn := v != nil && v.code == code
	if signedIn {
		c.booth = nil
	} else {
		var err error
		if v, err = c.visitOf(code); err != nil {
			return nil, err
		}
	}
	defer v.foyer.Close()
	v.config.Work = cmp.Or(c.work, unknownWork)
	ctx, stop := contextOf(signal)
	defer stop()
	if !signedIn || len(cast) == 0 {
		if err := v.hold(hold); err != nil {
			return nil, err
		}
		results, err := v.recall()
		if err != nil {
			return nil, err
		}
		if !signedIn && len(cast) == 0 { // voting may have closed since
			if view := v.describe(ctx, results); !view.Unfinished {
				return view, nil
			}
		}
		if p := v.foyer.Preparation(); p != nil { // or else the session would freeze the page with it
			p.Choose(v.config.Choices)
			inSlices(func() bool { return ctx.Err() == nil && p.Step() })
		}
	}
	results, err := v.vote(ctx, cast, hold, report)
	if errors.Is(err, errStale) {
		results, err = v.vote(ctx, cast, hold, report)
	}
	if err != nil {
		return nil, err
	}
	return v.describe(ctx, results), nil
}

// hold makes this tab the only one that can write for the visit.
func (v *visit) hold(hold js.Value) error {
	if v.held {
		return nil
	}
	held, err := await(hold.Invoke())
	if err != nil {
		return errors.Join(errStorage, err)
	}
	v.held, v.wallet.shelf, v.choices.shelf, v.refused.shelf = true, held, held, held
	return nil
}

// vote sends the join first, and only then turns to the disk. A join spends nothing, so it
// does no harm if the page ends before the choices are kept, or the wallet proves stale.
func (v *visit) vote(ctx context.Context, cast voter.Choices, hold, report js.Value) ([]voter.Result, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if len(cast) > 0 {
		v.config.Choices = cast
	}
	wallet := &walletStore{read: v.saved, to: &v.wallet, fail: fail}
	wallet.enqueue(func() error { return v.claim(hold, len(cast) > 0) })
	claimed := wallet.last
	results, err := v.foyer.Vote(ctx, v.config, wallet, v.reportTo(report, v.doubtful))
	if <-claimed; errors.Is(wallet.err, errStale) {
		return nil, errStale
	}
	if err != nil && !errors.Is(err, voter.ErrNoChoice) && (results == nil || errors.Is(err, voter.ErrNotKept) || slices.ContainsFunc(results, unfinished)) {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	// Nothing waits for these writes: the office can give again what they hold.
	wallet.enqueue(func() error { return v.conclude(results) })
	return results, nil
}

// claim makes this tab the holder, keeps the choices, and finds the wallet as it was last read.
func (v *visit) claim(hold js.Value, cast bool) (err error) {
	if err := v.hold(hold); err != nil {
		return err
	}
	read := v.saved
	if v.saved, err = v.wallet.Load(); err != nil {
		return err
	}
	if !bytes.Equal(v.saved, read) {
		return errStale
	}
	if cast {
		return v.choices.Save(v.config.EncodeChoices())
	}
	return nil
}

// conclude drops the choices, and keeps the refusals for a voter who is no longer at the screen.
func (v *visit) conclude(results []voter.Result) error {
	refusals := map[int]*problem{}
	for _, result := range results {
		if result.Err != nil {
			refusals[result.Referendum] = problemOf(result.Err)
		}
	}
	if len(refusals)+len(v.refusals) > 0 {
		if err := v.refused.Save(must.Get(json.Marshal(refusals))); err != nil {
			return err
		}
	}
	return v.choices.Save(nil)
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

func (v *visit) reportTo(report js.Value, binding bool) func(voter.Progress) {
	saved := 0
	return func(p voter.Progress) {
		switch p.Stage {
		case voter.Receipted:
			saved++
		case voter.Mixing, voter.Resumed:
			binding = true
		case voter.Queued, voter.Issued, voter.LeftOut, voter.Voided:
			binding = false
		}
		stage, shown := stageNames[p.Stage]
		if errors.Is(p.Err, voter.ErrBlocked) {
			stage = "blocked"
		} else if refusal, _ := errors.AsType[protocol.Refusal](p.Err); refusal.Code == protocol.NotOpen {
			stage = "early"
		}
		if shown {
			report.Invoke(plain(progressView{stage, p.Count, p.Needed, saved, milliseconds(p.Gathering), v.skew, binding}))
		}
	}
}
