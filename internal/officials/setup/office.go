package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/preflight"
	"referendum/sig"
)

// An Office is what its officials decide before they make its keys.
type Office struct {
	ID, Name  string
	Parent    string   // empty at the top
	Addresses []string // one for each replica; none for a place that a neighbour is to count
	Operator  string   // who runs its machines, if not the office itself

	TakesVotes bool
	Roll       *federation.Roll // for its first vote, unless it hands that in by itself; implies TakesVotes
	Officials  []sig.PublicKey  // two or more, or at a municipal office perhaps none
}

// OfficeFiles are the paths of what [CreateOffice] made.
type OfficeFiles struct {
	Entry   string   // public: goes to the organiser
	Secrets []string // one for each replica, to go to its machine
}

// CreateOffice makes one office's keys in a new directory.
func CreateOffice(dir string, office Office) (OfficeFiles, error) {
	if office.Roll != nil {
		if owner := office.Roll.Label().Office; owner != "" && owner != federation.FoldID(office.ID) {
			return OfficeFiles{}, fmt.Errorf("this is the roll of %s, with which no resident of %s could vote", owner, office.ID)
		}
		if label := office.Roll.Label(); len(label.Follows) > 0 || len(label.Classes) > 0 { // an entry cannot say that, so the roll is handed in by itself
			office.Roll, office.TakesVotes = nil, true
		}
	}
	draft, secrets := office.drawKeys()
	if err := checkEntry(draft); err != nil {
		return OfficeFiles{}, err
	}
	if err := checkPorts(office.Addresses); err != nil {
		return OfficeFiles{}, err
	}
	return writeOffice(dir, draft, secrets, newLedger())
}

// writeOffice makes the directory that [ReadOffice] reads.
func writeOffice(dir string, draft federation.DraftOffice, secrets []federation.Secrets, served *ledger) (OfficeFiles, error) {
	entry, err := encodeEntry(draft)
	if err != nil {
		return OfficeFiles{}, err
	}
	files := OfficeFiles{Entry: filepath.Join(dir, draft.ID+entrySuffix)}
	err = durable.CreateDir(dir, func(unfinished string) error {
		for i := range secrets {
			name := secretsFile(len(draft.Replicas), i)
			files.Secrets = append(files.Secrets, filepath.Join(dir, name))
			if err := durable.WriteFile(filepath.Join(unfinished, name), durable.Secret, secrets[i].Encode()); err != nil {
				return err
			}
		}
		if served.lines() > 0 {
			if err := durable.WriteFile(filepath.Join(unfinished, officeRecord+servedSuffix), durable.Public, served.encode()); err != nil {
				return err
			}
		}
		return durable.WriteFile(filepath.Join(unfinished, draft.ID+entrySuffix), durable.Public, entry)
	})
	return files, err
}

func checkPorts(addresses []string) error {
	for _, address := range addresses {
		if err := preflight.CheckPort(address); err != nil {
			return fmt.Errorf("the address %s: %w, so choose another, such as 443 or 7100", address, err)
		}
	}
	return nil
}

// ServerName names the files of a replica or of an added door, at an office of so many replicas.
func ServerName(replicas, server int) string {
	if server >= replicas {
		return fmt.Sprint("door-", server)
	}
	return fmt.Sprint("replica-", server)
}

func secretsFile(replicas, server int) string { return ServerName(replicas, server) + ".secrets" }

func entryIn(dir string) (string, error) {
	files, err := ListFiles(dir)
	if err != nil {
		return "", err
	}
	files = slices.DeleteFunc(files, func(path string) bool { return filepath.Ext(path) != entrySuffix })
	if len(files) != 1 {
		return "", fmt.Errorf("%s must hold one entry, ID%s, as `referendum office` made it", dir, entrySuffix)
	}
	return files[0], nil
}

