#pragma once

#include "coordinator/recall/recall.h"
#include "coordinator/recall/recent_copies.h"

namespace ferry {

// Makes the store one more keeper of the copies of records, for which nobody waits. At most once a
// second the leader puts its latest changes there, in an object that replaces its last one until
// that is full. An object's key has its highest serial, so one listing shows whether any has news.
class StoredCopies {
 public:
  static constexpr size_t kMostObjects = 1000;

  StoredCopies(LeaderContext& context, Recall& recall, RecentCopies& recent);

  // Whether this leader's first listing is still under way.
  bool is_awaited() const { return is_busy_ && !has_tried_; }

 private:
  struct Reading;

  void review();
  void list();
  void take_listing(const std::vector<ObjectStore::Entry>& entries);
  void put();
  void keep(const std::string& key, uint64_t bytes);
  void remove();
  void read(const Recall::Take& take, const std::function<void(bool)>& done);
  void read_next(const std::shared_ptr<Reading>& reading);
  void read_object(const std::shared_ptr<Reading>& reading, const std::string& key, int tries);
  std::string own_prefix() const;

  LeaderContext& context_;
  Recall& recall_;
  RecentCopies& recent_;
  bool is_busy_ = false;  // With a listing or a put.
  bool has_tried_ = false;
  Instant next_call_;
  Instant next_removal_;
  std::map<std::string, uint64_t> kept_;  // The sizes of this lineage's objects, the oldest first.
  uint64_t kept_bytes_ = 0;
  std::set<std::string> needless_;
  pb::RecordCopies open_;            // What the last object has, unless that is full.
  std::set<std::string> open_keys_;  // The objects that the next one replaces.
  Lifetime lifetime_;
};

}  // namespace ferry
