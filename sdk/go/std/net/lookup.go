//go:build wasip1

package net

import (
	"context"
	"internal/stringslite"
	"sync"
)

// Only an anchor knows a name's real address, and it may change. So each name that is looked up
// gets an address in 240.0.0.0/4, which no network routes, and to dial that is to dial the name.
// Entries stay for good, because the program may keep the address.
var synthetic = struct {
	sync.Mutex
	addresses map[string]IP
	names     map[string]string
}{addresses: map[string]IP{}, names: map[string]string{}}

func addressOf(name string) IP {
	lower := []byte(stringslite.TrimSuffix(name, "."))
	lowerASCIIBytes(lower)
	if name = string(lower); name == "localhost" {
		return IPv4(127, 0, 0, 1)
	}
	synthetic.Lock()
	defer synthetic.Unlock()
	address, isKnown := synthetic.addresses[name]
	if !isKnown {
		n := len(synthetic.addresses) + 1
		address = IPv4(240|byte(n>>24), byte(n>>16), byte(n>>8), byte(n))
		synthetic.addresses[name], synthetic.names[address.String()] = address, name
	}
	return copyIP(address)
}

// hostsAt lists the hosts under which an egress rule could grant an address.
func hostsAt(address IP) []string {
	if address == nil || address.IsUnspecified() || address.Equal(IPv4(127, 0, 0, 1)) {
		return []string{"localhost", "127.0.0.1"}
	}
	synthetic.Lock()
	defer synthetic.Unlock()
	if name, isKnown := synthetic.names[address.String()]; isKnown {
		return []string{name}
	}
	return []string{address.String()}
}

//driftwood:replace lookup_unix.go
func (r *Resolver) lookupHost(ctx context.Context, host string) (addrs []string, err error) {
	if !isDomainName(host) {
		return nil, newDNSError(errNoSuchHost, host, "")
	}
	return []string{addressOf(host).String()}, nil
}

//driftwood:replace lookup_unix.go
func (r *Resolver) lookupIP(ctx context.Context, network, host string) (addrs []IPAddr, err error) {
	if !isDomainName(host) {
		return nil, newDNSError(errNoSuchHost, host, "")
	}
	return []IPAddr{{IP: addressOf(host)}}, nil
}
