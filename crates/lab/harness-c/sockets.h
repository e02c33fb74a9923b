// Listening, accepting and dialling, as a program and as a plain process.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifdef __wasi__
#include <wasi/api.h>

__attribute__((import_module("driftwood"), import_name("listen"))) int host_listen(int *socket);
__attribute__((import_module("driftwood"), import_name("connect"))) int host_connect(const char *to, int length, int *socket);

static int listen_for_users(void) {
    int socket;
    if (host_listen(&socket)) abort();
    return socket;
}

static int accept_user(int listener) {
    int socket;
    if (__wasi_sock_accept(listener, 0, &socket)) abort();
    return socket;
}

static int dial(const char *to) {
    int socket;
    if (host_connect(to, strlen(to), &socket)) abort();
    return socket;
}
#else
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <signal.h>

static int without_delay(int socket) {
    int on = 1;
    if (setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on)) abort();
    return socket;
}

// The lab reads the address from the first line of stdout.
static int listen_for_users(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, length) || listen(listener, 4)) abort();
    getsockname(listener, (void *)&address, &length);
    printf("127.0.0.1:%d\n", ntohs(address.sin_port));
    fflush(stdout);
    signal(SIGPIPE, SIG_IGN);
    return listener;
}

static int accept_user(int listener) { return without_delay(accept(listener, 0, 0)); }

// Native harnesses run beside the lab, so only the port counts.
static int dial(const char *to) {
    struct sockaddr_in address = {AF_INET, htons(atoi(strrchr(to, ':') + 1)), {htonl(INADDR_LOOPBACK)}};
    int dialled = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(dialled, (void *)&address, sizeof address)) abort();
    return without_delay(dialled);
}
#endif

// A peer that has gone is noticed by the next read.
static void write_all(int socket, const char *bytes, size_t count) {
    while (count) {
        ssize_t written = write(socket, bytes, count);
        if (written <= 0) return;
        bytes += written;
        count -= written;
    }
}
