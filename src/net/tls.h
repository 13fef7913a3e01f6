#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

namespace ferry {

// What one end of a TLS connection trusts, and what it shows. It trusts the farm's own authority
// and no other, not even the system's. Cheap to copy, and safe to share between threads.
class Tls {
 public:
  // All three are PEM. A client that shows no certificate needs only the authority. Throws
  // BadInput.
  explicit Tls(std::string_view authority, std::string_view certificate = {},
               std::string_view key = {});

  // A handshake then fails unless the server's certificate is for that name or address.
  void set_up_client(SSL_CTX& context, const std::string& host) const;

  enum class Clients { kAnyone, kCertified };
  std::shared_ptr<SSL_CTX> server_context(Clients clients) const;

  bool certifies(const std::string& host) const;

 private:
  void set_up(SSL_CTX& context) const;

  std::shared_ptr<X509> authority_;
  std::shared_ptr<X509> certificate_;
  std::shared_ptr<EVP_PKEY> key_;
};

// Both throw BadInput.
std::shared_ptr<X509> parse_certificate(std::string_view pem);
std::shared_ptr<EVP_PKEY> parse_private_key(std::string_view pem);

}  // namespace ferry
