// See ../mod.rs.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"strings"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func call(port, path string) {
	must(http.Get("http://127.0.0.1:" + port + path)).Body.Close()
}

func main() {
	go func() {
		for block := make([]byte, 1<<14); os.Getenv("MODE") == "busy"; {
			sha256.Sum256(block)
		}
	}()
	ports := strings.Fields(os.Getenv("PORTS"))
	for _, port := range ports[:3] {
		for number := range 12 {
			if number%3 == 0 {
				call(port, "/")
				time.Sleep(time.Duration(80+3*number) * time.Millisecond)
			}
			socket := must(net.Dial("tcp", "127.0.0.1:"+port))
			fmt.Fprintf(socket, "POST /%d HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n", number)
			socket.Close()
		}
		call(port, "/")
	}
	impatient := http.Client{Timeout: 500 * time.Millisecond}
	if _, err := impatient.Post("http://127.0.0.1:"+ports[4]+"/late", "", nil); !os.IsTimeout(err) {
		panic(err)
	}
	// This one is given up in the instant of its write, before anything has polled.
	ctx, cancel := context.WithCancel(context.Background())
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { cancel() }})
	request := must(http.NewRequestWithContext(ctx, "POST", "http://127.0.0.1:"+ports[4]+"/instant", nil))
	if _, err := http.DefaultClient.Do(request); !errors.Is(err, context.Canceled) {
		panic(err)
	}
	call(ports[3], "/")
	call(ports[4], "/after")
	fmt.Println("done")
}
