/* Preloaded into one node. FAULT_FILE holds a struct settings, which the script changes while the node runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { READ = 1, WRITE = 2, SYNC = 4, OPEN = 8, RENAME = 16, DELETE = 32 };
/* An error_number of 0 blocks the call until operation_mask changes. */
static volatile struct settings { long clock_offset_seconds, operation_mask, percent, error_number, failure_count; char path_part[200]; } *settings;

__attribute__((constructor)) static void map_settings(void) {
  int descriptor = getenv("FAULT_FILE") ? syscall(SYS_openat, AT_FDCWD, getenv("FAULT_FILE"), O_RDWR) : -1;
  if (descriptor < 0) return;
  settings = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static int fails_path(int operation, const char *path) {
  if (!settings || !(settings->operation_mask & operation)) return 0;
  /* A path_part that ends with $ matches only at the end of the path. */
  char terminated_path[600];
  snprintf(terminated_path, sizeof terminated_path, "%s$", path);
  if (!strstr(terminated_path, (char *)settings->path_part) || random() % 100 >= settings->percent) return 0;
  settings->failure_count++;
  long error_number = settings->error_number;
  while (!error_number && settings->operation_mask & operation) usleep(10000);
  errno = error_number;
  return error_number != 0;
}

static int fails_descriptor(int operation, int descriptor) {
  if (!settings || !(settings->operation_mask & operation)) return 0;
  char link[40], path[512] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && fails_path(operation, path);
}

#define WRAP(type, name, parameters, arguments, condition) type name parameters { \
  static type (*original) parameters; if (!original) original = dlsym(RTLD_NEXT, #name); return (condition) ? -1 : original arguments; }
WRAP(ssize_t, read, (int d, void *b, size_t n), (d, b, n), fails_descriptor(READ, d))
WRAP(ssize_t, pread, (int d, void *b, size_t n, off_t o), (d, b, n, o), fails_descriptor(READ, d))
WRAP(ssize_t, pread64, (int d, void *b, size_t n, off_t o), (d, b, n, o), fails_descriptor(READ, d))
WRAP(ssize_t, write, (int d, const void *b, size_t n), (d, b, n), fails_descriptor(WRITE, d))
WRAP(ssize_t, pwrite, (int d, const void *b, size_t n, off_t o), (d, b, n, o), fails_descriptor(WRITE, d))
WRAP(ssize_t, pwrite64, (int d, const void *b, size_t n, off_t o), (d, b, n, o), fails_descriptor(WRITE, d))
WRAP(int, fsync, (int d), (d), fails_descriptor(SYNC, d))
WRAP(int, fdatasync, (int d), (d), fails_descriptor(SYNC, d))
WRAP(int, rename, (const char *a, const char *b), (a, b), fails_path(RENAME, a))
WRAP(int, link, (const char *a, const char *b), (a, b), fails_path(RENAME, a))
WRAP(int, mkdir, (const char *a, mode_t m), (a, m), fails_path(RENAME, a))
WRAP(int, unlink, (const char *a), (a), fails_path(DELETE, a))
WRAP(int, rmdir, (const char *a), (a), fails_path(DELETE, a))

int open(const char *path, int flags, ...) {
  va_list list;
  va_start(list, flags);
  int mode = va_arg(list, int);
  va_end(list);
  return fails_path(OPEN, path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open64(const char *path, int flags, ...) __attribute__((alias("open")));

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*original)(clockid_t, struct timespec *);
  if (!original) original = dlsym(RTLD_NEXT, "clock_gettime");
  int result = original(clock, time);
  if (settings && clock == CLOCK_REALTIME) time->tv_sec += settings->clock_offset_seconds;
  return result;
}
