package native

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"referendum/federation"
	"referendum/record"
	"referendum/voter"
)

// This file writes receipts and proofs. None replaces a file that holds something which it lacks.

// checkReceipts accepts the content of a file if it is empty, or is plain receipts of this vote that are all kept.
func checkReceipts(m *federation.Manifest, path string, file []byte, kept func(*record.Receipt) bool) error {
	if len(file) == 0 {
		return nil
	}
	receipts, err := voter.OpenReceipts(m, file)
	if err != nil {
		return fmt.Errorf("%s holds something other than plain receipts of this vote: give the receipts another name", path)
	}
	if slices.ContainsFunc(receipts, func(r *record.Receipt) bool { return !kept(r) }) {
		return fmt.Errorf("%s holds receipts that would be lost, or lose their choices: give the new ones another name", path)
	}
	return nil
}

// CheckReceiptsFile finds out before a vote whether its receipts could be written.
func CheckReceiptsFile(m *federation.Manifest, path string, wallet *voter.Wallet) error {
	file, err := ReadRegular(path, voter.MaxReceiptsSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return checkReceipts(m, path, file, func(r *record.Receipt) bool {
		if r.Lodged != nil {
			return r.Held() && wallet.IsOf(m, r.Lodged.Credential) ||
				slices.ContainsFunc(wallet.Lodgements, func(g voter.Lodgement) bool { return g.Stub == r.Lodged.Stub })
		}
		return slices.ContainsFunc(slices.Concat(wallet.Tokens, wallet.Others), func(t voter.Token) bool { return t.Token == r.Cast.Token })
	})
}

// WriteReceipts writes a file of receipts, unless that would lose any that it has.
func WriteReceipts(m *federation.Manifest, path string, file []byte) error {
	return writeReceipts(m, path, file, func(*record.Receipt) bool { return false })
}

// WriteOwnReceipts is [WriteReceipts] after a vote. The office's word that it held one of the voter's
// ballots stays in the file if nothing replaces it, since the wallet drops that once another device has voted.
func WriteOwnReceipts(config *voter.Config, path string, file []byte) error {
	return writeReceipts(config.Manifest, path, file, func(r *record.Receipt) bool { return r.Held() && r.Lodged.Credential == config.Key.Public() })
}

func writeReceipts(m *federation.Manifest, path string, file []byte, outdated func(*record.Receipt) bool) error {
	receipts, err := voter.OpenReceipts(m, file)
	if err != nil {
		return err
	}
	return UpdateFile(path, voter.MaxReceiptsSize, func(old []byte) ([]byte, error) {
		all := receipts
		err := checkReceipts(m, path, old, func(old *record.Receipt) bool {
			if slices.ContainsFunc(receipts, func(r *record.Receipt) bool { return replaces(r, old, outdated(old)) }) {
				return true
			}
			all = append(all, old)
			return outdated(old)
		})
		if err != nil || len(all) == len(receipts) {
			return file, err
		}
		results := make([]voter.Result, len(all))
		for i := range all {
			results[i].Receipt = all[i]
		}
		return voter.EncodeReceipts(m, results), nil
	})
}

// replaces reports whether a receipt shows all that another does, or is of the ballot that its voter cast
// after the other was held and withdrawn. Of two held ballots, only her wallet knows which is outdated.
func replaces(r, old *record.Receipt, outdated bool) bool {
	if r.Lodged == nil || old.Lodged == nil {
		return r.Cast.Ballot == old.Cast.Ballot && (r.Secret != nil || old.Secret == nil)
	}
	recast := old.Held() && (outdated || !r.Held()) && r.Lodged.Credential == old.Lodged.Credential && r.Lodged.Lane == old.Lodged.Lane
	showsAll := r.Lodged.Secret != nil || old.Lodged.Secret == nil && (r.Lodged.KeptBallot() != nil || old.Lodged.KeptBallot() == nil)
	return (r.Lodged.Stub == old.Lodged.Stub || recast) && showsAll && (!r.Held() || old.Held())
}

// WriteProof leaves a proof of the same ballot in place if that shows more, and then reports true.
func WriteProof(m *federation.Manifest, path string, found voter.Verification) (left bool, err error) {
	err = UpdateFile(path, voter.MaxReceiptsSize, func(file []byte) ([]byte, error) {
		if len(file) == 0 {
			return found.Proof.Encode(), nil
		}
		proof, err := record.ParseProof(file)
		if err != nil || proof.Ballot != found.Proof.Ballot {
			return nil, fmt.Errorf("%s holds something other than a proof of this ballot: give --proofs another directory", path)
		}
		if old, err := voter.CheckProof(m, proof, nil); err == nil && !showsAll(found, old) {
			left = true
			return file, nil
		}
		return found.Proof.Encode(), nil
	})
	return left, err
}

// showsAll reports whether one proof of a ballot has every seal of another.
func showsAll(found, old voter.Verification) bool {
	if old.Standing != voter.Pending && old.Standing != found.Standing {
		return false
	}
	return !slices.ContainsFunc(old.Seals, func(seal *record.SignedSeal) bool {
		return !slices.ContainsFunc(found.Seals, func(other *record.SignedSeal) bool { return other.Hash == seal.Hash })
	})
}
