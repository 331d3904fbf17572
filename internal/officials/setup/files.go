package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/plaintext"
)

// maxSmallFile bounds every file that holds keys or describes one office.
const maxSmallFile = 64 << 10

// ReadManifest reads and checks a frozen manifest, with any amendments that lie beside it.
func ReadManifest(path string) (*federation.Manifest, error) {
	m, err := ParseFile(path, federation.MaxManifestBytes, federation.ParseManifest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the manifest, which the vote's organiser publishes, is needed: %w", err)
	}
	if err != nil {
		return nil, err
	}
	return m, ReadAmendments(m, path)
}

// ReadRoll reads a roll.
func ReadRoll(path string) (*federation.Roll, error) {
	return ParseFile(path, federation.MaxRollBytes, federation.ParseRoll)
}

// ReadText reads a text that a person saved.
func ReadText(path string) (string, error) {
	text, err := ParseFile(path, federation.MaxManifestBytes, plaintext.ToUTF8)
	return string(text), err
}

// ReadSecrets reads one replica's secrets.
func ReadSecrets(path string) (federation.Secrets, error) {
	return ParseFile(path, maxSmallFile, federation.ParseSecrets)
}

// ParseFile reads a plain file of at most limit bytes, and names it in any error.
func ParseFile[T any](path string, limit int, parse func([]byte) (T, error)) (value T, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return value, err
	}
	if !info.Mode().IsRegular() || info.Size() > int64(limit) {
		return value, fmt.Errorf("%s is not a plain file of at most %d bytes", path, limit)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func linkOrCreate(existing, path string, encode func() []byte) error {
	if existing != "" {
		return os.Link(existing, path)
	}
	return durable.WriteFile(path, durable.Public, encode())
}

// listDir lists a directory, but for the folder that a newly formatted volume has.
func listDir(path string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(path)
	return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == "lost+found" }), err
}

// makeEmptyDir makes a private directory, or accepts one that is empty.
func makeEmptyDir(path string) error {
	if err := os.MkdirAll(path, durable.SecretDir); err != nil {
		return err
	}
	entries, err := listDir(path)
	if err == nil && len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and nothing in it is ever written over", path)
	}
	return err
}
