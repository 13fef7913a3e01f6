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

// Whether a browser sent it for a page that is not this server's own. It would add its user's
// password to such a request, and can reach its machine's loopback.
bool is_from_another_site(const RequestHead& head);

// Whether the client knows that it is talking to loopback. If not, it may be a browser that was
// given a loopback address for someone else's name, and takes this server for that site's own.
bool is_addressed_to_loopback(const RequestHead& head);

}  // namespace ferry
