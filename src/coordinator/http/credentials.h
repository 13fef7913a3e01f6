#pragma once

#include "net/web/message.h"

// What the headers of an HTTP request show about who is behind it.
namespace ferry {

// A program gives it as a bearer token. A browser gives it as the password that it asked its user
// for, under any name. Empty if there is none.
std::string token_in(const RequestHead& head);

}  // namespace ferry
