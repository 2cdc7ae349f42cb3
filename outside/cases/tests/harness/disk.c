// Logs the writes and syncs under $DATA into $SHIM/log, with what each write covers up. The calls that
// the byte in $SHIM/failing names find no room. disk.py has the same numbers.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { WROTE = 1, SYNCED, FAILED_TO_SYNC, WROTE_THROUGH, CREATED };
enum { SYNCS = 1, WRITES = 2, ONLY_THE_STORES = 4 };

static volatile char *failing;
static int log_fd;
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    int folder = open(getenv("SHIM"), O_RDONLY);
    failing = mmap(0, 1, PROT_READ, MAP_SHARED, openat(folder, "failing", O_RDONLY), 0);
    log_fd = openat(folder, "log", O_WRONLY | O_APPEND);
}

static int is_ours(int fd, char *link, char *path) {
    const char *data = getenv("DATA");
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, PATH_MAX - 1) > 0 && !strncmp(path, data, strlen(data));
}

static void note(long kind, long inode, long start, long length, void *pages) {
    long head[4] = {kind, inode, start, length};
    struct iovec parts[2] = {{head, sizeof head}, {pages, pages ? length : 0}};
    if (writev(log_fd, parts, 2) < 0) abort();
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
    char link[64], path[PATH_MAX] = {0};
    if (!is_ours(fd, link, path)) return syscall(SYS_pwrite64, fd, bytes, count, at);
    if (*failing & WRITES && (!(*failing & ONLY_THE_STORES) || strstr(path, "/store/"))) {
        errno = ENOSPC;
        return -1;
    }
    pthread_mutex_lock(&turn);
    long start = at & ~4095L, length = ((at + count + 4095) & ~4095L) - start;
    char *old = calloc(1, length);
    struct stat file;
    fstat(fd, &file);
    if (!file.st_size) note(CREATED, file.st_ino, 0, 0, 0);
    if (pread(fd, old, length, start) < 0) {
        int reader = open(link, O_RDONLY);
        if (pread(reader, old, length, start) < 0) abort();
        close(reader);
    }
    note(WROTE, file.st_ino, start, length, old);
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, count, at);
    if (fcntl(fd, F_GETFL) & O_DSYNC) note(WROTE_THROUGH, file.st_ino, start, length, 0);
    free(old);
    pthread_mutex_unlock(&turn);
    return written;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off_t at) { return pwrite(fd, bytes, count, at); }

int fsync(int fd) {
    char link[64], path[PATH_MAX] = {0};
    if (!is_ours(fd, link, path)) return 0;
    int fails = *failing & SYNCS;
    struct stat file;
    fstat(fd, &file);
    pthread_mutex_lock(&turn);
    note(fails ? FAILED_TO_SYNC : SYNCED, file.st_ino, 0, 0, 0);
    pthread_mutex_unlock(&turn);
    if (fails) errno = ENOSPC;
    return -fails;
}

int fdatasync(int fd) { return fsync(fd); }
