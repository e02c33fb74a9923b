// Checks each of the standard library's ways to the network, and exits with an error if one is wrong.
// Its manifest grants $HTTPS_URL, tcp://localhost:$ECHO_PORT, tcp://127.0.0.1:$CLOSED_PORT,
// tcp://db.invalid:5432, tcp://other.invalid:1 and http://plain.invalid.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"
)

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func expect(got any, want string) {
	if !strings.Contains(fmt.Sprint(got), want) {
		log.Panicf("got %q, want %q", fmt.Sprint(got), want)
	}
}

func failure[T any](_ T, err error) error { return err }

func echoes(conn net.Conn, err error) {
	defer must(conn, err).Close()
	must(conn, conn.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true}))
	must(conn, conn.(*net.TCPConn).SetNoDelay(true))
	must(io.WriteString(conn, "hello"))
	must(conn, conn.(*net.TCPConn).CloseWrite())
	expect(string(must(io.ReadAll(conn))), "hello")
}

func dialing() {
	echo := "localhost:" + os.Getenv("ECHO_PORT")
	address := must(net.ResolveTCPAddr("tcp", echo))
	echoes(net.Dial("tcp", echo))
	echoes(net.DialTimeout("tcp4", address.String(), time.Hour))
	echoes(net.DialTCP("tcp", nil, address))
	echoes((&net.Dialer{Resolver: &net.Resolver{PreferGo: true}}).DialContext(ctx, "tcp", echo))

	guarded := net.Dialer{Control: func(_, address string, _ syscall.RawConn) error { return errors.New("not " + address) }}
	expect(failure(guarded.Dial("tcp", echo)), "not 127.0.0.1:")
	expect(errors.Is(failure(net.Dial("tcp", "127.0.0.1:"+os.Getenv("CLOSED_PORT"))), syscall.ECONNREFUSED), "true")
	givenUp, giveUp := context.WithCancel(ctx)
	impatient := net.Dialer{Control: func(string, string, syscall.RawConn) error { giveUp(); return nil }}
	expect(failure(impatient.DialContext(givenUp, "tcp", echo)), "operation was canceled")
	expect(failure(net.Dial("udp", echo)), "Driftwood has no UDP")
}

func lookingUp() {
	db, other := must(net.LookupHost("DB.invalid."))[0], must(net.DefaultResolver.LookupNetIP(ctx, "ip", "other.invalid"))[0]
	expect(must(net.LookupIP("db.invalid")), db)
	granted := net.Dialer{Control: func(string, string, syscall.RawConn) error { return errors.New("a rule grants it") }}
	expect(failure(granted.Dial("tcp", db+":5432")), "a rule grants it")
	expect(failure(net.Dial("tcp", other.Unmap().String()+":5432")), "no [[egress]] rule in driftwood.toml grants other.invalid:5432")
	expect(errors.Is(failure(net.Dial("tcp", "db.invalid:5433")), os.ErrPermission), "true")
	expect(failure(net.LookupHost("not a name")), "no such host")
	expect(failure(net.LookupTXT("db.invalid")), "Driftwood has no UDP")
}

func fetching() {
	own := &http.Transport{DialContext: new(net.Dialer).DialContext, ForceAttemptHTTP2: true}
	for _, transport := range []http.RoundTripper{http.DefaultTransport, http.DefaultTransport.(*http.Transport).Clone(), own} {
		client := http.Client{Transport: transport}
		request := must(http.NewRequest("POST", os.Getenv("HTTPS_URL")+"/v1/messages", strings.NewReader("{}")))
		request.Header.Set("X-Api-Key", os.Getenv("KEY"))
		response := must(client.Do(request))
		expect(response.Status, "200")
		response.Body.Close()
		expect(failure(client.Get("https://example.invalid")), "no [[egress]] rule in driftwood.toml grants example.invalid:443")
	}
}

// The rules for these do not encrypt, so nothing may be left to the anchor.
func askingForTLS() {
	echo := "localhost:" + os.Getenv("ECHO_PORT")
	for _, address := range []string{echo, "plain.invalid:80"} {
		request := must(http.NewRequest("POST", "https://"+address, strings.NewReader("password")))
		expect(failure(http.DefaultClient.Do(request)), "rule for "+address+" in driftwood.toml does not encrypt")
	}
	// The anchor's TLS would end at whatever a dialer of the program's own goes through.
	tunnel := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", strings.TrimPrefix(os.Getenv("HTTPS_URL"), "https://"))
	}}
	request := must(http.NewRequest("POST", "https://other.invalid", strings.NewReader("password")))
	expect(failure(tunnel.RoundTrip(request)), "TLS was asked for with other.invalid:443, but")
	// Package tls speaks for itself, and so is sent its own greeting back.
	expect(failure(tls.Dial("tcp", echo, nil)), "unexpected handshake message of type *tls.clientHelloMsg")
	expect(failure(tls.Dial("tcp", "plain.invalid:80", nil)) != nil, "true")

	private := httptest.NewTLSServer(http.NotFoundHandler())
	defer private.Close()
	expect(must(private.Client().Get(private.URL)).TLS.HandshakeComplete, "true")
}

func listening() {
	first := must(new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:8080"))
	expect(first.Addr(), "127.0.0.1:8080")
	expect(http.ListenAndServe(":9090", nil), "one listener for its users, and that is 127.0.0.1:8080")

	private := httptest.NewServer(http.NotFoundHandler())
	expect(must(http.Get(private.URL)).Status, "404")
	private.Close()
	askingForTLS()

	first.Close()
	must(net.ListenTCP("tcp", &net.TCPAddr{Port: 9090})).Close()
}

func main() {
	// Each of these leaves a goroutine waiting inside the runtime, which must not starve the network.
	_, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	must(0, pprof.StartCPUProfile(io.Discard))
	defer pprof.StopCPUProfile()

	dialing()
	lookingUp()
	fetching()
	listening()
	fmt.Println("all is well")
}
