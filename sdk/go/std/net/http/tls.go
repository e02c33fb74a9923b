//go:build wasip1

package http

import (
	"context"
	"net"
	"net/http/httptrace"
	_ "unsafe"
)

//go:linkname leaveTLSToAnchor net.leaveTLSToAnchor
func leaveTLSToAnchor(peer net.Addr, server string) (bool, error)

// The anchor adds TLS, so on every Transport a request for https://host is plain HTTP/1.1 to host:443.
// If the rule for that does not encrypt, the request fails.
//
//driftwood:replace transport.go
func (pconn *persistConn) addTLS(ctx context.Context, name string, trace *httptrace.ClientTrace) error {
	// The anchor's connection ends at a proxy, and would leave the rest of the way in the clear.
	if pconn.cacheKey.proxy == "" {
		isLeft, err := leaveTLSToAnchor(pconn.conn.RemoteAddr(), pconn.cacheKey.addr)
		if err != nil {
			pconn.conn.Close()
		}
		if isLeft || err != nil {
			return err
		}
	}
	return pconn.stock_addTLS(ctx, name, trace)
}
