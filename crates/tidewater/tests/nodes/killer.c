// Kills its process just before the rename, mkdir, unlink or fsync whose number is in KILL_AT. Every file
// that the operator's tools write has one of those before and after it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/types.h>

static void count(void) {
    static atomic_int calls;
    if (++calls == atoi(getenv("KILL_AT"))) raise(SIGKILL);
}

#define COUNTED(name, parameters, arguments) \
    int name parameters { \
        count(); \
        return ((int(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

COUNTED(rename, (const char *from, const char *to), (from, to))
COUNTED(mkdir, (const char *path, mode_t mode), (path, mode))
COUNTED(unlink, (const char *path), (path))
COUNTED(fsync, (int file), (file))
