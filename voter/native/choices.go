package native

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"referendum/voter"
)

// CheckOwnFile keeps the receipts from replacing the wallet, or a file that goes with it.
func CheckOwnFile(wallet, receipts string) error {
	resolved, err := Resolve(receipts)
	if err == nil && slices.Contains([]string{wallet, choicesFile(wallet), wallet + ".lock"}, resolved) {
		return errors.New("the wallet and the receipts need a file each")
	}
	return err
}

// ReceiptsFile returns where a wallet's receipts go by default.
func ReceiptsFile(wallet string) string { return wallet + ".receipts" }

func choicesFile(wallet string) string { return wallet + ".choices" }

// KeepChoices stores the choices beside a wallet until they have their answers. If none are
// given, it takes those of an earlier visit that was still waiting.
func KeepChoices(wallet string, config *voter.Config) error {
	saved, err := ReadRegular(choicesFile(wallet), voter.MaxWalletSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	earlier := *config
	earlier.Choices = nil
	if err := earlier.RecallChoices(saved); err != nil {
		return fmt.Errorf("%s: %w", choicesFile(wallet), err)
	}
	config.Keep = func(choices []byte) error { return ReplaceFile(choicesFile(wallet), choices) }
	if len(config.Choices) == 0 {
		config.Choices, config.Cast, config.Tried = earlier.Choices, earlier.Cast, earlier.Tried
		return nil
	}
	config.CastOver(&earlier, time.Now())
	return config.Keep(config.EncodeChoices())
}

// DropChoices removes the stored choices once each has its answer.
func DropChoices(wallet string, results []voter.Result) {
	if !slices.ContainsFunc(results, voter.Result.NeedsChoice) {
		_ = os.Remove(choicesFile(wallet)) // choices that are left over only lead to the same answers
	}
}
