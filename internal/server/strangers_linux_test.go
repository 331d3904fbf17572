package server

import (
	"net"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

var someOffer = shuffle.Offer{Pad: sig.NewExchange([32]byte{1: 1}).Public}

func TestAnAddressThatVotersUseIsNoStranger(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	r := c.start(0, someConnections)
	limits := r.host.(*turns).admission.Limits
	here := must.Get(net.Dial("tcp", r.replica.Address))
	defer here.Close()
	isStranger := limits.Admit(here, 0).IsStranger
	enquire := func(credential sig.PublicKey) {
		_ = must.Get(transport.Dial(t.Context(), nil, r.replica, protocol.Enquiry{Credential: credential}.Frame())).Close()
	}
	eventually(t, "made-up credentials make a stranger", func() bool {
		enquire(sig.PublicKey{1})
		return isStranger()
	})
	for _, credential := range c.Credentials[0][:4] { // each makes up for eight of the 32
		join := protocol.Join{Offer: someOffer}
		join.Sign(c.Manifest, 0, new(credential.Key()))
		socket := must.Get(transport.Dial(t.Context(), nil, r.replica, join.Frame()))
		must.Get(socket.Receive())
		_ = socket.Close()
	}
	if isStranger() {
		t.Error("those on the roll count for nothing")
	}
}

func TestAFloodGainsNothingByCredentialsFromTheRollOrByOneOfItsOwn(t *testing.T) {
	t.Parallel()
	for name, frame := range map[string]func(*protocol.Join) []byte{
		"enquiries": func(j *protocol.Join) []byte { return protocol.Enquiry{Credential: j.Credential}.Frame() },
		"forged joins": func(j *protocol.Join) []byte {
			return (&protocol.Join{Credential: j.Credential, Offer: someOffer}).Frame()
		},
		"one resident's joins": (*protocol.Join).Frame,
	} {
		c := newCluster(t)
		r := c.start(0, someConnections)
		here := must.Get(net.Dial("tcp", r.replica.Address))
		t.Cleanup(func() { _ = here.Close() })
		isStranger := r.host.(*turns).admission.Limits.Admit(here, 0).IsStranger
		join := protocol.Join{Offer: someOffer}
		join.Sign(c.Manifest, 0, new(c.Credentials[0][0].Key()))
		eventually(t, name+" make a stranger", func() bool {
			_ = must.Get(transport.Dial(t.Context(), nil, r.replica, frame(&join))).Close()
			return isStranger()
		})
	}
}
