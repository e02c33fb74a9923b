// Answers each request with how many it has had, so that a lost or repeated one shows.
// With HEAP_MB, it first fills that much memory, and checks a page of it for each request.
// With RELEASE=fatal it fails at a request for /bad, and with RELEASE=forgetful it drops the state that it is given.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <wasi/api.h>

__attribute__((import_module("driftwood"), import_name("listen"))) int dw_listen(int *);

static uint64_t noise(uint64_t index) {
    index = (index + 1) * 0x9e3779b97f4a7c15;
    return (index ^ index >> 29) * 0xbf58476d1ce4e5b9;
}

static char in[4096];

static int begins(const char *text, const char *start) {
    return text && !strncmp(text, start, strlen(start));
}

static int read_request(int user) {
    int size = 0;
    for (in[0] = 0; !strstr(in, "\r\n\r\n"); in[size] = 0) {
        int count = read(user, in + size, sizeof in - 1 - size);
        if (count <= 0) return 0;
        size += count;
    }
    return 1;
}

int main(void) {
    const char *heap_mb = getenv("HEAP_MB");
    size_t words = heap_mb ? atoi(heap_mb) * 125000 : 1;
    volatile uint64_t *heap = malloc(words * sizeof *heap);
    for (size_t index = 0; index < words; index++) heap[index] = noise(index);

    int listener, user;
    unsigned requests = 0;
    dw_listen(&listener);
    for (;;) {
        if (__wasi_sock_accept(listener, 0, &user)) continue;
        while (read_request(user)) {
            if (strstr(in, " /.driftwood/state ")) {
                if (begins(in, "PUT") && !begins(getenv("RELEASE"), "forgetful"))
                    requests = atoi(strstr(in, "\r\n\r\n") + 4);
                dprintf(user, "HTTP/1.1 200 OK\r\nDriftwood-State: 1\r\nContent-Length: 9\r\n\r\n%09u", requests);
                break;
            }
            if (begins(in, "GET /bad") && begins(getenv("RELEASE"), "fatal")) abort();
            size_t index = noise(++requests) % words;
            if (heap[index] != noise(index)) abort();
            dprintf(user, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n%09u", requests);
        }
        close(user);
    }
}
