package protocol

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/shuffle"
	"referendum/sig"
)

// A codec decodes a body and encodes the result again.
type codec func(body []byte) ([]byte, error)

func recode[T any](parse func([]byte) (T, error), encode func(T) []byte) codec {
	return func(body []byte) ([]byte, error) {
		value, err := parse(body)
		return encode(value), err
	}
}

func bodyOf[T any](frame func(T) []byte) func(T) []byte {
	return func(value T) []byte { return frame(value)[1:] }
}

func depositOf(envelopes, size int) []byte {
	parcels := slices.Repeat([]Parcel{{ID: 3, Body: bytes.Repeat([]byte{7}, size)}}, envelopes)
	return Deposit{Place: 199, Pass: Pass{1}, Since: time.Second, Envelopes: parcels}.Frame()[1:]
}

var samples = []struct {
	body   []byte
	recode codec
}{
	{Hello{Term: 7, Nonce: [8]byte{1}}.Frame()[1:], recode(ParseHello, bodyOf(Hello.Frame))},
	{Join{Work: time.Second, Waited: time.Minute, Body: make([]byte, shuffle.JoinSize), Pass: Pass{15: 6}}.Frame()[1:], recode(ParseJoin, bodyOf(Join.Frame))},
	{Relay{Index: 2}.Frame()[1:], recode(ParseRelay, bodyOf(Relay.Frame))},
	{Queued{Waiting: 3, Needed: 35}.Frame()[1:], recode(ParseQueued, bodyOf(Queued.Frame))},
	{Watch{Office: 4, Run: shuffle.RunID{9}}.Frame()[1:], recode(ParseWatch, bodyOf(Watch.Frame))},
	{Deposit{}.Frame()[1:], recode(ParseDeposit, bodyOf(Deposit.Frame))},
	{depositOf(2, EnvelopeSize), recode(ParseDeposit, bodyOf(Deposit.Frame))},
	{[]byte{2, 'x'}, recode(ParseParcel, func(p Parcel) []byte { return p.Frame(KindReply)[1:] })},
	{ProofQuery{Referendum: 1, Token: sig.PublicKey{5}}.Encode(), recode(ParseProofQuery, ProofQuery.Encode)},
	{Dispatch{Topic: TopicBundle, Bundle: 8, Items: [][]byte{{1}, {}}}.Encode(), recode(ParseDispatch, Dispatch.Encode)},
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for i, sample := range samples {
		if again, err := sample.recode(sample.body); err != nil || !bytes.Equal(again, sample.body) {
			t.Errorf("sample %d: %x became %x, %v", i, sample.body, again, err)
		}
		if _, err := sample.recode(nil); err == nil {
			t.Errorf("sample %d: an empty body was accepted", i)
		}
	}
}

func TestADepositHasAtMostAnEnvelopeForEachLaneAndAllOfOneSize(t *testing.T) {
	for _, c := range []struct {
		envelopes, size int
		ok              bool
	}{
		{federation.MaxLanes, EnvelopeSize, true},
		{federation.MaxLanes + 1, EnvelopeSize, false},
		{1, EnvelopeSize - 1, false},
		{1, EnvelopeSize + 1, false},
	} {
		if _, err := ParseDeposit(depositOf(c.envelopes, c.size)); (err == nil) != c.ok {
			t.Errorf("%d envelopes of %d bytes: %v", c.envelopes, c.size, err)
		}
	}
}

// Whatever decodes has exactly one encoding.
func FuzzMessages(f *testing.F) {
	for i, sample := range samples {
		f.Add(uint8(i), sample.body)
	}
	f.Fuzz(func(t *testing.T, which uint8, body []byte) {
		if again, err := samples[int(which)%len(samples)].recode(body); err == nil && !bytes.Equal(again, body) {
			t.Errorf("%x became %x", body, again)
		}
	})
}

// A refusal is accepted only as it was signed, and only from the right office.
func FuzzRefusal(f *testing.F) {
	fed := federationtest.New(federationtest.Flat(30, 30))
	want := Refusal{Code: Stranded, RetryAfter: time.Second, Subject: sig.PublicKey{3}, Referenda: []int{0}}
	signed := want.Sign(fed.Signer(1, 2))
	f.Add(signed, 1)
	f.Add(signed, 2)
	f.Add(signed[:len(signed)-1], 1)
	f.Fuzz(func(t *testing.T, data []byte, office int) {
		got, err := CheckRefusal(fed.Manifest, office, data, nil)
		if genuine := office == 1 && bytes.Equal(data, signed); genuine != (err == nil) || genuine && !reflect.DeepEqual(got, want) {
			t.Errorf("office %d, %x: %+v, %v", office, data, got, err)
		}
	})
}
