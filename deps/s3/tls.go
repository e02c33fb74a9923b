package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"time"
)

// The gateway cannot ask clients for certificates. Under TLS it listens on this socket, in the
// node's private directory, and members' connections are carried to it.
const gatewaySocket = "../gateway.sock"

const (
	handshakeTimeout = 10 * time.Second
	maxHandshakes    = 1024
	retryPause       = 20 * time.Millisecond
)

// membersOnly admits the clients whose certificates the authority signed.
func membersOnly(authorityFile, identityFile string) (*tls.Config, error) {
	identity, err := tls.LoadX509KeyPair(identityFile, identityFile)
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, err
	}
	members := x509.NewCertPool()
	if !members.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate", authorityFile)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{identity},
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ClientCAs:    members,
		MinVersion:   tls.VersionTLS13,
	}, nil
}

// serveTLS opens the port once the gateway answers, and never returns.
func serveTLS(address string, config *tls.Config) {
	for {
		if gateway, err := net.Dial("unix", gatewaySocket); err == nil {
			gateway.Close()
			break
		}
		time.Sleep(retryPause)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		log.Fatal(err)
	}
	// A handshake is cut short once this many later ones have begun.
	var pending [maxHandshakes]context.CancelFunc
	for slot := 0; ; slot = (slot + 1) % maxHandshakes {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(retryPause)
			continue
		}
		if evict := pending[slot]; evict != nil {
			evict()
		}
		var handshake context.Context
		handshake, pending[slot] = context.WithTimeout(context.Background(), handshakeTimeout)
		go proxy(handshake, tls.Server(conn, config))
	}
}

func proxy(handshake context.Context, client *tls.Conn) {
	defer client.Close()
	if client.HandshakeContext(handshake) != nil {
		return
	}
	gateway, err := net.Dial("unix", gatewaySocket)
	if err != nil {
		return
	}
	go func() {
		defer gateway.Close()
		io.Copy(gateway, client)
	}()
	io.Copy(client, gateway)
}
