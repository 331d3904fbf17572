// Command etcdload measures the durable writes per second of the etcd cluster
// whose client URLs it is given. Each writer puts a random key with a value of
// about a ballot's size, and waits for the answer before its next.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
)

const (
	connections     = 8
	warmUp, counted = time.Second, 8 * time.Second
	keySize         = 32
	valueSize       = 136
)

func main() {
	writers := flag.Int("writers", 1000, "puts under way at once")
	flag.Parse()
	if err := run(*writers, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(writers int, urls []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	leader, version, err := findLeader(ctx, urls)
	if err != nil {
		return err
	}
	clients := make([]*etcd.Client, connections)
	for i := range clients {
		if clients[i], err = connect(leader); err != nil {
			return err
		}
	}
	from := time.Now().Add(warmUp)
	waits := make([][]time.Duration, writers)
	var group errgroup.Group
	for i := range waits {
		group.Go(func() (err error) {
			waits[i], err = write(ctx, clients[i%connections], from)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	all := slices.Concat(waits...)
	if len(all) == 0 {
		return errors.New("no put was answered in time")
	}
	slices.Sort(all)
	fmt.Printf("%.0f puts/s, p50 %d ms, p99 %d ms (%d under way, version %s)\n", float64(len(all))/counted.Seconds(),
		all[len(all)/2].Milliseconds(), all[len(all)*99/100].Milliseconds(), writers, version)
	return nil
}

func connect(urls ...string) (*etcd.Client, error) {
	return etcd.New(etcd.Config{Endpoints: urls, Logger: zap.NewNop()})
}

// findLeader waits for the cluster to have one. Puts are fastest sent there.
func findLeader(ctx context.Context, urls []string) (url, version string, err error) {
	client, err := connect(urls...)
	if err != nil {
		return "", "", err
	}
	defer client.Close()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, url := range urls {
			if status, err := client.Status(ctx, url); err == nil && status.Leader == status.Header.MemberId {
				return url, status.Version, nil
			}
		}
	}
	return "", "", errors.New("the cluster has no leader")
}

// write returns how long each put took that was answered in the counted time.
func write(ctx context.Context, client *etcd.Client, from time.Time) (waits []time.Duration, err error) {
	data := make([]byte, keySize+valueSize)
	for {
		rand.Read(data)
		start := time.Now()
		if _, err := client.Put(ctx, string(data[:keySize]), string(data[keySize:])); err != nil {
			return nil, err
		}
		switch since := time.Since(from); {
		case since > counted:
			return waits, nil
		case since > 0:
			waits = append(waits, time.Since(start))
		}
	}
}
