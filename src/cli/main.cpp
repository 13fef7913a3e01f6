#include <malloc.h>

#include <cstdio>
#include <cstdlib>

#include "cli/program.h"

namespace {

// It runs before any other initializer of the program, since those may already use AVX2.
__attribute__((constructor(101))) void require_x86_64_v3() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") &&
      __builtin_cpu_supports("bmi") && __builtin_cpu_supports("bmi2")) {
    return;
  }
  std::fputs(
      "ferry: this CPU lacks x86-64-v3 (AVX2, FMA and BMI2), which Ferry needs: Intel has it since "
      "2013 and AMD since 2015. In a virtual machine, pass the host's CPU type through.\n",
      stderr);
  std::_Exit(EXIT_FAILURE);
}

// The address sanitizer looks for leaks only in an ordinary exit.
#ifdef __has_feature
constexpr bool kLooksForLeaks = __has_feature(address_sanitizer);
#else
constexpr bool kLooksForLeaks = false;
#endif

}  // namespace

// No library's destructor runs. That of oneTBB detaches threads just as they end, which can crash
// in the C library.
int main(int argc, char** argv) {
  // Under a sanitizer nothing else sets up the C library's heap, and two threads must not both try.
  malloc_trim(0);
  const int exit_code = ferry::run_program(argc, argv);
  if (kLooksForLeaks) return exit_code;
  std::fflush(nullptr);
  std::_Exit(exit_code);
}
