// Package plan derives from a scenario all that the machines of a rehearsal
// must agree on without talking to each other: which machine runs which
// replicas and voters, every key, and the manifest.
package plan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

const (
	defaultPort = 9000
	maxHosts    = 10_000
	maxCores    = 4096
)

// A Host is one machine of a rehearsal.
type Host struct {
	Name    string // by which the others reach it
	Port    int    // the first of those that its replicas take
	Cores   int
	Servers bool   // it runs replicas
	Voters  bool   // it runs voters, auditors and a share of the audit
	Office  string // if set, it runs this office's replicas and nothing else
}

// ParseHosts reads a host list. Each line is "NAME[:PORT] CORES [servers|voters|only=OFFICE]",
// and a # starts a comment.
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	for number, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d of the host list: %w", number+1, err)
		}
		hosts = append(hosts, host)
	}
	switch {
	case len(hosts) > maxHosts:
		return nil, fmt.Errorf("the host list has more than %d machines", maxHosts)
	case !slices.ContainsFunc(hosts, runsServers) || !slices.ContainsFunc(hosts, runsVoters):
		return nil, errors.New("the host list needs a machine for servers and one for voters, which may be the same")
	}
	return hosts, nil
}

func parseHost(fields []string) (Host, error) {
	if len(fields) < 2 || len(fields) > 3 {
		return Host{}, errors.New("want NAME[:PORT] CORES [servers|voters|only=OFFICE]")
	}
	name, port, hasPort := strings.Cut(fields[0], ":")
	host := Host{Name: name, Port: defaultPort, Servers: true, Voters: true}
	var err error
	if hasPort {
		if host.Port, err = strconv.Atoi(port); err != nil || host.Port < 1 {
			return Host{}, fmt.Errorf("%q is not a port", port)
		}
	}
	if host.Cores, err = strconv.Atoi(fields[1]); err != nil || host.Cores < 1 || host.Cores > maxCores {
		return Host{}, fmt.Errorf("%q is not a number of cores", fields[1])
	}
	if len(fields) == 3 {
		host.Servers, host.Voters = fields[2] == "servers", fields[2] == "voters"
		if office, only := strings.CutPrefix(fields[2], "only="); only && office != "" {
			host.Servers, host.Office = true, office
		}
	}
	if !host.Servers && !host.Voters {
		return Host{}, fmt.Errorf("%q is not servers, voters or only=OFFICE", fields[2])
	}
	return host, nil
}

func runsServers(h Host) bool { return h.Servers && h.Office == "" }

func runsVoters(h Host) bool { return h.Voters }

// Local returns this machine as the only host. Linux answers on all of
// 127.0.0.0/8, so there each rehearsal takes an address of its own, and several
// can run at once.
func Local() Host {
	host := Host{Name: "127.0.0.1", Port: 10_000 + rand.IntN(10_000), Cores: runtime.GOMAXPROCS(0), Servers: true, Voters: true}
	if runtime.GOOS == "linux" {
		host.Name = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(100), rand.IntN(256), 1+rand.IntN(254))
	}
	return host
}

// Listen returns the address at which a replica on the host takes connections:
// all interfaces, unless the host is named by a loopback address.
func (h Host) Listen(address string) string {
	if ip, err := netip.ParseAddr(h.Name); err == nil && ip.IsLoopback() {
		return address
	}
	return strings.TrimPrefix(address, h.Name)
}
