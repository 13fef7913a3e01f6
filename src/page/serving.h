#pragma once

#include "net/web/message.h"
#include "page/page_files.h"

// What a server needs in order to give Ferry's pages to a browser, and to keep other sites' pages
// out. A coordinator and `ferry live` both use it.
namespace ferry {

// The file that a path such as /page/style.css names, or null. The path / names `home`.
const PageFile* find_page_file(std::string_view path, std::string_view home);
WebResponse response_with(const PageFile& file);

// Its headers tell a browser to keep no copy, and to let no other site show or run it.
WebResponse private_response(int status, std::string body, const std::string& media_type);

// Whether a browser sent the request for another site's page (cross-site request forgery). A
// browser adds its user's password to such a request, and can reach its machine's loopback.
// `scheme` is the server's own: anyone on the network can serve plain HTTP at a TLS server's
// address.
bool is_from_another_site(const RequestHead& head, std::string_view scheme);

// Whether the Host header names loopback. If not, this may be DNS rebinding: a browser was given a
// loopback address for another site's name, and takes this server for that site.
bool is_addressed_to_loopback(const RequestHead& head);

}  // namespace ferry
