#include "cli/ops/private_folders.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/system/detached_thread.h"
#include "protocol/stored/store_keys.h"

namespace ferry {

void close_folder(const std::filesystem::path& folder) {
  constexpr mode_t kForOthers = S_IRWXG | S_IRWXO;
  struct stat status {};
  if (stat(folder.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != geteuid() || (status.st_mode & kForOthers) == 0)
    return;
  if (chmod(folder.c_str(), status.st_mode & ALLPERMS & ~kForOthers) != 0)
    throw Failure("{}: cannot close it to other users: {}", folder.string(), std::strerror(errno));
}

void close_store(const std::string& location) {
  if (!location.starts_with('/')) return;
  const std::filesystem::path store = location;
  close_folder(store / StoreKeys::kBackups);
  close_folder(store / StoreKeys::kTombstones);
  std::error_code absent;
  for (const auto& child : std::filesystem::directory_iterator(store, absent)) {
    const std::string name = child.path().filename();
    // A farm's folder is named by its id.
    if (name.size() == 16 && name.find_first_not_of("0123456789abcdef") == std::string::npos &&
        exists(store / StoreKeys::around(name + "/").marker(), absent))
      close_folder(child.path());
  }
}

// A share that hangs must not hold up the node's loop.
std::unique_ptr<ObjectStore> open_store_of_a_node(AsioRuntime& runtime, bool has_secrets,
                                                  const std::string& location) {
  std::unique_ptr<ObjectStore> store = open_object_store(runtime, location);
  if (!has_secrets) return store;
  start_detached_thread([&runtime, location] {
    try {
      close_store(location);
    } catch (const std::exception& error) {
      runtime.post([&runtime, why = std::string(error.what())] { runtime.warn("{}", why); });
    }
  });
  return store;
}

}  // namespace ferry
