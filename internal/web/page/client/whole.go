//go:build js && wasm && !casting

package main

import (
	"context"
	"errors"
	"fmt"
	"syscall/js"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/voter"
)

// The whole client reads the whole manifest, of any version, and can also check a count.

func (c *client) moreMethods() map[string]any {
	return map[string]any{"verify": promised(c.verify), "checkChoices": promised(c.checkChoices)}
}

func (c *client) readManifest() error {
	file, err := c.download("")
	if err != nil {
		return err
	}
	m, err := federation.ParseManifest(file)
	if err != nil {
		return fmt.Errorf("%w: %w", errDownload, err)
	}
	if m.Hash != c.voteHash {
		return fmt.Errorf("%w: it is the manifest of another vote", errDownload)
	}
	for office := range m.Offices {
		c.use(m, office)
	}
	return c.amendments.teach(m)
}

func (c *client) manifest() *federation.Manifest { return c.manifests[0] }

func (c *client) manifestFor(federation.Credential) (*federation.Manifest, error) {
	return c.manifest(), nil
}

// verify takes the text of a file of receipts, and the code that unlocks it.
func (c *client) verify(args []js.Value) (any, error) {
	m, file := c.manifest(), []byte(args[0].String())
	receipts, err := voter.OpenReceipts(m, file)
	locked := errors.Is(err, voter.ErrLocked)
	var v *visit // of the code, if one was given
	if code := args[1].String(); code != "" && (locked || err == nil) {
		if v, err = c.visitOf(code); err == nil && locked {
			if file, err = v.config.UnlockReceipts(file); err == nil {
				receipts, err = voter.OpenReceipts(m, file)
			}
		}
	}
	own := make([]bool, len(receipts))
	for i := 0; i < len(receipts) && v != nil && err == nil; i++ {
		own[i], err = v.config.Owns(receipts[i])
	}
	if err != nil {
		return nil, err
	}
	var checks []checkView
	for i, found := range voter.VerifyAll(context.Background(), m, receipts, c.network, nil, 0) {
		if errors.Is(found.Err, voter.ErrReceipt) && locked && !receipts[i].ShowsChoice() {
			found.Err = voter.ErrDisplaced // the lock rules out damage, so the device has kept a ballot that does not count
		} else if errors.Is(found.Err, voter.ErrReceipt) {
			return nil, found.Err
		}
		check := checkViewOf(m, receipts[i], found.Verification, found.Err)
		check.Own = own[i]
		if choice, err := receipts[i].Choice(m); (own[i] || locked) && err == nil { // a plain file may have been picked by anyone at this device
			if choice == record.NoAnswer(m, check.Referendum) {
				choice = skipped
			}
			check.Choice = &choice
		}
		checks = append(checks, check)
	}
	return checks, nil
}

type checkView struct {
	Referendum  int        `json:"referendum"`
	Own         bool       `json:"own"` // the code has shown that the ballot is its voter's
	Choice      *int       `json:"choice,omitempty"`
	Paper       bool       `json:"paper"`
	Standing    string     `json:"standing"`
	Office      string     `json:"office"`
	Seals       []sealView `json:"seals"`
	Withdrawals bool       `json:"withdrawals"` // its total has offices whose vote was withdrawn
}

type sealView struct {
	Office   string `json:"office"`
	Ballots  uint64 `json:"ballots"`
	NoAnswer uint64 `json:"noAnswer"`
}

var standingNames = [...]string{
	voter.Pending: "pending", voter.Counted: "counted", voter.Uncounted: "uncounted", voter.Withdrawn: "withdrawn", voter.BelowFloor: "belowFloor",
	voter.Reinstated: "reinstated", voter.VoteWithdrawn: "voteWithdrawn",
}

func checkViewOf(m *federation.Manifest, receipt *record.Receipt, found voter.Verification, err error) checkView {
	view := checkView{Referendum: receipt.Cast.Referendum, Standing: standingNames[found.Standing], Office: m.Offices[found.Office].FullName(), Seals: []sealView{}}
	view.Paper = hasPaperPolls(m, view.Referendum)
	switch {
	case errors.Is(err, voter.ErrBroken):
		view.Standing = "broken"
	case errors.Is(err, voter.ErrDisplaced):
		view.Standing = "displaced"
	case receipt.Held() && found.Standing == voter.Pending && len(found.Seals) == 0: // the other texts call the ballot saved
		if view.Standing = "held"; errors.Is(err, api.ErrOtherVote) {
			view.Standing = "heldOtherVote"
		}
	case errors.Is(err, api.ErrOtherVote):
		view.Standing = "otherVote"
	case err != nil:
		view.Standing = "unreachable"
	}
	for _, seal := range found.Seals {
		view.Seals = append(view.Seals, sealView{m.Offices[seal.Office].FullName(), seal.Ballots(), seal.NoAnswer})
		view.Withdrawals = view.Withdrawals || seal.Withdrawn > 0
	}
	return view
}
