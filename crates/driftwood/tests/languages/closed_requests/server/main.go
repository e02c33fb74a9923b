// See ../mod.rs.
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

type accepted struct{}

func main() {
	var count atomic.Int64
	server := http.Server{
		IdleTimeout: 100 * time.Millisecond,
		ConnContext: func(parent context.Context, _ net.Conn) context.Context {
			at := count.Add(1)
			return context.WithValue(parent, accepted{}, &at)
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			at := r.Context().Value(accepted{}).(*int64)
			if *at == 0 {
				*at = count.Add(1)
			}
			if r.Method == "POST" {
				fmt.Println(*at, r.URL.Path)
			}
			*at = 0
			w.WriteHeader(http.StatusNoContent)
		}),
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	fmt.Println(listener.Addr().(*net.TCPAddr).Port)
	go server.Serve(listener)
	io.Copy(io.Discard, os.Stdin)
}
