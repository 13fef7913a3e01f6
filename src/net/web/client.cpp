#include "net/web/client.h"

#include <httplib.h>

#include "base/error.h"

namespace ferry {
namespace {

std::string scheme_for(const std::optional<Tls>& tls) { return tls ? "https://" : "http://"; }

}  // namespace

std::string url_of(const HostPort& address, const std::optional<Tls>& tls) {
  return scheme_for(tls) + address.text();
}

HostPort address_in(std::string_view url, const std::optional<Tls>& tls) {
  const std::string scheme = scheme_for(tls);
  if (!url.starts_with(scheme)) {
    throw BadInput("'{}' is not {}HOST:PORT, as URLs are on a farm {} secrets", url, scheme,
                   tls ? "with" : "without");
  }
  return HostPort::parse(url.substr(scheme.size()));
}

std::unique_ptr<httplib::Client> web_client(const HostPort& address,
                                            const std::optional<Tls>& tls) {
  auto client = std::make_unique<httplib::Client>(url_of(address, tls));
  client->set_tcp_nodelay(true);
  if (!tls) return client;
  // OpenSSL verifies instead. The library's own check would trust the system's authorities too.
  client->enable_server_certificate_verification(false);
  SSL_CTX* context = client->ssl_context();
  if (context == nullptr) throw BadInput("'{}' is not a host's name or address", address.host);
  tls->set_up_client(*context, address.host);
  return client;
}

}  // namespace ferry
