//go:build js && wasm

// Command client is package voter as WebAssembly. It gives the voting page the
// object that types.d.ts calls Client, and knows nothing of the page's looks.
package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall/js"
	"time"

	"referendum/federation"
	"referendum/voter"
)

var (
	errOwnOffice = errors.New("this page comes from the voter's own office")
	errDownload  = errors.New("downloading the manifest")
)

type client struct {
	network
	amendments amendments
	voteHash   [32]byte
	files      js.Value
	transport  *voter.Browser
	room       *voter.Room // nil if no office has one
	shelf      js.Value
	booth      *visit // of the voter who is at the screen, from the code until Cast
	used       bool   // a voter has been in it
	left       int    // how often a voter has left it
	voting     int    // how many votes are under way
	engine     engine
	work       time.Duration // what an answer takes this device, once a dry run has shown it
	scratch    js.Value
	dryRuns    int
}

func main() {
	var c client
	methods := map[string]any{
		"open":     promised(c.open),
		"signIn":   promised(c.signIn),
		"leave":    immediate(c.leave),
		"choose":   immediate(c.choose),
		"second":   promised(c.second),
		"enquire":  promised(c.enquire),
		"keep":     promised(c.keep),
		"withdraw": promised(c.withdraw),
		"vote":     promised(c.vote),
		"collect":  promised(c.collect),
		"restore":  promised(c.restore),
		"forget":   promised(c.forget),
		"toKeep":   promised(c.toKeep),
		"wording":  immediate(c.wording),
	}
	maps.Copy(methods, c.moreMethods())
	js.Global().Set("startedClient", methods)
	select {}
}

// open takes the manifest's hash, a function that downloads it or a part, the prefix of the replicas' URLs, the
// Shelf, the Engine, a function that returns a Shelf in memory, and one that downloads the amendments.
// It returns the fingerprint to which it will hold every part.
func (c *client) open(args []js.Value) (any, error) {
	if _, err := hex.Decode(c.voteHash[:], []byte(args[0].String())); err != nil {
		return nil, err
	}
	c.files = args[1]
	c.network = network{map[int]*federation.Manifest{}, args[2].String()}
	c.amendments = amendments{args[6], map[*federation.Manifest][]byte{}}
	c.shelf, c.engine, c.scratch = args[3], engine{args[4]}, args[5]
	firefox := strings.Contains(js.Global().Get("navigator").Get("userAgent").String(), "Gecko/")
	c.transport = &voter.Browser{Sockets: c.network, Web: c.network, Queues: firefox}
	if err := c.readManifest(); err != nil {
		return nil, err
	}
	go warmUp()
	go c.amendments.watch()
	return federation.Fingerprint(c.voteHash), nil
}

// download returns the part for codes that start with an id, or nothing if there is none. Without an id it returns the whole manifest.
func (c *client) download(id string) ([]byte, error) {
	file, err := await(c.files.Invoke(id))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDownload, err)
	}
	return bytesFrom(file), nil
}

// use takes a manifest that has all that an office's voters need.
func (c *client) use(m *federation.Manifest, office int) {
	c.manifests[office], c.transport.Manifest = m, m // of which it needs only the hash
	c.watchRoom(m.Offices[office].WaitingRoom)
}

// wording takes the index of a referendum that the client has named, and the reader's languages, best first.
func (c *client) wording(args []js.Value) any {
	for _, m := range c.manifests {
		if r := &m.Referenda[args[0].Int()]; r.ID != "" {
			w := r.Wording(strings.Split(args[1].Call("join").String(), ",")...)
			view := wordingView{Language: w.Language, Paragraphs: w.Paragraphs(), Options: w.Options}
			if _, role, grouped := m.GroupOf(args[0].Int()); grouped {
				view.Role = role.String()
			} else if r.IsTest() {
				view.Role = federation.TestID
			}
			return view
		}
	}
	return nil
}

// servedBy reports whether the page came from a host of the office, which could
// then have changed it to read the choices. A trial on one machine is let through.
func (c *client) servedBy(office int) bool {
	host := hostOf(js.Global().Get("location").Get("hostname").String())
	if host == hostOf("127.0.0.1") || host == "localhost" || host == "[::1]" {
		return false
	}
	servers := c.manifests[office].Offices[office].Servers()
	for _, a := range c.manifests[office].Amendments() {
		if a.Server.Office == office {
			servers = append(servers, a.Replica)
		}
	}
	return slices.ContainsFunc(servers, func(r federation.Replica) bool { return hostOf(r.Address) == host })
}
