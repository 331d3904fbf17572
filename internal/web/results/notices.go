package results

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// noticesFreshPerTown spreads the questions about notices. However large a federation is and however
	// many read its results, about seven of its offices are asked each second: each of 1,800 every 4.5 minutes.
	noticesFreshPerTown = 150 * time.Millisecond
	// noticesWait is how long a page waits for offices of which it has no answer.
	noticesWait = 500 * time.Millisecond
	// noticesGrace is how long an answer is still given once it has missed two renewals.
	noticesGrace = 10 * time.Second
)

// Notices is how many voters say that they were kept out of one referendum at one municipal office.
type Notices struct {
	Count  uint64
	Marked bool // its seal covers them all
	Late   Late // its orders since the close, which come with the same answer
	Final  bool // neither can change
}

// noticeBoard remembers the notices of the municipal offices. No seal carries them upward, so each office is asked, but only
// while somebody reads, and no more once its day is over. Readers get a recent answer while it is asked again.
type noticeBoard struct {
	source      Source
	limit       time.Duration // of one office's answer, if longer than fetchTimeout
	wait, grace time.Duration

	mu    sync.Mutex
	towns map[int]*posting
}

type posting struct {
	notices map[int]Notices // by referendum
	asked   map[int]bool    // the referenda for whose readers the office has been asked
	at      time.Time
	round   chan struct{} // is closed when the round that is asking it ends; nil if none is
}

// noticed is what is known of some offices' notices.
type noticed struct {
	counts, final map[int]uint64 // by office; the second only of those that take no more
	marked        []int
	asking        bool // some are still being waited for
}

func (b *noticeBoard) of(ctx context.Context, referendum int, towns []int) noticed {
	ctx, cancel := context.WithTimeout(ctx, b.wait)
	defer cancel()
	b.forgetOld(towns)
	for round := b.renew(referendum, towns); round != nil && ctx.Err() == nil; round = b.renew(referendum, towns) {
		select {
		case <-round:
		case <-ctx.Done():
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	n := noticed{counts: map[int]uint64{}, final: map[int]uint64{}}
	for _, town := range towns {
		notices, known := b.towns[town].notices[referendum]
		if known {
			n.counts[town] = notices.Count
		}
		if notices.Final {
			n.final[town] = notices.Count
		}
		if notices.Marked {
			n.marked = append(n.marked, town)
		}
		n.asking = n.asking || !b.towns[town].asked[referendum]
	}
	return n
}

// fresh returns how long an answer is not renewed. The offices of all pages count,
// or each town with a reader of its own would be asked every second.
func (b *noticeBoard) fresh() time.Duration {
	return max(freshFor, time.Duration(len(b.towns))*noticesFreshPerTown)
}

// forgetOld drops what went unrenewed for want of readers, so that the next one waits as the first did.
func (b *noticeBoard) forgetOld(towns []int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, town := range towns {
		if p := b.towns[town]; p != nil && time.Since(p.at) > 2*b.fresh()+b.grace {
			maps.DeleteFunc(p.notices, func(_ int, old Notices) bool { return !old.Final })
			maps.DeleteFunc(p.asked, func(referendum int, _ bool) bool { return !p.notices[referendum].Final })
		}
	}
}

// renew starts a round of the offices that are due. It returns one that a reader should wait for, or nil.
func (b *noticeBoard) renew(referendum int, towns []int) (awaited chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var due []int
	round, fresh := make(chan struct{}), b.fresh()
	for _, town := range towns {
		p := b.towns[town]
		if p == nil {
			p = &posting{notices: map[int]Notices{}, asked: map[int]bool{}}
			b.towns[town] = p
		}
		if p.round == nil && !p.notices[referendum].Final && (!p.asked[referendum] || time.Since(p.at) > fresh) {
			due, p.round = append(due, town), round
		}
		if !p.asked[referendum] {
			awaited = p.round
		}
	}
	if due != nil {
		go b.ask(referendum, due, round)
	}
	return awaited
}

// ask does not end with the request that began it, since its answers are shared.
func (b *noticeBoard) ask(referendum int, towns []int, round chan struct{}) {
	defer close(round)
	var group errgroup.Group
	group.SetLimit(askAtOnce)
	for _, town := range towns {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(context.Background(), max(fetchTimeout, b.limit))
			defer cancel()
			b.post(referendum, town, b.source.Notices(ctx, town))
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// post replaces what an office last said. An old count that is not final may be too low by now, so silence erases it.
func (b *noticeBoard) post(referendum, town int, said map[int]Notices) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.towns[town]
	p.at, p.round, p.asked[referendum] = time.Now(), nil, true
	maps.DeleteFunc(p.notices, func(_ int, old Notices) bool { return !old.Final })
	for referendum, notices := range said {
		p.notices[referendum], p.asked[referendum] = notices, true
	}
}
