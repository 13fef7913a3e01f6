#pragma once

#include <string>
#include <vector>

// A farm is its own certificate authority. Keys are ECDSA on P-256, which every browser takes.
namespace ferry {

// Both are PEM.
struct CertifiedKey {
  std::string certificate;
  std::string key;
};

// Makes a certificate authority that is valid for 20 years.
CertifiedKey create_ca();

// Makes a certificate that is valid for 10 years, as a server and as a client, for each of these
// names and addresses and for 127.0.0.1. Throws BadInput if a host is neither a name nor an
// address.
CertifiedKey certify_hosts(const CertifiedKey& authority, const std::vector<std::string>& hosts);

// Makes a certificate for that key, as a client only, which has no common name.
std::string certify_nameless_client(const CertifiedKey& authority, const std::string& key);

}  // namespace ferry
