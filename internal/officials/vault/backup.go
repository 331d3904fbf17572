// Package vault looks after the secrets of one vote. It locks them in a backup from which an
// office can be rebuilt, and destroys them once no count needs them.
package vault

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/sig"
	"referendum/wire"
)

const (
	backupHeader   = "referendum backup\n"
	backupVersion  = 1
	maxBackupBytes = federation.MaxManifestBytes + federation.MaxRollBytes + federation.MaxRoll + 1<<20
	maxSecretsSize = 1 << 10

	// LeastOfficials lets a backup outlast the loss of one key.
	LeastOfficials = federation.OfficialsQuorum + 1
)

// A Backup is all that the machines of one office need besides their keepers' copies.
type Backup struct {
	Manifest *federation.Manifest
	Office   int
	Roll     *federation.Roll     // nil above the municipal level
	Secrets  []federation.Secrets // of each replica, and then of each added door
}

// Contents returns what goes into the directory of one server, which takes its log from others.
func (b *Backup) Contents(server int) setup.Contents {
	return setup.Contents{Manifest: b.Manifest, Secrets: b.Secrets[server], Roll: b.Roll, Replacement: true}
}

// check makes sure that every server of the office could be rebuilt.
func (b *Backup) check() error {
	if !b.Manifest.HasOffice(b.Office) || len(b.Secrets) != len(b.Manifest.Offices[b.Office].Servers()) {
		return errors.New("a backup must have the secrets of each replica and door of one office")
	}
	for server := range b.Secrets {
		d, err := b.Contents(server).Check()
		if err != nil {
			return err
		}
		if want := (federation.ReplicaID{Office: b.Office, Replica: server}); d.ID != want {
			return fmt.Errorf("the secrets of %s stand in place of those of %s", b.Manifest.ReplicaName(d.ID), b.Manifest.ReplicaName(want))
		}
	}
	return nil
}

// Lock returns the backup as a file that any two of some officials can open, and none alone.
func (b *Backup) Lock(officials []sig.PublicKey) ([]byte, error) {
	if len(officials) < LeastOfficials || len(officials) > federation.MaxOfficials {
		return nil, fmt.Errorf("a backup is locked for %d to %d officials, so that two can still open it when a key is lost: give each one's .pub file with --official",
			LeastOfficials, federation.MaxOfficials)
	}
	if err := b.check(); err != nil {
		return nil, err
	}
	key := sig.Cipher(sig.Random(rand.Reader))
	locks, err := lockForPairs(officials, key)
	if err != nil {
		return nil, err
	}
	head := wire.AppendU32(slices.Concat([]byte(backupHeader), []byte{backupVersion}, b.Manifest.Hash[:]), b.Office)
	head = wire.AppendList(head, officials, func(to []byte, key sig.PublicKey) []byte { return append(to, key[:]...) })
	head = wire.AppendList(head, locks, wire.AppendBytes)
	file := key.Lock(head, sha256.Sum256(head), b.encode())
	checksum := sha256.Sum256(file)
	return append(file, checksum[:]...), nil
}

func (b *Backup) encode() []byte {
	var roll, towns []byte
	if b.Roll != nil {
		roll = b.Roll.Encode()
	}
	if b.Roll != nil && b.Roll.KnowsTowns() {
		towns = b.Roll.EncodeTowns()
	}
	plain := wire.AppendBytes(wire.AppendBytes(nil, b.Manifest.Encode()), roll)
	plain = wire.AppendList(plain, b.Secrets, func(to []byte, s federation.Secrets) []byte { return wire.AppendBytes(to, s.Encode()) })
	return append(plain, towns...)
}

// A Locked backup shows only whose it is, and who can open it.
type Locked struct {
	Manifest  [32]byte // its hash
	Office    int
	Officials []sig.PublicKey

	head  []byte
	locks [][]byte // one for each pair of officials
	body  []byte
}

// ReadLocked reads a backup's file.
func ReadLocked(path string) (*Locked, error) {
	return setup.ParseFile(path, maxBackupBytes, ParseLocked)
}

// ParseLocked reads what [Backup.Lock] wrote. It finds damage without any key.
func ParseLocked(file []byte) (*Locked, error) {
	if !bytes.HasPrefix(file, []byte(backupHeader)) {
		return nil, errors.New("this is not a backup, as `referendum secrets backup` makes it")
	}
	end := len(file) - sha256.Size
	if end < len(backupHeader) || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, errors.New("this backup is damaged or cut short: use another copy")
	}
	l, r := new(Locked), wire.NewReader(file[len(backupHeader):end])
	r.Version(backupVersion)
	r.Fill(l.Manifest[:])
	l.Office = r.U32()
	l.Officials = wire.ReadList(r, federation.MaxOfficials, func(r *wire.Reader) (key sig.PublicKey) {
		r.Fill(key[:])
		return key
	})
	count := len(pairsOf(len(l.Officials)))
	l.locks = wire.ReadList(r, count, func(r *wire.Reader) []byte { return r.Bytes(lockSize) })
	if len(l.locks) != count {
		r.Fail("it lacks a lock")
	}
	l.body = r.Rest()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a backup: %w", err)
	}
	l.head = file[:end-len(l.body)]
	return l, nil
}

// Open unlocks the backup with the keys of two of its officials, and checks all that is in it.
func (l *Locked) Open(keys []sig.PrivateKey) (*Backup, error) {
	key, err := unlockWithPair(l.Officials, l.locks, keys)
	if err != nil {
		return nil, err
	}
	plain, sound := key.Unlock(sha256.Sum256(l.head), l.body)
	if !sound {
		return nil, errAltered
	}
	b, err := parseBackup(plain, l.Office)
	if err != nil {
		return nil, err
	}
	if b.Manifest.Hash != l.Manifest {
		return nil, errAltered
	}
	return b, b.check()
}

func parseBackup(plain []byte, office int) (_ *Backup, err error) {
	b, r := &Backup{Office: office}, wire.NewReader(plain)
	manifest, roll := r.Bytes(federation.MaxManifestBytes), r.Bytes(federation.MaxRollBytes)
	b.Secrets = wire.ReadList(r, federation.MaxServers, func(r *wire.Reader) federation.Secrets {
		s, err := federation.ParseSecrets(r.Bytes(maxSecretsSize))
		if err != nil {
			r.Fail("%v", err)
		}
		return s
	})
	towns := r.Rest()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a backup: %w", err)
	}
	if b.Manifest, err = federation.ParseManifest(manifest); err == nil && len(roll) > 0 {
		b.Roll, err = federation.ParseRoll(roll)
	}
	if err == nil && b.Roll != nil && b.Manifest.HasOffice(office) && len(towns) > 0 {
		b.Roll, err = b.Roll.ParseTowns(&b.Manifest.Offices[office], towns)
	}
	return b, err
}
