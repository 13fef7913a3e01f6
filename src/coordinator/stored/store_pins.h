#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// What backups have pinned in the store (StoreKeys::pins). Nothing is collected while a backup is
// being made, so none needs anything that it has not pinned.
class StorePins {
 public:
  explicit StorePins(LeaderContext& context) : context_(context) {}

  // `done` gets false if a pin is damaged or cannot be read, or if a backup has lost its own.
  void read(const std::function<void(bool are_known)>& done) { list("", {}, done); }
  // As of the last reading.
  bool has(const BlobId& id) const;

 private:
  using Done = std::function<void(bool)>;

  void list(const std::string& after, std::set<std::string> keys, const Done& done);
  // Goes on only if each of the farm's backups has one of the pins.
  void check_backups(const std::set<std::string>& keys, const Done& done);
  void fetch(std::set<std::string> keys, const Done& done);

  LeaderContext& context_;
  std::set<std::string> keys_;
  // Those of all the pins, sorted.
  std::shared_ptr<const std::vector<BlobId>> ids_ = std::make_shared<std::vector<BlobId>>();
  Lifetime lifetime_;
};

}  // namespace ferry
