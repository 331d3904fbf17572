package protocol_test

import (
	"bytes"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

var town = sync.OnceValue(func() *federationtest.Federation { return federationtest.New(federationtest.Flat(40, 40)) })

func join() protocol.Join {
	j := protocol.Join{
		Lanes: 1, Offer: shuffle.Offer{Pad: sig.NewExchange([32]byte{1}).Public, Promise: shuffle.Promise{7}}, Salt: [16]byte{2}, Work: time.Second, Waited: time.Minute,
		Ticket: protocol.Ticket{Lanes: 1, Asked: 3}, Unsure: true, Shared: true, Lodges: true, Term: 6,
	}
	j.Sign(town().Manifest, 0, new(town().Credentials[0][0].Key()))
	return j
}

func body(frame []byte) []byte {
	_, body := protocol.Split(frame)
	return body
}

// A message is a sample's bytes, and a function that decodes and encodes again.
type message struct {
	sample []byte
	again  func([]byte) ([]byte, error)
}

// codec makes a message. The encoder sees only what the decoder has accepted.
func codec[T any](sample T, encode func(T) []byte, decode func([]byte) (T, error)) message {
	return message{encode(sample), func(b []byte) ([]byte, error) {
		value, err := decode(b)
		if err != nil {
			return nil, err
		}
		return encode(value), nil
	}}
}

func messages() map[string]message {
	f, run := town(), shuffle.RunID{7}
	receipts := &record.Receipts{Bundle: record.NewBundle(run, 1, shuffle.AllPositions(30), record.Ballot{}), Signatures: f.Majority(0, record.PurposeReceipt, nil).Signatures}
	return map[string]message{
		"join":   codec(join(), func(j protocol.Join) []byte { return body(j.Frame()) }, protocol.ParseJoin),
		"queued": codec(protocol.Queued{Waiting: 1, Needed: 2}, func(q protocol.Queued) []byte { return body(q.Frame()) }, protocol.ParseQueued),
		"confirmation": codec(protocol.Confirmation{Places: []protocol.Place{{Mark: protocol.Mark{1}, Held: time.Second}}},
			protocol.Confirmation.Body, protocol.ParseConfirmation),
		"void":     codec(protocol.Void{Run: run, Jammed: true}, func(v protocol.Void) []byte { return body(v.Frame()) }, protocol.ParseVoid),
		"receipts": codec(receipts, func(r *record.Receipts) []byte { return body(protocol.ReceiptsFrame(r)) }, protocol.ParseReceipts),
		"answer":   codec(protocol.Answer{Next: new(join().Offer)}, func(a protocol.Answer) []byte { return body(a.Frame()) }, protocol.ParseAnswer),
		"lodge":    codec(protocol.Lodge{Lanes: 5}, func(l protocol.Lodge) []byte { return body(l.Frame()) }, protocol.ParseLodge),
		"lodgements": codec(protocol.Lodgements{Lanes: 5, Each: []lodging.Lodgement{{Deposit: []byte{1}}, {Deposit: []byte{2}}}},
			func(l protocol.Lodgements) []byte { return body(l.Frame()) }, protocol.ParseLodgements),
		"lodged": codec(record.NewDocket([]record.Standing{{Position: record.Held}, {}}).Receipt(0, 0, receipts.Signatures),
			func(r *record.LodgedReceipt) []byte { return body(protocol.LodgedFrame(r)) }, protocol.ParseLodged),
		"dispatch": codec(protocol.Dispatch{Topic: protocol.TopicLost, Run: run}, protocol.Dispatch.Encode, protocol.ParseDispatch),
		"ticket": codec(join().Ticket, func(t protocol.Ticket) []byte { return body(t.Frame()) }, func(b []byte) (protocol.Ticket, error) {
			r := wire.NewReader(b)
			return protocol.ReadTicket(r), r.Done()
		}),
		"refusal": codec(refusal, func(r protocol.Refusal) []byte { return body(r.Frame(f.Signer(0, 1))) }, func(b []byte) (protocol.Refusal, error) {
			return protocol.CheckRefusal(f.Manifest, 0, b, nil)
		}),
	}
}

var refusal = protocol.Refusal{Code: protocol.Backoff, RetryAfter: time.Second, Subject: sig.PublicKey{1}, Referenda: []int{0, 5}}

func TestMessagesReadBackOnlyWhole(t *testing.T) {
	for name, m := range messages() {
		if again, err := m.again(m.sample); err != nil || !bytes.Equal(again, m.sample) {
			t.Errorf("%s does not read back: %v", name, err)
		}
		for end := range m.sample {
			if _, err := m.again(m.sample[:end]); err == nil {
				t.Errorf("%s reads when cut to %d bytes", name, end)
			}
		}
	}
	if got, err := protocol.ParseJoin(body(new(join()).Frame())); err != nil || !reflect.DeepEqual(got, join()) {
		t.Errorf("a join reads back as %+v, %v", got, err)
	}
}

func FuzzMessages(f *testing.F) {
	all := messages()
	for _, m := range all {
		f.Add(m.sample)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for name, m := range all {
			if again, err := m.again(data); err == nil && !bytes.Equal(again, data) {
				t.Errorf("a %s has two encodings", name)
			}
		}
	})
}

