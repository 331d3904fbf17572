package cosign

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/sig"
)

const purpose sig.Purpose = "test"

var body = []byte("what the log says")

type node struct{ *Collector }

func (n node) Peer(from federation.ReplicaID, _ host.Kind, body []byte) { n.Collector.Peer(from, body) }
func (node) LinkDown(federation.ReplicaID)                              {}
func (node) Flush()                                                     {}
func (node) Err() error                                                 { return nil }

// An office is one office's collectors in a calm world, where a message takes 1 ms.
type office struct {
	*world.World
	t        testing.TB
	fed      *federationtest.Federation
	machines []*world.Machine
	vouches  bool
	sent     int
	done     int
}

func newOffice(t testing.TB, replicas int) *office {
	spec := federationtest.Flat(40)
	spec.Replicas = replicas
	o := &office{World: world.New(1, federationtest.Opens), t: t, fed: federationtest.New(spec)}
	o.Tap(func(e world.Event) {
		if e.Kind == world.Sent {
			o.sent++
		}
	})
	for i := range replicas {
		m := o.Add(federation.ReplicaID{Replica: i}, func(h host.Host, _ disklog.Disk) (world.Program, error) {
			vouch := func(p sig.Purpose, b []byte) bool {
				return o.vouches && p == purpose && bytes.Equal(b, body)
			}
			return node{New(Config{Host: h, Signer: o.fed.Signer(0, i), Vouch: vouch})}, nil
		})
		m.Start()
		o.machines = append(o.machines, m)
	}
	o.Run(time.Millisecond)
	return o
}

func (o *office) at(replica int) *Collector { return o.machines[replica].Program().(node).Collector }

func (o *office) check(s federation.Statement) {
	m := o.fed.Manifest
	if err := m.CheckMajority(purpose, s, nil); err != nil || len(s.Signatures) != m.Offices[0].Majority() {
		o.t.Errorf("got %d signatures: %v", len(s.Signatures), err)
	}
	o.done++
}

func (o *office) expect(after time.Duration, done int) {
	o.t.Helper()
	if o.Run(after); o.done != done {
		o.t.Fatalf("%d statements at %v, want %d", o.done, o.Now(), done)
	}
}

func TestOffersMakeAMajorityInOneHopInEitherOrder(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for _, early := range []time.Duration{0, time.Second} {
			o := newOffice(t, replicas)
			for peer := 1; peer < replicas; peer++ {
				o.at(peer).Offer(purpose, body, 0)
			}
			o.expect(early, 0)
			o.at(0).Collect(purpose, body, o.check)
			o.expect(2*time.Millisecond, 1)
			if o.expect(time.Minute, 1); o.sent != replicas-1 {
				t.Errorf("%d replicas sent %d messages", replicas, o.sent)
			}
		}
	}
}

func TestAReplicaSignsOnlyWhatItsOwnStateSays(t *testing.T) {
	o := newOffice(t, 3)
	o.vouches = true
	o.at(0).Insist(purpose, []byte("something else"), o.check)
	o.at(1).Ask("another purpose", body, o.check)
	o.expect(time.Minute, 0)
	o.at(0).Ask(purpose, body, o.check)
	o.expect(3*time.Millisecond, 1)
}

func TestAReplicaThatWasBehindAnswersAsSoonAsItHasApplied(t *testing.T) {
	o := newOffice(t, 3)
	o.at(0).Ask(purpose, body, o.check)
	o.expect(20*time.Millisecond, 0)
	o.at(1).Collect(purpose, body, o.check)
	o.expect(2*time.Millisecond, 2)
}

func TestALostOfferIsAskedFor(t *testing.T) {
	o := newOffice(t, 3)
	mend := o.Cut(o.machines[1], o.machines[0])
	o.at(1).Offer(purpose, body, 0)
	o.at(0).Collect(purpose, body, o.check)
	o.expect(50*time.Millisecond, 0)
	mend()
	o.expect(firstRetry, 1)
}

