package federation_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/wire"
)

func TestOnlyAMajorityOfDistinctReplicasSpeaksForAnOffice(t *testing.T) {
	spec := federationtest.Flat(1, 1)
	spec.Replicas = 5
	f := federationtest.New(spec)
	m, body := f.Manifest, []byte("body")
	sound := f.Majority(0, "seal", body)
	if read := federation.ReadStatement(wire.NewReader(sound.Append(nil))); !reflect.DeepEqual(read, sound) || m.CheckMajority("seal", read, nil) != nil {
		t.Fatalf("a sound statement came back as %+v", read)
	}
	if m.CheckSigned("seal", f.Signer(0, 4).Statement("seal", body), nil) != nil || m.CheckSigned("seal", federation.Statement{}, nil) == nil {
		t.Error("CheckSigned does not ask for exactly one signature or more")
	}
	// The same keys, under a manifest that differs in its name alone.
	f.Draft.Name = "Another"
	elsewhere := federation.NewSigner(freeze(t, f), federation.ReplicaID{}, f.Secrets[0][0].Key)

	type statement = federation.Statement
	for name, spoil := range map[string]func(*statement){
		"a minority":         func(s *statement) { s.Signatures = s.Signatures[:2] },
		"one replica twice":  func(s *statement) { s.Signatures[2] = s.Signatures[0] },
		"a false spare":      func(s *statement) { s.Signatures = append(s.Signatures, federation.ReplicaSignature{Replica: 4}) },
		"an unknown replica": func(s *statement) { s.Signatures[0].Replica = 5 },
		"another body":       func(s *statement) { s.Body = []byte("other") },
		"another office":     func(s *statement) { s.Office = 1 },
		"an unknown office":  func(s *statement) { s.Office = 3 },
		"another purpose":    func(s *statement) { *s = f.Majority(0, "receipt", body) },
		"another manifest":   func(s *statement) { s.Signatures[0].Signature = elsewhere.Sign("seal", body) },
	} {
		s := f.Majority(0, "seal", body)
		spoil(&s)
		if err := m.CheckMajority("seal", s, nil); !errors.Is(err, federation.ErrNotSigned) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzReadStatement(f *testing.F) {
	seed := uneven()
	f.Add(seed.Majority(0, "seal", []byte("body")).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		s := federation.ReadStatement(r)
		if r.Done() == nil && !bytes.Equal(s.Append(nil), data) {
			t.Error("a statement has two encodings")
		}
		if seed.Manifest.CheckSigned("seal", s, nil) == nil && string(s.Body) != "body" {
			t.Errorf("nobody signed %q", s.Body)
		}
	})
}

func TestSecretsBelongToOneReplica(t *testing.T) {
	f := uneven()
	secrets, err := federation.ParseSecrets(f.Secrets[3][1].Encode())
	if id, wrong := f.Manifest.CheckSecrets(secrets); err != nil || wrong != nil || id != (federation.ReplicaID{Office: 3, Replica: 1}) {
		t.Fatalf("got %v, %v, %v", id, err, wrong)
	}
	other := secrets
	other.Shared = f.Secrets[0][0].Shared
	if _, err := f.Manifest.CheckSecrets(other); err == nil {
		t.Error("another office's shared secret passed")
	}
	secrets.Gateway = f.Secrets[0][0].Gateway
	if _, err := f.Manifest.CheckSecrets(secrets); err == nil {
		t.Error("another office's gateway key was accepted")
	}
	if _, err := f.Manifest.CheckSecrets(federation.Secrets{}); err == nil {
		t.Error("an unknown key was accepted")
	}
}

func TestSecretsCannotBePrinted(t *testing.T) {
	secrets := uneven().Secrets[0][0]
	var out strings.Builder
	fmt.Fprintf(&out, "%v %#v %x\n", secrets, &secrets, secrets)
	slog.New(slog.NewJSONHandler(&out, nil)).Info("opened", "secrets", secrets)
	if strings.Count(out.String(), "(secrets)") != 4 {
		t.Error(out.String())
	}
}

func FuzzParseSecrets(f *testing.F) {
	f.Add(uneven().Secrets[0][0].Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if secrets, err := federation.ParseSecrets(data); err == nil && !bytes.Equal(secrets.Encode(), data) {
			t.Error("secrets have two encodings")
		}
	})
}
