package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/correction"
	"referendum/internal/officials/setup"
)

// replacedFlag leads a command with --without-orders to the vote whose orders are left out.
type replacedFlag struct {
	Replaces string `default:"manifest" placeholder:"FILE" help:"With --without-orders: the manifest that was replaced, whose keepers are asked (default: ${default})."`
}

// checkNoOrders holds an office's word that it has no orders against its log or its keepers, for each roll that has kept none.
// The records are the folders that say where init has made its replicas.
func (f replacedFlag) checkNoOrders(ctx context.Context, m *federation.Manifest, rolls []*federation.Roll, records ...string) error {
	anew := slices.DeleteFunc(slices.Clone(rolls), func(roll *federation.Roll) bool { return len(roll.Label().Follows) > 0 })
	if len(anew) == 0 || m.Replaces == [32]byte{} {
		return nil
	}
	old, err := setup.ReadReplaced(f.Replaces)
	if err != nil {
		return fmt.Errorf("--without-orders needs the replaced manifest as --replaces: %w", err)
	}
	if old.Hash != m.Replaces {
		return fmt.Errorf("--without-orders needs the replaced manifest as --replaces, and %s is another", f.Replaces)
	}
	client := remote.NewClient(old, remote.ClientConfig{Official: true})
	defer client.Close()
	for _, roll := range anew {
		office, tookPart := old.OfficeOfPlace(roll.Label().Office)
		if !tookPart {
			continue
		}
		shown, err := correction.ShowsNoOrders(ctx, client, office)
		if err == nil && !shown {
			err = cmp.Or(setup.CheckNeverRan(m, rolls, records...), correction.CheckUnstarted(ctx, old, client.Status, office))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