func TestOnlyInsistingOutlastsALongCut(t *testing.T) {
	o := newOffice(t, 3)
	o.vouches = true
	mends := []func(){o.machines[0].Isolate(), o.machines[1].Isolate()}
	o.at(0).Ask(purpose, body, func(federation.Statement) { t.Error("an ask was never given up") })
	o.at(1).Insist(purpose, body, o.check)
	for i := range 2 * maxPapers {
		o.at(1).Collect(purpose, fmt.Append(nil, i), o.check)
	}
	if kept := len(o.at(1).papers); kept > maxPapers+1 {
		t.Errorf("%d bodies are remembered", kept)
	}
	o.expect(time.Minute, 0)
	for _, mend := range mends {
		mend()
	}
	o.expect(2*lastRetry, 1)
}

func TestFalseAndForeignSignaturesCountForNothing(t *testing.T) {
	o := newOffice(t, 5)
	offer := func(office, replica int) []byte {
		digest := o.fed.Manifest.StatementDigest(purpose, 0, body)
		key := o.fed.Signer(office, replica).Key()
		return (&message{digest: digest, signature: key.Sign(digest)}).encode()
	}
	o.at(0).Collect(purpose, body, o.check)
	o.at(0).Peer(federation.ReplicaID{Replica: 1}, offer(0, 1))
	o.at(0).Peer(federation.ReplicaID{Replica: 1}, offer(0, 1))
	o.at(0).Peer(federation.ReplicaID{Replica: 2}, offer(0, 1))
	o.at(0).Peer(federation.ReplicaID{Office: 1, Replica: 3}, offer(1, 3))
	o.expect(time.Second, 0)
	o.at(2).Offer(purpose, body, 0)
	o.expect(2*time.Millisecond, 1)
}

func FuzzMessage(f *testing.F) {
	f.Add((&message{}).encode())
	f.Add((&message{asks: true, purpose: purpose, body: body}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if msg, err := parseMessage(data); err == nil && !bytes.Equal(msg.encode(), data) {
			t.Fatalf("%x came back as %x", data, msg.encode())
		}
	})
}

func TestWhoeverHelpsToMakeAReceiptHoldsIt(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		o := newOffice(t, replicas)
		for peer := 1; peer < replicas; peer++ {
			o.at(peer).Offer(record.PurposeReceipt, body, 0)
		}
		forged := message{digest: o.fed.Manifest.StatementDigest(record.PurposeReceipt, 0, body), asks: true}
		o.at(1).Peer(federation.ReplicaID{}, forged.encode())
		if o.Run(time.Second); o.sent > 0 {
			t.Fatal("a follower gave its signature for nothing")
		}
		o.at(0).Collect(record.PurposeReceipt, body, func(federation.Statement) { o.done++ })
		o.expect(3*time.Millisecond, 1)
		for i := range replicas {
			if held := o.at(i).Proofs(); len(held) != 1 || o.fed.Manifest.CheckMajority(record.PurposeReceipt, held[0].Statement, nil) != nil {
				t.Errorf("replica %d of %d holds %v", i, replicas, held)
			}
		}
	}
}

func TestOnlyReplicasThatInsistOnDifferentBodiesRaiseAnAlarm(t *testing.T) {
	o := newOffice(t, 3)
	o.at(0).Insist(purpose, body, o.check)
	o.at(1).Insist(purpose, body, o.check)
	if o.expect(time.Minute, 2); o.at(2).Alarm() != "" {
		t.Errorf("a replica that is behind says %q", o.at(2).Alarm())
	}
	o.at(2).Insist(purpose, []byte("what another log says"), o.check)
	o.expect(dissentAfter+time.Second, 2)
	for i := range 3 {
		if o.at(i).Alarm() == "" {
			t.Errorf("replica %d raises no alarm", i)
		}
	}
}
