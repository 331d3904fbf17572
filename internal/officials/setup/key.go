package setup

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"referendum/internal/base/durable"
	"referendum/internal/base/plaintext"
	"referendum/sig"
)

// A person's key files are one line each: a label, and 32 bytes in base64.
const (
	secretKeyLabel = "referendum secret key v1 "
	publicKeyLabel = "referendum public key v1 "
)

// ErrNotSecretKey means that a file holds no secret key at all.
var ErrNotSecretKey = errors.New("this is not a secret key: use the .key file that `referendum keygen` made")

var errNotPublicKey = errors.New("this is not a public key: use the .pub file that `referendum keygen` made")

// CreateKey makes the key of an official or of the organiser, in two new files:
// name.key, which is secret, and name.pub.
func CreateKey(name string) (secretFile, publicFile string, err error) {
	return CreateLockedKey(name, "")
}

// CreateLockedKey is CreateKey with a passphrase, unless that is empty.
//
// The public half is written first, under a name of its own. So a second run can tell the key of a killed one from an old key, and finish it.
func CreateLockedKey(name, passphrase string) (secretFile, publicFile string, err error) {
	secretFile, publicFile = name+".key", name+".pub"
	pending := publicFile + ".being-written"
	if _, err := os.Lstat(publicFile); err == nil {
		return "", "", durable.Exists(publicFile)
	}
	if _, err := os.Lstat(secretFile); err != nil {
		if err := drawKey(secretFile, pending, passphrase); err != nil {
			return "", "", err
		}
	} else if !isPair(secretFile, pending, passphrase) {
		return "", "", durable.Exists(secretFile)
	}
	durable.Tidy(secretFile)
	if err := os.Rename(pending, publicFile); err != nil {
		return "", "", err
	}
	return secretFile, publicFile, durable.SyncDir(filepath.Dir(publicFile))
}

func drawKey(secretFile, publicFile, passphrase string) error {
	key := sig.NewKey(sig.Random(rand.Reader))
	secret, err := lockKey(key, passphrase)
	if err != nil {
		return err
	}
	if err := durable.Replace(publicFile, durable.Public, keyLine(publicKeyLabel, key.Public())); err != nil {
		return err
	}
	return durable.WriteFile(secretFile, durable.Secret, secret)
}

// isPair reports whether two files have the halves of one key, which has just that passphrase.
func isPair(secretFile, publicFile, passphrase string) bool {
	public, err := ReadPublicKey(publicFile)
	if err != nil {
		return false
	}
	isLocked := false
	key, err := ParseFile(secretFile, maxSmallFile, func(file []byte) (sig.PrivateKey, error) {
		return OpenKey(file, func() (string, error) { isLocked = true; return passphrase, nil })
	})
	return err == nil && key.Public() == public && isLocked == (passphrase != "")
}

// ReadKey reads the secret half of a person's key. If that has a passphrase, it asks for it.
func ReadKey(path string) (sig.PrivateKey, error) {
	return ParseFile(path, maxSmallFile, func(file []byte) (sig.PrivateKey, error) {
		return OpenKey(file, func() (string, error) { return AskPassphrase("Passphrase of " + path + ": ") })
	})
}

// OpenKey reads the content of a .key file. It calls passphrase only if the key has one.
func OpenKey(file []byte, passphrase func() (string, error)) (sig.PrivateKey, error) {
	line, err := unlockKey(file, passphrase)
	if err != nil {
		return sig.PrivateKey{}, err
	}
	seed, err := parseKeyLine(line, secretKeyLabel, ErrNotSecretKey)
	return sig.NewKey(seed), err
}

// ReadPublicKey reads the public half of a person's key.
func ReadPublicKey(path string) (sig.PublicKey, error) {
	return ParseFile(path, maxSmallFile, func(file []byte) (sig.PublicKey, error) { return parseKeyLine(file, publicKeyLabel, errNotPublicKey) })
}

func keyLine(label string, key [32]byte) []byte {
	return append(base64.StdEncoding.AppendEncode([]byte(label), key[:]), '\n')
}

// parseKeyLine never quotes the file, which may hold a secret.
func parseKeyLine(file []byte, label string, otherwise error) (key [32]byte, _ error) {
	text, err := plaintext.ToUTF8(file)
	text, found := bytes.CutPrefix(bytes.TrimSpace(text), []byte(label))
	if err != nil || !found {
		return key, otherwise
	}
	if err := sig.DecodeText(key[:], text); err != nil {
		return key, fmt.Errorf("the key is damaged: %w", err)
	}
	return key, nil
}
