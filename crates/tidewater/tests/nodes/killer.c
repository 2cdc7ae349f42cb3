// Kills its process just before the write, rename, mkdir, unlink or fsync whose number is in KILL_AT.
// With KILL_SKIPS_SYNCS it counts no fsync, which changes nothing that the next process can see.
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

#define COUNTED(result, name, parameters, arguments) \
    result name parameters { \
        count(); \
        return ((result(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

COUNTED(int, rename, (const char *from, const char *to), (from, to))
COUNTED(int, mkdir, (const char *path, mode_t mode), (path, mode))
COUNTED(int, unlink, (const char *path), (path))
COUNTED(ssize_t, write, (int file, const void *bytes, size_t length), (file, bytes, length))

int fsync(int file) {
    if (!getenv("KILL_SKIPS_SYNCS")) count();
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}
