package remote

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/internal/base/pause"
	"referendum/internal/transport"
)

// learnNewKey asks a server that has shown an unknown key for its amendments.
func (c *Client) learnNewKey(ctx context.Context, id federation.ReplicaID) {
	learn := transport.DialFunc(c.config.Dial).LearnAmendments
	if c.config.Official {
		learn = transport.DialFunc(c.config.Dial).LearnAmendmentsAsOfficial
	}
	_ = learn(ctx, c.manifest, id) // the wrong key says more
}

// keepUp learns the amendments of a server whose answer shows that it knows others than the manifest
// does. That comes before the answer is checked, which may have a signature of a new key.
func (c *Client) keepUp(ctx context.Context, q request, answer http.Header) error {
	theirs := answer.Get(api.AmendmentsHeader)
	if theirs == "" || q.name == api.AmendmentsName {
		return nil
	}
	ours := c.manifest.AmendmentsDigest()
	if last, _ := c.learned.Load(q.to); theirs == last || theirs == hex.EncodeToString(ours[:]) {
		return nil
	}
	if err := c.reader(ctx, q.to, 0).LearnAmendments(); err != nil {
		return err
	}
	c.learned.Store(q.to, theirs)
	return nil
}

// LearnAmendments has the manifest learn all that the replicas of some offices know. It returns how many answered.
func (c *Client) LearnAmendments(ctx context.Context, offices ...int) (answered int) {
	var replicas []federation.ReplicaID
	for _, office := range offices {
		replicas = append(replicas, c.order(office)...)
	}
	for a := range fan.Once(ctx, len(replicas), func(ctx context.Context, i int) (struct{}, error) {
		return struct{}{}, c.reader(ctx, replicas[i], 0).LearnAmendments()
	}) {
		if a.Err == nil {
			answered++
		}
	}
	return answered
}

// Publish hands a complete amendment to the servers of its office and of that office's keepers, which pass it on.
// It returns once most keeper offices have it on a majority of their disks, so that the office hears of it whatever
// becomes of its own. The office itself may be down. It also returns the servers that have not confirmed it.
// One that is known to be void is sent to nobody, and gives [federation.ErrReplaced].
func (c *Client) Publish(ctx context.Context, a *federation.Amendment) (unconfirmed []federation.ReplicaID, _ error) {
	m, office := c.manifest, a.Server.Office
	for server := range m.Offices[office].Servers() {
		unconfirmed = append(unconfirmed, federation.ReplicaID{Office: office, Replica: server})
	}
	unconfirmed = append(unconfirmed, m.KeeperReplicas(office)...)
	for {
		if err := m.CheckTimely(a); err != nil {
			return unconfirmed, err
		}
		var failure error
		if unconfirmed, failure = c.postAmendment(ctx, a, unconfirmed); isKept(m, office, unconfirmed) {
			return unconfirmed, m.CheckTimely(a) // the answers may have had a cutoff
		}
		if err := pause.For(ctx, retryPause); err != nil {
			return unconfirmed, fmt.Errorf("too few of the keepers of %s have confirmed it: %w", m.Offices[office].ID, failure)
		}
	}
}

// postAmendment asks each of some servers once, and returns those that have failed, with one of their errors.
func (c *Client) postAmendment(ctx context.Context, a *federation.Amendment, servers []federation.ReplicaID) (failed []federation.ReplicaID, failure error) {
	body := c.manifest.EncodeAmendments(a)
	lists := make([][]byte, len(servers))
	for answer := range fan.Once(ctx, len(servers), func(ctx context.Context, i int) ([]byte, error) {
		return c.exchange(ctx, request{to: servers[i], name: api.AmendmentsName, body: body, limit: federation.MaxAmendmentsBytes})
	}) {
		if lists[answer.From] = answer.Value; answer.Err != nil {
			failure = fmt.Errorf("%s: %w", c.manifest.ReplicaName(servers[answer.From]), answer.Err)
		}
	}
	// The manifest learns only now, so that the amended server was still called at its old address.
	for i, list := range lists {
		if list == nil {
			failed = append(failed, servers[i])
		} else {
			_ = c.manifest.AmendFrom(servers[i].Office, list) // a liar gains nothing by a false list
		}
	}
	return failed, failure
}

// isKept reports whether a majority has confirmed, in more than half of an office's keepers.
func isKept(m *federation.Manifest, office int, unconfirmed []federation.ReplicaID) bool {
	keepers := m.KeeperOffices(office)
	lacksMajority := func(keeper int) bool {
		confirmed := len(m.Offices[keeper].Replicas)
		for _, id := range unconfirmed {
			if id.Office == keeper {
				confirmed--
			}
		}
		return confirmed < m.Offices[keeper].Majority()
	}
	return 2*len(slices.DeleteFunc(keepers, lacksMajority)) > len(keepers)
}
