#include "cli/ops/etcd/member_folder.h"

#include <random>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kData = "member";
constexpr const char* kPermissionToFound = "may-found";
constexpr const char* kAgreedToken = "agreed-token";

}  // namespace

MemberFolder::MemberFolder(fs::path path, const std::string& member)
    : path_(std::move(path)), watermark_(path_, member) {
  if (fs::create_directories(path_)) fs::permissions(path_, fs::perms::owner_all);
}

LogFollower MemberFolder::follow_log() const { return LogFollower(path_ / kData / "wal"); }

LogEnd MemberFolder::log_end() const try { return follow_log().read_on(); } catch (const Error&) {
  return {};
}

uint64_t MemberFolder::cluster() const try {
  LogFollower follower = follow_log();
  follower.read_on();
  return follower.cluster();
} catch (const Error&) {
  return 0;
}

uint64_t MemberFolder::free_bytes() const { return fs::space(path_).available; }

void MemberFolder::seal() const {
  watermark_.erase();
  Seal(path_ / kData).affix();
}

bool MemberFolder::is_sealed(LogEnd end) const {
  return Seal(path_ / kData).is_intact() && end >= watermark_.read();
}

void MemberFolder::allow_founding() const {
  if (!log_end().is_empty()) {
    throw BadInput("{}: already belongs to an etcd cluster", path_.string());
  }
  end_permission_to_found();
  File permission = File::create(path_ / kPermissionToFound);
  std::random_device random;
  permission.append(bytes_of(
      fmt::format("{}{:08x}{:08x}", file_identity(permission.path()), random(), random())));
  permission.sync();
  sync_folder(path_);
}

std::optional<std::string> MemberFolder::permission_to_found() const {
  const fs::path permission = path_ / kPermissionToFound;
  if (!fs::exists(permission)) return std::nullopt;
  const std::string text(text_of(read_file(permission)));
  const std::string identity = file_identity(permission);
  if (!text.starts_with(identity)) return std::nullopt;
  return "ferry-" + text.substr(identity.size());
}

void MemberFolder::agree_to(const std::string& token) const {
  write_file_atomically(path_ / kAgreedToken, bytes_of(token));
}

std::string MemberFolder::agreed_token() const {
  if (!fs::exists(path_ / kAgreedToken)) return {};
  return std::string(text_of(read_file(path_ / kAgreedToken)));
}

void MemberFolder::end_permission_to_found() const {
  for (const char* name : {kPermissionToFound, kAgreedToken}) {
    if (fs::remove(path_ / name)) sync_folder(path_);
  }
}

std::optional<fs::path> MemberFolder::set_aside() const {
  if (!fs::exists(path_ / kData)) return std::nullopt;
  for (int number = 1;; ++number) {
    const fs::path aside = path_ / fmt::format("set-aside-{}", number);
    if (fs::exists(aside)) continue;
    fs::rename(path_ / kData, aside);
    sync_folder(path_);
    return aside;
  }
}

}  // namespace ferry
