package server

import (
	"net"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/sig"
)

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
		enquire(new(credential.Key()).Public())
	}
	if isStranger() {
		t.Error("those on the roll count for nothing")
	}
}
