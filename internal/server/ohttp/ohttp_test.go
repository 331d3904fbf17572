package ohttp

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/http"
	"testing"

	"referendum/internal/base/must"
)

// The worked example of RFC 9458, appendix A.
const (
	exampleSecret   = "3c168975674b2fa8e465970b79c8dcf09f1c741626480bd4c6162fc5b6a98e1a"
	examplePublic   = "31e1f05a740102115220e9af918f738674aec95f54db6e04eb705aae8e798155"
	exampleRequest  = "00034745540568747470730b6578616d706c652e636f6d012f"
	exampleEnvelope = "010020000100014b28f881333e7c164ffc499ad9796f877f4e1051ee6d31bad19dec96c208b472" +
		"6374e469135906992e1268c594d2a10c695d858c40a026e7965e7d86b83dd440b2c0185204b4d63525"
	exampleResponse = "0140c8"
	exampleReply    = "c789e7151fcba46158ca84b04464910d86f9013e404feea014e7be4a441f234f857fbd"
)

func unhex(text string) []byte { return must.Get(hex.DecodeString(text)) }

func exampleGateway() (*Gateway, [32]byte) {
	return must.Get(NewGateway([32]byte(unhex(exampleSecret)))), [32]byte(unhex(examplePublic))
}

func TestAgreesWithRFC9458Example(t *testing.T) {
	gateway, _ := exampleGateway()
	request, responder, err := gateway.Open(unhex(exampleEnvelope))
	if err != nil || request.Method != http.MethodGet || request.Path != "/" || len(request.Body) != 0 {
		t.Fatalf("opened %+v, %v", request, err)
	}
	want := unhex(exampleReply)
	if got := must.Get(responder.seal([secretSize]byte(want), unhex(exampleResponse))); !bytes.Equal(got, want) {
		t.Errorf("reply is %x, want %x", got, want)
	}
	if response, err := (&Pending{responder.key}).Open(want); err != nil || response.Status != 200 {
		t.Errorf("client opened %+v, %v", response, err)
	}
}

func TestRoundTripHidesLengthWithinPad(t *testing.T) {
	const pad = 512
	gateway, public := exampleGateway()
	for size, padded := range map[int]int{0: pad, 63: pad, 64: pad, 400: pad, 600: 2 * pad, 20000: 40 * pad} {
		body := bytes.Repeat([]byte{7}, size)
		envelope, pending, err := Seal(public, Request{Method: "POST", Path: "/ballot", Body: body}, pad)
		if err != nil || len(envelope) != padded+EnvelopeOverhead {
			t.Fatalf("body of %d: envelope of %d, %v", size, len(envelope), err)
		}
		request, responder, err := gateway.Open(envelope)
		if err != nil || request.Method != http.MethodPost || request.Path != "/ballot" || !bytes.Equal(request.Body, body) {
			t.Fatalf("body of %d: opened %+v, %v", size, request, err)
		}
		reply := must.Get(responder.Seal(Response{Status: 409, Body: body}, pad))
		response, err := pending.Open(reply)
		if err != nil || len(reply) != padded+ReplyOverhead || response.Status != 409 || !bytes.Equal(response.Body, body) {
			t.Fatalf("body of %d: reply of %d, %+v, %v", size, len(reply), response, err)
		}
	}
}

func TestAnEnvelopeIsSealedOnce(t *testing.T) {
	_, public := exampleGateway()
	next, request := must.Get(NewUnsealed(public)), Request{Method: "POST", Path: "/ballot"}
	if _, _, err := next.Seal(request, 64); err != nil {
		t.Fatal(err)
	}
	if envelope, _, err := next.Seal(request, 64); err == nil {
		t.Errorf("a second envelope under the same key: %x", envelope)
	}
}

func TestAnyAlteredByteIsRefused(t *testing.T) {
	gateway, _ := exampleGateway()
	envelope, reply := unhex(exampleEnvelope), unhex(exampleReply)
	_, responder, err := gateway.Open(envelope)
	if err != nil {
		t.Fatal(err)
	}
	for i := range envelope {
		altered := bytes.Clone(envelope)
		altered[i] ^= 1
		if _, _, err := gateway.Open(altered); err == nil {
			t.Errorf("envelope opened with byte %d altered", i)
		}
	}
	for i := range reply {
		altered := bytes.Clone(reply)
		altered[i] ^= 1
		if _, err := (&Pending{responder.key}).Open(altered); !errors.Is(err, ErrUndecryptable) {
			t.Errorf("reply with byte %d altered: %v", i, err)
		}
	}
}

