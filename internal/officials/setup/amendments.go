package setup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/sig"
)

// A manifest's amendments lie beside it. A server's directory also has a file for each key that an amendment was to
// give it. Its secrets stay as they were made, so they still say which server it is, and no backup is ever out of date.
const (
	amendmentsSuffix = ".amendments"
	amendedKeyPrefix = "amended-"
)

// ErrKeyReplaced means that a directory lacks the key that an amendment has given its server.
var ErrKeyReplaced = errors.New("an amendment has replaced this server's key")

// AmendmentsFile returns the path of the amendments that go with a manifest's file.
func AmendmentsFile(manifestFile string) string { return manifestFile + amendmentsSuffix }

// ReadAmendments has a manifest learn those that lie beside its file, if any do. Those of an earlier vote are passed over.
func ReadAmendments(m *federation.Manifest, manifestFile string) error {
	_, err := ParseFile(AmendmentsFile(manifestFile), federation.MaxAmendmentsFileBytes, func(list []byte) (struct{}, error) {
		return struct{}{}, m.Amend(list)
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, federation.ErrOtherAmendments) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%w (the offices have them too, so a damaged file may be deleted)", err)
	}
	return nil
}

// WriteAmendments puts all that a manifest has learned beside its file.
func WriteAmendments(m *federation.Manifest, manifestFile string) error {
	return durable.Replace(AmendmentsFile(manifestFile), durable.Public, m.EncodeAmendments(m.Amendments()...))
}

// RequestAmendment draws a new key into the directory, and returns the amendment for officials to sign.
// Without an address the server stays where it is. The operator is whoever runs the host of that address, and may be empty if that is no new one.
func (d *Directory) RequestAmendment(address, operator string, now time.Time) (*federation.Amendment, error) {
	if address == "" {
		address = d.Manifest.Replica(d.ID).Address
	}
	key := sig.NewKey(sig.Random(rand.Reader))
	a, err := federation.NewAmendment(d.Manifest, &d.Secrets.Key, &key, address, now)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkMove(d.Manifest, a), checkNewOperator(d.Manifest, a, operator)); err != nil {
		return nil, err
	}
	drafts, _ := fs.Glob(os.DirFS(d.Path), "amended-*.key.*") // of killed runs, each for another key
	for _, draft := range drafts {
		name, _, _ := strings.Cut(draft, ".key.")
		durable.Tidy(filepath.Join(d.Path, name+".key"))
	}
	path := filepath.Join(d.Path, amendedKeyName(a.Key))
	if err := durable.WriteFile(path, durable.Secret, keyLine(secretKeyLabel, key.Seed())); err != nil {
		return nil, err
	}
	// An operator enters a service's directory as root. A server that could not read its new key would stop once officials had signed.
	return a, giveToOwnerOfFolder(path)
}

// SignAmendment returns the request in a file with officials' signatures added, if it has the fingerprint which they were told.
func SignAmendment(m *federation.Manifest, file, fingerprint string, signers Signers) (*federation.Amendment, error) {
	requests, err := ParseFile(file, federation.MaxAmendmentBytes, m.ParseAmendments)
	if err != nil {
		return nil, err
	}
	if len(requests) != 1 || !SameFingerprint(fingerprint, federation.Fingerprint(requests[0].Hash(m))) {
		return nil, fmt.Errorf("%s is not the request with that fingerprint: ask the server's operator for both again", file)
	}
	a := requests[0]
	if err := a.Check(m); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	if err := checkMove(m, a); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	for i := range signers.Keys {
		if err := a.Sign(m, &signers.Keys[i], signers.Boards...); err != nil {
			return nil, fmt.Errorf("key %d of %d: %w", i+1, len(signers.Keys), err)
		}
	}
	return a, nil
}

