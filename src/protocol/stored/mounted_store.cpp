#include "protocol/stored/mounted_store.h"

#include <fmt/format.h>

namespace ferry {

MountedStore::Answer MountedStore::lacks(const std::string& marker) {
  return {Status::kRefused,
          fmt::format("it lacks {}, so it is not mounted, or is not the farm's", marker)};
}

void MountedStore::put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) {
  call(key, std::bind_front(&ObjectStore::put, folder_.get(), key, bytes), done);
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
  const std::string marker = marker_for_(key);
  if (marker.empty()) return make(done);
  require(marker, done, [=, this](uint64_t) {
    make([=, this](const Answer& answer) {
      require(marker, done, [=](uint64_t volume) {
        const bool is_believed = answer.ok() || answer.status == Status::kMissing;
        done(is_believed && answer.volume != volume ? lacks(marker) : answer);
      });
    });
  });
}

void MountedStore::require(const std::string& marker, const Done& fail,
                           const std::function<void(uint64_t)>& then) {
  folder_->get(marker, std::nullopt, [=](const Answer& answer) {
    if (answer.ok()) return then(answer.volume);
    fail(answer.status == Status::kMissing ? lacks(marker) : answer);
  });
}

}  // namespace ferry
