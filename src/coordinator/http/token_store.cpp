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
constexpr std::string_view kRevoked = "revoked";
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

void parse_line(const std::string& line, TokenStore::Contents& contents) {
  std::string digest;
  std::string role;
  TokenStore::Entry entry;
  std::istringstream(line) >> digest >> role >> *entry.bearer.mutable_name();
  const std::optional<Bits256> bits = from_hex(digest);
  if (!bits) throw BadInput("it does not start with a digest");
  if (role == kRevoked) {
    contents.revoked.insert(*bits);
    return;
  }
  entry.digest = *bits;
  entry.bearer.set_role(parse_role(role));
  check_name(entry.bearer.name());
  contents.entries.push_back(std::move(entry));
}

}  // namespace

TokenStore::Contents TokenStore::read() const {
  Contents contents;
  std::istringstream lines{std::string(text_of(read_file(file_)))};
  size_t number = 1;
  try {
    for (std::string line; std::getline(lines, line); ++number) parse_line(line, contents);
  } catch (const BadInput& error) {
    throw BadInput("{}:{}: {}", file_.string(), number, error.what());
  }
  std::erase_if(contents.entries,
                [&](const Entry& entry) { return contents.revoked.contains(entry.digest); });
  return contents;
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
  amend([&](Contents& contents) {
    if (contents.entries.size() >= kMaxTokens) {
      throw BadInput("{}: has {} tokens, which is its limit; revoke some", file_.string(),
                     kMaxTokens);
    }
    contents.entries.push_back({sha256(bytes_of(token)), bearer});
  });
  return token;
}

size_t TokenStore::revoke(const std::string& name) const {
  size_t count = 0;
  amend([&](Contents& contents) {
    for (const Entry& entry : contents.entries) {
      if (entry.bearer.name() == name) contents.revoked.insert(entry.digest);
    }
    count = std::erase_if(contents.entries,
                          [&](const Entry& entry) { return entry.bearer.name() == name; });
  });
  return count;
}

// The file may be a link to one that several machines share, and it is that one which is replaced.
void TokenStore::amend(const std::function<void(Contents&)>& change) const {
  const TokenStore target(std::filesystem::weakly_canonical(std::filesystem::absolute(file_)));
  const File folder = File::open(target.file_.parent_path());
  while (::flock(folder.descriptor(), LOCK_EX) != 0 && errno == EINTR) continue;
  Contents amended = target.read();
  change(amended);
  std::string text;
  for (const auto& [digest, bearer] : amended.entries) {
    text += fmt::format("{} {} {}\n", to_hex(digest), role_name(bearer.role()), bearer.name());
  }
  for (const Bits256& digest : amended.revoked)
    text += fmt::format("{} {}\n", to_hex(digest), kRevoked);
  write_file_keeping_access(target.file_, bytes_of(text));
}

std::string role_name(pb::Caller::Role role) { return std::string(kRoleNames.at(role)); }

pb::Caller::Role parse_role(std::string_view name) {
  const auto* const found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) throw BadInput("a role is viewer, artist or operator");
  return static_cast<pb::Caller::Role>(found - kRoleNames.begin());
}

}  // namespace ferry
