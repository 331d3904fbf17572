package protocol

import (
	"bytes"
	"reflect"
	"testing"
	"time"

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

var samples = []struct {
	body   []byte
	recode codec
}{
	{Hello{Term: 7, Nonce: [8]byte{1}}.Frame()[1:], recode(ParseHello, bodyOf(Hello.Frame))},
	{Join{Work: time.Second, Waited: time.Minute, Body: []byte("join")}.Frame()[1:], recode(ParseJoin, bodyOf(Join.Frame))},
	{Join{Body: make([]byte, shuffle.JoinSize), Early: true}.Frame()[1:], recode(ParseJoin, bodyOf(Join.Frame))},
	{Relay{Index: 2}.Frame()[1:], recode(ParseRelay, bodyOf(Relay.Frame))},
	{Queued{Waiting: 3, Needed: 35}.Frame()[1:], recode(ParseQueued, bodyOf(Queued.Frame))},
	{Watch{Office: 4, Run: shuffle.RunID{9}}.Frame()[1:], recode(ParseWatch, bodyOf(Watch.Frame))},
	{Watch{Since: time.Second, Try: 2}.Frame()[1:], recode(ParseWatch, bodyOf(Watch.Frame))},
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