// ReadOffice reads what [CreateOffice] and [AddDoors] made. The doors' secrets come last.
func ReadOffice(dir string) (sent federation.DraftOffice, secrets []federation.Secrets, err error) {
	entry, err := entryIn(dir)
	if err != nil {
		return sent, nil, err
	}
	if sent, err = ReadEntry(entry); err == nil && len(sent.Replicas) == 0 {
		err = fmt.Errorf("%s has no replicas", sent.ID)
	}
	servers := slices.Concat(sent.Replicas, sent.Doors)
	secrets = make([]federation.Secrets, len(servers))
	for i := 0; err == nil && i < len(secrets); i++ {
		name := secretsFile(len(sent.Replicas), i)
		if secrets[i], err = ReadSecrets(filepath.Join(dir, name)); err == nil && secrets[i].Key.Public() != servers[i].Key {
			err = fmt.Errorf("%s in %s is not that of %s/%d", name, dir, sent.ID, i)
		}
	}
	return sent, secrets, err
}

// NameProviders has the entry in an office's directory say whose machines its replicas are on, where those are not its operator's.
// That is no part of a manifest, so it may change after a freeze.
func NameProviders(dir string, providerOf func(host string) string) error {
	path, err := entryIn(dir)
	if err != nil {
		return err
	}
	draft, err := ReadEntry(path)
	if err != nil {
		return err
	}
	var providers []string
	for _, replica := range draft.Replicas {
		if provider := providerOf(replica.Host()); provider != draft.Operator && !slices.Contains(providers, provider) {
			providers = append(providers, provider)
		}
	}
	if slices.Equal(providers, draft.Providers) || checkForOneVote(path) != nil { // a new entry would hide that its secrets are old
		return nil
	}
	draft.Providers = providers
	entry, err := encodeEntry(draft)
	if err != nil {
		return err
	}
	return durable.Replace(path, durable.Public, entry)
}

func (o Office) drawKeys() (federation.DraftOffice, []federation.Secrets) {
	draft := federation.DraftOffice{ID: o.ID, Name: o.Name, Parent: o.Parent, Operator: federation.FoldOperator(o.Operator), Officials: o.Officials}
	if o.Roll != nil {
		setRoll(&draft, o.Roll)
	}
	secrets := make([]federation.Secrets, len(o.Addresses))
	for i, address := range o.Addresses {
		secrets[i].Key = sig.NewKey(sig.Random(rand.Reader))
		draft.Replicas = append(draft.Replicas, federation.Replica{Address: address, Key: secrets[i].Key.Public()})
	}
	drawVoteSecrets(&draft, o.TakesVotes || o.Roll != nil, secrets)
	return draft, secrets
}

// drawVoteSecrets gives an office's replicas what they share in one vote, and its entry the public halves.
func drawVoteSecrets(draft *federation.DraftOffice, municipal bool, replicas []federation.Secrets) {
	var gateway sig.Exchange
	if municipal {
		gateway = sig.NewExchange(sig.Random(rand.Reader))
	}
	shared := sig.Random(rand.Reader)
	draft.Gateway, draft.Exchange = gateway.Public, federation.Secrets{Shared: shared}.Exchange().Public
	for i := range replicas {
		replicas[i].Gateway, replicas[i].Shared = gateway.Secret, shared
	}
}

// checkEntry finds an office's mistakes before its entry travels.
func checkEntry(draft federation.DraftOffice) error {
	switch municipal := takesVotes(draft); {
	case municipal && len(draft.Replicas) == 0:
		return errors.Join(federation.CheckID(draft.ID), federation.CheckText("name", draft.Name, federation.MaxNameBytes))
	case municipal && len(draft.Officials) == 1:
		return errors.New("officials sign in twos, so an office that takes votes has two or more, or none")
	case !municipal && len(draft.Officials) == 0:
		return errors.New("an office needs a roll or the tree if it takes votes, and otherwise the keys of two or more officials")
	}
	if err := draft.Check(); err != nil {
		return err
	}
	return checkAddresses([]federation.DraftOffice{draft})
}

func checkAddresses(offices []federation.DraftOffice) error {
	users := make(map[string]string)
	for _, office := range offices {
		for i, replica := range slices.Concat(office.Replicas, office.Doors) {
			name := fmt.Sprintf("%s/%d", office.ID, i)
			if other, taken := users[replica.Address]; taken {
				return fmt.Errorf("the replicas %s and %s have the same address, %s", other, name, replica.Address)
			}
			users[replica.Address] = name
		}
	}
	return nil
}
