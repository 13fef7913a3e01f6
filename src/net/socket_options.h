#pragma once

#include <sys/socket.h>

#include "base/units.h"

namespace ferry {

// For each connection, at each end. The kernel doubles it for its own records, and uses it only
// while data waits. Left alone it would grow to megabytes, all of which count against a worker.
inline constexpr int kSocketBufferBytes = 128 * kKilobyte;

// A kernel that lacks an option gives a connection that is worse, not one that is wrong.
template <typename Socket, typename Value>
void set_option(Socket& socket, int level, int option, const Value& value) {
  setsockopt(socket.native_handle(), level, option, &value, sizeof(value));
}

}  // namespace ferry
