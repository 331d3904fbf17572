// Package recovery gets an office its total when too few of its holders are left
// to record its batches or its closing. The officials of any one holder stand in for
// them all, with a backup of one replica's secrets.
//
// The holders' records are what keeps overlapping batches from being mixed, and two sums
// from being decrypted and subtracted. Here that falls to the officials, so the package
// looks for every record that is left first, and keeps one of its own. Like a holder, it
// audits the closed log before it helps to decrypt its sum.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/majority"
	"referendum/merkle"
	"referendum/record"
)

// resubmitEvery is how long a share gets to become a seal before it is sent again.
const resubmitEvery = time.Second

// ErrSealed means that the office needs no help.
var ErrSealed = errors.New("it has sealed already")

// ErrFalseClosing means that the office's majority has signed a sum that must not be decrypted.
var ErrFalseClosing = errors.New("its closed log fails the audit, and the sum could show a voter's choice, so nothing was decrypted")

// A Case is an office that waits for its holders in one referendum.
type Case struct {
	Keys *record.KeySet
	// A case has a list while batches are left to mix, and after that a closing.
	List    *record.BatchList
	Closing *record.Closing
	// Silent are the holders of which no majority answers, and Contradicting those that have
	// recorded another closing.
	Silent, Contradicting []int
	// Extension is the latest order of that kind that the office, its parent or its holders have shown, or nil.
	Extension *record.Order
	// AllClear is the district's signed word that all its polls have closed, if the office has shown it.
	AllClear []byte
	// Folders are where the officials keep a record of what they have acted on. The caller sets them.
	Folders []string

	batches *knownBatches
	audited merkle.Hash // the closing whose log has passed
}

// Examine fetches an office's closing or its list of batches, and what its holders have recorded.
func Examine(ctx context.Context, client *remote.Client, office, referendum int) (*Case, error) {
	if _, err := (remote.AtOnce{Client: client}).Seal(ctx, office, referendum); err == nil {
		return nil, ErrSealed
	}
	allClear, err := askAllClear(ctx, client, office, referendum)
	if errors.Is(err, api.ErrNotSealed) { // while it is unknown, Recover refuses
		return nil, errors.New("it cannot be recovered yet: it keeps its count back until all polls of the district have closed")
	}
	c := &Case{batches: newKnownBatches(), AllClear: allClear}
	err = client.Read(ctx, office, func(r api.Reader) error { return c.readOffice(r, referendum) })
	if errors.Is(err, api.ErrNotSealed) {
		return nil, errors.New("it has not closed yet")
	} else if err != nil {
		return nil, err
	}
	return c, c.askHolders(ctx, client, office, referendum)
}

// askAllClear returns the district's all-clear, or ErrNotSealed if a majority of the office's replicas wait for it.
func askAllClear(ctx context.Context, client *remote.Client, office, referendum int) ([]byte, error) {
	m := client.Manifest()
	return majority.Once(ctx, m, office, func(ctx context.Context, id federation.ReplicaID) ([]byte, error) {
		status, err := client.Status(ctx, id)
		if r := status.Referendum(m.Referenda[referendum].ID); r != nil && record.CheckAllClear(m, referendum, r.AllClear) == nil {
			return r.AllClear, nil
		} else if r != nil && r.Embargoed {
			return nil, api.ErrNotSealed
		}
		return nil, cmp.Or(err, api.ErrNotReady)
	}).Any()
}

func (c *Case) readOffice(r api.Reader, referendum int) (err error) {
	c.List = nil
	c.Closing, err = r.Closing(referendum)
	if errors.Is(err, api.ErrNotSealed) {
		if c.List, err = r.BatchList(referendum); errors.Is(err, api.ErrNotFound) {
			return api.ErrNotSealed
		}
	}
	if err == nil {
		c.Keys, err = r.Keys()
	}
	return err
}

func (c *Case) askHolders(ctx context.Context, client *remote.Client, office, referendum int) (err error) {
	m := client.Manifest()
	holders := m.Recorders(office)
	differs, answers := make([]atomic.Bool, len(holders)), make([]atomic.Int32, len(holders))
	var askers sync.WaitGroup
	for i, holder := range holders { // side by side, since machines that are off take their time to say nothing
		askers.Go(func() {
			client.ReadEach(ctx, holder, func(r api.Reader) error {
				otherClosing, err := c.readRecords(r, office, referendum)
				if otherClosing {
					differs[i].Store(true)
				}
				if err == nil {
					answers[i].Add(1)
				}
				return err
			})
		})
	}
	c.Extension, err = client.Extension(ctx, office, referendum)
	askers.Wait()
	for i, holder := range holders {
		if differs[i].Load() {
			c.Contradicting = append(c.Contradicting, holder)
		} else if int(answers[i].Load()) < m.Offices[holder].Majority() {
			c.Silent = append(c.Silent, holder)
		}
	}
	return cmp.Or(ctx.Err(), err)
}

