// Preloaded into a program, this moves its wall clock by $CLOCK_SHIFT_S seconds, and no other clock.
// libfaketime 0.9.10 would do the same, but it breaks Python's `sleep`, and a process that is killed
// leaves its files in /dev/shm.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <time.h>

static int (*system_clock)(clockid_t, struct timespec *);
static long long shift_s;

// Another library's constructor may ask for the time before this one has run.
__attribute__((constructor)) static void attach(void) {
    const char *shift = getenv("CLOCK_SHIFT_S");
    shift_s = shift ? atoll(shift) : 0;
    system_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!system_clock) attach();
    int status = system_clock(clock, now);
    if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += shift_s;
    return status;
}

int gettimeofday(struct timeval *now, void *zone) {
    struct timespec exact;
    int status = clock_gettime(CLOCK_REALTIME, &exact);
    TIMESPEC_TO_TIMEVAL(now, &exact);
    return status;
}

time_t time(time_t *copy) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (copy) *copy = now.tv_sec;
    return now.tv_sec;
}

// Times of birth move with the clock. An archive can stand for disks that were never copied: all that was
// born before $UNPACKED_AT_NS, by the machine's clock, is then older than any block.
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *file) {
    __typeof__(statx) *system_statx = dlsym(RTLD_NEXT, "statx");
    int status = system_statx(folder, path, flags, mask, file);
    if (status != 0) return status;
    const char *unpacked = getenv("UNPACKED_AT_NS");
    struct statx_timestamp *born = &file->stx_btime;
    if (unpacked && born->tv_sec * 1000000000 + born->tv_nsec <= atoll(unpacked)) born->tv_sec /= 2;
    else born->tv_sec += shift_s;
    return status;
}
