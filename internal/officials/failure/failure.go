// Package failure keeps officials from recording an office as failed while it may still be taking votes.
package failure

import (
	"context"
	"maps"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/majority"
	"referendum/record"
)

// leastLook outlasts the client's wait for a silent replica, so the look for an extension hears all that can be reached.
const leastLook = 10 * time.Second

// CheckDue refuses a declaration whose office is open by an extension, or is still serving voters who began in time.
func CheckDue(ctx context.Context, client *remote.Client, d *record.Declaration, wait time.Duration) error {
	err := checkNotExtended(ctx, client, d, max(wait, leastLook))
	if err == nil {
		err = checkNotInOvertime(ctx, client, d)
	}
	if err == nil {
		return nil
	}
	if filling, unread := slotOf(ctx, client.Manifest(), client, d); unread == nil && !filling.Empty() {
		return nil // it is too late to object, and the official must learn what is on record
	}
	return err
}

// checkNotExtended asks the office, its holders and those beneath it, in case its parent has not heard of an extension.
// Most likely the office does not answer. Only an order with its signatures is believed.
func checkNotExtended(ctx context.Context, client *remote.Client, d *record.Declaration, wait time.Duration) error {
	asking, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	order, err := client.Extension(asking, d.Office, d.Referendum)
	if order == nil || !time.Now().Before(order.Extend.Closes) {
		return err
	}
	return d.TooEarly(client.Manifest(), order.Extend.Closes)
}

// checkNotInOvertime refuses an office that only looks failed because its seal is late: until [record.SealDue], one of which a
// majority is running. Even a seal that it has may be on its way.
func checkNotInOvertime(ctx context.Context, client *remote.Client, d *record.Declaration) error {
	ctx, cancel := context.WithTimeout(ctx, leastLook)
	defer cancel()
	m := client.Manifest()
	referendum := &m.Referenda[d.Referendum]
	atWork, unknown := majority.Once(ctx, m, d.Office, func(ctx context.Context, id federation.ReplicaID) (bool, error) {
		status, err := client.Status(ctx, id)
		return status.Ready && inOvertime(m, status.Referendum(referendum.ID), referendum.LastPoll()), err
	}).Agreed(func(a, b bool) bool { return a == b })
	if unknown != nil || !atWork[0] { // an office that cannot answer is just what a declaration is for
		return nil
	}
	return d.InOvertime(m)
}

// inOvertime reports whether it is between a referendum's closing time at an office and [record.SealDue].
func inOvertime(m *federation.Manifest, r *api.ReferendumStatus, closes time.Time) bool {
	if r == nil {
		return false
	}
	closes = slices.MaxFunc(slices.AppendSeq([]time.Time{closes, r.Closes, r.PaperCloses}, maps.Values(r.Extended)), time.Time.Compare)
	return !time.Now().Before(closes) && time.Now().Before(record.SealDue(m, closes))
}