// readRecords asks one replica of a holder for what bears on the office's next step.
func (c *Case) readRecords(r api.Reader, office, referendum int) (otherClosing bool, _ error) {
	if c.List != nil {
		return false, c.batches.fetch(r, office, referendum)
	}
	held, err := r.Held(office, referendum)
	if errors.Is(err, api.ErrNotFound) {
		return false, nil
	}
	return err == nil && held.Hash(r.Manifest) != c.Closing.Hash(r.Manifest), err
}

// checkClosed goes by this machine's clock, since an office that wants its running count would say that it has closed.
func (c *Case) checkClosed(m *federation.Manifest, referendum int) error {
	closes := m.Referenda[referendum].LastPoll()
	if c.Extension != nil && c.Extension.Extend.Closes.After(closes) {
		closes = c.Extension.Extend.Closes
	}
	if time.Now().Before(closes) {
		return fmt.Errorf("voting is open until %s, so nobody may stand in for the holders yet, and nothing was decrypted", closes.Local().Format(time.RFC3339))
	}
	return nil
}

// checkAllClear asks of the officials what a holder asks before it gives its share.
func (c *Case) checkAllClear(m *federation.Manifest, referendum int) error {
	ends := record.EmbargoEnds(m, referendum)
	if record.CheckAllClear(m, referendum, c.AllClear) == nil || m.IsTest(referendum) || !time.Now().Before(ends) {
		return nil
	}
	return fmt.Errorf("%s has not signed that all its polls have closed, so nothing was decrypted. Wait for the towns that are open, "+
		"and record those that are lost as failed. From %s on no poll can be open, and this is not asked",
		m.Offices[m.Referenda[referendum].District].ID, m.Local(ends).Format(time.RFC3339))
}

// Audit downloads the closing's log and checks it, as a holder would. That takes minutes for a city. It does nothing once it has passed.
func (c *Case) Audit(ctx context.Context, client *remote.Client) error {
	hash := c.Closing.Hash(client.Manifest())
	if c.audited == hash {
		return nil
	}
	if c.Keys.Hash() != c.Closing.Keys {
		return errors.New("the closing names another key set, so nothing was decrypted")
	}
	switch err := audit.CheckClosing(ctx, client, c.Keys, c.Closing); {
	case err != nil && (api.Absent(err) || ctx.Err() != nil):
		return fmt.Errorf("its closed log could not be read, so no share was made, and it is safe to run this again: %w", err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrFalseClosing, err)
	}
	c.audited = hash
	return nil
}

// Recover audits the case's closing, makes the holders' share of it, and hands it to the office
// until that has sealed. The secrets never leave this machine.
func (c *Case) Recover(ctx context.Context, client *remote.Client, backup federation.Secrets) (*record.SignedSeal, error) {
	if err := c.checkClosed(client.Manifest(), c.Closing.Referendum); err != nil {
		return nil, err
	}
	if err := c.checkAllClear(client.Manifest(), c.Closing.Referendum); err != nil {
		return nil, err
	}
	if err := c.Audit(ctx, client); err != nil {
		return nil, err
	}
	share, err := record.Recover(c.Keys, c.Closing, backup)
	if err != nil {
		return nil, err
	}
	if err := c.pledge(client.Manifest(), c.Closing.Referendum, "closing", c.Closing.Hash(client.Manifest())); err != nil {
		return nil, err
	}
	return handOver(ctx, client, c.Closing.Office, c.Closing.Referendum, share)
}

// handOver sends a share again and again, beside one wait for the seal, which a slow line may need whole.
func handOver(ctx context.Context, client *remote.Client, office, referendum int, share []byte) (*record.SignedSeal, error) {
	if err := client.Recover(ctx, office, referendum, share); err != nil && (ctx.Err() != nil || api.Passing(err)) {
		return nil, fmt.Errorf("it is not known whether the office has the share, and it is safe to run this again: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("the office did not take the share: %w", err)
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender.Go(func() {
		for pause.For(ctx, resubmitEvery) == nil {
			_ = client.Recover(ctx, office, referendum, share) // only the seal tells how it went
		}
	})
	seal, err := client.WaitSeal(ctx, office, referendum)
	if err != nil {
		return nil, fmt.Errorf("the office took the share, and has shown no seal yet; `referendum monitor` says what it waits for: %w", err)
	}
	return seal, nil
}
