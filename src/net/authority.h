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

// Good for 20 years.
CertifiedKey create_ca();

// Good for 10 years, as a server and as a client, under each of those names and addresses, and as
// 127.0.0.1. Throws BadInput if one is neither.
CertifiedKey certify_hosts(const CertifiedKey& authority, const std::vector<std::string>& hosts);

}  // namespace ferry
