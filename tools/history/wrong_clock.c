// Preloaded, this adds to a process's time of day the seconds in the file $CLOCK_OFFSET, as they
// are at each call. libfaketime moves monotonic timers too, which stops a node's loop.

#include <elf.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset;

__attribute__((constructor)) static void map_offset(void) {
  const int file = open(getenv("CLOCK_OFFSET"), O_RDONLY);
  offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  if (offset && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *offset;
  return result;
}

int gettimeofday(struct timeval* now, void* zone) {
  const int result = (int)syscall(SYS_gettimeofday, now, zone);
  if (offset) now->tv_sec += *offset;
  return result;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result) *result = now.tv_sec;
  return now.tv_sec;
}

// Go, in which etcd is written, looks the function up in the vDSO that the auxiliary vector names.
// So that is made to name a copy, whose symbol leads here.
__attribute__((constructor)) static void redirect_vdso(int argc, char** argv, char** environment) {
  while (*environment) ++environment;
  Elf64_auxv_t* entry = (Elf64_auxv_t*)(environment + 1);
  while (entry->a_type != AT_SYSINFO_EHDR) ++entry;
  const Elf64_Ehdr* vdso = (const Elf64_Ehdr*)entry->a_un.a_val;
  const size_t size = vdso->e_shoff + vdso->e_shnum * sizeof(Elf64_Shdr);
  char* copy = memcpy(malloc(size), vdso, size);
  const Elf64_Shdr* sections = (const Elf64_Shdr*)(copy + vdso->e_shoff);
  const Elf64_Shdr* table = sections;
  while (table->sh_type != SHT_DYNSYM) ++table;
  const char* names = copy + sections[table->sh_link].sh_offset;
  Elf64_Sym* symbol = (Elf64_Sym*)(copy + table->sh_offset);
  while (strcmp(names + symbol->st_name, "__vdso_clock_gettime") != 0) ++symbol;
  symbol->st_value = (uintptr_t)clock_gettime - (uintptr_t)copy;
  entry->a_un.a_val = (uintptr_t)copy;
}
