package voter_test

import (
	"context"
	"fmt"
	"os"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/voter"
	"referendum/voter/native"
)

// This example needs a running vote, so it is compiled but not run. A real
// program handles the errors that must panics on.
func Example() {
	ctx := context.Background()
	m := must.Get(federation.ParseManifest(must.Get(os.ReadFile("manifest"))))
	config := must.Get(voter.NewConfig(m, must.Get(federation.ParseCredential(os.Getenv("CODE")))))
	if err := config.Choose("rail", "yes"); err != nil {
		panic(err)
	}
	config.Room = native.Room(ctx, m) // so that the voter waits for her turn if her office is full
	wallet := must.Get(native.OpenFile("my.wallet"))
	defer wallet.Close()
	network := native.Transport{Manifest: m}

	for _, result := range must.Get(voter.Vote(ctx, config, network, wallet, nil)) {
		fmt.Println(m.Referenda[result.Referendum].ID, result.State, result.Err)
		if result.State == voter.Saved {
			found := must.Get(voter.Verify(ctx, m, result.Receipt, network, nil))
			fmt.Println("counted:", found.Standing == voter.Counted) // not before the close
		}
	}
}
