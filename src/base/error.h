#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace ferry {

// Something that a user can act on. The message is a whole explanation: it names the file and the
// place, or the figures and what to do. The type decides the exit code.
class Error : public std::runtime_error {
 public:
  Error(int exit_code, const std::string& message)
      : std::runtime_error(message), exit_code_(exit_code) {}
  int exit_code() const { return exit_code_; }

 private:
  int exit_code_;
};

template <int kCode>
class ErrorWithCode : public Error {
 public:
  static constexpr int kExitCode = kCode;

  template <typename... Args>
  explicit ErrorWithCode(fmt::format_string<Args...> format, Args&&... args)
      : Error(kCode, fmt::format(format, std::forward<Args>(args)...)) {}
};

using Failure = ErrorWithCode<1>;   // The request was sound, and could not be carried out.
using BadInput = ErrorWithCode<2>;  // The request or a file is wrong; trying again won't help.
using RefusedForNow = ErrorWithCode<75>;  // The same request may succeed later.

[[noreturn]] void assertion_failed(const char* condition, const char* file, int line);

}  // namespace ferry

// A broken invariant is a bug in Ferry. It stops the process in every build, because a lost node
// costs time and a confused one could cost the image.
#define FERRY_ASSERT(...)                              \
  (__builtin_expect(static_cast<bool>(__VA_ARGS__), 1) \
       ? void(0)                                       \
       : ::ferry::assertion_failed(#__VA_ARGS__, __FILE__, __LINE__))
