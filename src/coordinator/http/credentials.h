#pragma once

#include "net/web/message.h"

// What the headers of an HTTP request show about who is behind it.
namespace ferry {

// A program gives it as a bearer token. A browser gives it as the password that it asked its user
// for, under any name. Empty if there is none.
std::string token_in(const RequestHead& head);

// Whether a browser sent it for a page that is not this server's own. It would add its user's
// password to such a request, and can reach its machine's loopback.
bool is_from_another_site(const RequestHead& head);

// Whether the client knows that it is talking to loopback. If not, it may be a browser that was
// given a loopback address for someone else's name, and takes this server for that site's own.
bool is_addressed_to_loopback(const RequestHead& head);

}  // namespace ferry
