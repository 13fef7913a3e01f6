#include "cli/ops/etcd/seal.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>

#include "base/error.h"
#include "base/system/file.h"
#include "base/system/mount_id.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarker = "seal";
constexpr const char* kImprint = "seal-imprint";

struct statx status_of(const fs::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0,
            STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID | kUniqueMountId, &status) != 0) {
    throw Failure("{}: {}", path.string(), std::strerror(errno));
  }
  return status;
}

auto instant(const statx_timestamp& time) { return std::pair(time.tv_sec, time.tv_nsec); }

std::string imprint_of(const fs::path& marker) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  const struct statx status = status_of(marker);
  return fmt::format("boot {} mount {} device {}:{} inode {} changed {}.{:09}\n", boot,
                     status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                     status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec);
}

// A tool that restores only the files that differ leaves the marker alone, but backdates the files
// that it writes.
bool was_backdated_since(const fs::path& log, const fs::path& marker) {
  fs::path last;
  for (const fs::directory_entry& entry : fs::directory_iterator(log)) {
    if (entry.path().extension() == ".wal") last = std::max(last, entry.path());
  }
  const struct statx segment = status_of(last);
  return instant(segment.stx_ctime) != instant(segment.stx_mtime) &&
         instant(segment.stx_ctime) > instant(status_of(marker).stx_ctime);
}

}  // namespace

std::string file_identity(const fs::path& file) {
  const struct statx status = status_of(file);
  return fmt::format("inode {} born {}.{:09}\n", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

void Seal::affix() const {
  fs::create_directories(data_);
  fs::permissions(data_, fs::perms::owner_all);
  write_file_atomically(data_ / kMarker, {});
  // The member must be able to read it, even if root has vouched. Its folder is private.
  AtomicFile imprint(data_ / kImprint);
  fchmod(imprint.draft().descriptor(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH);
  imprint.draft().append(bytes_of(imprint_of(data_ / kMarker)));
  imprint.commit();
}

bool Seal::is_intact() const try {
  return text_of(read_file(data_ / kImprint)) == imprint_of(data_ / kMarker) &&
         !was_backdated_since(data_ / "wal", data_ / kMarker);
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace ferry
