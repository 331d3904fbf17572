package setup

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"

	"referendum/internal/base/durable"
	"referendum/sig"
)

// A person's key files are one line each: a label, and 32 bytes in base64.
const (
	secretKeyLabel = "referendum secret key v1 "
	publicKeyLabel = "referendum public key v1 "
)

// CreateKey makes the key of an official or of the organiser, in two new files:
// name.key, which is secret, and name.pub.
func CreateKey(name string) (secretFile, publicFile string, err error) {
	secretFile, publicFile = name+".key", name+".pub"
	key := sig.NewKey(sig.Random(rand.Reader))
	if err := durable.WriteFile(secretFile, durable.Secret, keyLine(secretKeyLabel, key.Seed())); err != nil {
		return "", "", err
	}
	if err := durable.WriteFile(publicFile, durable.Public, keyLine(publicKeyLabel, key.Public())); err != nil {
		return "", "", errors.Join(err, os.Remove(secretFile))
	}
	return secretFile, publicFile, nil
}

// ReadKey reads the secret half of a person's key.
func ReadKey(path string) (sig.PrivateKey, error) {
	seed, err := readKeyLine(path, secretKeyLabel, "this is not a secret key: use the .key file that `referendum keygen` made")
	return sig.NewKey(seed), err
}

// ReadPublicKey reads the public half of a person's key.
func ReadPublicKey(path string) (sig.PublicKey, error) {
	return readKeyLine(path, publicKeyLabel, "this is not a public key: use the .pub file that `referendum keygen` made")
}

func keyLine(label string, key [32]byte) []byte {
	return append(base64.StdEncoding.AppendEncode([]byte(label), key[:]), '\n')
}

// readKeyLine never quotes the file, which may hold a secret.
func readKeyLine(path, label, otherwise string) ([32]byte, error) {
	return ParseFile(path, maxSmallFile, func(data []byte) (key [32]byte, err error) {
		text, err := toUTF8(data)
		text, found := bytes.CutPrefix(bytes.TrimSpace(text), []byte(label))
		if err != nil || !found {
			return key, errors.New(otherwise)
		}
		if err := sig.DecodeText(key[:], text); err != nil {
			return key, fmt.Errorf("the key is damaged: %w", err)
		}
		return key, nil
	})
}
