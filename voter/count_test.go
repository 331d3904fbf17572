package voter_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
	"referendum/voter/native"
)

type webFunc func(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error)

func (f webFunc) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	return f(ctx, from, path)
}

func TestAFailureIsKnownBeforeTheParentSeals(t *testing.T) {
	c := newCount()
	slots := api.Path(c.Manifest, api.ReferendumName(c.Manifest, 0, api.SlotsName))
	for declared, want := range []voter.Standing{voter.Pending, voter.Pending, voter.Uncounted} {
		web := webFunc(func(_ context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
			if from.Office != c.province || path != slots || from.Replica >= declared {
				return 0, nil, errors.New("down")
			}
			return 200, api.EncodeFillings([]record.Filling{recordtest.Failed(c.Federation, 0, c.town, "flooded")}), nil
		})
		if found, _ := voter.Verify(t.Context(), c.Manifest, c.receipts[0][0], web, nil); found.Standing != want || found.Office != c.town {
			t.Errorf("on the word of %d replicas: %+v", declared, found)
		}
	}
}

// An office on the way seals, with those beneath it, after its parent has recorded it as failed.
func TestAFailedOfficeThatSealedLateIsNotCounted(t *testing.T) {
	for level := range 2 {
		c := newCount()
		n := publictest.Start(t, c.Federation)
		failed := []int{c.town, c.province}[level]
		parent := n.Offices[c.Manifest.Offices[failed].Parent]
		parent.Change(func() { parent.Referenda[0].Fillings[0] = recordtest.Failed(c.Federation, 0, failed, "flooded") })
		if (liveCount{c, n}).sealTown(); failed == c.province {
			n.SealParent(c.province, 0)
		}
		web := native.Transport{Manifest: c.Manifest, DialTCP: n.Dial}
		if found, err := voter.Verify(t.Context(), c.Manifest, c.receipts[0][0], web, nil); found.Standing != voter.Uncounted || found.Office != failed {
			t.Errorf("the failure at level %d goes unseen: standing %d, %v", level, found.Standing, err)
		}
	}
}

func TestOnlySilenceEndsAFetch(t *testing.T) {
	c := newCount()
	receipt := c.receipts[0][0]
	log, chain := c.log(receipt), api.NewChain(c.Manifest, c.town, 0)
	chain.Current, chain.Seals[0] = true, recordtest.Sign(c.Federation, log.Seal())
	for gap, proven := range map[time.Duration]bool{9 * time.Second: true, 11 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			web := webFunc(func(ctx context.Context, _ federation.ReplicaID, _ string) (int, []byte, error) {
				for range 6 {
					if time.Sleep(gap); ctx.Err() != nil {
						return 0, nil, ctx.Err()
					}
					voter.Heard(ctx)
				}
				return 200, must.Get(log.AppendRange(chain.Append(nil), receipt.Cast.Run)), nil
			})
			if found, err := voter.Verify(t.Context(), c.Manifest, receipt, web, nil); (found.Proof != nil) != proven {
				t.Errorf("with a piece every %v: %+v, %v", gap, found, err)
			}
		})
	}
}

func TestACheckWaitsOnceForASilentOffice(t *testing.T) {
	c := newCount()
	synctest.Test(t, func(t *testing.T) {
		var waits atomic.Int32
		web := webFunc(func(ctx context.Context, from federation.ReplicaID, _ string) (int, []byte, error) {
			if from.Office == c.town {
				waits.Add(1)
			}
			<-ctx.Done()
			return 0, nil, ctx.Err()
		})
		found := voter.VerifyAll(t.Context(), c.Manifest, []*record.Receipt{c.receipts[0][0], c.receipts[1][2]}, web, nil, 5*time.Second)
		if waits.Load() != 3 || !errors.Is(found[1].Err, voter.ErrUnreachable) {
			t.Errorf("after %d waits for the town: %v", waits.Load(), found[1].Err)
		}
	})
}
