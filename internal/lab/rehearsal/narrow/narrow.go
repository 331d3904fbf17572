// Package narrow limits the packets on replicas' links. It has the kernel drop them, because what fills a
// link under overload is mostly the kernel's own doing: handshakes, acknowledgements and retransmissions.
// A wrapper around a socket, as in package hazard, sees none of those.
//
// The whole rehearsal runs in a network namespace of its own, so the machine's firewall is never touched.
// That takes Linux, and the programs ip and nft.
package narrow

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

// IsApart reports whether this process began in a network namespace that nobody had used: one in which no interface was up.
var IsApart = sync.OnceValue(func() bool {
	interfaces, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
})

// A Link is one replica's way to everybody else. Its packets are those of the replica's port, and of the connections that it dials.
type Link struct {
	Name      string
	Port      uint16
	Source    netip.Addr // from which the replica dials
	PerSecond int        // packets, both ways together
}

// Source returns the address from which the replica with the n-th link dials.
func Source(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 201, byte((n + 1) >> 8), byte(n + 1)})
}

// Limit brings the namespace's loopback up with these links, in place of any earlier ones.
func Limit(ctx context.Context, links []Link) error {
	if !IsApart() {
		return errors.New("packets are limited only in a network namespace of the rehearsal's own")
	}
	// Loopback would carry 64 kB as one packet. Real replicas keep theirs to 1,260 bytes.
	if _, err := run(ctx, "", "ip", "link", "set", "lo", "mtu", "1260", "gso_max_segs", "1", "up"); err != nil {
		return err
	}
	_, err := run(ctx, rules(links), "nft", "-f", "-")
	return err
}

// rules gives each link a bucket of tokens that holds 3/16 of a second. A packet that finds it empty is dropped.
// A rehearsal's servers have ports below those that the kernel hands out, so a port names its replica.
func rules(links []Link) string {
	var chains, jumps strings.Builder
	for n, l := range links {
		fmt.Fprintf(&chains, "counter offered%d {}\ncounter dropped%[1]d {}\n", n)
		fmt.Fprintf(&chains, "chain link%d { counter name offered%[1]d; limit rate over %d/second burst %d packets counter name dropped%[1]d drop; }\n",
			n, l.PerSecond, max(l.PerSecond*3/16, 1))
		for _, match := range []string{fmt.Sprint("tcp sport ", l.Port), fmt.Sprint("tcp dport ", l.Port), "ip saddr " + l.Source.String(), "ip daddr " + l.Source.String()} {
			fmt.Fprintf(&jumps, "%s jump link%d\n", match, n)
		}
	}
	return "add table ip narrow\ndelete table ip narrow\ntable ip narrow {\n" + chains.String() +
		"chain input { type filter hook input priority 0;\n" + jumps.String() + "}\n}\n"
}

// Traffic is what has come to a link.
type Traffic struct {
	Replica string `json:"replica"`
	Carried int64  `json:"carried"`
	Dropped int64  `json:"dropped"`
}

// Count returns the packets of the links that were given to [Limit].
func Count(ctx context.Context, links []Link) ([]Traffic, error) {
	text, err := run(ctx, "", "nft", "--json", "list", "counters", "table", "ip", "narrow")
	if err != nil {
		return nil, err
	}
	var listing struct {
		Objects []struct {
			Counter struct {
				Name    string `json:"name"`
				Packets int64  `json:"packets"`
			} `json:"counter"`
		} `json:"nftables"`
	}
	if err := json.Unmarshal(text, &listing); err != nil {
		return nil, fmt.Errorf("reading the counters of nft: %w", err)
	}
	packets := map[string]int64{}
	for _, o := range listing.Objects {
		packets[o.Counter.Name] = o.Counter.Packets
	}
	traffic := make([]Traffic, len(links))
	for n, l := range links {
		dropped := packets[fmt.Sprint("dropped", n)]
		traffic[n] = Traffic{l.Name, packets[fmt.Sprint("offered", n)] - dropped, dropped}
	}
	return traffic, nil
}

func run(ctx context.Context, input, program string, args ...string) ([]byte, error) {
	path, _ := exec.LookPath(program)                                                // only root's PATH has /usr/sbin
	command := exec.CommandContext(ctx, cmp.Or(path, "/usr/sbin/"+program), args...) //nolint:gosec // ip or nft
	var complaint strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &complaint
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("a limit on packets needs the program %s: %w %s", program, err, strings.TrimSpace(complaint.String()))
	}
	return output, nil
}
