package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"time"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/succession"
	"referendum/sig"
)

// amendInTurn amends each replica that an event names, and waits until it is back at work under its new key.
func (f *Fleet) amendInTurn(ctx context.Context, number int, amend func(context.Context, *replica) error) error {
	s := f.Plan.Scenario
	for _, office := range s.Targets(number) {
		for _, victim := range s.Victims(number, office, max(f.askLeader(ctx, office), 0)) {
			id, peer := federation.ReplicaID{Office: office, Replica: victim}, federation.ReplicaID{Office: office, Replica: (victim + 1) % s.Replicas}
			if err := f.awaitSafeStop(ctx, id); err != nil {
				return err
			}
			before := f.Manifest.Replica(id).Key
			if err := amend(ctx, f.replicas[id]); err != nil {
				return err
			}
			if f.Manifest.Replica(id).Key == before {
				return fmt.Errorf("%s still has its old key", f.Manifest.ReplicaName(id))
			}
			if err := f.awaitSafeStop(ctx, peer); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Fleet) replaceKey(ctx context.Context, r *replica) error { return f.amend(ctx, r, "") }

// move stops a replica, and starts it on an empty disk at another address.
func (f *Fleet) move(ctx context.Context, r *replica) error {
	return r.restartAfter(func() error {
		// The port is held until the new process needs it.
		port, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(f.Plan.Hosts[f.Machine].Name, "0"))
		if err != nil {
			return err
		}
		defer port.Close()
		if err := os.RemoveAll(r.orders.Dir); err != nil {
			return err
		}
		if err := f.writeDir(r, true); err != nil {
			return err
		}
		r.orders.Listen = port.Addr().String()
		return f.amend(ctx, r, r.orders.Listen)
	})
}

// amend plays a replica's operator, and the officials of its office or of the one above.
func (f *Fleet) amend(ctx context.Context, r *replica, address string) error {
	dir, err := setup.Open(r.orders.Dir)
	if err != nil {
		return err
	}
	amendment, err := dir.RequestAmendment(address, "", time.Now())
	if err != nil {
		return err
	}
	signing := &f.Manifest.Offices[r.id.Office]
	if signing.Municipal() {
		signing = &f.Manifest.Offices[signing.Parent]
	}
	for _, key := range plan.Officials(signing.ID) {
		if err := amendment.Sign(f.Manifest, &key); err != nil {
			return err
		}
	}
	_, err = f.client.Publish(ctx, amendment)
	return err
}

// replaceOfficials gives the first official of each office a successor, and waits until all who go by them have logged that.
func (f *Fleet) replaceOfficials(ctx context.Context, offices []int) error {
	for _, office := range offices {
		sitting, successor := plan.Officials(f.Manifest.Offices[office].ID), sig.NewKey(sig.Random(rand.Reader))
		change := succession.Change{Old: sitting[0].Public(), New: successor.Public()}
		next, err := change.Sign(f.Manifest.FirstBoard(office), setup.Signers{Keys: sitting}, "")
		if err != nil {
			return err
		}
		logged, err := succession.Submit(ctx, f.client, next, operatorsPatience)
		if err != nil {
			return err
		}
		for _, delivery := range succession.Announce(ctx, f.client, logged, operatorsPatience) {
			if delivery.Err != nil {
				return fmt.Errorf("telling %s: %w", f.Manifest.Offices[delivery.Office].ID, delivery.Err)
			}
		}
	}
	return nil
}
