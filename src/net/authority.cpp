#include "net/authority.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <asio/ip/address.hpp>
#include <regex>

#include "net/crypto.h"
#include "net/openssl.h"
#include "net/tls.h"

namespace ferry {
namespace {

constexpr int kSerialBytes = 16;
constexpr size_t kMaxHostLength = 253;

using Extensions = std::vector<std::pair<int, std::string>>;

template <typename Write>
std::string pem_from(Write write) {
  const auto sink = owned(BIO_new(BIO_s_mem()), BIO_free);
  checked(write(sink.get()));
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(sink.get(), &text);
  return {text, size};
}

std::shared_ptr<EVP_PKEY> new_key() {
  return owned(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
}

// The certificate is self-signed if there is no issuer.
CertifiedKey issue(const std::string& title, int years, const Extensions& extensions,
                   const CertifiedKey* issuer, const std::shared_ptr<EVP_PKEY>& key = new_key(),
                   const char* field_of_title = "CN") {
  const auto issued = owned(X509_new(), X509_free);
  const auto signer = issuer != nullptr ? parse_certificate(issuer->certificate) : issued;
  const auto signing_key = issuer != nullptr ? parse_private_key(issuer->key) : key;

  const Bits256 chance = draw_secret();
  const auto serial = owned(BN_bin2bn(chance.data(), kSerialBytes, nullptr), BN_free);
  const std::string name = title + " " + to_hex(chance).substr(0, 8);
  checked(X509_set_version(issued.get(), X509_VERSION_3));
  checked(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(issued.get())));
  checked(X509_NAME_add_entry_by_txt(X509_get_subject_name(issued.get()), field_of_title,
                                     MBSTRING_ASC, bytes_of(name).data(),
                                     static_cast<int>(name.size()), -1, 0));
  checked(X509_set_issuer_name(issued.get(), X509_get_subject_name(signer.get())));
  // It is valid from yesterday, since clocks differ.
  checked(X509_time_adj_ex(X509_getm_notBefore(issued.get()), -1, 0, nullptr));
  checked(X509_time_adj_ex(X509_getm_notAfter(issued.get()), 365 * years, 0, nullptr));
  checked(X509_set_pubkey(issued.get(), key.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.get(), issued.get(), nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const auto extension =
        owned(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    checked(X509_add_ext(issued.get(), extension.get(), -1));
  }
  checked(X509_sign(issued.get(), signing_key.get(), EVP_sha256()));
  return {pem_from([&](BIO* sink) { return PEM_write_bio_X509(sink, issued.get()); }),
          pem_from([&](BIO* sink) {
            return PEM_write_bio_PrivateKey(sink, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

std::string alternative_name(const std::string& host) {
  std::error_code not_numeric;
  asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return "IP:" + host;
  if (host.size() > kMaxHostLength || !std::regex_match(host, std::regex(R"((\*\.)?[\w.-]+)"))) {
    throw BadInput("'{}' is not a host's name or address; leave out any port or scheme", host);
  }
  return "DNS:" + host;
}

}  // namespace

CertifiedKey create_ca() {
  return issue("Ferry authority", 20,
               {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                {NID_key_usage, "critical,keyCertSign"},
                {NID_subject_key_identifier, "hash"}},
               nullptr);
}

CertifiedKey certify_hosts(const CertifiedKey& authority, const std::vector<std::string>& hosts) {
  std::vector<std::string> names = {"IP:127.0.0.1"};
  for (const std::string& host : hosts) names.push_back(alternative_name(host));
  return issue("Ferry farm", 10,
               {{NID_basic_constraints, "critical,CA:FALSE"},
                {NID_key_usage, "critical,digitalSignature"},
                {NID_ext_key_usage, "serverAuth,clientAuth"},
                {NID_authority_key_identifier, "keyid"},
                {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}},
               &authority);
}

std::string certify_nameless_client(const CertifiedKey& authority, const std::string& key) {
  return issue("Ferry farm", 10,
               {{NID_basic_constraints, "critical,CA:FALSE"},
                {NID_key_usage, "critical,digitalSignature"},
                {NID_ext_key_usage, "clientAuth"},
                {NID_authority_key_identifier, "keyid"}},
               &authority, parse_private_key(key), "O")
      .certificate;
}

}  // namespace ferry
