// Loaded with LD_PRELOAD between a program and the C library. For files under $SHIM_ROOT, it logs
// every change to $SHIM_LOG, and makes calls fail on demand. It is C because it has to catch
// SQLite's calls as well as Rust's, and the shipped program has no hooks for faults.
//
// Calls are counted from 0. Those from $SHIM_FAIL_FROM up to $SHIM_FAIL_TO fail with $SHIM_ERRNO.
// Files and folders are named by inode. `power.rs` reads the log.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define INODE(status) ((unsigned long long)(status).st_ino)

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long calls;
static FILE *log_file;

static int watched(const char *path) {
    const char *root = getenv("SHIM_ROOT");
    return strncmp(path, root, strlen(root)) == 0;
}

static int watched_fd(int fd) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && watched(path);
}

static unsigned long long inode(int fd) {
    struct stat status;
    fstat(fd, &status);
    return INODE(status);
}

// Starts a watched call, and says whether it may succeed. Until `leave`, no other can start, so
// the log has the true order.
static int enter(void) {
    pthread_mutex_lock(&mutex);
    if (!log_file) {
        log_file = fopen(getenv("SHIM_LOG"), "a");
        // Each line in one write, since the program adds lines of its own.
        setvbuf(log_file, malloc(16 << 20), _IOFBF, 16 << 20);
    }
    long call = calls++;
    if (call < atol(getenv("SHIM_FAIL_FROM")) || call >= atol(getenv("SHIM_FAIL_TO"))) return 1;
    errno = atoi(getenv("SHIM_ERRNO"));
    return 0;
}

static long leave(long result) {
    int saved = errno;
    fflush(log_file);
    pthread_mutex_unlock(&mutex);
    errno = saved;
    return result;
}

// Logs "VERB FOLDER NAME", and the file's inode if it exists.
static void log_name(const char *verb, const char *path) {
    char folder[PATH_MAX];
    struct stat status;
    stat(dirname(strcpy(folder, path)), &status);
    fprintf(log_file, "%s %llu %s", verb, INODE(status), strrchr(path, '/') + 1);
    if (stat(path, &status) == 0) fprintf(log_file, " %llu", INODE(status));
    fputc('\n', log_file);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (!(flags & O_CREAT) || !watched(path) || access(path, F_OK) == 0)
        return REAL(open64)(path, flags, mode);
    int fd = enter() ? REAL(open64)(path, flags, mode) : -1;
    if (fd >= 0) log_name("create", path);
    return leave(fd);
}

int mkdir(const char *path, mode_t mode) {
    if (!watched(path)) return REAL(mkdir)(path, mode);
    int result = enter() ? REAL(mkdir)(path, mode) : -1;
    if (result == 0) log_name("mkdir", path);
    return leave(result);
}

int unlink(const char *path) {
    if (!watched(path)) return REAL(unlink)(path);
    int result = enter() ? REAL(unlink)(path) : -1;
    if (result == 0) log_name("unlink", path);
    return leave(result);
}

// Within one folder.
int rename(const char *from, const char *to) {
    if (!watched(from)) return REAL(rename)(from, to);
    int result = enter() ? REAL(rename)(from, to) : -1;
    if (result == 0) log_name("rename", to);
    return leave(result);
}

// A write that fails gets half way first.
ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    if (!watched_fd(fd)) return REAL(pwrite64)(fd, bytes, length, offset);
    int allowed = enter();
    ssize_t written = REAL(pwrite64)(fd, bytes, allowed ? length : length / 2, offset);
    if (written > 0) {
        fprintf(log_file, "write %llu %lld ", inode(fd), (long long)offset);
        for (const unsigned char *byte = bytes; byte < (unsigned char *)bytes + written; byte++) {
            putc_unlocked("0123456789abcdef"[*byte >> 4], log_file);
            putc_unlocked("0123456789abcdef"[*byte & 15], log_file);
        }
        fputc('\n', log_file);
    }
    written = leave(allowed ? written : -1);
    if (written <= 0 || !(fcntl(fd, F_GETFL) & O_DSYNC)) return written;
    // It syncs its own bytes and no others. That counts as a call, and can fail by itself.
    allowed = enter();
    if (allowed) fprintf(log_file, "sync-range %llu %lld %zd\n", inode(fd), (long long)offset, written);
    else fprintf(log_file, "failed-sync %llu\n", inode(fd));
    return leave(allowed ? written : -1);
}

int ftruncate64(int fd, off64_t length) {
    if (!watched_fd(fd)) return REAL(ftruncate64)(fd, length);
    int result = enter() ? REAL(ftruncate64)(fd, length) : -1;
    if (result == 0) fprintf(log_file, "truncate %llu %lld\n", inode(fd), (long long)length);
    return leave(result);
}

// Only logged: it is the model that decides what is durable.
int fsync(int fd) {
    if (!watched_fd(fd)) return REAL(fsync)(fd);
    int allowed = enter();
    fprintf(log_file, "%s %llu\n", allowed ? "sync" : "failed-sync", inode(fd));
    return leave(allowed ? 0 : -1);
}

int fdatasync(int fd) { return fsync(fd); }
