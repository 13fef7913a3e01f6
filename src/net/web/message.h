#pragma once

#include <map>
#include <optional>
#include <string>

namespace ferry {

// All of an HTTP request but its body.
struct RequestHead {
  // Returns an empty string if there is no such header.
  std::string header(const std::string& name) const {
    const auto found = headers.find(name);
    return found != headers.end() ? found->second : std::string();
  }

  std::string method;
  std::string target;  // The path and query, percent-encoded.
  // The names are in lower case. One that is repeated has all its values, with commas between.
  std::map<std::string, std::string> headers;
  std::optional<uint64_t> body_bytes;  // The Content-Length, if there is one.
};

// A request as WebClient sends it. The client adds the Host and Content-Length headers.
struct WebRequest {
  std::string method;
  std::string target;  // The path and query, percent-encoded.
  std::string body;
  std::map<std::string, std::string> headers;
};

struct WebResponse {
  int status = 200;
  std::string body;
  std::map<std::string, std::string> headers = {{"Content-Type", "text/plain; charset=utf-8"}};
};

}  // namespace ferry