// checkMove holds a new address to the rules of the set-up.
func checkMove(m *federation.Manifest, a *federation.Amendment) error {
	if a.Address == m.Replica(a.Server).Address {
		return nil
	}
	for office := range m.Offices {
		for server := range m.Offices[office].Servers() {
			if id := (federation.ReplicaID{Office: office, Replica: server}); strings.EqualFold(m.Replica(id).Address, a.Address) {
				return fmt.Errorf("%s is the address of %s, so choose another", a.Address, m.ReplicaName(id))
			}
		}
	}
	return errors.Join(checkNeighbours(m, a), checkPorts([]string{a.Address}))
}

func amendedKeyName(key sig.PublicKey) string {
	return fmt.Sprintf("%s%x.key", amendedKeyPrefix, key[:8])
}

// AwaitsAmendment reports whether the directory has a key that none of its manifest's amendments names.
func (d *Directory) AwaitsAmendment() bool {
	files, _ := os.ReadDir(d.Path) // one that cannot be listed starts with the key that is known to be in force
	return slices.ContainsFunc(files, func(file fs.DirEntry) bool {
		names := func(a *federation.Amendment) bool { return amendedKeyName(a.Key) == file.Name() }
		return strings.HasPrefix(file.Name(), amendedKeyPrefix) && !slices.ContainsFunc(d.Manifest.Amendments(), names)
	})
}

// InForce returns a copy of the directory whose secrets have the server's key in force.
func (d *Directory) InForce() (*Directory, error) {
	amended, key := *d, d.Manifest.Replica(d.ID).Key
	if key == d.Secrets.Key.Public() {
		return &amended, nil
	}
	var err error
	amended.Secrets.Key, err = ReadKey(filepath.Join(d.Path, amendedKeyName(key)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w, and %s lacks the new one. If %s is to run here, make another amendment with `referendum amend request`",
			ErrKeyReplaced, d.Path, d.Manifest.ReplicaName(d.ID))
	}
	return &amended, err
}

// FirstInForce returns the first of some replicas' secrets whose key is in force, or whose new key lies in a folder and takes its place.
func FirstInForce(m *federation.Manifest, folder string, replicas ...federation.Secrets) (federation.Secrets, error) {
	for _, secrets := range replicas {
		id, err := m.CheckSecrets(secrets)
		if err != nil {
			return federation.Secrets{}, err
		}
		frozen := Directory{Path: folder, ID: id, Manifest: m, Secrets: secrets}
		switch dir, err := frozen.InForce(); {
		case errors.Is(err, ErrKeyReplaced), m.IsDoor(id): // a door has none of its office's secrets
		case err != nil:
			return federation.Secrets{}, err
		default:
			return dir.Secrets, nil
		}
	}
	return federation.Secrets{}, errors.New("these secrets have no replica's key in force. If amendments have replaced them all, " +
		"give --secrets the file `secrets` in a directory that has a new key: rebuild and amend one if need be")
}

// checkKeys keeps the keys that were replaced in a vote, of servers and of officials, out of the manifest that corrects or follows it.
// That vote's amendments show both. The old manifest may be nil.
func checkKeys(old *federation.Manifest, offices []federation.DraftOffice) error {
	if old == nil {
		return nil
	}
	replaced := map[sig.PublicKey]bool{}
	for _, a := range old.Amendments() {
		if a.IsCutoff() {
			continue
		}
		for _, key := range old.Keys(a.Server) {
			replaced[key] = replaced[key] || key != old.Replica(a.Server).Key
		}
	}
	unseated := map[string]bool{}
	for office := range old.Offices {
		for _, key := range old.ReplacedOfficials(office) {
			unseated[officialOf(old.Offices[office].ID, key)] = true
		}
	}
	var faults []string
	for _, o := range offices {
		faults = append(faults, unseatedAmong(o.ID, o.Officials, unseated)...)
		if slices.ContainsFunc(slices.Concat(o.Replicas, o.Doors), func(r federation.Replica) bool { return replaced[r.Key] }) {
			faults = append(faults, fmt.Sprintf("the entry of %s has a key that an amendment has replaced: it must make a new one with `referendum office`", o.ID))
		}
	}
	return listFaults(faults)
}
