#pragma once

#include "runtime/asio_runtime.h"

namespace ferry::testing {

inline void run_for(AsioRuntime& runtime, Duration duration) {
  runtime.after(duration, [&runtime] { runtime.stop(); });
  runtime.run();
}

// False if it has not come true after far longer than anything should take.
[[nodiscard]] inline bool run_until(AsioRuntime& runtime, const std::function<bool()>& condition) {
  for (const Instant deadline = runtime.now() + 60s; !condition(); run_for(runtime, 1ms)) {
    if (runtime.now() > deadline) return false;
  }
  return true;
}

}  // namespace ferry::testing
