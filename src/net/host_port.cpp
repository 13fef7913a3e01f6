#include "net/host_port.h"

#include <unistd.h>

#include <array>
#include <asio/ip/address.hpp>
#include <charconv>
#include <climits>

#include "base/error.h"

namespace ferry {

HostPort HostPort::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const std::string_view digits = colon == std::string_view::npos ? "" : text.substr(colon + 1);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (host.empty() || error != std::errc{} || end != digits.end()) {
    throw BadInput("'{}' is not HOST:PORT", text);
  }
  return {std::string(host), port};
}

std::string HostPort::text() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

std::string own_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

bool is_loopback(const std::string& host) {
  std::error_code not_numeric;
  return host == "localhost" || asio::ip::make_address(host, not_numeric).is_loopback();
}

}  // namespace ferry
