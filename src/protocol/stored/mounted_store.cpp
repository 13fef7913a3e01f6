#include "protocol/stored/mounted_store.h"

#include <fmt/format.h>

#include "protocol/stored/store_keys.h"

namespace ferry {

MountedStore::Answer MountedStore::lacks(const std::string& marker) {
  return {Status::kRefused,
          fmt::format("it lacks {}, so it is not mounted, or is not the farm's", marker)};
}

void MountedStore::put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) {
  const std::optional<StoreKeys::Backup> backup = StoreKeys::backup_at(key);
  call(backup ? StoreKeys(backup->farm).pins() : key,
       std::bind_front(&ObjectStore::put, folder_.get(), key, bytes), done);
}

// What is found is checked by its reader, so only an absence costs more calls.
void MountedStore::get(std::string key, std::optional<Range> range, Done done) {
  const auto make = std::bind_front(&ObjectStore::get, folder_.get(), key, range);
  make([this, key, make, done = std::move(done)](Answer answer) {
    if (answer.status == Status::kMissing) return call(key, make, done);
    done(std::move(answer));
  });
}

void MountedStore::list(std::string prefix, std::string after, Done done) {
  call(prefix, std::bind_front(&ObjectStore::list, folder_.get(), prefix, after), done);
}

void MountedStore::remove(std::string key, Done done) {
  call(key, std::bind_front(&ObjectStore::remove, folder_.get(), key), done);
}

void MountedStore::call(const std::string& key, const std::function<void(Done)>& make,
                        const Done& done) {
  const std::string marker = StoreKeys::around(key).marker();
  if (key == marker || key.starts_with(StoreKeys::kBackups)) return make(done);
  require(marker, done, [=, this] {
    make([=, this](const Answer& answer) { require(marker, done, std::bind_front(done, answer)); });
  });
}

void MountedStore::require(const std::string& marker, const Done& fail,
                           const std::function<void()>& then) {
  folder_->get(marker, std::nullopt, [=](const Answer& answer) {
    if (answer.ok()) return then();
    fail(answer.status == Status::kMissing ? lacks(marker) : answer);
  });
}

}  // namespace ferry
