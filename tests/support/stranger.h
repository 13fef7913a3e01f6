#pragma once

#include "base/system/file.h"

// Bare connections to loopback, which need follow no protocol.
namespace ferry::testing {

File connect_and_say(uint16_t port, std::string_view text);
// False once the other end has gone.
bool say(const File& stranger, std::string_view text);
// Waits for the other end to close it.
std::string hear_out(const File& stranger);
// If there is nothing left to read.
bool was_closed(const File& stranger);

}  // namespace ferry::testing
