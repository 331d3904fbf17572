package setup

import (
	"bytes"
	"encoding/base64"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestAKeyOpensOnlyWithItsPassphrase(t *testing.T) {
	const composed, decomposed = "caf\u00e9 horse staple", "cafe\u0301 horse staple"
	name := filepath.Join(t.TempDir(), "chair")
	_, _, err := CreateLockedKey(name, "short")
	wantError(t, err, "at least 12 characters")
	secret, public, err := CreateLockedKey(name, composed)
	must.Do(err)
	file := must.Get(os.ReadFile(secret))
	open := func(file []byte, passphrase string) error {
		key, err := OpenKey(file, func() (string, error) { return passphrase, nil })
		if seed := key.Seed(); err == nil && (key.Public() != must.Get(ReadPublicKey(public)) || bytes.Contains(file, base64.StdEncoding.AppendEncode(nil, seed[:]))) {
			t.Error("the file has another key, or shows it")
		}
		return err
	}
	// Notepad adds a byte-order mark, and changes the ends of lines.
	must.Do(open(append([]byte("\ufeff"), bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n"))...), decomposed))
	for _, wrong := range []string{"", "cafe horse staple"} {
		if err := open(file, wrong); !errors.Is(err, ErrWrongPassphrase) {
			t.Errorf("%q gives %v", wrong, err)
		}
	}
	wantError(t, open(file[:len(file)-60], composed), "damaged")

	key := must.Get(OpenKey(file, func() (string, error) { return composed, nil }))
	must.Do(SetPassphrase(secret, key, ""))
	if must.Get(ReadKey(secret)) != key {
		t.Error("without its passphrase it is another key")
	}
}

func TestAPassphraseFromAWindowsFileCanBeTypedAgain(t *testing.T) {
	key := federationtest.New(federationtest.Flat(1)).Organiser
	_, err := lockKey(key, "gr\xfcne Wiese am Bach")
	wantError(t, err, "not UTF-8")
	const words, marked = "grüne Wiese am Bach", "\ufeffgrüne Wiese am Bach"
	// The second is locked with the mark, as release 0.11.0 did it.
	for locked, typed := range map[string]string{marked: words, "\ufeff" + marked: marked} {
		if _, err := unlockKey(must.Get(lockKey(key, locked)), func() (string, error) { return typed, nil }); err != nil {
			t.Errorf("locked with %q, and opened with %q: %v", locked, typed, err)
		}
	}
}
