// Relays a model's answer to a user, as it arrives.
package main

import (
	"log"
	"net/http"
)

func relay(user http.ResponseWriter, request *http.Request) {
	answer, err := http.Get(request.URL.Query().Get("model"))
	if err != nil {
		http.Error(user, err.Error(), http.StatusBadGateway)
		return
	}
	defer answer.Body.Close()
	buffer := make([]byte, 32<<10)
	for err == nil {
		var count int
		count, err = answer.Body.Read(buffer)
		user.Write(buffer[:count])
		http.NewResponseController(user).Flush()
	}
}

func main() {
	log.Fatal(http.ListenAndServe("127.0.0.1:9100", http.HandlerFunc(relay)))
}
