/* Preloaded into a node: a slow disk and a resolver, set by small files in its working folder. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(function) *)dlsym(RTLD_NEXT, #function))

static int read_word(const char *path, char word[static 64]) {
  FILE *file = fopen(path, "r");
  if (!file) return 0;
  int is_read = fscanf(file, "%63s", word) == 1;
  fclose(file);
  return is_read;
}

static void wait_for_disk(void) {
  char milliseconds[64];
  if (read_word("sync_ms", milliseconds)) usleep(1000 * atoi(milliseconds));
}

int fdatasync(int file) {
  wait_for_disk();
  return REAL(fdatasync)(file);
}

int fsync(int file) {
  wait_for_disk();
  return REAL(fsync)(file);
}

/* NAME.test has the address that is in the file of that name. */
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **found) {
  char address[64];
  if (name && strstr(name, ".test")) {
    if (!read_word(name, address)) return EAI_AGAIN;
    name = address;
  }
  return REAL(getaddrinfo)(name, service, hints, found);
}
