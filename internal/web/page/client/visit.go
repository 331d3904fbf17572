//go:build js && wasm

package main

import (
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

// recall is visitOf, with the choices that were cast and have no answer yet.
func (c *client) recall(code string) (*visit, error) {
	v, err := c.visitOf(code)
	if err != nil {
		return nil, err
	}
	saved, err := v.choices.Load()
	if err != nil {
		return nil, err
	}
	return v, v.config.RecallChoices(saved)
}

// signIn takes a code, and says where its vote stands.
func (c *client) signIn(args []js.Value) (any, error) {
	v, err := c.recall(args[0].String())
	if err != nil {
		return nil, err
	}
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

// keep takes a code and the choices that its voter has cast, which vote then
// uses, in this visit or a later one. With none, it forgets them.
func (c *client) keep(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	for i := range args[1].Length() {
		referendum, choice := args[1].Index(i).Index(0).Int(), args[1].Index(i).Index(1).Int()
		if choice == skipped {
			choice = voter.NoAnswer
		}
		v.config.Choices[referendum] = choice
	}
	return nil, v.keep()
}

func (v *visit) keep() error {
	if len(v.config.Choices) == 0 {
		return v.choices.Save(nil)
	}
	return v.choices.Save(v.config.EncodeChoices())
}

// vote takes a code, a function for progress, an AbortSignal, and the Shelf on
// which only the tab that holds the wallet can write.
func (c *client) vote(args []js.Value) (any, error) {
	v, err := c.recall(args[0].String())
	if err != nil {
		return nil, err
	}
	v.wallet.shelf, v.choices.shelf = args[3], args[3]
	ctx, stop := contextOf(args[2])
	defer stop()
	v.config.Work = warmUp()
	saved := 0
	results, err := voter.Vote(ctx, v.config, c.network, v.wallet, func(p voter.Progress) {
		if p.Stage == voter.Receipted {
			saved++
		}
		if stage, shown := stageNames[p.Stage]; shown {
			args[1].Invoke(plain(progressView{stage, p.Count, p.Needed, saved, milliseconds(p.Gathering)}))
		}
	})
	if err != nil && !errors.Is(err, voter.ErrNoChoice) && (results == nil || slices.ContainsFunc(results, unfinished)) {
		return nil, err
	}
	v.config.Choices = nil
	_ = v.keep() // the answers stand, and choices that are left over only lead to them again
	return c.describe(v, results), nil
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
