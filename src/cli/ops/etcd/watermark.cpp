#include "cli/ops/etcd/watermark.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "base/system/file.h"
#include "net/crypto.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPlace = "/dev/shm";
constexpr const char* kPrefix = "ferry-etcd-";
constexpr std::chrono::hours kKeptWithoutFolder{24};

File open_own(const fs::path& path, int flags) {
  File file(path, open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status {};
  const bool is_own = fstat(file.descriptor(), &status) == 0 && S_ISREG(status.st_mode) &&
                      status.st_uid == geteuid() && status.st_nlink == 1;
  return is_own ? std::move(file) : File(path, -1);
}

}  // namespace

Watermark::Watermark(const fs::path& folder, const std::string& member)
    : folder_((fs::absolute(folder) / "").lexically_normal()),
      file_(fs::path(kPlace) / (kPrefix + to_hex(sha256(bytes_of(folder_ + member))))) {}

void Watermark::sweep() {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(kPlace, error)) {
    if (!entry.path().filename().string().starts_with(kPrefix) ||
        entry.last_write_time(error) > fs::file_time_type::clock::now() - kKeptWithoutFolder)
      continue;
    const File file = open_own(entry.path(), O_RDONLY);
    std::array<char, PATH_MAX + 1> folder{};
    if (pread(file.descriptor(), folder.data(), PATH_MAX, sizeof(LogEnd)) > 0 &&
        fs::status(folder.data(), error).type() == fs::file_type::not_found)
      unlink(entry.path().c_str());
  }
}

LogEnd Watermark::read() const {
  LogEnd end;
  const File file = open_own(file_, O_RDONLY);
  return pread(file.descriptor(), &end, sizeof(end), 0) == sizeof(end) ? end : LogEnd{};
}

bool Watermark::write(LogEnd end) const {
  const File file = open_own(file_, O_WRONLY | O_CREAT);
  const std::string record =
      std::string(reinterpret_cast<const char*>(&end), sizeof(end)) + folder_;
  return pwrite(file.descriptor(), record.data(), record.size(), 0) == std::ssize(record);
}

void Watermark::erase() const { unlink(file_.c_str()); }

}  // namespace ferry
