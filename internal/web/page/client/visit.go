//go:build js && wasm

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall/js"

	"referendum/federation"
	"referendum/voter"
)

// A visit is one code, and what this browser keeps for it.
type visit struct {
	code                     string
	config                   voter.Config
	foyer                    *voter.Foyer
	wallet, choices, refused store
	held                     bool // the stores write only while this tab is the holder

	// As last read or heard.
	saved    []byte           // the wallet
	doubtful bool             // it has a ballot that may count
	refusals map[int]*problem // why the last vote gave a referendum no ballot
	skew     int64

	ticked    voter.Choices // so far
	preparing bool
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
	config.Engine = c.engine
	return newVisit(code, config, voter.NewFoyer(config, c.transport), c.shelf), nil
}

func newVisit(code string, config voter.Config, foyer *voter.Foyer, shelf js.Value) *visit {
	name := fmt.Sprintf("%x", config.WalletID())
	return &visit{
		code: code, config: config, foyer: foyer,
		wallet:  store{shelf, name, config.Cipher(purposeWalletKey)},
		choices: store{shelf, name + " choices", config.Cipher(purposeChoicesKey)},
		refused: store{shelf, name + " refusals", config.Cipher(purposeRefusalsKey)},
	}
}

// recall reads all that is kept, and returns what has become of the ballots so far.
func (v *visit) recall() ([]voter.Result, error) {
	choices, err := v.choices.Load()
	if err != nil {
		return nil, err
	}
	if err := v.config.RecallChoices(choices); err != nil {
		return nil, err
	}
	if refusals, err := v.refused.Load(); err == nil {
		_ = json.Unmarshal(refusals, &v.refusals) // they are only an explanation, and mostly there are none
	}
	if v.saved, err = v.wallet.Load(); err != nil {
		return nil, err
	}
	session, err := voter.NewSession(v.config, v.saved)
	if errors.Is(err, voter.ErrNoChoice) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	results := session.Results()
	v.doubtful = slices.ContainsFunc(results, func(r voter.Result) bool { return r.State == voter.NotKnown && r.Err == nil })
	return results, nil
}

// describe asks the office about whatever the results leave open.
func (v *visit) describe(ctx context.Context, results []voter.Result) visitView {
	enquiry, err := v.foyer.Enquire(ctx, results)
	v.skew = enquiry.Skew.Milliseconds()
	return visitViewOf(v, results, enquiry, err)
}

// signIn takes a code, and says where its vote stands.
func (c *client) signIn(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	c.leave(nil)
	c.booth = v
	results, err := v.recall()
	if err != nil {
		return nil, err
	}
	view := v.describe(context.Background(), results)
	if c.booth != v {
		v.foyer.Close()
	} else if !view.Unfinished {
		go c.prepare(v)
	}
	return view, nil
}

// leave forgets the code that was last signed in, and hangs up on its office.
func (c *client) leave([]js.Value) any {
	if c.booth != nil {
		c.booth.foyer.Close()
		c.booth = nil
	}
	return nil
}

// forget takes a code, and deletes its kept choices.
func (c *client) forget(args []js.Value) (any, error) {
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	return nil, v.choices.Save(nil)
}
