#include "runtime/boundary.h"

#include "base/error.h"

namespace ferry {

std::string explain_caught(const std::exception& caught) {
  if (dynamic_cast<const Halt*>(&caught) != nullptr) throw;
  if (dynamic_cast<const Error*>(&caught) != nullptr) return caught.what();
  if (dynamic_cast<const std::bad_alloc*>(&caught) != nullptr) return "out of memory";
  return fmt::format("{}: {}", kInternalError, caught.what());
}

}  // namespace ferry
