package main

import (
	"errors"
	"fmt"

	"referendum/internal/officials/setup"
)

type keygenCmd struct {
	Name       string `arg:"" help:"What to call the two files: NAME.key and NAME.pub."`
	Passphrase bool   `help:"Ask for a passphrase, without which the .key file is of no use."`
}

func (c *keygenCmd) Run() error {
	passphrase, err := newPassphrase(c.Passphrase)
	if err != nil {
		return err
	}
	secret, public, err := setup.CreateLockedKey(c.Name, passphrase)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is secret: keep it to yourself.\n%s is public.\n", secret, public)
	return nil
}

// newPassphrase asks twice, if one is wanted at all.
func newPassphrase(wanted bool) (string, error) {
	if !wanted {
		return "", nil
	}
	answers, err := readEach([]string{"New passphrase: ", "The same again: "}, setup.AskPassphrase)
	switch {
	case err != nil:
		return "", err
	case setup.AsTyped(answers[0]) != setup.AsTyped(answers[1]):
		return "", errors.New("the two passphrases differ, so nothing was written")
	case answers[0] == "":
		return "", errors.New("the passphrase is empty, so nothing was written")
	}
	return answers[0], nil
}

type passphraseCmd struct {
	Key    string `arg:"" help:"The .key file, which is overwritten."`
	Remove bool   `help:"Leave the key without a passphrase."`
}

func (*passphraseCmd) Help() string {
	return "Every command asks for a key's passphrase at the terminal. Without a terminal, it reads one line of standard input for each. A forgotten passphrase is a lost key."
}

func (c *passphraseCmd) Run() error {
	key, err := setup.ReadKey(c.Key)
	if err != nil {
		return err
	}
	passphrase, err := newPassphrase(!c.Remove)
	if err != nil {
		return err
	}
	if err := setup.SetPassphrase(c.Key, key, passphrase); err != nil {
		return err
	}
	if c.Remove {
		fmt.Fprintf(stdout, "%s has no passphrase now.\n", c.Key)
	} else {
		fmt.Fprintf(stdout, "%s has the new passphrase. Earlier copies of it still open as they did, so replace them.\n", c.Key)
	}
	return nil
}
