#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace ferry {

void assertion_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "ferry: internal error at {}:{}: {} does not hold\n", file, line, condition);
  std::abort();
}

}  // namespace ferry
