package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// This file fetches what shows whether a ballot was counted. Nothing in it is
// given a token or a ballot, so all the members of a batch behave alike.

// A Web makes HTTPS requests to replicas, with no cookie or referrer.
type Web interface {
	// Fetch gets a path, which may have a query. It reads at most MaxAnswer bytes,
	// and calls [Heard] as they come.
	Fetch(ctx context.Context, from federation.ReplicaID, path string) (status int, body []byte, err error)
}

// MaxAnswer fits the largest batch with its seals.
const MaxAnswer = api.MaxChainSize

const (
	// fetchSilence is how long a replica may send nothing, and fetchLimit how long it may dawdle.
	fetchSilence = 10 * time.Second
	fetchLimit   = 10 * time.Minute
	// scoutAfter is how long a search may take before all the replicas that it may need are called side by side.
	scoutAfter = time.Second
	statusOK   = 200
)

type watchdogKey struct{}

// Heard says that more of the answer to a [Web]'s Fetch has come. Its context ends only after a silence.
func Heard(ctx context.Context) {
	if watchdog, ok := ctx.Value(watchdogKey{}).(*time.Timer); ok {
		watchdog.Reset(fetchSilence)
	}
}

// A batchID names the ballots of one run in one referendum, or those with which a lodgement was mixed.
type batchID struct {
	office, referendum int
	run                shuffle.RunID
	lodged             *record.LodgedReceipt // in place of the run, and without its secret
}

// A count is what could be had about a batch. Its Range is nil if the office
// gave none, or if the ballot was lodged.
type count struct {
	api.Batch
	lodged    *api.Lodged
	closed    api.ClosedBatch // in place of the Range, from an office that waits for its holders
	failed    *int            // an office on the way whose parent has recorded it as failed, and has not sealed yet
	overruled Standing        // Withdrawn, VoteWithdrawn or BelowFloor, if a majority of an office without a seal says so
	missing   error           // why the lowest seal that the chain lacks could not be had, if anything went wrong
}

// sealed reports whether the office has shown its sealed log.
func (c *count) sealed() bool { return c.Range != nil || c.lodged != nil }

// fetchCount asks the batch's own office, which also passes on the seals of the
// offices above. It asks those only if the office could not. The last count is zero at first.
func fetchCount(ctx context.Context, offices api.Source, id batchID, last count) count {
	var c count
	c.missing = offices.Read(ctx, id.office, func(r api.Reader) (err error) {
		if id.lodged == nil {
			c.Batch, err = r.Batch(id.referendum, id.run)
		} else {
			c.lodged, c.Chain, err = fetchLodged(r, id, last)
		}
		return err
	})
	if c.missing != nil {
		// An office that is gone for good may have been recorded as failed.
		c.Batch = api.Batch{Chain: api.NewChain(offices.Manifest(), id.office, id.referendum)}
	}
	if !c.Chain.Current {
		c.missing = cmp.Or(c.missing, c.Chain.Climb(ctx, offices, c.Chain.Offices[1:]))
	}
	return c
}

// fetchLodged spares a voter who waits for the total from checking both mixes at every look.
func fetchLodged(r api.Reader, id batchID, last count) (*api.Lodged, *api.Chain, error) {
	if last.lodged != nil {
		chain, err := r.Chain(id.referendum)
		if err != nil {
			return nil, nil, err
		}
		if own := chain.Seals[0]; own != nil && own.Hash == last.Chain.Seals[0].Hash {
			return last.lodged, chain, nil
		}
	}
	lodged, err := r.Lodged(id.lodged)
	if err != nil {
		return nil, nil, err
	}
	return lodged, lodged.Chain, nil
}

// askUncounted asks an office without a seal for its log under the closing's root.
func (c *count) askUncounted(ctx context.Context, offices api.Source, id batchID) {
	if c.sealed() || id.lodged != nil || !errors.Is(c.missing, api.ErrNotSealed) {
		return
	}
	_ = offices.Read(ctx, id.office, func(r api.Reader) (err error) { // one that has not closed has none
		c.closed, err = r.ClosedBatch(id.referendum, id.run)
		return err
	})
}

// askEachAbove takes no office's word that those above it have not sealed. An
// office that gave its parent another seal than its voters could say so for ever.
func (c *count) askEachAbove(ctx context.Context, offices api.Source) {
	for _, office := range c.Chain.Offices[1:] {
		c.missing = cmp.Or(c.missing, c.Chain.Climb(ctx, offices, []int{office}))
	}
}

// askSlots looks for a failure that no seal shows yet, as far up as the voter had to ask for seals. A replica
// may hold a declaration that lost to its office's seal, so it takes the word of a majority.
func (c *count) askSlots(ctx context.Context, offices onWeb) {
	m := offices.manifest
	for i := 1; i < c.Chain.Climbed && !c.Chain.Settled(m); i++ {
		if c.Chain.Seals[i] != nil {
			continue
		}
		child, parent := c.Chain.Offices[i-1], &m.Offices[c.Chain.Offices[i]]
		slot, _ := parent.Slot(child)
		if offices.majoritySays(ctx, c.Chain.Offices[i], func(r api.Reader) bool {
			fillings, err := r.Fillings(c.Chain.Referendum)
			return err == nil && fillings[slot].Declaration != nil
		}) {
			c.failed = &child
			return
		}
	}
}

