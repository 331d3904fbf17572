//go:build js && wasm

// Command client is package voter as WebAssembly. It gives the voting page the
// object that types.d.ts calls Client, and knows nothing of the page's looks.
package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall/js"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/voter"
)

var errOwnOffice = errors.New("this page comes from the voter's own office")

type client struct {
	network
	shelf js.Value
}

func main() {
	var c client
	js.Global().Set("referendumClient", map[string]any{
		"open":   promised(c.open),
		"signIn": promised(c.signIn),
		"vote":   promised(c.vote),
		"verify": promised(c.verify),
	})
	select {}
}

// open takes the manifest, the prefix of the replicas' URLs and the Shelf.
func (c *client) open(args []js.Value) (any, error) {
	m, err := federation.ParseManifest(bytesFrom(args[0]))
	if err != nil {
		return nil, err
	}
	c.network, c.shelf = network{m, args[1].String()}, args[2]
	return voteView{Name: m.Name, Fingerprint: m.Fingerprint()}, nil
}

// signIn takes a code, and says what its wallet holds without asking any server.
func (c *client) signIn(args []js.Value) (any, error) {
	config, store, err := c.voterOf(args[0].String())
	if err != nil {
		return nil, err
	}
	saved, err := store.Load()
	if err != nil {
		return nil, err
	}
	var results []voter.Result
	if session, err := voter.NewSession(config, saved); err == nil {
		results = session.Results()
	} else if !errors.Is(err, voter.ErrNoChoice) {
		return nil, err
	}
	return visitViewOf(&config, store.name, results), nil
}

// vote takes a code, the options chosen by referendum, and a function for progress.
func (c *client) vote(args []js.Value) (any, error) {
	config, store, err := c.voterOf(args[0].String())
	if err != nil {
		return nil, err
	}
	for i := range args[1].Length() {
		if err := config.Choose(args[1].Index(i).Get("id").String(), args[1].Index(i).Get("option").String()); err != nil {
			return nil, err
		}
	}
	config.Work = measureWork()
	results, err := voter.Vote(context.Background(), config, c.network, store, func(p voter.Progress) {
		if stage, shown := stageNames[p.Stage]; shown {
			args[2].Invoke(plain(progressView{stage, p.Count, p.Needed}))
		}
	})
	if err != nil && (results == nil || slices.ContainsFunc(results, unfinished)) {
		return nil, err
	}
	return visitViewOf(&config, store.name, results), nil
}

// verify takes the text of a file of receipts.
func (c *client) verify(args []js.Value) (any, error) {
	receipts, err := voter.OpenReceipts(c.manifest, []byte(args[0].String()))
	if err != nil {
		return nil, err
	}
	var checks []checkView
	for i, found := range voter.VerifyAll(context.Background(), c.manifest, receipts, c.network, nil, 0) {
		checks = append(checks, checkViewOf(c.manifest, receipts[i], found.Verification, found.Err))
	}
	return checks, nil
}

func (c *client) voterOf(code string) (config voter.Config, _ *store, err error) {
	credential, err := federation.ParseCredential(code)
	if err != nil {
		return config, nil, err
	}
	if config, err = voter.NewConfig(c.manifest, credential); err != nil {
		return config, nil, err
	}
	if c.servedBy(config.Office) {
		return config, nil, errOwnOffice
	}
	store, err := newStore(c.shelf, &config)
	return config, store, err
}

// servedBy reports whether the page came from a host of the office, which then
// sees who loads it just before a late ballot or a proof query. A trial on one
// machine is let through.
func (c *client) servedBy(office int) bool {
	host := js.Global().Get("location").Get("hostname").String()
	if host == "127.0.0.1" || host == "localhost" || host == "[::1]" {
		return false
	}
	return slices.ContainsFunc(c.manifest.Offices[office].Replicas, func(r federation.Replica) bool {
		return strings.HasPrefix(strings.ToLower(r.Address), host+":")
	})
}

// measureWork estimates the commit step, whose 48 key agreements and 25
// signature checks cost about as much as 80 agreements.
func measureWork() time.Duration {
	const sample, step = 8, 80
	pair := sig.NewExchange([32]byte{1})
	start := time.Now()
	for range sample {
		pair.Agree(pair.Public)
	}
	return time.Since(start) * step / sample
}
