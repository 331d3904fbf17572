//go:build js && wasm

package main

import (
	"context"
	"crypto/rand"
	"syscall/js"
	"time"

	"referendum/sig"
	"referendum/voter"
)

// This file is what the client computes before Cast, in slices between which the page answers its voter.

// slice is how long the client may have computed and still begin another step. The longest takes a desktop 10 ms.
const slice = 2 * time.Millisecond

// inSlices calls step until that reports false.
func inSlices(step func() bool) {
	for more := true; more; yield() {
		for start := time.Now(); more && time.Since(start) < slice; {
			more = step()
		}
	}
}

// yield lets the page handle its events. It uses no timer, which a hidden tab would hold up for a second or more.
func yield() {
	channel, passed := js.Global().Get("MessageChannel").New(), make(chan struct{})
	received := js.FuncOf(func(js.Value, []js.Value) any {
		close(passed)
		return nil
	})
	defer received.Release()
	channel.Get("port1").Set("onmessage", received)
	channel.Get("port2").Call("postMessage", nil)
	<-passed
	channel.Get("port1").Call("close")
}

// warmUp runs the client's cryptography while the voter types, until the browser has
// optimised it.
func warmUp() {
	const rounds = 24
	round := 0
	inSlices(func() bool {
		key := sig.NewKey(sig.Random(rand.Reader))
		sealed := sig.NewSealer(rand.Reader, sig.NewExchange(key.Seed()).Public).Seal(sig.Digest{}, make([]byte, 4096))
		digest := sig.Hash(sig.Digest{}, "warm-up", sealed)
		key.Public().Verify(digest, key.Sign(digest))
		round++
		return round < rounds
	})
}

// choose takes what the voter at the screen has ticked so far.
func (c *client) choose(args []js.Value) any {
	if v := c.booth; v != nil {
		v.ticked = choicesFrom(args[0])
		go c.prepare(v)
	}
	return nil
}

// prepare does all that can be done for a visit, for as long as it is at the screen and has not cast.
func (c *client) prepare(v *visit) {
	if v.preparing {
		return
	}
	v.preparing = true
	time.Sleep(time.Millisecond) // the screen is drawn first
	inSlices(func() bool {
		p := v.foyer.Preparation()
		if v.preparing = c.booth == v && p != nil; !v.preparing {
			return false
		}
		if p.Choose(v.ticked); c.dryRuns > 0 && p.Step() {
			return true
		}
		if v.preparing = c.dryRuns < dryRuns; v.preparing {
			c.dryRun(v)
		}
		return v.preparing
	})
}

// The first dry run has the browser compile the code, and so comes before the drafts.
// The second comes after them, and shows how quick that code now is.
const dryRuns = 2

// dryRun casts a made-up vote just as the page would, on a shelf in memory. It ends
// early if the voter casts or leaves.
func (c *client) dryRun(v *visit) {
	config := v.config
	config.Keys = v.foyer.Keys()
	rest := func() bool {
		time.Sleep(time.Millisecond)
		return c.booth == v
	}
	work := voter.DryRun(config, rest, func(ctx context.Context, config voter.Config, foyer *voter.Foyer) {
		abort := js.Global().Get("AbortController").New()
		defer context.AfterFunc(ctx, func() { abort.Call("abort") })()
		made := *c
		made.booth = newVisit("", config, foyer, js.Undefined())
		cast := plain([][2]int{{config.Manifest.Offices[config.Office].Referenda[0], skipped}})
		code, shelf := js.ValueOf(""), c.scratch.Invoke()
		if _, err := made.keep([]js.Value{code, shelf, cast}); err != nil {
			return
		}
		if view, err := made.vote([]js.Value{code, shelf, js.Global().Get("Boolean"), abort.Get("signal"), js.ValueOf(1), abort.Get("signal")}); err == nil {
			plain(view)
		}
	})
	if c.dryRuns++; work > 0 {
		c.work = work
	} else if c.booth != v {
		c.dryRuns--
	}
}
