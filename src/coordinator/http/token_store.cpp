#include "coordinator/http/token_store.h"

#include <sys/file.h>

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

// The prefix lets scanners spot a leaked token.
constexpr std::string_view kTokenPrefix = "ferry_";
constexpr size_t kMaxTokens = 1024;
constexpr size_t kMaxBearerLength = 64;
constexpr std::array<std::string_view, pb::Caller::Role_ARRAYSIZE> kRoleNames = {"viewer", "artist",
                                                                                 "operator"};

// A name prefixes request keys and scene names, so it must not contain their separators, ':' and
// '/'.
void check_name(const std::string& name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) || std::string_view("._-@").find(letter) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxBearerLength || !std::ranges::all_of(name, is_plain)) {
    throw BadInput("a name must have from 1 to {} letters, digits and . _ - @", kMaxBearerLength);
  }
}

TokenStore::Entry parse_entry(const std::string& line) {
  std::string digest;
  std::string role;
  TokenStore::Entry entry;
  std::istringstream(line) >> digest >> role >> *entry.bearer.mutable_name();
  const std::optional<Bits256> bits = from_hex(digest);
  if (!bits) throw BadInput("it does not start with a digest");
  entry.digest = *bits;
  entry.bearer.set_role(parse_role(role));
  check_name(entry.bearer.name());
  return entry;
}

}  // namespace

std::vector<TokenStore::Entry> TokenStore::entries() const {
  std::vector<Entry> entries;
  std::istringstream lines{std::string(text_of(read_file(file_)))};
  try {
    for (std::string line; std::getline(lines, line);) entries.push_back(parse_entry(line));
  } catch (const BadInput& error) {
    throw BadInput("{}:{}: {}", file_.string(), entries.size() + 1, error.what());
  }
  return entries;
}

std::optional<pb::Caller> TokenStore::bearer_among(std::span<const Entry> entries,
                                                   std::string_view token) {
  const Bits256 digest = sha256(bytes_of(token));
  std::optional<pb::Caller> bearer;
  for (const Entry& entry : entries) {
    if (same_secret(entry.digest, digest)) bearer = entry.bearer;
  }
  return bearer;
}

std::string TokenStore::issue(const pb::Caller& bearer) const {
  check_name(bearer.name());
  std::string token = std::string(kTokenPrefix) + to_hex(draw_secret());
  amend([&](std::vector<Entry>& entries) {
    if (entries.size() >= kMaxTokens) {
      throw BadInput("{}: has {} tokens, which is its limit; revoke some", file_.string(),
                     kMaxTokens);
    }
    entries.push_back({sha256(bytes_of(token)), bearer});
  });
  return token;
}

size_t TokenStore::revoke(const std::string& name) const {
  size_t count = 0;
  amend([&](std::vector<Entry>& entries) {
    count = std::erase_if(entries, [&](const Entry& entry) { return entry.bearer.name() == name; });
  });
  return count;
}

void TokenStore::amend(const std::function<void(std::vector<Entry>&)>& change) const {
  const File folder = File::open(std::filesystem::absolute(file_).parent_path());
  while (::flock(folder.descriptor(), LOCK_EX) != 0 && errno == EINTR) continue;
  std::vector<Entry> amended = entries();
  change(amended);
  std::string text;
  for (const auto& [digest, bearer] : amended) {
    text += fmt::format("{} {} {}\n", to_hex(digest), role_name(bearer.role()), bearer.name());
  }
  write_file_atomically(file_, bytes_of(text));
}

std::string role_name(pb::Caller::Role role) { return std::string(kRoleNames.at(role)); }

pb::Caller::Role parse_role(std::string_view name) {
  const auto* const found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) throw BadInput("a role is viewer, artist or operator");
  return static_cast<pb::Caller::Role>(found - kRoleNames.begin());
}

}  // namespace ferry
