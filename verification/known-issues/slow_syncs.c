/* Preloaded, it delays each sync by SYNC_DELAY_MILLIS, and holds it for as long as the file SYNC_STALL_FILE exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(void) {
  usleep(1000 * atoi(getenv("SYNC_DELAY_MILLIS")));
  while (access(getenv("SYNC_STALL_FILE"), F_OK) == 0) usleep(10000);
}

int fsync(int file) { delay(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { delay(); return syscall(SYS_fdatasync, file); }
