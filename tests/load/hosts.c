/* Preloaded into each node and client, so that all share one configuration file and still reach each other through the proxies.
 * It resolves hostY-N.invalid, which is host Y on network N, and never asks a name server.
 * LOAD_HOST is the index of a node's own host; a client has none. A client cannot reach the hosts in the bit mask LOAD_UNREACHABLE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    const char *own_host = getenv("LOAD_HOST"), *unreachable = getenv("LOAD_UNREACHABLE");
    int host, network;
    char address[64];
    if (!name || sscanf(name, "host%d-%d.invalid", &host, &network) != 2) return EAI_NONAME;
    if (own_host && atoi(own_host) != host) sprintf(address, "127.%d.%d.%d", 21 + network, atoi(own_host), host + 1);
    else if (unreachable && atol(unreachable) >> host & 1) sprintf(address, "127.23.0.%d", network + 1);
    else sprintf(address, "127.0.0.%d", network + 1);
    return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(address, service, hints, result);
}
