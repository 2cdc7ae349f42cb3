// sandbox CALLS PROGRAM ARGUMENT...: runs a program under a model of an Android app's limits, as a user without rights.
//
// A system call whose number is not in the file CALLS kills it, as on Android. These fail with EACCES, as
// they do there under SELinux: binding a netlink socket, RTM_GETLINK, other netlink families, and hard links.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/rtnetlink.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { APP_USER = 10123, MOST_RULES = 1024 };

static struct sock_filter rules[MOST_RULES] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0)};
static unsigned short count = 1;

static void rule(unsigned call, unsigned verdict) {
    rules[count++] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1);
    rules[count++] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, verdict);
}

static int install(unsigned otherwise, unsigned flags) {
    rules[count++] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, otherwise);
    struct sock_fprog program = {count, rules};
    count = 1;
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program);
}

static int is_refused(struct seccomp_notif *call) {
    __u64 *argument = call->data.args;
    if (call->data.nr == SYS_socket) return argument[0] == AF_NETLINK && argument[2] != NETLINK_ROUTE;
    union { struct nlmsghdr message; sa_family_t family; } start = {0};
    struct iovec here = {&start, sizeof start}, there = {(void *)argument[1], sizeof start};
    process_vm_readv(call->pid, &here, 1, &there, 1, 0);
    if (call->data.nr == SYS_bind) return start.family == AF_NETLINK;
    return start.message.nlmsg_len == argument[2] && start.message.nlmsg_type == RTM_GETLINK;
}

static int start(const char *allowed, char **command) {
    FILE *list = fopen(allowed, "re");
    char line[256];
    for (unsigned number; list && count + 3 <= MOST_RULES && fgets(line, sizeof line, list);)
        if (sscanf(line, "%u", &number) == 1) rule(number, SECCOMP_RET_ALLOW);
    if (list && !setgid(APP_USER) && !setuid(APP_USER) && !install(SECCOMP_RET_KILL_PROCESS, 0)) execv(command[0], command);
    return perror("start"), 2;
}

int main(int, char **words) {
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    // This filter binds the parent too, which makes none of these calls.
    rule(SYS_socket, SECCOMP_RET_USER_NOTIF);
    rule(SYS_bind, SECCOMP_RET_USER_NOTIF);
    rule(SYS_sendto, SECCOMP_RET_USER_NOTIF);
    rule(SYS_linkat, SECCOMP_RET_ERRNO | EACCES);
    int calls = install(SECCOMP_RET_ALLOW, SECCOMP_FILTER_FLAG_NEW_LISTENER);
    if (calls < 0) return perror("seccomp"), 2;
    pid_t child = fork();
    if (!child) return start(words[1], words + 2);
    struct pollfd waits[] = {{calls, POLLIN, 0}, {syscall(SYS_pidfd_open, child, 0), POLLIN, 0}};
    while (poll(waits, 2, -1) > 0 && !waits[1].revents) {
        struct seccomp_notif call = {0};
        if (ioctl(calls, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
        struct seccomp_notif_resp answer = {.id = call.id};
        if (is_refused(&call)) answer.error = -EACCES;
        else answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
        ioctl(calls, SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
    int status;
    waitpid(child, &status, 0);
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGSYS) printf("SIGSYS: %s made a forbidden call\n", words[2]);
    return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}
