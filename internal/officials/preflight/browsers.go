package preflight

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"referendum/federation"
	"referendum/internal/transport"
)

// blockedPorts are the "bad ports" of the Fetch standard, to which no browser connects.
var blockedPorts = []int{
	1, 7, 9, 11, 13, 15, 17, 19, 20, 21, 22, 23, 25, 37, 42, 43, 53, 69, 77, 79, 87, 95,
	101, 102, 103, 104, 109, 110, 111, 113, 115, 117, 119, 123, 135, 137, 139, 143, 161, 179,
	389, 427, 465, 512, 513, 514, 515, 526, 530, 531, 532, 540, 548, 554, 556, 563, 587, 601, 636,
	989, 990, 993, 995, 1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061,
	6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080,
}

// ErrBlockedPort means that an address is of no use to voters with a browser.
var ErrBlockedPort = errors.New("browsers never connect to that port")

// CheckPort returns ErrBlockedPort if browsers block an address's port.
func CheckPort(address string) error {
	_, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port) // zero, which is not in the list, for a malformed address
	if slices.Contains(blockedPorts, number) {
		return ErrBlockedPort
	}
	return nil
}

// A BrowserCheck connects as a voter's browser would.
type BrowserCheck struct {
	Roots *x509.CertPool // nil for the authorities that this machine trusts
	// Required makes it a problem that no replica has a certificate. Without it,
	// that is taken for a vote which has no voting page.
	Required bool
}

// shown is what a replica shows to a browser.
type shown struct {
	chain []*x509.Certificate
	err   error
}

// Run checks the replicas that the voters of some offices reach: those of the
// offices themselves and of all above them. It also reports whether the vote is
// meant for browsers at all.
func (b BrowserCheck) Run(ctx context.Context, m *federation.Manifest, offices []int) (problems []Problem, meant bool) {
	answers := inParallel(reachedByVoters(m, offices), func(id federation.ReplicaID) shown { return handshake(ctx, m.Replica(id).Address) })
	meant = b.Required
	for id, answer := range answers {
		meant = meant || answer.err == nil && !isPinned(answer.chain[0], m.Replica(id))
	}
	c := &check{m: m}
	for _, id := range slices.SortedFunc(maps.Keys(answers), compareIDs) {
		if answer := answers[id]; meant || errors.Is(answer.err, ErrBlockedPort) {
			if problem := b.judge(answer, m.Replica(id), lastStop(m, id.Office)); problem != "" {
				c.report(Browsers, id, "at %s %s", m.Replica(id).Address, problem)
			}
		}
	}
	return c.problems, meant
}

// reachedByVoters returns the servers of some offices, and of all above them.
func reachedByVoters(m *federation.Manifest, offices []int) map[federation.ReplicaID]bool {
	reached := make(map[federation.ReplicaID]bool)
	for _, office := range offices {
		for _, o := range append(m.Ancestors(office), office) {
			for _, id := range servers(m, o) {
				reached[id] = true
			}
		}
	}
	return reached
}

func compareIDs(a, b federation.ReplicaID) int { return cmp.Or(a.Office-b.Office, a.Replica-b.Replica) }

// handshake fetches a server's certificates, and sends nothing else.
func handshake(ctx context.Context, address string) shown {
	if err := CheckPort(address); err != nil {
		return shown{err: err}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	plain, err := transport.DialFunc(nil).DialContext(ctx, "tcp", address)
	if err != nil {
		return shown{err: err}
	}
	host, _, _ := net.SplitHostPort(address) // it has been dialled
	// The chain is verified by judge, which can tell a missing certificate from a bad one.
	conn := tls.Client(plain, &tls.Config{ServerName: host, InsecureSkipVerify: true, NextProtos: []string{"http/1.1"}})
	defer conn.Close()
	if err := conn.HandshakeContext(ctx); err != nil {
		return shown{err: err}
	}
	return shown{chain: conn.ConnectionState().PeerCertificates}
}

// isPinned recognises the certificate that a replica shows when it was given none.
func isPinned(certificate *x509.Certificate, replica federation.Replica) bool {
	return ed25519.PublicKey(replica.Key[:]).Equal(certificate.PublicKey)
}

func (b BrowserCheck) judge(s shown, replica federation.Replica, until time.Time) (problem string) {
	if s.err != nil {
		return fmt.Sprintf("cannot be reached: %v", s.err)
	}
	leaf := s.chain[0]
	switch {
	case isPinned(leaf, replica):
		return "has no certificate for browsers: serve it with --cert and --key"
	case !transport.BrowsersTake(leaf.PublicKey):
		return fmt.Sprintf("has an %v certificate of a kind that browsers refuse: get one with an ECDSA key on P-256", leaf.PublicKeyAlgorithm)
	}
	options := x509.VerifyOptions{Roots: b.Roots, Intermediates: x509.NewCertPool()}
	options.DNSName, _, _ = net.SplitHostPort(replica.Address)
	for _, intermediate := range s.chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := leaf.Verify(options); err != nil {
		return fmt.Sprintf("has a certificate that browsers refuse: %q", err) // it may quote the certificate
	}
	if options.CurrentTime = until; until.After(time.Now()) {
		if _, err := leaf.Verify(options); err != nil {
			return fmt.Sprintf("has a certificate that runs out before voting ends: %q", err)
		}
	}
	return ""
}

// lastStop returns the latest hard stop of the referenda that an office takes part in.
func lastStop(m *federation.Manifest, office int) (last time.Time) {
	for _, referendum := range m.Offices[office].Referenda {
		if stop := m.Referenda[referendum].Closes.Add(m.Mixing.Overtime); stop.After(last) {
			last = stop
		}
	}
	return last
}
