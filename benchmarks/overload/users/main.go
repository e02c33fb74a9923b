// The overload benchmark's users and their model, in one process so that they share a clock.
//
// It prints the model's URL. Then each line of its input is a command in JSON, and gets one line in reply.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"time"
)

type command struct {
	// Add makes a group of users, and Offer changes how often they arrive.
	Add   *settings
	Offer *offer
	// Report asks for all that has been recorded.
	Report bool
}

type offer struct {
	Group     string
	PerSecond float64
	// Each idle user takes one short turn.
	Greet bool
}

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

func seconds(count float64) time.Duration { return time.Duration(count * 1e9) }

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	book := newRecord()
	go func() { log.Fatal(http.Serve(listener, model{book})) }()
	fmt.Printf("%q\n", "http://"+listener.Addr().String())

	groups := map[string]*group{}
	for commands := json.NewDecoder(os.Stdin); commands.More(); {
		var it command
		if err := commands.Decode(&it); err != nil {
			log.Fatal(err)
		}
		switch {
		case it.Add != nil:
			groups[it.Add.Name] = newGroup(*it.Add, book)
		case it.Offer != nil:
			groups[it.Offer.Group].offer(*it.Offer)
		}
		if it.Report {
			fmt.Printf("%s\n", book.report())
		} else {
			fmt.Println(book.busyUsers.Load())
		}
	}
}
