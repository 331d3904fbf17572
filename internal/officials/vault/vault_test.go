package vault

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

var keys = []sig.PrivateKey{sig.NewKey([32]byte{1}), sig.NewKey([32]byte{2}), sig.NewKey([32]byte{3}), sig.NewKey([32]byte{4})}

func publicOf(keys ...sig.PrivateKey) (public []sig.PublicKey) {
	for _, key := range keys {
		public = append(public, key.Public())
	}
	return public
}

// townsBackup is that of a town with an added door.
func townsBackup(voters int) (*Backup, []byte) {
	spec := federationtest.Flat(voters, 1)
	spec.Offices[0].Doors = 1
	f := federationtest.New(spec)
	b := &Backup{Manifest: f.Manifest, Roll: f.Rolls[0], Secrets: f.Secrets[0]}
	return b, must.Get(b.Lock(publicOf(keys...)))
}

func TestAnyTwoOfficialsOpenABackupAndNoneAlone(t *testing.T) {
	b, file := townsBackup(3)
	locked := must.Get(ParseLocked(file))
	for i, first := range keys {
		for j, second := range keys {
			opened, err := locked.Open([]sig.PrivateKey{first, second})
			if (err == nil) != (i != j) {
				t.Fatalf("officials %d and %d: %v", i, j, err)
			}
			if i != j && (!reflect.DeepEqual(opened.Secrets, b.Secrets) || opened.Roll.Root() != b.Roll.Root()) {
				t.Errorf("officials %d and %d get something else", i, j)
			}
		}
		// One who takes off every layer that her key fits is left with no key of the backup.
		for _, lock := range locked.locks {
			for inner, err := lock, error(nil); err == nil; inner, err = openAs(&first, lock) {
				lock = inner
			}
			if len(lock) == len(sig.Cipher{}) {
				t.Errorf("official %d opens a lock alone", i)
			}
		}
	}
	if bytes.Contains(file, b.Secrets[0].Shared[:]) {
		t.Error("the file shows the shared secret")
	}
}

func TestABackupThatWouldFailItsOfficeIsNotMade(t *testing.T) {
	b, _ := townsBackup(3)
	other, _ := townsBackup(4)
	for want, c := range map[string]struct {
		Backup
		officials []sig.PublicKey
	}{
		"3 to 16":      {*b, publicOf(keys[:2]...)},
		"named twice":  {*b, publicOf(keys[0], keys[1], keys[0])},
		"is damaged":   {*b, append(publicOf(keys...), sig.PublicKey{1})},
		"roll":         {Backup{b.Manifest, 0, other.Roll, b.Secrets}, publicOf(keys...)},
		"each replica": {Backup{b.Manifest, 0, b.Roll, b.Secrets[:3]}, publicOf(keys...)},
		"in place of":  {Backup{b.Manifest, 0, b.Roll, slices.Repeat(b.Secrets[:1], 4)}, publicOf(keys...)},
	} {
		if _, err := c.Lock(c.officials); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func withChecksum(file []byte) []byte {
	checksum := sha256.Sum256(file)
	return slices.Concat(file, checksum[:])
}

func TestEveryChangeToABackupIsFound(t *testing.T) {
	_, file := townsBackup(3)
	for at := 0; at < len(file)-sha256.Size; at += 7 {
		changed := slices.Clone(file)
		changed[at] ^= 1
		for _, damaged := range [][]byte{changed, file[:at]} {
			if _, err := ParseLocked(damaged); err == nil {
				t.Fatalf("damage at byte %d is not found without keys", at)
			}
		}
		if locked, err := ParseLocked(withChecksum(changed[:len(file)-sha256.Size])); err == nil {
			if _, err := locked.Open(keys); err == nil {
				t.Fatalf("it opens with byte %d altered", at)
			}
		}
	}
}

// Anyone can lock a text for the officials, so what is inside is read as warily as the rest.
func FuzzBackup(f *testing.F) {
	b, file := townsBackup(1)
	f.Add(file[:len(file)-sha256.Size])
	f.Add(b.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		opened, err := parseBackup(data, 0)
		if locked, notLocked := ParseLocked(withChecksum(data)); notLocked == nil {
			opened, err = locked.Open(keys)
		}
		if err == nil && opened.check() == nil && opened.Secrets[0].Shared != b.Secrets[0].Shared {
			t.Error("other secrets pass for the office's")
		}
	})
}

func TestDestroyingLeavesOnlyTheSigningKeyEvenBehindLinks(t *testing.T) {
	b, file := townsBackup(3)
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	must.Get(setup.Write(at("replica"), b.Contents(1)))
	must.Get(setup.Write(at("door"), b.Contents(3)))
	must.Do(os.Link(at("replica/secrets"), at("hard")))
	must.Do(os.WriteFile(at("backup"), file, 0o600))
	must.Do(os.Symlink(at("backup"), at("soft")))

	other, _ := townsBackup(4)
	if _, _, err := FindCopies(other.Manifest, []string{at("backup")}); err == nil {
		t.Error("the backup passes for that of another vote")
	}
	_, copies, err := FindCopies(b.Manifest, []string{at("replica"), at("door"), at("soft"), at("backup")})
	must.Do(err)
	for _, c := range copies {
		must.Do(c.Destroy())
	}
	if left := must.Get(setup.ReadSecrets(at("replica/secrets"))); left != (federation.Secrets{Key: b.Secrets[1].Key}) {
		t.Error("the replica has more or less than its signing key")
	}
	if bytes.Contains(must.Get(os.ReadFile(at("hard"))), b.Secrets[1].Shared[:]) {
		t.Error("a hard link keeps the shared secret")
	}
	if _, err := os.Stat(at("backup")); err == nil {
		t.Error("the backup is still there")
	}
}

func TestKeysThatACorrectionHasRetiredCanBeDestroyed(t *testing.T) {
	b, file := townsBackup(3)
	replica, backup := filepath.Join(t.TempDir(), "replica"), filepath.Join(t.TempDir(), "backup")
	must.Get(setup.Write(replica, b.Contents(1)))
	must.Do(os.WriteFile(backup, file, 0o600))
	spec := federationtest.Flat(3, 1)
	spec.Seed, spec.Replaces = 7, b.Manifest.Hash
	spec.Offices[0], spec.Offices[1] = spec.Offices[1], spec.Offices[0]
	correction := federationtest.New(spec).Manifest

	office, copies, err := FindCopies(correction, []string{replica, backup}, b.Manifest)
	if err != nil || len(copies) != 2 || correction.Offices[office].ID != b.Manifest.Offices[0].ID {
		t.Errorf("%d copies of office %d: %v", len(copies), office, err)
	}
}