func TestRefusals(t *testing.T) {
	gateway, public := exampleGateway()
	if _, _, err := must.Get(NewGateway([32]byte{1, 2})).Open(unhex(exampleEnvelope)); !errors.Is(err, ErrUndecryptable) {
		t.Errorf("another office's key: %v", err)
	}
	smallOrder := unhex(exampleEnvelope)
	clear(smallOrder[len(header):][:encSize])
	if _, _, err := gateway.Open(smallOrder); !errors.Is(err, ErrUndecryptable) {
		t.Errorf("small-order key: %v", err)
	}
	if _, _, err := Seal(public, Request{}, MaxMessage+1); !errors.Is(err, ErrTooLarge) {
		t.Errorf("huge pad: %v", err)
	}
}

func TestInvalidRequestGetsASealedReply(t *testing.T) {
	gateway, public := exampleGateway()
	for name, message := range map[string]string{
		"empty":                "",
		"indeterminate length": "02034745540000012f",
		"body cut short":       exampleRequest + "0005ff",
		"padding not zero":     exampleRequest + "0000000001",
		"field cut short":      exampleRequest + "03016105",
		"field with no name":   exampleRequest + "03000161",
		"trailer cut short":    exampleRequest + "0000" + "020161",
		"100-continue":         exampleRequest + hex.EncodeToString([]byte("\x14\x06expect\x0c100-continue")),
	} {
		if _, err := decodeRequest(unhex(message)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
		envelope, pending, err := must.Get(NewUnsealed(public)).seal(unhex(message))
		if err != nil {
			t.Fatal(err)
		}
		request, responder, err := gateway.Open(envelope)
		if err != nil || request.Method != "" || request.Path != "" || request.Body != nil {
			t.Fatalf("%s: opened %+v, %v", name, request, err)
		}
		reply := must.Get(responder.Seal(Response{Status: http.StatusConflict}, 0))
		if response, err := pending.Open(reply); err != nil || response.Status != http.StatusConflict {
			t.Errorf("%s: the client opened %+v, %v", name, response, err)
		}
	}
}

func TestInformationalResponsesAndFieldsAreSkipped(t *testing.T) {
	response, err := decodeResponse(unhex("01" + "4067" + "0401610162" + "40c8" + "0401630164" + "026869" + "00"))
	if err != nil || response.Status != 200 || string(response.Body) != "hi" {
		t.Errorf("decoded %+v, %v", response, err)
	}
}

func TestARestoredPendingKnowsItsEnvelopeAndOpensTheReply(t *testing.T) {
	gateway, public := exampleGateway()
	envelope, pending, err := Seal(public, Request{Method: "POST", Path: "/ballot"}, 256)
	if err != nil {
		t.Fatal(err)
	}
	_, responder, err := gateway.Open(envelope)
	if err != nil {
		t.Fatal(err)
	}
	restored := RestorePending([PendingSize]byte(pending.Encode()))
	if response, err := restored.Open(must.Get(responder.Seal(Response{Status: 200}, 64))); err != nil || response.Status != 200 {
		t.Errorf("opened %+v, %v", response, err)
	}
	if label := LabelOf(envelope); label != restored.Label() || label == LabelOf(unhex(exampleEnvelope)) || LabelOf([]byte(header)) != (Label{}) {
		t.Errorf("the envelope has label %x, and its sender expects %x", label, restored.Label())
	}
}

func FuzzBinaryHTTP(f *testing.F) {
	f.Add(unhex(exampleRequest))
	f.Add(unhex(exampleResponse))
	f.Add(Request{Method: "POST", Path: "/ballot", Body: []byte("ballot")}.encode(64))
	f.Fuzz(func(t *testing.T, message []byte) {
		if request, err := decodeRequest(message); err == nil {
			encoded := request.encode(0)
			if again := must.Get(decodeRequest(encoded)); !bytes.Equal(again.encode(0), encoded) {
				t.Errorf("%+v came back as %+v", request, again)
			}
		}
		if response, err := decodeResponse(message); err == nil {
			encoded := response.encode(0)
			if again := must.Get(decodeResponse(encoded)); !bytes.Equal(again.encode(0), encoded) {
				t.Errorf("%+v came back as %+v", response, again)
			}
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	gateway, _ := exampleGateway()
	f.Add(unhex(exampleEnvelope))
	f.Add([]byte(header))
	f.Fuzz(func(t *testing.T, message []byte) {
		if _, _, err := gateway.Open(message); err == nil && !bytes.Equal(message, unhex(exampleEnvelope)) {
			t.Errorf("opened a forged envelope %x", message)
		}
		if _, err := new(Pending).Open(message); err == nil {
			t.Errorf("opened a forged reply %x", message)
		}
	})
}

func BenchmarkGateway(b *testing.B) {
	gateway, public := exampleGateway()
	envelope, _, err := Seal(public, Request{Method: "POST", Path: "/ballot", Body: make([]byte, 170)}, 256)
	if err != nil {
		b.Fatal(err)
	}
	var responder *Responder
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			if _, responder, err = gateway.Open(envelope); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("reply", func(b *testing.B) {
		response := Response{Status: 200, Body: make([]byte, 600)}
		for b.Loop() {
			must.Get(responder.Seal(response, 1024))
		}
	})
}
