#pragma once

#include <memory>
#include <optional>

#include "net/host_port.h"
#include "net/tls.h"

namespace httplib {
class Client;
}

namespace ferry {

// A farm has TLS at every URL or at none, so the scheme follows from whether there is a Tls.
std::string url_of(const HostPort& address, const std::optional<Tls>& tls);
// Throws BadInput unless it is "SCHEME://HOST:PORT", with that scheme.
HostPort address_in(std::string_view url, const std::optional<Tls>& tls);

// It connects with its first request, and sends nothing to a server that `tls` does not trust.
std::unique_ptr<httplib::Client> web_client(const HostPort& address, const std::optional<Tls>& tls);

}  // namespace ferry
