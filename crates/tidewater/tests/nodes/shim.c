// Loaded into a node with LD_PRELOAD, and steered by files in the folder $SHIM:
//
//   fail-NAME   "ERRNO SKIP": after so many reads of the file NAME, one fails. This is then removed.
//   flaky-NAME  The same, but it stays, and so it happens again and again.
//   bad-NAME    "OFFSET": every read of the file NAME fails that covers this byte, as on a bad sector.
//   clock       Seconds to add to the wall clock.
//   slept       Seconds to add to it and to the time since boot, as a suspend does.
//   ran         Seconds to add to those and to the monotonic clock, as if the node had run for so long.
//   hang        "1": no sync ends until it is "0".
//   full        "1": no file in the folder `data` can grow by a block, as on a full disk.
//   syncs       Gets the path of each file or folder that is synced.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static char *control(char *path, const char *name) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("SHIM"), name);
    return path;
}

static int read_control(const char *name, long *first, long *second) {
    char path[PATH_MAX], text[64] = {0};
    int fd = open(control(path, name), O_RDONLY);
    if (fd < 0) return 0;
    int length = REAL(read)(fd, text, sizeof text - 1);
    close(fd);
    return length > 0 && sscanf(text, "%ld %ld", first, second) > 0;
}

static char *path_of(int fd, char *path) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[length > 0 ? length : 0] = 0;
    return path;
}

static int meets_bad_sector(int fd, size_t length, off64_t offset) {
    char path[PATH_MAX], name[NAME_MAX];
    long bad, unused;
    int saved = errno;
    snprintf(name, sizeof name, "bad-%s", basename(path_of(fd, path)));
    int is_bad = read_control(name, &bad, &unused);
    if (is_bad && offset < 0) offset = lseek(fd, 0, SEEK_CUR);
    is_bad = is_bad && offset <= bad && bad < offset + (long)length;
    errno = is_bad ? EIO : saved;
    return is_bad;
}

ssize_t read(int fd, void *bytes, size_t length) {
    return meets_bad_sector(fd, length, -1) ? -1 : REAL(read)(fd, bytes, length);
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    if (meets_bad_sector(fd, length, offset)) return -1;
    static long seen;
    char path[PATH_MAX], once[NAME_MAX], again[NAME_MAX];
    long code, skip;
    int saved = errno;
    const char *name = basename(path_of(fd, path));
    snprintf(once, sizeof once, "fail-%s", name);
    snprintf(again, sizeof again, "flaky-%s", name);
    if ((read_control(once, &code, &skip) || read_control(again, &code, &skip)) && seen++ >= skip) {
        seen = 0;
        unlink(control(path, once));
        errno = code;
        return -1;
    }
    errno = saved;
    return REAL(pread64)(fd, bytes, length, offset);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    long seconds, unused;
    int result = REAL(clock_gettime)(clock, time), saved = errno;
    if (clock == CLOCK_REALTIME && read_control("clock", &seconds, &unused)) time->tv_sec += seconds;
    int counts_sleep = clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME;
    if (counts_sleep && read_control("slept", &seconds, &unused)) time->tv_sec += seconds;
    if ((counts_sleep || clock == CLOCK_MONOTONIC) && read_control("ran", &seconds, &unused)) time->tv_sec += seconds;
    errno = saved;
    return result;
}

// Rust's threads wait until a time on the monotonic clock, and the kernel's lacks what `ran` has added.
long syscall(long number, ...) {
    long arguments[6], seconds, unused;
    va_list list;
    va_start(list, number);
    for (int at = 0; at < 6; at++) arguments[at] = va_arg(list, long);
    va_end(list);
    struct timespec until;
    int is_timed = number == SYS_futex && (arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && arguments[3];
    if (is_timed && read_control("ran", &seconds, &unused)) {
        until = *(struct timespec *)arguments[3];
        until.tv_sec = until.tv_sec > seconds ? until.tv_sec - seconds : 0;
        arguments[3] = (long)&until;
    }
    return REAL(syscall)(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}

static void begin_sync(int fd) {
    char path[PATH_MAX];
    int log = open(control(path, "syncs"), O_WRONLY | O_CREAT | O_APPEND, 0600);
    dprintf(log, "%s\n", path_of(fd, path));
    close(log);
    for (long hangs = 0; read_control("hang", &hangs, &hangs) && hangs;) usleep(10000);
}

int fsync(int fd) {
    begin_sync(fd);
    return REAL(fsync)(fd);
}

static int lacks_room(int fd, size_t length, off64_t offset) {
    char path[PATH_MAX];
    struct stat file;
    long is_full = 0;
    int saved = errno;
    int lacks = read_control("full", &is_full, &is_full) && is_full && strstr(path_of(fd, path), "/data/") &&
                !fstat(fd, &file) && (offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset) + length > (file.st_size + 4095) / 4096 * 4096;
    errno = lacks ? ENOSPC : saved;
    return lacks;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return lacks_room(fd, length, -1) ? -1 : REAL(write)(fd, bytes, length);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    if (lacks_room(fd, length, offset)) return -1;
    if (fcntl(fd, F_GETFL) & O_DSYNC) begin_sync(fd);
    return REAL(pwrite64)(fd, bytes, length, offset);
}

int fdatasync(int fd) { return fsync(fd); }
