package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A bundle is the ballots of one run in one referendum, in their envelopes.
type bundle struct {
	run       shuffle.RunID
	casts     []record.Cast
	envelopes [][]byte
	pending   []*ohttp.Pending
	took      time.Duration // from sending it to its last receipt checked
}

// bundlesUnderWay is enough to keep three replicas busy.
const bundlesUnderWay = 30

// A load is bundles that are ready to send.
type load []*bundle

func (l load) ballots() (n int) {
	for _, b := range l {
		n += len(b.casts)
	}
	return n
}

// prepare issues tokens and seals a ballot for each, so that neither is part of
// what a benchmark of casting measures. It returns what the issuing cost.
func (o *office) prepare(ctx context.Context, ballots int) (l load, issuing cost, err error) {
	var issued tokens
	issuing, err = o.measure(ctx, "issuing", func() (err error) {
		issued, err = o.issue(ctx, ballots)
		return err
	})
	if err != nil {
		return nil, issuing, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for run, members := range issued {
		for referendum := range o.Manifest.Referenda {
			b := &bundle{run: run}
			l = append(l, b)
			group.Go(func() error { return o.fill(b, referendum, members) })
		}
	}
	return l, issuing, group.Wait()
}

func (o *office) fill(b *bundle, referendum int, members [][]record.TokenKey) error {
	for i, keys := range members {
		choice := i % len(o.Manifest.Referenda[referendum].Options)
		cast := record.Cast{Ballot: record.NewBallot(o.Manifest, b.run, referendum, &keys[referendum], choice), Salt: sig.Random(rand.Reader)}
		request := ohttp.Request{Method: http.MethodPost, Path: protocol.PathDeposit, Body: cast.Encode()}
		envelope, pending, err := ohttp.Seal(o.Manifest.Offices[municipal].Gateway, request, protocol.RequestPadding)
		if err != nil {
			return err
		}
		b.casts, b.envelopes, b.pending = append(b.casts, cast), append(b.envelopes, envelope), append(b.pending, pending)
	}
	return nil
}

// cast sends a load to the first so many replicas in turn, with a fixed number of
// bundles under way, and checks the receipt of every ballot.
func (o *office) cast(ctx context.Context, l load, underWay, doors int) (cost, error) {
	memo := sig.NewMemo(1 << 12) // the receipts of a bundle share their signatures
	return o.measure(ctx, "casting", func() error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(underWay)
		for i, b := range l {
			group.Go(func() error {
				start := time.Now()
				replies, err := o.relay.send(ctx, i%doors, b.run, b.envelopes)
				if err == nil {
					err = o.checkReceipts(b, replies, memo)
				}
				b.took = time.Since(start)
				return err
			})
		}
		return group.Wait()
	})
}

func (o *office) checkReceipts(b *bundle, replies [][]byte, memo *sig.Memo) error {
	if len(replies) != len(b.casts) {
		return fmt.Errorf("%d replies to %d envelopes", len(replies), len(b.casts))
	}
	for i, reply := range replies {
		response, err := b.pending[i].Open(reply)
		if err != nil {
			return err
		}
		if response.Status != protocol.StatusDone {
			refusal, err := protocol.CheckRefusal(o.Manifest, municipal, response.Body, nil)
			return errors.Join(refusal, err)
		}
		receipt, err := record.ParseReceipt(response.Body)
		if err != nil {
			return err
		}
		if receipt.Cast != b.casts[i] || receipt.Statement.Office != municipal {
			return errors.New("a receipt is for another ballot")
		}
		if err := receipt.Check(o.Manifest, memo); err != nil {
			return err
		}
	}
	return nil
}

// checkSealed makes sure that the seals count exactly the ballots that were cast.
func checkSealed(seals []*record.SignedSeal, ballots int) error {
	counted := 0
	for _, seal := range seals {
		counted += int(seal.Ballots())
	}
	if counted != ballots {
		return fmt.Errorf("%d ballots have receipts, but the seals count %d", ballots, counted)
	}
	return nil
}
