#include "net/tls.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "net/openssl.h"

namespace ferry {
namespace {

// These are for TLS 1.2, which is the newest that etcd 3.4 speaks.
constexpr const char* kCiphers = "ECDHE+AESGCM:ECDHE+CHACHA20";
// If any group were allowed, an attacker could choose one that makes each handshake cost many times
// as much.
constexpr const char* kKeyExchanges = "X25519:P-256";

template <typename Read, typename Free>
auto parse_pem(std::string_view pem, const char* what, Read read, Free free) {
  const auto source = owned(BIO_new(BIO_s_mem()), BIO_free);
  BIO_write(source.get(), pem.data(), static_cast<int>(pem.size()));
  auto* object = read(source.get(), nullptr, nullptr, nullptr);
  ERR_clear_error();
  if (object == nullptr) throw BadInput("the {} is not in PEM", what);
  return owned(object, free);
}

}  // namespace

std::shared_ptr<X509> parse_certificate(std::string_view pem) {
  std::shared_ptr<X509> certificate = parse_pem(pem, "certificate", PEM_read_bio_X509, X509_free);
  // OpenSSL decodes the extensions when they are first used. This does so before threads share it.
  X509_check_purpose(certificate.get(), -1, 0);
  ERR_clear_error();
  return certificate;
}

std::shared_ptr<EVP_PKEY> parse_private_key(std::string_view pem) {
  return parse_pem(pem, "private key", PEM_read_bio_PrivateKey, EVP_PKEY_free);
}

Tls::Tls(std::string_view authority, std::string_view certificate, std::string_view key)
    : authority_(parse_certificate(authority)) {
  if (certificate.empty() && key.empty()) return;
  certificate_ = parse_certificate(certificate);
  key_ = parse_private_key(key);
  if (X509_check_private_key(certificate_.get(), key_.get()) != 1) {
    throw BadInput("the private key is not the certificate's");
  }
}

void Tls::set_up(SSL_CTX& context) const {
  checked(SSL_CTX_set_min_proto_version(&context, TLS1_2_VERSION));
  checked(SSL_CTX_set_cipher_list(&context, kCiphers));
  checked(SSL_CTX_set1_groups_list(&context, kKeyExchanges));
  SSL_CTX_set_options(&context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_mode(&context, SSL_MODE_ENABLE_PARTIAL_WRITE);
  checked(X509_STORE_add_cert(SSL_CTX_get_cert_store(&context), authority_.get()));
  if (!certificate_) return;
  checked(SSL_CTX_use_certificate(&context, certificate_.get()));
  checked(SSL_CTX_use_PrivateKey(&context, key_.get()));
}

void Tls::set_up_client(SSL_CTX& context, const std::string& host) const {
  set_up(context);
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER, nullptr);
  X509_VERIFY_PARAM* expected = SSL_CTX_get0_param(&context);
  if (X509_VERIFY_PARAM_set1_ip_asc(expected, host.c_str()) == 1) return;
  checked(X509_VERIFY_PARAM_set1_host(expected, host.data(), host.size()));
}

std::shared_ptr<SSL_CTX> Tls::server_context(Clients clients) const {
  FERRY_ASSERT(certificate_);
  std::shared_ptr<SSL_CTX> context = owned(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  set_up(*context);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // Nothing is kept for a client that has gone.
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  if (clients == Clients::kCertified) {
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return context;
}

bool Tls::certifies(const std::string& host) const {
  return X509_check_ip_asc(certificate_.get(), host.c_str(), 0) == 1 ||
         X509_check_host(certificate_.get(), host.data(), host.size(), 0, nullptr) == 1;
}

}  // namespace ferry
