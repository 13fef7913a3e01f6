#include "cli/ops/etcd/watermark.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/system/file.h"
#include "net/crypto.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

File open_own(const fs::path& path, int flags) {
  File file(path, open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status {};
  const bool is_own = fstat(file.descriptor(), &status) == 0 && S_ISREG(status.st_mode) &&
                      status.st_uid == geteuid() && status.st_nlink == 1;
  return is_own ? std::move(file) : File(path, -1);
}

}  // namespace

Watermark::Watermark(const fs::path& data)
    : file_("/dev/shm/ferry-etcd-" +
            to_hex(sha256(bytes_of(fs::absolute(data).lexically_normal().string())))) {}

LogEnd Watermark::read() const {
  LogEnd end;
  const File file = open_own(file_, O_RDONLY);
  return pread(file.descriptor(), &end, sizeof(end), 0) == sizeof(end) ? end : LogEnd{};
}

bool Watermark::write(LogEnd end) const {
  const File file = open_own(file_, O_WRONLY | O_CREAT);
  return pwrite(file.descriptor(), &end, sizeof(end), 0) == sizeof(end);
}

void Watermark::erase() const { unlink(file_.c_str()); }

}  // namespace ferry
