#include "cli/ops/etcd/member_folder.h"

#include <random>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kData = "member";
constexpr const char* kPermissionToFound = "may-found";
constexpr const char* kDraft =
    "ferry-etcd-draft";  // It is deleted whole, so it must be nobody else's.
constexpr const char* kToken = "token";

LogEnd end_of(LogFollower follower) try { return follower.read_on(); } catch (const Error&) {
  return {};
}

}  // namespace

MemberFolder::MemberFolder(fs::path path, const std::string& member)
    : path_(std::move(path)), watermark_(path_, member) {
  if (fs::create_directories(path_)) fs::permissions(path_, fs::perms::owner_all);
}

LogFollower MemberFolder::follow_log() const { return LogFollower(path_ / kData / "wal"); }

LogEnd MemberFolder::log_end() const { return end_of(follow_log()); }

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

fs::path MemberFolder::begin_draft() const {
  if (fs::remove(path_ / kDraft / kToken)) sync_folder(path_ / kDraft);
  fs::remove_all(path_ / kDraft);
  return path_ / kDraft;
}

LogEnd MemberFolder::draft_end() const {
  return end_of(LogFollower(path_ / kDraft / kData / "wal"));
}

void MemberFolder::finish_draft(const std::string& token) const {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_ / kDraft)) {
    if (entry.is_directory()) {
      sync_folder(entry.path());
    } else {
      File::open(entry.path()).sync();
    }
  }
  sync_folder(path_);
  write_file_atomically(path_ / kDraft / kToken, bytes_of(token));
}

std::string MemberFolder::drafted_token() const {
  if (!fs::exists(path_ / kDraft / kToken) || draft_end().is_empty()) return {};
  return std::string(text_of(read_file(path_ / kDraft / kToken)));
}

void MemberFolder::adopt_draft() const {
  watermark_.erase();
  Seal(path_ / kDraft / kData).affix();
  fs::rename(path_ / kDraft / kData, path_ / kData);
  sync_folder(path_);
}

void MemberFolder::end_permission_to_found() const {
  for (const char* name : {kPermissionToFound, kDraft}) {
    if (fs::remove_all(path_ / name) > 0) sync_folder(path_);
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
