// A stock WebSocket client that compresses with context takeover. It sends each line of its standard
// input to the URL that it is given, and prints the answer. It first prints the extensions in use.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"github.com/coder/websocket"
)

func main() {
	ctx, options := context.Background(), websocket.DialOptions{CompressionMode: websocket.CompressionContextTakeover}
	socket, response, err := websocket.Dial(ctx, os.Args[1], &options)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(response.Header.Get("Sec-WebSocket-Extensions"))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if err := socket.Write(ctx, websocket.MessageText, lines.Bytes()); err != nil {
			log.Fatal(err)
		}
		_, answer, err := socket.Read(ctx)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s\n", answer)
	}
}
