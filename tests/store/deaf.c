// Preloaded. A process takes no new connection for as long as $DEAF has a file named after its id.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int accept(int listener, void *address, void *size) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("DEAF"), getpid());
    while (access(path, F_OK) == 0) usleep(10000);
    return syscall(SYS_accept, listener, address, size);
}
