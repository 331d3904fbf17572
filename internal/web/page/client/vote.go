//go:build js && wasm

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"syscall/js"

	"referendum/internal/base/must"
	"referendum/voter"
)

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
	}
	results, err := v.vote(ctx, cast, hold, report)
	if errors.Is(err, errStale) {
		results, err = v.vote(ctx, cast, hold, report)
	}
	if err != nil {
		return nil, err
	}
	v.conclude(results)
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
	v.config.Work = warmUp()
	tell, read := v.reportTo(report), v.saved
	held := sync.OnceValues(func() (_ store, err error) {
		if err = v.hold(hold); err == nil && len(cast) > 0 {
			err = v.choices.Save(v.config.EncodeChoices())
		}
		if err == nil {
			v.saved, err = v.wallet.Load()
		}
		if err == nil && !bytes.Equal(v.saved, read) {
			err = errStale
		}
		return v.wallet, err
	})
	go func() {
		if _, err := held(); err != nil {
			fail(err)
		}
	}()
	results, err := v.foyer.Vote(ctx, v.config, walletStore{read, held, fail}, tell)
	if _, err := held(); err != nil {
		return nil, err
	}
	if err != nil && !errors.Is(err, voter.ErrNoChoice) && (results == nil || slices.ContainsFunc(results, unfinished)) {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return results, nil
}

// conclude drops the choices, and keeps the refusals for a voter who is no longer at the
// screen. Nothing waits for that: choices that are left over only lead to the same answers.
func (v *visit) conclude(results []voter.Result) {
	v.choices.saveMeanwhile(nil, func(error) {})
	refusals := map[int]*problem{}
	for _, result := range results {
		if result.Err != nil {
			refusals[result.Referendum] = problemOf(result.Err)
		}
	}
	if len(refusals)+len(v.refusals) > 0 {
		v.refused.saveMeanwhile(must.Get(json.Marshal(refusals)), func(error) {})
	}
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

func (v *visit) reportTo(report js.Value) func(voter.Progress) {
	saved, binding := 0, false
	return func(p voter.Progress) {
		switch p.Stage {
		case voter.Receipted:
			saved++
		case voter.Mixing, voter.Resumed:
			binding = true
		case voter.Issued, voter.LeftOut, voter.Voided:
			binding = false
		}
		stage, shown := stageNames[p.Stage]
		if errors.Is(p.Err, voter.ErrBlocked) {
			stage = "blocked"
		}
		if shown {
			report.Invoke(plain(progressView{stage, p.Count, p.Needed, saved, milliseconds(p.Gathering), v.skew, binding}))
		}
	}
}
