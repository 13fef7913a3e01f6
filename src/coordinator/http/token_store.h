#pragma once

#include <filesystem>
#include <vector>

#include "net/crypto.h"
#include "protocol/api.pb.h"

namespace ferry {

// Who has a token: a file with a line "DIGEST ROLE NAME" for each. A token is 256 random bits, so
// its SHA-256 tells a thief nothing. The file is read for every question, so a change counts at
// once. Everything here throws BadInput if it cannot be read.
class TokenStore {
 public:
  struct Entry {
    Bits256 digest;
    pb::Caller bearer;
  };

  explicit TokenStore(std::filesystem::path file) : file_(std::move(file)) {}

  const std::filesystem::path& file() const { return file_; }
  std::vector<Entry> entries() const;
  // In a time that says nothing of how near the token came to one.
  static std::optional<pb::Caller> bearer_among(std::span<const Entry> entries,
                                                std::string_view token);
  std::optional<pb::Caller> bearer_of(std::string_view token) const {
    return bearer_among(entries(), token);
  }

  // The token itself is returned, and kept nowhere.
  std::string issue(const pb::Caller& bearer) const;
  // All that were issued to that name. Returns how many.
  size_t revoke(const std::string& name) const;

 private:
  // Takes its turn with other processes that do.
  void amend(const std::function<void(std::vector<Entry>&)>& change) const;

  std::filesystem::path file_;
};

// "viewer", "artist" or "operator". Parsing throws BadInput.
std::string role_name(pb::Caller::Role role);
pb::Caller::Role parse_role(std::string_view name);

}  // namespace ferry
