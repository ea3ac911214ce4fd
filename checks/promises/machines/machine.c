// Preloaded into a recorder, gives it clocks and a disk that the check can upset, and leaves the
// machine's own alone. machine.py writes the settings.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000
// Declares `real`, the C library's own function.
#define REAL(name)                \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

// Each is in nanoseconds.
enum { WALL_OFFSET, MONOTONIC_OFFSET, SYNC_DELAY, SETTINGS };
static _Atomic int64_t defaults[SETTINGS], *settings = defaults;

__attribute__((constructor)) static void map_settings(void) {
  const char *path = getenv("CHECK_MACHINE");
  int file = path ? open(path, O_RDONLY) : -1;
  void *mapped = mmap(NULL, sizeof defaults, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) {
    perror("CHECK_MACHINE");
    _exit(1);
  }
  settings = mapped;
  close(file);
}

static int64_t offset_of(clockid_t clock) {
  switch (clock) {
  case CLOCK_REALTIME:
  case CLOCK_REALTIME_COARSE:
    return settings[WALL_OFFSET];
  case CLOCK_MONOTONIC:
  case CLOCK_MONOTONIC_COARSE:
    return settings[MONOTONIC_OFFSET];
  default:
    return 0;
  }
}

static struct timespec plus(struct timespec time, int64_t nanos) {
  int64_t fraction = time.tv_nsec + nanos % SECOND + SECOND;
  return (struct timespec){time.tv_sec + nanos / SECOND + fraction / SECOND - 1, fraction % SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int64_t offset;
  // A thread that is frozen between the two readings would see its clock jump.
  do {
    offset = offset_of(clock);
    if (real(clock, time)) return -1;
  } while (offset != offset_of(clock));
  *time = plus(*time, offset);
  return 0;
}

int gettimeofday(struct timeval *time, void *zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(time, &now);
  return 0;
}

// The kernel takes deadlines by the true clocks.

int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *at) {
  REAL(pthread_cond_timedwait);
  // A condition does not tell its clock, but no machine has been up for 30 years.
  clockid_t clock = at->tv_sec > 1000000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  struct timespec deadline = plus(*at, -offset_of(clock));
  return real(c, m, &deadline);
}

int pthread_cond_clockwait(pthread_cond_t *c, pthread_mutex_t *m, clockid_t clock,
                           const struct timespec *at) {
  REAL(pthread_cond_clockwait);
  struct timespec deadline = plus(*at, -offset_of(clock));
  return real(c, m, clock, &deadline);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *at) {
  REAL(sem_timedwait);
  struct timespec deadline = plus(*at, -offset_of(CLOCK_REALTIME));
  return real(semaphore, &deadline);
}

static void delay_sync(void) {
  struct timespec delay = plus((struct timespec){0}, settings[SYNC_DELAY]);
  if (delay.tv_sec || delay.tv_nsec) nanosleep(&delay, NULL);
}

int fsync(int file) {
  REAL(fsync);
  delay_sync();
  return real(file);
}

int fdatasync(int file) {
  REAL(fdatasync);
  delay_sync();
  return real(file);
}
