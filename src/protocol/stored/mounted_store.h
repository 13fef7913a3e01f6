#pragma once

#include "store/objects/object_store.h"

namespace ferry {

// A folder can be unmounted at any moment, and the bare mount point takes objects and lacks all the
// others. So a call counts only if the farm's marker is there just before it and just after it,
// on the very volume that took the call.
class MountedStore final : public ObjectStore {
 public:
  // Returns the marker that a call with this key needs, or an empty string.
  using MarkerFor = std::function<std::string(const std::string& key)>;

  MountedStore(std::unique_ptr<ObjectStore> folder, MarkerFor marker_for)
      : folder_(std::move(folder)), marker_for_(std::move(marker_for)) {}

  static Answer lacks(const std::string& marker);

  void put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) override;
  void get(std::string key, std::optional<Range> range, Done done) override;
  void list(std::string prefix, std::string after, Done done) override;
  void remove(std::string key, Done done) override;

 private:
  void call(const std::string& key, const std::function<void(Done)>& make, const Done& done);
  void require(const std::string& marker, const Done& fail,
               const std::function<void(uint64_t volume)>& then);

  const std::unique_ptr<ObjectStore> folder_;
  const MarkerFor marker_for_;
};

}  // namespace ferry
