package boards

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/wire"
)

// A sender keeps the last message.
type sender struct {
	host.Host
	last []byte
}

func (s *sender) Send(_ federation.ReplicaID, _ host.Kind, body []byte) { s.last = body }

func TestAReplicaThatServesOnlyItsSealsVouchesForNoBoard(t *testing.T) {
	t.Parallel()
	m, h := federationtest.New(federationtest.Flat(40)).Manifest, new(sender)
	for _, retired := range []bool{false, true} {
		l := Ledger{Config: Config{Host: h}, m: m, status: replica.Status{Ready: true, Retired: retired}}
		l.takePoll(federation.ReplicaID{}, wire.NewReader(wire.AppendU64(nil, 1)))
		_, answer := split(h.last)
		if r := wire.NewReader(answer); r.U64() != 1 || r.Bool() == retired {
			t.Errorf("retired: %v, and the answer is %x", retired, answer)
		}
	}
}
