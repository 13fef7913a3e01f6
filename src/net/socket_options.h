#pragma once

#include <sys/socket.h>

namespace ferry {

// A kernel that lacks an option gives a connection that is worse, not one that is wrong.
template <typename Socket, typename Value>
void set_option(Socket& socket, int level, int option, const Value& value) {
  setsockopt(socket.native_handle(), level, option, &value, sizeof(value));
}

}  // namespace ferry
