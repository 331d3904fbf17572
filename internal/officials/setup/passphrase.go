package setup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/term"
	"golang.org/x/text/unicode/norm"

	"referendum/internal/base/durable"
	"referendum/internal/base/plaintext"
	"referendum/sig"
)

// A key with a passphrase is the plain key's line in an armoured file of age (https://age-encryption.org/v1).

const (
	// shortestPassphrase is in characters. Whoever has the file can try guesses without limit.
	shortestPassphrase = 12
	// mostWork is the largest scrypt factor that a file may ask for. That takes 1 GB, or four times what we write.
	mostWork = 20
)

// ErrWrongPassphrase means that a key has a passphrase, and another one was given.
var ErrWrongPassphrase = errors.New("the passphrase is wrong")

// AsTyped drops a file's byte-order mark. It also joins each accent to its letter, since keyboards differ in that.
func AsTyped(passphrase string) string {
	return norm.NFC.String(strings.TrimPrefix(passphrase, "\ufeff"))
}

// lockKey returns the content of a .key file, which is plain if the passphrase is empty.
func lockKey(key sig.PrivateKey, passphrase string) ([]byte, error) {
	line := keyLine(secretKeyLabel, key.Seed())
	if passphrase == "" {
		return line, nil
	}
	if _, err := plaintext.ToUTF8([]byte(passphrase)); err != nil { // nobody could type it again
		return nil, errors.New("the passphrase is not UTF-8 text: save its file as UTF-8, or set the terminal to that")
	}
	if passphrase = AsTyped(passphrase); utf8.RuneCountInString(passphrase) < shortestPassphrase {
		return nil, fmt.Errorf("a passphrase needs at least %d characters, such as four words that you have drawn at random", shortestPassphrase)
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	armoured := armor.NewWriter(&file)
	plain, err := age.Encrypt(armoured, recipient)
	if err != nil {
		return nil, err
	}
	_, err = plain.Write(line)
	err = errors.Join(err, plain.Close(), armoured.Close())
	return file.Bytes(), err
}

// unlockKey returns a plain file as it is.
func unlockKey(file []byte, ask func() (string, error)) ([]byte, error) {
	text, err := plaintext.ToUTF8(file)
	if text = bytes.TrimSpace(text); err != nil || !bytes.HasPrefix(text, []byte(armor.Header)) {
		return file, nil
	}
	passphrase, err := ask()
	if err != nil {
		return nil, err
	}
	var identities []age.Identity
	// Release 0.11.0 locked keys with a file's byte-order mark too.
	for _, form := range slices.Compact([]string{AsTyped(passphrase), norm.NFC.String(passphrase)}) {
		identity, err := age.NewScryptIdentity(form)
		if err != nil { // it is empty
			return nil, ErrWrongPassphrase
		}
		identity.SetMaxWorkFactor(mostWork)
		identities = append(identities, identity)
	}
	plain, err := age.Decrypt(armor.NewReader(bytes.NewReader(text)), identities...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, ErrWrongPassphrase
	} else if err == nil {
		text, err = io.ReadAll(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("the key is damaged: %w", err)
	}
	return text, nil
}

// SetPassphrase writes a key into its file anew, with another passphrase or with none.
func SetPassphrase(path string, key sig.PrivateKey, passphrase string) error {
	file, err := lockKey(key, passphrase)
	if err != nil {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil { // or only the link would be replaced
		return err
	}
	if err := durable.RemoveDrafts(filepath.Dir(path), filepath.Base(path)); err != nil { // one may lack the passphrase
		return err
	}
	return durable.Replace(path, durable.Secret, file)
}

// AskPassphrase asks at the terminal, which shows nothing of the answer. If standard input is no terminal, it takes one line of that.
func AskPassphrase(prompt string) (string, error) {
	input := int(os.Stdin.Fd())
	if !term.IsTerminal(input) {
		return readOneLine(os.Stdin)
	}
	// In raw mode Ctrl-C is a key like any other, so the terminal is always put back as it was.
	before, err := term.MakeRaw(input)
	if err != nil {
		return "", err
	}
	passphrase, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		fmt.Fprint(os.Stderr, "\r\n")
		err = errors.New("no passphrase was typed")
	}
	return passphrase, errors.Join(err, term.Restore(input, before))
}

// readOneLine reads nothing beyond it, since the next may be another key's, or a scanned card.
func readOneLine(r io.Reader) (string, error) {
	var line []byte
	for next := make([]byte, 1); len(line) < maxSmallFile; line = append(line, next[0]) {
		_, err := io.ReadFull(r, next)
		if err != nil && len(line) == 0 {
			return "", errors.New("a passphrase is needed: run this at a terminal, or give it as a line of standard input")
		}
		if err != nil || next[0] == '\n' {
			break
		}
	}
	return strings.TrimSuffix(string(line), "\r"), nil
}
