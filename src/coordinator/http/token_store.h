#pragma once

#include <filesystem>
#include <vector>

#include "net/crypto.h"
#include "protocol/api.pb.h"

namespace ferry {

// The file of tokens, with a line "DIGEST ROLE NAME" for each. A token is 256 random bits, so its
// SHA-256 digest tells a thief nothing. The file is read for every lookup, so a change takes effect
// at once. Every method throws BadInput if the file cannot be read.
class TokenStore {
 public:
  struct Entry {
    Bits256 digest;
    pb::Caller bearer;
  };

  explicit TokenStore(std::filesystem::path file) : file_(std::move(file)) {}

  const std::filesystem::path& file() const { return file_; }
  std::vector<Entry> entries() const;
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
  void amend(const std::function<void(std::vector<Entry>&)>& change) const;

  std::filesystem::path file_;
};

// "viewer", "artist" or "operator". Parsing throws BadInput.
std::string role_name(pb::Caller::Role role);
pb::Caller::Role parse_role(std::string_view name);

}  // namespace ferry
