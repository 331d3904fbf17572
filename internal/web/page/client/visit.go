//go:build js && wasm

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall/js"

	"referendum/federation"
	"referendum/internal/base/plainjson"
	"referendum/voter"
)

var errNobody = errors.New("no code is signed in")

// A visit is one code, and what this browser keeps for it.
type visit struct {
	code                     string
	config                   voter.Config
	foyer                    *voter.Foyer
	wallet, choices, refused store

	// As last read or heard.
	sent     sent             // ballots that have left the device and have no answer
	refusals map[int]*problem // why the last vote gave a referendum no ballot
	denied   map[int]bool     // the office's last word on the referendum's last lodgement is that it no longer holds it
	skew     int64
	results  []voter.Result

	ticked    voter.Choices // so far
	preparing bool
	prepared  bool // its voter has just cast, so its office has been asked and its ballots are nearly ready
}

// sent is what binds a voter: ballots that may count, and can no longer be withdrawn.
type sent struct {
	inRun  bool
	lodged []int // referenda
}

func (s sent) binding() bool { return s.inRun || len(s.lodged) > 0 }

// after returns what is sent once a vote has made some progress.
func (s sent) after(p voter.Progress) sent {
	switch p.Stage {
	case voter.Invited, voter.Resumed:
		s.inRun = true
	case voter.Issued, voter.LeftOut, voter.Voided:
		s.inRun = false
	case voter.Lodging:
		s.lodged = slices.Concat(s.lodged, p.Referenda)
	case voter.Pooled, voter.Lodged:
		s.lodged = slices.DeleteFunc(slices.Clone(s.lodged), func(referendum int) bool { return slices.Contains(p.Referenda, referendum) })
	}
	return s
}

func (c *client) visitOf(code string) (*visit, error) {
	credential, err := federation.ParseCredential(code)
	if err != nil {
		return nil, err
	}
	m, err := c.manifestFor(credential)
	if err != nil {
		return nil, err
	}
	config, err := voter.NewConfig(m, credential)
	if err != nil {
		return nil, err
	}
	if c.servedBy(config.Office) {
		return nil, errOwnOffice
	}
	config.Engine, config.Room = c.engine, c.room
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
	v.config.Choices = nil
	if err := v.config.RecallChoices(choices); err != nil {
		return nil, err
	}
	if refusals, err := v.refused.Load(); err == nil {
		_ = plainjson.Unmarshal(refusals, &v.refusals) // they are only an explanation, and mostly there are none
	}
	saved, err := v.wallet.Load()
	if err != nil {
		return nil, err
	}
	wallet, err := v.config.OpenWallet(saved)
	if err != nil {
		return nil, err
	}
	v.sent, v.denied = sent{}, map[int]bool{}
	_, v.sent.inRun = wallet.Unsettled()
	for _, g := range wallet.Lodgements {
		v.denied[g.Referendum] = g.Doubt == voter.Denied
		if _, chosen := v.config.Choices[g.Referendum]; chosen && g.UnderWay() {
			v.sent.lodged = append(v.sent.lodged, g.Referendum)
		}
	}
	session, err := voter.NewSession(v.config, saved)
	if errors.Is(err, voter.ErrNoChoice) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return session.Results(), nil
}

// stopped reports whether a ballot may count although its choice was withdrawn.
func (v *visit) stopped(result voter.Result) bool {
	_, chosen := v.config.Choices[result.Referendum]
	return result.Unfinished() && !chosen && !v.sent.inRun
}

// describeAnew asks the office even about saved ballots, since officials may have withdrawn the vote since.
func (v *visit) describeAnew(results []voter.Result) visitView {
	if !new(voter.Recheck).IsDue(results) {
		return v.describe(context.Background(), results)
	}
	return v.describeKnowing(context.Background(), results, nil)
}

// describe asks the office about whatever the results leave open.
func (v *visit) describe(ctx context.Context, results []voter.Result) visitView {
	known := results
	if slices.ContainsFunc(results, v.stopped) || !v.prepared && slices.ContainsFunc(results, held) {
		known = nil // only the office can say whether there is a receipt to fetch
	}
	return v.describeKnowing(ctx, results, known)
}

func (v *visit) describeKnowing(ctx context.Context, results, known []voter.Result) visitView {
	enquiry, err := v.foyer.Enquire(ctx, known)
	if enquiry.Alone && len(results) > 0 && !slices.ContainsFunc(results, voter.Result.Unfinished) { // no join follows that would show it false
		enquiry, _ = v.foyer.Second(ctx) // without a majority the wallet's own word stands
	}
	v.skew, v.results = enquiry.Skew.Milliseconds(), results
	return visitViewOf(v, results, enquiry, err)
}

// signIn takes a code, and says where its vote stands.
func (c *client) signIn(args []js.Value) (any, error) {
	left := c.left
	v, err := c.visitOf(args[0].String())
	if err != nil {
		return nil, err
	}
	if c.left == left { // or else its voter has gone during a download
		c.seat(v)
	}
	results, err := v.recall()
	if err != nil {
		return nil, err
	}
	view := v.describeAnew(results)
	if c.booth != v {
		v.foyer.Close()
	} else if !view.Unfinished {
		go c.prepare(v)
	}
	return view, nil
}

// leave forgets the code that was last signed in, and hangs up on its office.
func (c *client) leave([]js.Value) any {
	c.left++
	c.seat(nil)
	return nil
}

// seat gives the booth to a visit, or to nobody.
func (c *client) seat(v *visit) {
	if c.booth != nil {
		c.booth.foyer.Close()
	}
	c.booth, c.used = v, c.used || v != nil
}

// enquire takes the code of the voter at the screen, and asks its office again.
func (c *client) enquire(args []js.Value) (any, error) {
	v := c.booth
	if v == nil { // the voter has cast, so there are no drafts to keep
		return c.signIn(args)
	}
	results, err := v.recall()
	if err != nil {
		return nil, err
	}
	if c.booth != v { // Cast has taken the foyer meanwhile
		return nil, errNobody
	}
	return v.describeAnew(results), nil
}

// second says where the vote of the voter at the screen stands once a majority has been asked.
func (c *client) second([]js.Value) (any, error) {
	v := c.booth
	if v == nil {
		return nil, errNobody
	}
	enquiry, err := v.foyer.Second(context.Background())
	return visitViewOf(v, v.results, enquiry, nil), err
}
