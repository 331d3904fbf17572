//go:build js && wasm

// Command client is package voter as WebAssembly. It gives the voting page the
// object that types.d.ts calls Client, and knows nothing of the page's looks.
package main

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"syscall/js"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/voter"
)

var errOwnOffice = errors.New("this page comes from the voter's own office")

type client struct {
	network
	transport *voter.Browser
	shelf     js.Value
	booth     *visit // of the voter who is at the screen, from the code until Cast
	voting    int    // how many votes are under way
	engine    engine
	work      time.Duration // what an answer takes this device, once a dry run has shown it
	scratch   js.Value
	dryRuns   int
}

func main() {
	var c client
	js.Global().Set("referendumClient", map[string]any{
		"open":     promised(c.open),
		"signIn":   promised(c.signIn),
		"leave":    immediate(c.leave),
		"choose":   immediate(c.choose),
		"enquire":  promised(c.enquire),
		"keep":     promised(c.keep),
		"withdraw": promised(c.withdraw),
		"vote":     promised(c.vote),
		"collect":  promised(c.collect),
		"restore":  promised(c.restore),
		"verify":   promised(c.verify),
		"wording":  immediate(c.wording),
	})
	select {}
}

// open takes the manifest, the prefix of the replicas' URLs, the Shelf, the Engine and a
// function that returns a Shelf in memory. It returns the manifest's fingerprint.
func (c *client) open(args []js.Value) (any, error) {
	m, err := federation.ParseManifest(bytesFrom(args[0]))
	if err != nil {
		return nil, err
	}
	c.network, c.shelf, c.engine = network{m, args[1].String()}, args[2], engine{args[3]}
	c.scratch = args[4]
	firefox := strings.Contains(js.Global().Get("navigator").Get("userAgent").String(), "Gecko/")
	c.transport = &voter.Browser{Manifest: m, Sockets: c.network, Web: c.network, Queues: firefox}
	go c.warmUp()
	return m.Fingerprint(), nil
}

// wording takes a referendum's index, and the reader's languages, best first.
func (c *client) wording(args []js.Value) any {
	w := c.manifest.Referenda[args[0].Int()].Wording(strings.Split(args[1].Call("join").String(), ",")...)
	return wordingView{w.Language, w.Paragraphs(), w.Options}
}

// verify takes the text of a file of receipts, and the code that unlocks it.
func (c *client) verify(args []js.Value) (any, error) {
	file := []byte(args[0].String())
	receipts, err := voter.OpenReceipts(c.manifest, file)
	locked := errors.Is(err, voter.ErrLocked)
	if code := args[1].String(); locked && code != "" {
		if file, err = c.unlock(file, code); err == nil {
			receipts, err = voter.OpenReceipts(c.manifest, file)
		}
	}
	if err != nil {
		return nil, err
	}
	var checks []checkView
	for i, found := range voter.VerifyAll(context.Background(), c.manifest, receipts, c.network, nil, 0) {
		check := checkViewOf(c.manifest, receipts[i], found.Verification, found.Err)
		if choice, err := receipts[i].Choice(c.manifest); locked && err == nil { // a plain file may have been picked by anyone at this device
			if choice == record.NoAnswer(c.manifest, check.Referendum) {
				choice = skipped
			}
			check.Choice = &choice
		}
		checks = append(checks, check)
	}
	return checks, nil
}

func (c *client) unlock(file []byte, code string) ([]byte, error) {
	v, err := c.visitOf(code)
	if err != nil {
		return nil, err
	}
	return v.config.UnlockReceipts(file)
}

// servedBy reports whether the page came from a host of the office, which could
// then have changed it to read the choices. A trial on one machine is let through.
func (c *client) servedBy(office int) bool {
	host := plainHost(js.Global().Get("location").Get("hostname").String())
	if host == "127.0.0.1" || host == "localhost" || host == "::1" {
		return false
	}
	return slices.ContainsFunc(c.manifest.Offices[office].Servers(), func(r federation.Replica) bool {
		return plainHost(r.Address[:max(strings.LastIndex(r.Address, ":"), 0)]) == host
	})
}

// plainHost gives all spellings of a name or an address the same one.
func plainHost(host string) string {
	host = strings.TrimSuffix(strings.ToLower(strings.Trim(host, "[]")), ".")
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap().String()
	}
	return host
}
