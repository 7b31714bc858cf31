// Preloaded into a node by preload.rs. A fault lasts while the file "$FAULT_PREFIX.NAME" exists.
//
//   full       Each pwrite stores half of its bytes and fails with ENOSPC.
//   sync       Each fdatasync fails with EIO.
//   slow-sync  Each fdatasync takes 300 ms longer.
//   preempt    The main thread sleeps for 25 ms after every third writev, as if it were descheduled.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_fault_active(const char *name) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.%s", getenv("FAULT_PREFIX"), name);
    return access(path, F_OK) == 0;
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    if (!is_fault_active("full")) {
        return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
    }
    syscall(SYS_pwrite64, descriptor, bytes, length / 2, offset);
    errno = ENOSPC;
    return -1;
}

ssize_t writev(int descriptor, const struct iovec *buffers, int buffer_count) {
    static _Thread_local unsigned call_count;
    ssize_t byte_count = syscall(SYS_writev, descriptor, buffers, buffer_count);
    if (byte_count > 0 && gettid() == getpid() && ++call_count % 3 == 0 && is_fault_active("preempt")) {
        usleep(25000);
    }
    return byte_count;
}

int fdatasync(int descriptor) {
    if (is_fault_active("slow-sync")) {
        usleep(300000);
    }
    if (!is_fault_active("sync")) {
        return syscall(SYS_fdatasync, descriptor);
    }
    errno = EIO;
    return -1;
}
