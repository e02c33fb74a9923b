// The probe is a guest for testing Driftwood's edges. With $BEHAVIOUR set it misbehaves. Otherwise it
// is a WebSocket echo server, which for the subprotocol "obey" carries out commands instead.
// It also has two pages, for browsers.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"

	"github.com/coder/websocket"
)

func main() {
	if behaviour := os.Getenv("BEHAVIOUR"); behaviour != "" {
		behaviours[behaviour]()
	}
	openNotes()
	setFirstAlarm()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())
	http.HandleFunc("/", serve)
	http.HandleFunc("/say", say)
	http.HandleFunc("/ring", ring)
	http.HandleFunc("/show", show)
	http.HandleFunc("/mirror", mirror)
	http.HandleFunc("/accept", acceptEarly)
	http.HandleFunc("/large", large)
	http.HandleFunc("/obey", obeyParent)
	http.HandleFunc("/.driftwood/state", serveState)
	http.HandleFunc("/alias", serveState)
	http.HandleFunc("/rewrite", func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path = r.URL.RawQuery
		http.DefaultServeMux.ServeHTTP(w, r)
	})
	log.Fatal(http.Serve(listener, nil))
}

func serve(w http.ResponseWriter, r *http.Request) {
	if os.Getenv("STATE") == "drops users" {
		http.Error(w, "no", http.StatusForbidden)
		return
	}
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{
		Subprotocols:    []string{"obey"},
		CompressionMode: websocket.CompressionContextTakeover,
	})
	if err != nil {
		return
	}
	defer socket.CloseNow()
	defer reportDeparture()
	socket.SetReadLimit(-1)
	for {
		kind, message, err := socket.Read(context.Background())
		if err != nil {
			return
		}
		if socket.Subprotocol() == "obey" {
			message = []byte(obey(string(message), r.Header))
		}
		if socket.Write(context.Background(), kind, message) != nil {
			return
		}
	}
}

// reportDeparture tells $DEPARTURES that a user has gone, and fails if it may not.
func reportDeparture() {
	if url := os.Getenv("DEPARTURES"); url != "" {
		if _, err := post(url, ""); err != nil {
			os.Exit(1)
		}
	}
}
