#pragma once

#include "net/web/message.h"

namespace ferry {

// Returns a request's token, or an empty string. A program sends it as a bearer token. A browser
// sends it as the password of basic authentication, with any user name.
std::string token_in(const RequestHead& head);

}  // namespace ferry
