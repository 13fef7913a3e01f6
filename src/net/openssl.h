#pragma once

#include <openssl/err.h>

#include <memory>

#include "base/error.h"

// For the few files that call OpenSSL.
namespace ferry {

// Checks a call that fails only for lack of memory or entropy, by returning zero or null.
template <typename Outcome>
Outcome checked(Outcome outcome) {
  if (outcome) return outcome;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw Failure("OpenSSL failed: {}", reason != nullptr ? reason : "it gives no reason");
}

template <typename Object, typename Free>
std::shared_ptr<Object> owned(Object* object, Free free) {
  return {checked(object), free};
}

}  // namespace ferry
