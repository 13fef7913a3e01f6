#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "net/crypto.h"
#include "protocol/api.pb.h"

namespace ferry {

// The file of tokens, with a line "DIGEST ROLE NAME" for each. A token is 256 random bits, so its
// SHA-256 digest tells a thief nothing. A revoked token leaves a line "DIGEST revoked", which
// outweighs any older copy of the file. Every method throws BadInput if the file cannot be read.
class TokenStore {
 public:
  struct Entry {
    Bits256 digest;
    pb::Caller bearer;
  };

  struct Contents {
    std::vector<Entry> entries;
    std::set<Bits256> revoked;
  };

  explicit TokenStore(std::filesystem::path file) : file_(std::move(file)) {}

  const std::filesystem::path& file() const { return file_; }
  Contents read() const;
  std::vector<Entry> entries() const { return read().entries; }
  // Finds the token's owner. The comparison takes constant time, to prevent timing attacks.
  static std::optional<pb::Caller> bearer_among(std::span<const Entry> entries,
                                                std::string_view token);
  std::optional<pb::Caller> bearer_of(std::string_view token) const {
    return bearer_among(entries(), token);
  }

  // Returns the new token, of which only the digest is stored.
  std::string issue(const pb::Caller& bearer) const;
  // Revokes all the tokens that were issued to that name, and returns how many there were.
  size_t revoke(const std::string& name) const;

 private:
  // Rewrites the file under a lock, so that several processes may do so.
  void amend(const std::function<void(Contents&)>& change) const;

  std::filesystem::path file_;
};

// "viewer", "artist" or "operator". Parsing throws BadInput.
std::string role_name(pb::Caller::Role role);
pb::Caller::Role parse_role(std::string_view name);

}  // namespace ferry
