//go:build wasip1

package http

import (
	"context"
	"net/http/httptrace"
)

// The anchor adds TLS, so on every Transport a request for https://host is plain HTTP/1.1 to host:443.
//
//driftwood:replace transport.go
func (pconn *persistConn) addTLS(ctx context.Context, name string, trace *httptrace.ClientTrace) error {
	if pconn.cacheKey.proxy != "" {
		// The anchor's connection ends at the proxy, and would leave the rest of the way in the clear.
		return pconn.stock_addTLS(ctx, name, trace)
	}
	return nil
}
