package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"referendum/internal/base/fan"
)

const (
	// nextTry is how long a name server or an address has before the next is tried beside it.
	nextTry = 250 * time.Millisecond
	// nameServers is the most that a machine's resolver uses.
	nameServers = 3
	// lookUpLimit outlasts a resolver that tries each of them twice, for 5 s.
	lookUpLimit = 35 * time.Second
	// ipv4Try is the try that asks for no IPv6 address, since some name servers never answer that question.
	ipv4Try = -1
)

// A directory finds the addresses of host names. A look-up outlives the dial that began
// it, and the last answer serves while no new one is to be had. An old address is safe,
// since whoever answers there must prove the manifest's key.
type directory struct {
	ask askFunc

	mu      sync.Mutex
	last    map[string][]netip.Addr
	pending map[string]*lookUp
	reached map[string]netip.Addr // by the last dial that had a choice, and got through
}

// An askFunc makes one of a look-up's tries, which share a list of the name servers.
type askFunc func(ctx context.Context, host string, try int, servers *serverList) ([]netip.Addr, error)

type lookUp struct {
	done  chan struct{}
	found []netip.Addr
	err   error

	hasIPv4 chan struct{} // may be closed long before done
	ipv4    []netip.Addr
}

var names = newDirectory(askNameServer)

func newDirectory(ask askFunc) *directory {
	return &directory{ask: ask, last: map[string][]netip.Addr{}, pending: map[string]*lookUp{}, reached: map[string]netip.Addr{}}
}

// LookUp returns the addresses of a host, in the order in which to try them.
func LookUp(ctx context.Context, host string) ([]netip.Addr, error) { return names.find(ctx, host) }

func (d *directory) find(ctx context.Context, host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	l, last := d.begin(host)
	var enough <-chan time.Time
	hasIPv4 := l.hasIPv4
	if last != nil {
		enough, hasIPv4 = time.After(nameServers*nextTry), nil
	}
	select {
	case <-l.done:
		if l.err == nil || last == nil {
			return l.found, l.err
		}
	case <-hasIPv4:
		return l.ipv4, nil
	case <-enough:
	case <-ctx.Done():
		return nil, fmt.Errorf("no name server has answered for %s: %w", host, ctx.Err())
	}
	return last, nil
}

func (d *directory) begin(host string) (_ *lookUp, last []netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pending[host] == nil {
		d.pending[host] = &lookUp{done: make(chan struct{}), hasIPv4: make(chan struct{})}
		go d.finish(host, d.pending[host])
	}
	return d.pending[host], d.last[host]
}

// finish takes the first addresses that any name server gives. Only the machine's own
// resolver, which has the first try, can say that there are none.
func (d *directory) finish(host string, l *lookUp) {
	defer close(l.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookUpLimit)
	defer cancel()
	servers := new(serverList)
	ask := func(ctx context.Context, try int) ([]netip.Addr, error) { return d.ask(ctx, host, try, servers) }
	defer time.AfterFunc((1+nameServers)*nextTry, func() {
		if found, err := ask(ctx, ipv4Try); err == nil {
			l.ipv4 = found
			close(l.hasIPv4)
		}
	}).Stop()
	for a := range fan.InTurn(ctx, 1+nameServers, nextTry, ask, nil) {
		if l.found, l.err = a.Value, a.Err; a.Err == nil || a.From == 0 {
			break
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.pending, host); l.err == nil {
		d.last[host] = l.found
	}
}

var errSkipped = errors.New("this name server is asked by another try")

// askNameServer asks the machine's own resolver first. That waits 5 s for each name server that is silent, which
// is longer than anything here waits, so every later try asks one server alone. They go from the second in the
// list round to the first: the resolver has probably asked that one, but with "options rotate" it may not have.
func askNameServer(ctx context.Context, host string, try int, servers *serverList) ([]netip.Addr, error) {
	resolver, network := net.DefaultResolver, "ip"
	if try == ipv4Try {
		network = "ip4"
	} else if try > 0 {
		resolver = &net.Resolver{PreferGo: true, Dial: servers.only(try, new(net.Dialer).DialContext)}
	}
	found, err := resolver.LookupNetIP(ctx, network, host)
	for i := range found {
		found[i] = found[i].Unmap()
	}
	return found, err
}

// A serverList has the machine's name servers, in the order in which resolvers have first turned to them.
type serverList struct {
	mu        sync.Mutex
	addresses []string
}

func (l *serverList) place(address string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.addresses, address) {
		l.addresses = append(l.addresses, address)
	}
	return slices.Index(l.addresses, address)
}

// only refuses every name server but that of one try.
func (l *serverList) only(try int, dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if l.place(address) != try%nameServers {
			return nil, errSkipped
		}
		return dial(ctx, network, address)
	}
}

// ByName returns a DialFunc that tries all addresses of a name side by side, each a
// moment after the one before. It gives dial only numeric addresses.
func ByName(dial DialFunc) DialFunc { return names.dialer(dial) }

func (d *directory) dialer(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		found, err := d.find(ctx, host)
		if err != nil {
			return nil, err
		}
		try := func(ctx context.Context, i int) (net.Conn, error) {
			return dial(ctx, network, net.JoinHostPort(found[i].String(), port))
		}
		if len(found) == 1 {
			return try(ctx, 0)
		}
		best := -1
		for a := range fan.InTurn(ctx, len(found), nextTry, try, func(spare net.Conn) { _ = spare.Close() }) {
			if a.Err == nil {
				d.reach(host, found[a.From])
				return a.Value, nil
			} else if weight := d.weight(host, found[a.From]); weight > best {
				best, err = weight, a.Err
			}
		}
		return nil, err
	}
}

func (d *directory) reach(host string, address netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reached[host] = address
}

// weight says how much a failure at one of a host's addresses tells of the host, for [HungUp].
// IPv6 that has never worked may have no route here, or be refused by a firewall, whatever the host does.
func (d *directory) weight(host string, address netip.Addr) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case address == d.reached[host]:
		return 2
	case address.Is4():
		return 1
	}
	return 0
}
