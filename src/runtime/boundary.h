#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

// A boundary is where a node takes up one message, request or piece of offloaded work. Whatever is
// thrown within it fails that alone, and never the node.
namespace ferry {

// The one exception that no boundary stops. The simulator ends a run with it.
struct Halt : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// It starts the explanation of an exception that shows a bug in Ferry, such as a missing check.
inline constexpr std::string_view kInternalError = "internal error";

// Says what a boundary has caught. Call it within the `catch`, since it rethrows a Halt.
std::string explain_caught(const std::exception& caught);

}  // namespace ferry
