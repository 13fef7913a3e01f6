#include "cli/ops/log_rotation.h"

#include "base/system/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kGap{5};

bool is_a_nodes_log(const fs::path& path) {
  const std::string name = path.filename();
  return name.ends_with(".log") && (name.starts_with("etcd-") || name.starts_with("coordinator-") ||
                                    name.starts_with("worker-"));
}

void rotate(const fs::path& path) {
  const File log = File::open(path);
  Bytes end(kMaxLogBytes);
  log.read_at(log.size() - end.size(), end);
  fs::resize_file(path, 0);  // This comes first, since the log may be what has filled the disk.
  const size_t cut_line = text_of(end).find('\n') + 1;
  write_file_atomically(path.string() + ".1", ByteView(end).subspan(cut_line));
}

}  // namespace

void rotate_logs(const fs::path& folder) {
  const std::optional<File> lock = try_lock_folder(folder);
  if (!lock) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (is_a_nodes_log(entry) && entry.file_size() > kMaxLogBytes) rotate(entry);
  }
}

std::jthread keep_rotating_logs(const fs::path& folder) {
  return std::jthread([folder](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kGap)) {
      try {
        rotate_logs(folder);
      } catch (const std::runtime_error&) {
        // A failure to rotate must not stop the node, and the next round tries again.
      }
    }
  });
}

}  // namespace ferry
