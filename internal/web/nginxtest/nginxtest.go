// Package nginxtest runs a real nginx with the files of deploy/nginx, for the tests of web pages.
package nginxtest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"referendum/internal/base/must"
)

const configuration = `daemon off; pid pid; error_log stderr;
worker_processes %d; worker_rlimit_nofile 4096;
events { worker_connections 2048; }
http {
	types { text/html html; text/css css; text/javascript js; image/svg+xml svg; }
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	proxy_cache_path cache keys_zone=referendum:1m;
	server { listen %s %s }
}`

// Files serves a folder with one of the files of deploy/nginx, and returns the URL.
func Files(t testing.TB, folder, name string) string {
	return "http://" + start(t, 1, fmt.Sprintf("; root %q; include %q;", folder, deployed(name)))
}

// Alias is Files under a prefix that ends with a slash, as does the URL.
func Alias(t testing.TB, prefix, folder, name string) string {
	return "http://" + start(t, 1, fmt.Sprintf("; location %s { alias %q; include %q; }", prefix, folder+"/", deployed(name))) + prefix
}

// FilesWithTLS is Files with HTTP/2 and a worker for each core. One file has the certificate and its key.
func FilesWithTLS(t testing.TB, folder, name, pem string) string {
	const server = "ssl http2; ssl_protocols TLSv1.3; ssl_certificate %[1]q; ssl_certificate_key %[1]q; root %q; include %q;"
	return "https://" + start(t, runtime.GOMAXPROCS(0), fmt.Sprintf(server, pem, folder, deployed(name)))
}

// Cache serves an origin's answers through a cache and under a prefix, and returns the URL.
func Cache(t testing.TB, origin string) string {
	return "http://" + start(t, 1, fmt.Sprintf("; location /under/ { proxy_pass %s/; include %q; }", origin, deployed("cache.conf"))) + "/under"
}

func deployed(name string) string {
	module := must.Get(exec.CommandContext(context.Background(), "go", "env", "GOMOD").Output()) // -trimpath hides this file's place
	return filepath.Join(filepath.Dir(string(module)), "deploy", "nginx", name)
}

// start hands nginx a socket that is listening already, so no request comes too early and no port is guessed. It returns the address.
func start(t testing.TB, workers int, afterAddress string) string {
	program, dir := find(t), t.TempDir()
	listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	socket := must.Get(listener.File())
	defer socket.Close()
	must.Do(os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, configuration, workers, listener.Addr(), afterAddress), 0o600))
	nginx := exec.Command(program, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	if os.Geteuid() == 0 {
		nginx.Args = append(nginx.Args, "-g", "user root;") // or its worker could not read the test's folders
	}
	nginx.Env, nginx.ExtraFiles, nginx.Stderr = []string{"NGINX=3;"}, []*os.File{socket}, t.Output()
	must.Do(nginx.Start())
	t.Cleanup(func() {
		_ = nginx.Process.Signal(os.Interrupt) // it may have refused its configuration, and has then said why
		_ = nginx.Wait()
	})
	return listener.Addr().String()
}

func find(t testing.TB) string {
	for _, name := range []string{"nginx", "/usr/sbin/nginx"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("there is no nginx")
	return ""
}
