package livetest

import (
	"context"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

// LodgeAs has a resident lodge a choice in the first referendum, and returns her receipt. If secret is
// not nil her device cheats, and takes that seed and origin in place of drawing its own.
func (f *Federation) LodgeAs(who federation.Credential, choice int, secret *record.Secret) *record.Receipt {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	config, store := must.Get(voter.NewConfig(f.Manifest, who)), new(voter.Memory)
	config.Choices[0], config.Lodge = choice, true
	if secret != nil { // a device sends a choice again with the seed that its wallet has for it
		sent := voter.Lodgement{Secret: &record.LodgedSecret{Secret: *secret, Choice: choice}}
		store.Wallet = (&voter.Wallet{Owner: config.WalletID(), Lodgements: []voter.Lodgement{sent}}).Encode()
	}
	results, err := voter.Vote(ctx, config, native.Transport{Manifest: f.Manifest}, store, nil)
	if err != nil || results[0].Receipt == nil {
		f.t.Fatalf("a resident could not lodge: %v, %v", results, err)
	}
	return results[0].Receipt
}

// SecretOf returns one that an honest device could have drawn for a resident's lodgement in the first referendum.
func (f *Federation) SecretOf(who federation.Credential) *record.Secret {
	origin := &record.SeedOrigin{Code: record.CheckCode{7}}
	return &record.Secret{Seed: origin.Seed(f.Manifest, new(who.Key()), 0, true), Origin: origin}
}

// Download returns the file that the page gives a resident, with any receipt in it.
func (f *Federation) Download(who federation.Credential, receipt *record.Receipt) []byte {
	config := must.Get(voter.NewConfig(f.Manifest, who))
	return config.LockReceipts(voter.EncodeReceipts(f.Manifest, []voter.Result{{Receipt: receipt}}))
}
