// A guest that answers every request with `pong`, and compiles in no time.
#include <string.h>
#include <unistd.h>
#include <wasi/api.h>

__attribute__((import_module("driftwood"), import_name("listen"))) int dw_listen(int *);

static const char PONG[] = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\npong";
static char in[1 << 16];

int main() {
    int listener, user;
    dw_listen(&listener);
    for (;;) {
        if (__wasi_sock_accept(listener, 0, &user)) continue;
        int size = 0, count;
        for (in[0] = 0; !strstr(in, "\r\n\r\n") && (count = read(user, in + size, sizeof in - 1 - size)) > 0;) in[size += count] = 0;
        write(user, PONG, sizeof PONG - 1);
        close(user);
    }
}
