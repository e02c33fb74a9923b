// The harness is the agent that driftwood-lab puts under load.
//
// It works like a real one: it keeps a large heap, sends part of it to a model, relays the
// streamed answer to its user and calls tools. It has no recovery code. It also hashes all that
// it observes into a chain and stamps each output with it, so that the lab can tell from outside
// whether two outputs come from the same history. The lab's src/wire.rs defines the messages.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
)

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())

	agent := &agent{
		index:      setting("HARNESS"),
		instance:   rand.Text(),
		modelURL:   os.Getenv("MODEL_URL"),
		toolURL:    os.Getenv("TOOL_URL"),
		churnBytes: setting("CHURN_KB") << 10,
		heap:       newHeap(setting("HEAP_KB") << 10),
		chain:      newChain(),
		users:      map[string]*user{},
	}
	agent.chain.observe([]byte(agent.instance))

	server := http.Server{
		Handler: agent,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
	}
	log.Fatal(server.Serve(observedListener{listener, agent.chain}))
}

func setting(name string) int {
	value, err := strconv.Atoi(os.Getenv(name))
	if err != nil {
		log.Fatalf("$%s must be a number: %v", name, err)
	}
	return value
}