func TestNoByteOfARefusalCanChange(t *testing.T) {
	m := messages()["refusal"]
	for at := range m.sample {
		changed := slices.Clone(m.sample)
		changed[at] ^= 1 << (at % 8)
		if _, err := m.again(changed); err == nil {
			t.Errorf("byte %d changed unnoticed", at)
		}
	}
	if _, err := protocol.CheckRefusal(town().Manifest, 0, refusal.Sign(town().Signer(1, 0)), nil); err == nil {
		t.Error("another office's refusal counts")
	}
}

func TestJoinIsSignedForItsOfficeLanesAndKey(t *testing.T) {
	signed := func(j protocol.Join, office int) bool {
		request := j.Request(town().Manifest)
		return j.Credential.Verify(request.Digest(town().Manifest, office), j.Signature)
	}
	if !signed(join(), 0) || signed(join(), 1) {
		t.Error("a join should count at its own office alone")
	}
	for name, change := range map[string]func(j *protocol.Join){
		"lanes":   func(j *protocol.Join) { j.Lanes = 3 },
		"pad key": func(j *protocol.Join) { j.Offer.Pad[0] ^= 1 },
		"promise": func(j *protocol.Join) { j.Offer.Promise[0] ^= 1 },
		"salt":    func(j *protocol.Join) { j.Salt[0] ^= 1 },
	} {
		j := join()
		if change(&j); signed(j, 0) {
			t.Errorf("its %s can change", name)
		}
	}
}

// One such key would make a whole roster unreadable.
func TestPadKeyOfSmallOrderIsRefused(t *testing.T) {
	j := join()
	j.Offer.Pad = sig.ExchangeKey{1}
	_, inJoin := protocol.ParseJoin(body(j.Frame()))
	if _, asNext := protocol.ParseAnswer(body(protocol.Answer{Next: &j.Offer}.Frame())); inJoin == nil || asNext == nil {
		t.Fatalf("in a join it gives %v, and as the next key %v", inJoin, asNext)
	}
}

func TestLargestLodgementsFitTheirLimit(t *testing.T) {
	each := slices.Repeat([]lodging.Lodgement{{Deposit: make([]byte, lodging.DepositSize(elgamal.MaxChoices))}}, federation.MaxLanes)
	frame := protocol.Lodgements{Lanes: ^federation.Lanes(0), Each: each}.Frame()
	if _, err := protocol.ParseLodgements(body(frame)); err != nil || len(frame) > protocol.MaxVoterFrame {
		t.Errorf("they have %d bytes, and give %v", len(frame), err)
	}
}

func TestLargestFramesFitTheirLimits(t *testing.T) {
	f, all := town(), ^federation.Lanes(0)
	largest := federation.Manifest{Mixing: federation.Mixing{Largest: federation.MaxBatch}}
	answer := shuffle.Answer{
		Lanes: all, Vector: make([]byte, shuffle.VectorSize(&largest, all)+federation.MaxLanes*len(shuffle.Commitment{})), // with room for those
		Deposit: make([]byte, sig.SealOverhead+32+federation.MaxLanes*(elgamal.BallotSize(elgamal.MaxChoices)+sig.SealOverhead)),
	}
	signed := answer.Sign(f.Manifest, 0, new(f.Credentials[0][0].Key()))
	receipts := &record.Receipts{
		Bundle: record.Bundle{
			Members: shuffle.AllPositions(federation.MaxBatch), Leaves: make([]merkle.Hash, federation.MaxLanes*federation.MaxBatch),
			Earlier: make([]record.Earlier, record.MaxEarlier),
		},
		Signatures: make([]federation.ReplicaSignature, federation.MaxReplicas),
	}
	for limit, frame := range map[int][]byte{
		protocol.MaxFirstFrame: new(join()).Frame(), protocol.MaxVoterFrame: protocol.Answer{Next: new(join().Offer), Body: signed}.Frame(),
		protocol.MaxServerFrame: protocol.ReceiptsFrame(receipts),
	} {
		if len(frame) > limit {
			t.Errorf("a frame of kind %d has %d bytes, over the limit of %d", frame[0], len(frame), limit)
		}
	}
}
