#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace ferry {

// "render7:7400", "10.0.0.7:7400" or "[::1]:7400".
struct HostPort {
  std::string host;
  uint16_t port = 0;

  // Throws BadInput.
  static HostPort parse(std::string_view text);
  std::string text() const;
};

std::string own_host_name();

// Judges by the text alone, since a name server may answer anything.
bool is_loopback(const std::string& host);

}  // namespace ferry
