package remote_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
)

// A program audits a vote on its running servers, with nothing but the manifest.
func Example() {
	frozen, err := os.ReadFile("manifest")
	if err != nil {
		log.Fatal(err)
	}
	m, err := federation.ParseManifest(frozen)
	if err != nil {
		log.Fatal(err)
	}
	ctx, client := context.Background(), remote.NewClient(m, remote.ClientConfig{Patience: time.Minute})
	defer client.Close()

	switch total, err := client.Seal(ctx, m.Referenda[0].District, 0); {
	case errors.Is(err, api.ErrNotSealed):
		fmt.Println("There is no total yet.")
	case errors.Is(err, api.ErrOtherVote):
		fmt.Println("The servers have gone on to another vote. Audit an archive.")
	case err != nil:
		fmt.Println(err)
	default:
		report, err := audit.Run(ctx, client, audit.Options{})
		fmt.Println(total.Counts, report, err)
	}
}
