#include "coordinator/http/credentials.h"

#include <strings.h>

#include "net/crypto.h"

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

}  // namespace ferry
