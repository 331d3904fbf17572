package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"referendum/internal/lab/rehearsal/proc"
)

// loadModule holds etcd's own client, apart from this module so that the product
// does not depend on it. The path is from the root of the repository.
const loadModule = "internal/lab/benchmark/etcdload"

// measureEtcd runs three members of etcd on the replicas' cores and disk, with
// syncing on and without TLS, and returns its best rate over several loads.
func (o *office) measureEtcd(ctx context.Context, program string, out io.Writer) (best float64, err error) {
	loader := o.path("etcdload")
	if output, err := exec.CommandContext(ctx, "go", "build", "-C", loadModule, "-o", loader).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("building %s: %w: %s", loadModule, err, output)
	}
	for _, writers := range []int{256, 1000, 3000} {
		line, err := o.loadEtcd(ctx, program, loader, writers)
		if err != nil {
			return 0, fmt.Errorf("etcd: %w", err)
		}
		var rate float64
		if _, err := fmt.Sscan(line, &rate); err != nil {
			return 0, fmt.Errorf("etcdload printed %q: %w", line, err)
		}
		fmt.Fprint(out, "etcd: ", line)
		best = max(best, rate)
	}
	return best, nil
}

// loadEtcd puts one load on a fresh cluster, and returns the loader's line.
func (o *office) loadEtcd(ctx context.Context, program, loader string, writers int) (string, error) {
	listeners, err := listenLocally(2 * replicas)
	if err != nil {
		return "", err
	}
	var urls, cluster []string
	for _, listener := range listeners {
		urls = append(urls, "http://"+listener.Addr().String())
		_ = listener.Close() // the port is etcd's from now on
	}
	clientURLs, peerURLs := urls[:replicas], urls[replicas:]
	for i, url := range peerURLs {
		cluster = append(cluster, fmt.Sprint("m", i, "=", url))
	}
	log, err := os.Create(o.path("etcd-", writers, ".log"))
	if err != nil {
		return "", err
	}
	defer log.Close()
	for i := range replicas {
		member, err := proc.Start(proc.Command{Stdout: log, Stderr: log, Cores: o.cores[i], Args: []string{
			program, "--name", fmt.Sprint("m", i), "--data-dir", o.path("etcd-", writers, "-", i),
			"--listen-client-urls", clientURLs[i], "--advertise-client-urls", clientURLs[i],
			"--listen-peer-urls", peerURLs[i], "--initial-advertise-peer-urls", peerURLs[i],
			"--initial-cluster", strings.Join(cluster, ","),
		}})
		if err != nil {
			return "", err
		}
		defer member.Kill()
	}
	command := exec.CommandContext(ctx, loader, append([]string{"-writers", strconv.Itoa(writers)}, clientURLs...)...)
	command.Stderr = os.Stderr
	line, err := command.Output()
	return string(line), err
}
