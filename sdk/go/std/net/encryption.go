//go:build wasip1

package net

import (
	"errors"
	"internal/strconv"
	"slices"
	"syscall"
	_ "unsafe"
)

//go:wasmimport driftwood encrypts
//go:noescape
func hostEncrypts(address string, answer *uint32) syscall.Errno

// leaveTLSToAnchor reports whether the anchor encrypts the connection to peer, which was dialled to
// reach server. It fails if the anchor carries that in the clear, or only as far as a proxy. For any
// other connection, such as one to httptest, it is false.
//
//go:linkname leaveTLSToAnchor
func leaveTLSToAnchor(peer Addr, server string) (bool, error) {
	address, isTCP := peer.(*TCPAddr)
	if !isTCP || address == nil || isInProcess(address) {
		return false, nil
	}
	for _, host := range hostsAt(address.IP) {
		target := JoinHostPort(host, strconv.Itoa(address.Port))
		var encrypts uint32
		if hostEncrypts(target, &encrypts) != 0 {
			continue
		}
		if encrypts == 0 {
			return false, errors.New("TLS was asked for, but the [[egress]] rule for " + target +
				" in driftwood.toml does not encrypt: make it https:// or tls://")
		}
		if !isAddressOf(server, address) {
			return false, errors.New("TLS was asked for with " + server + ", but the connection is to " +
				target + ", where the anchor's TLS would end: dial the server itself")
		}
		return true, nil
	}
	return false, nil
}

func isAddressOf(server string, peer *TCPAddr) bool {
	host, port, _ := SplitHostPort(server)
	addresses, _ := LookupIP(host)
	return port == strconv.Itoa(peer.Port) && slices.ContainsFunc(addresses, peer.IP.Equal)
}
