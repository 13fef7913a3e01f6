#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/hash.h"

namespace ferry {

// Finds immutable objects by their content, for as long as somebody else keeps them. Threads that
// want the same one at once make it only once. Safe on any thread.
template <typename T>
class ContentTable {
 public:
  // `make` returns a shared pointer. If it throws, the next caller tries again.
  std::shared_ptr<const T> get(const BlobId& content, const auto& make) {
    const std::shared_ptr<Entry> entry = entry_for(content);
    const std::lock_guard one_maker(entry->making);
    std::shared_ptr<const T> object = entry->object.lock();
    if (!object) entry->object = object = make();
    return object;
  }

 private:
  struct Entry {
    std::mutex making;
    std::weak_ptr<const T> object;
  };

  std::shared_ptr<Entry> entry_for(const BlobId& content) {
    const std::lock_guard lock(mutex_);
    if (entries_.size() > 2 * kept_) {
      std::erase_if(entries_, [](const auto& item) { return is_unused(item.second); });
      kept_ = entries_.size();
    }
    std::shared_ptr<Entry>& entry = entries_[content];
    if (!entry) entry = std::make_shared<Entry>();
    return entry;
  }

  static bool is_unused(const std::shared_ptr<Entry>& entry) {
    if (entry.use_count() > 1) return false;
    const std::lock_guard lock(entry->making);
    return entry->object.expired();
  }

  std::mutex mutex_;
  std::map<BlobId, std::shared_ptr<Entry>> entries_;
  size_t kept_ = 0;  // At the last sweep.
};

}  // namespace ferry
