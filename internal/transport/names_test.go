package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/timing"
)

var twoAddresses = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}

func silent(ctx context.Context) ([]netip.Addr, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func findWithin(d *directory, limit time.Duration) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return d.find(ctx, "north.example")
}

func TestSilentNameServersArePassedOver(t *testing.T) {
	for dead := range nameServers {
		synctest.Test(t, func(t *testing.T) {
			d := newDirectory(func(ctx context.Context, _ string, try int, _ *serverList) ([]netip.Addr, error) {
				if try < dead {
					return silent(ctx)
				}
				return twoAddresses, nil
			})
			if found, err := findWithin(d, time.Second); !slices.Equal(found, twoAddresses) {
				t.Errorf("with %d silent name servers: %v, %v", dead, found, err)
			}
		})
	}
}

func TestALookUpOutlivesItsDialAndServesWhileNoOtherDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		d := newDirectory(func(ctx context.Context, _ string, try int, _ *serverList) ([]netip.Addr, error) {
			if try > 0 || time.Since(began) > 0 {
				return silent(ctx)
			}
			time.Sleep(timing.LinkDialLimit + time.Second)
			return twoAddresses, nil
		})
		if _, err := findWithin(d, timing.LinkDialLimit); err == nil {
			t.Fatal("the first dial was not too early")
		}
		for range 3 {
			if found, err := findWithin(d, timing.LinkDialLimit); !slices.Equal(found, twoAddresses) {
				t.Errorf("after %v: %v, %v", time.Since(began), found, err)
			}
			time.Sleep(2 * lookUpLimit)
		}
	})
}

// With "options rotate", each query of a resolver begins at another name server.
func TestOneSoundNameServerIsFoundWhereverEachTryBegins(t *testing.T) {
	all := []string{"sound", "silent", "silent too"}
	for _, n := range []int{2, 3} {
		for pattern := range n * n * n {
			synctest.Test(t, func(t *testing.T) {
				begins := []int{1: pattern % n, 2: pattern / n % n, 3: pattern / n / n}
				d := newDirectory(func(ctx context.Context, _ string, try int, servers *serverList) ([]netip.Addr, error) {
					if try == 0 {
						return silent(ctx)
					}
					dial := servers.only(try, func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
					for i := range 2 * n {
						server := all[(begins[try]+i)%n]
						if _, err := dial(ctx, "udp", server); errors.Is(err, errSkipped) {
							continue
						}
						if server == "sound" {
							return twoAddresses, nil
						}
						return silent(ctx)
					}
					return nil, errSkipped
				})
				if found, err := findWithin(d, time.Second); !slices.Equal(found, twoAddresses) {
					t.Errorf("with %d name servers, and tries that begin at %v: %v, %v", n, begins[1:], found, err)
				}
				time.Sleep(lookUpLimit)
			})
		}
	}
}

func TestADialGetsPastASilentAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDirectory(func(context.Context, string, int, *serverList) ([]netip.Addr, error) { return twoAddresses, nil })
		late, lateEnd := net.Pipe()
		want, _ := net.Pipe()
		dial := d.dialer(func(_ context.Context, _, address string) (net.Conn, error) {
			if address == "192.0.2.1:443" {
				time.Sleep(time.Minute)
				return late, nil
			}
			return want, nil
		})
		if conn, err := dial(t.Context(), "tcp", "north.example:443"); conn != want {
			t.Errorf("got %v, %v", conn, err)
		}
		if _, err := lateEnd.Read(make([]byte, 1)); err == nil {
			t.Error("the connection that came too late stays open")
		}
	})
}

func TestAFailedDialIsJudgedByTheAddressThatWorkedOrElseByIPv4(t *testing.T) {
	four, six := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	for _, c := range []struct{ worked, telling netip.Addr }{{netip.Addr{}, four}, {four, four}, {six, six}} {
		for _, found := range [][]netip.Addr{{four, six}, {six, four}} {
			for _, errs := range [][2]error{{syscall.ECONNREFUSED, syscall.ENETUNREACH}, {syscall.ENETUNREACH, syscall.ECONNREFUSED}} {
				synctest.Test(t, func(t *testing.T) {
					d := newDirectory(func(context.Context, string, int, *serverList) ([]netip.Addr, error) { return found, nil })
					dialWith := func(answer func(netip.Addr) error) error {
						_, err := d.dialer(func(_ context.Context, _, address string) (net.Conn, error) {
							conn, _ := net.Pipe()
							return conn, answer(netip.MustParseAddrPort(address).Addr())
						})(t.Context(), "tcp", "north.example:443")
						return err
					}
					_ = dialWith(func(a netip.Addr) error {
						if a == c.worked {
							return nil
						}
						return errs[1]
					})
					err := dialWith(func(a netip.Addr) error {
						if a == c.telling {
							time.Sleep(2 * nextTry) // it comes last
							return errs[0]
						}
						return errs[1]
					})
					if !errors.Is(err, errs[0]) || HungUp(err) != HungUp(errs[0]) {
						t.Errorf("of %v, %v has worked and %v says %q, but the dial says %q", found, c.worked, c.telling, errs[0], err)
					}
				})
			}
		}
	}
}

func TestIPv4ServesUntilANameServerHasAnsweredForIPv6Too(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		both := append([]netip.Addr{netip.MustParseAddr("2001:db8::1")}, twoAddresses...)
		d := newDirectory(func(_ context.Context, _ string, try int, _ *serverList) ([]netip.Addr, error) {
			if try == ipv4Try {
				return twoAddresses, nil
			}
			time.Sleep(10 * time.Second)
			return both, nil
		})
		for _, want := range [][]netip.Addr{twoAddresses, both} {
			if found, err := findWithin(d, 2*time.Second); !slices.Equal(found, want) {
				t.Errorf("want %v, got %v, %v", want, found, err)
			}
			time.Sleep(lookUpLimit)
		}
	})
}
