package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// Amendments prove themselves, so they spread wherever there is a connection. Each link carries all that
// its sender knows before any other message. A replica that was down or restored has therefore heard of a
// replaced key by the time that it hears anything else from a peer or a keeper that knows of it.

const (
	// amendmentsTogether fit into any message or frame.
	amendmentsTogether = 160 << 10 / federation.MaxListedBytes
	// badCertificateAlert is how TLS says that the other end does not know a key.
	badCertificateAlert = 42
	// tradePause is the least time between two trades of amendments over one link's failures.
	tradePause = time.Second
)

// encodeInPieces encodes amendments as lists that each fit into a message or a frame.
func encodeInPieces(m *federation.Manifest, amendments []*federation.Amendment) (lists [][]byte) {
	for some := range slices.Chunk(amendments, amendmentsTogether) {
		lists = append(lists, m.EncodeAmendments(some...))
	}
	return lists
}

// tellAmendments queues those that this connection has yet to carry. Its caller holds the link's lock.
func (c *peerConn) tellAmendments() {
	m := c.link.peers.identity.manifest
	all := m.Amendments()
	if len(all) == c.told {
		return
	}
	for _, list := range encodeInPieces(m, all[c.told:]) {
		head := messageHead(Message{host.KindAmendments, list}, false)
		c.queue(parcel{head: head[:], body: list, urgent: true})
	}
	c.told = len(all)
}

// TellAmendments queues for a voter those of some amendments that it has yet to be sent. Each list must begin with the last.
func (w *WebSocket) TellAmendments(m *federation.Manifest, all []*federation.Amendment) {
	if len(all) <= w.told {
		return
	}
	for _, list := range encodeInPieces(m, all[w.told:]) {
		w.Queue(protocol.Frame(protocol.KindAmendments, list))
	}
	w.told = len(all)
}

// takeAmendments sets no limit within an office. Another office could otherwise fill it differently
// at each replica, which would then disagree about that office's reports as a keeper.
func (c *peerConn) takeAmendments(list []byte) {
	id := c.link.peers.identity
	amend := id.manifest.AmendWithinLimit
	if c.link.peer.Office == id.self.Office {
		amend = id.manifest.Amend
	}
	_ = amend(list) // a false one changes nothing
}

// endIfReplaced ends a connection to a key that is no longer in force, and reports whether it did.
func (c *peerConn) endIfReplaced() bool {
	replaced := c.key != c.link.peers.identity.manifest.Replica(c.link.peer).Key
	if replaced {
		c.fail(errKeyReplaced)
	}
	return replaced
}

var errKeyReplaced = errors.New("the peer's key has been replaced")

// spreadAmendments ends the connections to replaced keys, and passes the news on over all others.
func (p *Peers) spreadAmendments() {
	for _, c := range p.conns() {
		if c.endIfReplaced() {
			continue
		}
		c.link.mu.Lock()
		c.tellAmendments()
		c.link.mu.Unlock()
		_ = c.Flush() // the reader reports a failure
	}
}

// tradeIfKeysDiffer helps two replicas that cannot link because one has missed an amendment.
func (l *link) tradeIfKeysDiffer(cause error) {
	if !errors.Is(cause, ErrWrongKey) && !isAlert(cause, badCertificateAlert) {
		return
	}
	if l.trading.Swap(true) {
		return
	}
	p, m := l.peers, l.peers.identity.manifest
	own := slices.DeleteFunc(slices.Clone(m.Amendments()), func(a *federation.Amendment) bool { return a.Key != p.identity.key.Public() })
	p.spawn(func() {
		_ = p.dial.tradeAmendments(p.ctx, m, l.peer, own, officialProtocols) // the next failure leads here again
		time.AfterFunc(tradePause, func() { l.trading.Store(false) })
	})
}

// LearnAmendments has the manifest learn the amendments that the server at some address knows, whatever key that shows.
func (dial DialFunc) LearnAmendments(ctx context.Context, m *federation.Manifest, from federation.ReplicaID) error {
	return dial.tradeAmendments(ctx, m, from, nil, nil)
}

// LearnAmendmentsAsOfficial is [DialFunc.LearnAmendments] over a connection of the kind that [OfficialHTTP] makes.
func (dial DialFunc) LearnAmendmentsAsOfficial(ctx context.Context, m *federation.Manifest, from federation.ReplicaID) error {
	return dial.orOwn().tradeAmendments(ctx, m, from, nil, officialProtocols)
}

func (dial DialFunc) tradeAmendments(ctx context.Context, m *federation.Manifest, with federation.ReplicaID, give []*federation.Amendment, protocols []string) error {
	ctx, cancel := context.WithTimeout(ctx, GreetingTimeout)
	defer cancel()
	method, body := http.MethodGet, []byte(nil)
	if len(give) > 0 {
		method, body = http.MethodPost, m.EncodeAmendments(give...)
	}
	server := m.Replica(with)
	request, err := http.NewRequestWithContext(ctx, method, "https://"+server.Address+api.Path(m, api.AmendmentsName), bytes.NewReader(body))
	if err != nil {
		return err
	}
	// All that goes either way is public and signed, so it does not matter who is at the other end.
	config := ClientTLS(server.Key)
	config.VerifyConnection, config.NextProtos = nil, append(config.NextProtos, protocols...)
	once := http.Transport{DialContext: dial.DialContext, TLSClientConfig: config, DisableKeepAlives: true, DisableCompression: true}
	response, err := once.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	list, err := io.ReadAll(io.LimitReader(response.Body, federation.MaxAmendmentsBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK && len(give) > 0 { // its list may say why, as with a cutoff
		return dial.tradeAmendments(ctx, m, with, nil, protocols)
	}
	if response.StatusCode != http.StatusOK {
		return api.ErrorOf(response.StatusCode, string(list[:min(len(list), api.MaxErrorText)]))
	}
	return m.AmendWithinLimit(list) // since anybody may have answered
}
