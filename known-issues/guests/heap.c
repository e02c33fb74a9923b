// A guest that does what each request's path says: GET /COMMAND/A/B. It keeps a checksum of every page of
// its heap and a count of requests, so a lost page or a lost request shows in its answers.
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <wasi/api.h>

__attribute__((import_module("driftwood"), import_name("listen"))) int dw_listen(int *);

enum { WORDS = 512, PAGES_MAX = 1 << 19 };
static uint64_t *heap, *sums, pages, total, seed = 88172645463325252ull;
static volatile uint64_t flag = 0x1122334455667788ull;

static uint64_t next(void) { seed ^= seed << 13; seed ^= seed >> 7; return seed ^= seed << 17; }
static uint64_t sum(uint64_t page) {
    uint64_t hash = 0;
    for (int i = 0; i < WORDS; i++) hash = (hash ^ heap[page * WORDS + i]) * 0x9e3779b97f4a7c15ull, hash ^= hash >> 29;
    return hash;
}
static void note(uint64_t page) { total -= sums[page]; total += sums[page] = sum(page); }
static void fill(uint64_t page) { for (int i = 0; i < WORDS; i++) heap[page * WORDS + i] = next(); note(page); }
static void check(uint64_t page) { if (sum(page) != sums[page]) __builtin_trap(); }

static void mutate(void) {
    uint64_t page = next() % pages, *at = heap + page * WORDS;
    check(page);
    switch (next() % 8) {
    case 0: memset(at, 0, 8 * WORDS); break;
    case 1: (void)__wasi_random_get((uint8_t *)at, 8 * WORDS); break;
    case 2: fill(page); break;
    case 3: break;
    default: at[next() % WORDS] = next();
    }
    note(page);
}

static void send_all(int fd, const char *bytes, long count) {
    for (long sent; count > 0 && (sent = write(fd, bytes, count)) > 0; count -= sent) bytes += sent;
}

int main(void) {
    static char in[4096], out[4096];
    int listener, user, tick_ms = -1, per_tick = 0;
    long requests = 0;
    sums = calloc(PAGES_MAX, 8);
    dw_listen(&listener);
    for (;;) {
        struct pollfd wanted = {listener, POLLIN};
        if (poll(&wanted, 1, tick_ms) == 0) { for (int i = 0; i < per_tick; i++) mutate(); continue; }
        if (__wasi_sock_accept(listener, 0, &user)) continue;
        int length = 0, count;
        for (in[0] = 0; !strstr(in, "\r\n\r\n") && (count = read(user, in + length, sizeof in - 1 - length)) > 0;) in[length += count] = 0;
        char command[32] = "", text[64] = "";
        long a = 0, b = 0;
        sscanf(in, "GET /%31[a-z]/%63[^/ ]/%ld", command, text, &b);
        a = atol(text);
#define IS(name) !strcmp(command, name)
        if (IS("grow")) {  // by A MiB, of which B per cent are filled with noise
            uint64_t *more = (uint64_t *)(__builtin_wasm_memory_grow(0, a * 16) << 16), first = pages;
            if (!heap) heap = more;
            for (pages += a * 256; first < pages; first++) if (next() % 100 < b) fill(first);
        } else if (IS("mutate")) { while (a--) mutate();
        } else if (IS("tick")) { tick_ms = a, per_tick = b;  // B changes every A ms from now on
        } else if (IS("verify")) {
            uint64_t found = 0;
            for (uint64_t page = 0; page < pages; page++) check(page), found += sums[page];
            if (found != total) __builtin_trap();
        } else if (IS("await")) { while (flag == 0x1122334455667788ull) {}
        }
        char body[200];
        int size = sprintf(body, "%ld %llx", ++requests, total);
        send_all(user, out, sprintf(out, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", size, body));
        close(user);
    }
}
