#pragma once

#include "store/objects/object_store.h"

namespace ferry {

// A folder can be unmounted at any moment, and the bare mount point takes objects and lacks all the
// others. So a call counts only if the farm's marker is there just before it and just after it.
class MountedStore final : public ObjectStore {
 public:
  explicit MountedStore(std::unique_ptr<ObjectStore> folder) : folder_(std::move(folder)) {}

  static Answer lacks(const std::string& marker);

  void put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) override;
  void get(std::string key, std::optional<Range> range, Done done) override;
  void list(std::string prefix, std::string after, Done done) override;
  void remove(std::string key, Done done) override;

 private:
  void call(const std::string& key, const std::function<void(Done)>& make, const Done& done);
  void require(const std::string& marker, const Done& fail, const std::function<void()>& then);

  const std::unique_ptr<ObjectStore> folder_;
};

}  // namespace ferry
