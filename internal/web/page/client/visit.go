//go:build js && wasm

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall/js"
	"time"

	"referendum/federation"
	"referendum/voter"
)

// A visit is one code, and what this browser keeps for it.
type visit struct {
	config          voter.Config
	wallet, choices store
}

func (c *client) visitOf(code string) (*visit, error) {
	credential, err := federation.ParseCredential(code)
	if err != nil {
		return nil, err
	}
	config, err := voter.NewConfig(c.manifest, credential)
	if err != nil {
		return nil, err
	}
	if c.servedBy(config.Office) {
		return nil, errOwnOffice
	}
	name := fmt.Sprintf("%x", config.WalletID())
	return &visit{
		config:  config,
		wallet:  store{c.shelf, name, config.Cipher(purposeWalletKey)},
		choices: store{c.shelf, name + " choices", config.Cipher(purposeChoicesKey)},
	}, nil
}

// recall takes the choices that were cast and have no answer yet.
func (v *visit) recall() error {
	saved, err := v.choices.Load()
	if err != nil {
		return err
	}
	return v.config.RecallChoices(saved)
}

// signIn takes a code, and says where its vote stands.
func (c *client) signIn(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	if err := v.recall(); err != nil {
		return nil, err
	}
	dryRun(v.config)
	saved, err := v.wallet.Load()
	if err != nil {
		return nil, err
	}
	var results []voter.Result
	if session, err := voter.NewSession(v.config, saved); err == nil {
		results = session.Results()
	} else if !errors.Is(err, voter.ErrNoChoice) {
		return nil, err
	}
	return c.describe(v, results), nil
}

// forget takes a code, and deletes its kept choices.
func (c *client) forget(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	return nil, v.choices.Save(nil)
}

// vote takes a code, the choices that its voter has just cast, a function for
// progress, an AbortSignal, and the Shelf on which only the tab that holds the
// wallet can write. With no choices it goes on with those that were kept.
func (c *client) vote(args []js.Value) (any, error) {
	code, cast, report, signal, held := args[0].String(), choicesFrom(args[1]), args[2], args[3], args[4]
	v, err := c.visitOf(code)
	if err != nil {
		return nil, err
	}
	v.wallet.shelf, v.choices.shelf = held, held
	ctx, fail, stop := contextOf(signal)
	defer stop()
	if v.config.Choices = cast; len(cast) > 0 {
		err = v.choices.Save(v.config.EncodeChoices())
	} else {
		err = v.recall()
	}
	if err != nil {
		return nil, err
	}
	v.config.Work = warmUp()
	results, err := voter.Vote(ctx, v.config, c.network, walletStore{v.wallet, fail}, reportTo(report))
	if err != nil && !errors.Is(err, voter.ErrNoChoice) && (results == nil || slices.ContainsFunc(results, unfinished)) {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	v.choices.saveMeanwhile(nil, fail) // choices that are left over only lead to the same answers
	return c.describe(v, results), nil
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

func reportTo(report js.Value) func(voter.Progress) {
	saved := 0
	return func(p voter.Progress) {
		if p.Stage == voter.Receipted {
			saved++
		}
		if stage, shown := stageNames[p.Stage]; shown {
			report.Invoke(plain(progressView{stage, p.Count, p.Needed, saved, milliseconds(p.Gathering)}))
		}
	}
}

// describe asks the office about whatever the results leave open.
func (c *client) describe(v *visit, results []voter.Result) visitView {
	office := &c.manifest.Offices[v.config.Office]
	if len(results) == len(office.Referenda) && !slices.ContainsFunc(results, func(r voter.Result) bool { return r.State == voter.NotSaved }) {
		return visitViewOf(v, results, v.config.Timetable(time.Now()), nil)
	}
	enquiry, err := voter.Enquire(context.Background(), v.config, c.network)
	return visitViewOf(v, results, enquiry, err)
}