// findFailure returns the failed office for whose sake a total leaves out some office, or nil if none can be found.
// It asks those above only if that office has no seal, or cannot pass on theirs.
func findFailure(ctx context.Context, offices onWeb, office, referendum int) *int {
	chain := api.NewChain(offices.manifest, office, referendum)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(scoutAfter, func() { offices.scout(ctx, chain.Offices, referendum) }).Stop()
	if chain.Climb(ctx, offices, chain.Offices[:1]) != nil || !chain.Current || chain.Seals[0] == nil {
		_ = chain.Climb(ctx, offices, chain.Offices[1:]) // silence shows no failure
	}
	if seal, gap := chain.Gap(offices.manifest); seal != nil {
		return &gap.Office
	}
	c := count{Batch: api.Batch{Chain: chain}}
	c.askSlots(ctx, offices)
	return c.failed
}

// readCount is fetchCount for an archive, which holds seals and tiles.
func readCount(ctx context.Context, archive api.Source, id batchID) count {
	c := count{Batch: api.Batch{Chain: api.NewChain(archive.Manifest(), id.office, id.referendum)}}
	for i, office := range c.Chain.Offices {
		err := archive.Read(ctx, office, func(r api.Reader) error {
			seal, err := r.Seal(id.referendum)
			switch {
			case err != nil || office != id.office:
			case id.lodged != nil:
				c.lodged, err = r.LodgedInTiles(seal.Seal, id.lodged)
			default:
				c.Range, err = r.RangeInTiles(seal.Seal, id.run)
			}
			if err == nil {
				c.Chain.Seals[i] = seal
			}
			return err
		})
		c.missing = cmp.Or(c.missing, err)
	}
	return c
}

// onWeb is the running offices as an api.Source.
type onWeb struct {
	manifest *federation.Manifest
	web      Web
	memo     *sig.Memo
	silent   *sync.Map // the replicas that have kept the voter waiting in vain, and are not asked again
}

func (w onWeb) Manifest() *federation.Manifest { return w.manifest }

// Read asks the offices above one that it cannot reach whether that has moved.
func (w onWeb) Read(ctx context.Context, office int, read func(api.Reader) error) error {
	err := w.readKnown(ctx, office, read)
	if parent := w.manifest.Offices[office].Parent; parent >= 0 && errors.Is(err, ErrUnreachable) {
		known := w.manifest.AmendmentsDigest()
		if w.Read(ctx, parent, api.Reader.LearnAmendments) == nil && w.manifest.AmendmentsDigest() != known {
			w.silent.Clear()
			return w.readKnown(ctx, office, read)
		}
	}
	return err
}

// readKnown starts at a random replica. That spreads the load, and a replica that
// holds back the seals from above is not always the one to answer. One that has
// no seal may only be behind the others, so it does not end the search.
func (w onWeb) readKnown(ctx context.Context, office int, read func(api.Reader) error) error {
	failures := api.NewFailures(w.manifest, office)
	replicas := replicasOf(w.manifest, office)
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	for _, id := range replicas {
		err := readAmended(w.reader(ctx, id), read)
		if err == nil {
			return nil
		}
		if !api.Absent(err) {
			// To a voter, an answer that fails its checks is no answer. So one liar cannot hide what the majority says.
			err = fmt.Errorf("%w: %w", api.ErrUnreachable, err)
		}
		failures.Add(id.Replica, err)
	}
	err := failures.Err()
	if errors.Is(err, api.ErrNotSealed) || errors.Is(err, api.ErrOtherVote) {
		return err
	}
	return fmt.Errorf("%w from %d servers: %w", ErrUnreachable, len(replicas), err)
}

func (w onWeb) reader(ctx context.Context, id federation.ReplicaID) api.Reader {
	return api.Reader{Manifest: w.manifest, Office: id.Office, Replica: id.Replica, Memo: w.memo, Get: func(name string, _ int) ([]byte, error) {
		return w.get(ctx, id, name)
	}}
}

// A scouting is the key under which onWeb.silent has a channel, which is closed when the call to that replica has ended.
type scouting federation.ReplicaID

// scout finds the silent replicas of some offices all at once, so that a search does not wait for one after the other.
func (w onWeb) scout(ctx context.Context, offices []int, referendum int) {
	for _, office := range offices {
		for _, id := range replicasOf(w.manifest, office) {
			ended := make(chan struct{})
			w.silent.Store(scouting(id), ended)
			go func() {
				defer close(ended)
				_, _ = w.fetch(ctx, id, api.ReferendumName(w.manifest, referendum, api.SealName)) // only a silence matters
			}()
		}
	}
}

func (w onWeb) get(ctx context.Context, from federation.ReplicaID, name string) ([]byte, error) {
	if ended, isCalled := w.silent.Load(scouting(from)); isCalled {
		<-ended.(chan struct{})
	}
	return w.fetch(ctx, from, name)
}

func (w onWeb) fetch(ctx context.Context, from federation.ReplicaID, name string) ([]byte, error) {
	silence := fmt.Errorf("%w: %w", api.ErrUnreachable, errSilent)
	if _, silent := w.silent.Load(from); silent {
		return nil, silence
	}
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	watchdog := time.AfterFunc(fetchSilence, cancel)
	defer watchdog.Stop()
	status, body, err := w.web.Fetch(context.WithValue(ctx, watchdogKey{}, watchdog), from, api.Path(w.manifest, name))
	switch {
	case err != nil && !watchdog.Stop():
		w.silent.Store(from, true)
		return nil, silence
	case err != nil:
		return nil, fmt.Errorf("%w: %w", api.ErrUnreachable, err)
	case status != statusOK:
		return nil, api.ErrorOf(status, string(body[:min(len(body), api.MaxErrorText)]))
	}
	return body, nil
}

func replicasOf(m *federation.Manifest, office int) []federation.ReplicaID {
	replicas := make([]federation.ReplicaID, len(m.Offices[office].Replicas))
	for i := range replicas {
		replicas[i] = federation.ReplicaID{Office: office, Replica: i}
	}
	return replicas
}
