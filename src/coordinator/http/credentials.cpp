#include "coordinator/http/credentials.h"

#include <strings.h>

#include "net/crypto.h"
#include "net/host_port.h"

namespace ferry {

std::string token_in(const RequestHead& head) {
  const std::string authorization = head.header("authorization");
  const size_t space = authorization.find(' ');
  if (space == std::string::npos) return {};
  const std::string scheme = authorization.substr(0, space);
  std::string credential = authorization.substr(space + 1);
  if (strcasecmp(scheme.c_str(), "Bearer") == 0) return credential;
  if (strcasecmp(scheme.c_str(), "Basic") != 0) return {};
  const std::string name_and_password = from_base64(credential).value_or("");
  return name_and_password.substr(name_and_password.find(':') + 1);
}

// A browser names the origin of every request that could change something, or be read by a script.
bool is_from_another_site(const RequestHead& head) {
  if (!head.headers.contains("origin")) return false;
  const std::string origin = head.header("origin");
  return origin != "http://" + head.header("host") && origin != "https://" + head.header("host");
}

bool is_addressed_to_loopback(const RequestHead& head) {
  std::string host = head.header("host");
  if (host.empty()) return true;  // No browser leaves it out.
  if (host.starts_with('[')) return is_loopback(host.substr(1, host.find(']') - 1));
  return is_loopback(host.substr(0, host.find(':')));
}

}  // namespace ferry
