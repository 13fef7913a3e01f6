#pragma once

#include <sys/socket.h>

namespace ferry {

// Errors are ignored, since a missing option makes a connection slower but never wrong.
template <typename Socket, typename Value>
void set_option(Socket& socket, int level, int option, const Value& value) {
  setsockopt(socket.native_handle(), level, option, &value, sizeof(value));
}

}  // namespace ferry
