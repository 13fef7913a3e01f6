#pragma once

#include <atomic>

// Ferry is built for AVX2. Its hottest code is also compiled for AVX-512, which has twice as many
// registers. The source and the rounding are the same, and so are the bits.
namespace ferry {

// Only a test turns it off.
inline std::atomic<bool> may_use_avx512 = true;

template <typename Work>
[[gnu::flatten, gnu::noinline]] void run_with_avx2(const Work& work) {
  work();
}
template <typename Work>
[[gnu::flatten, gnu::noinline, gnu::target("avx512vl,avx512dq,avx512bw")]] void run_with_avx512(
    const Work& work) {
  work();
}

// It covers all that `work` calls and the compiler can see.
void run_with_best_instructions(const auto& work) {
  if (may_use_avx512 && __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512bw")) {
    return run_with_avx512(work);
  }
  run_with_avx2(work);
}

}  // namespace ferry
