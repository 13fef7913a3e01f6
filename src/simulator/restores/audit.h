#pragma once

#include "simulator/restores/site.h"

namespace ferry::simulator {

// What a farm has acknowledged of one order, and nobody has asked it to give up.
struct Holding {
  bool is_named = false;
  uint32_t job = 0;
  bool is_done = false;
  Time kept_until{};  // The job may expire after that.
};
// By the name under which the order's scene is pushed, which no other order has.
using Holdings = std::map<std::string, Holding>;

struct Backup {
  Holdings holdings;  // It has these at least.
  std::optional<Time> acknowledged;
  bool may_be_removed = false;
};

// The store that a line of farms share, and all that they were asked for. Its checks throw a
// Violation. A deletion may land at any later time, so they count on no key that one has ever
// named.
class Audit {
 public:
  Audit(Timeline& timeline, bool verbose, bool has_light_caches)
      : bucket(timeline),
        timeline_(timeline),
        verbose_(verbose),
        has_light_caches_(has_light_caches) {}

  Order& draw_order();
  const Order& order_of(const std::string& name) const { return orders_.at(name); }

  // The store has every byte of the holdings.
  void check_store(const Holdings& holdings) const;
  // The farm, which must be free of faults, lists the holdings as of that time, and finishes their
  // jobs. The store has all that it lists, and each image is the reference's.
  void check_farm(Site& site, const Holdings& holdings, std::optional<Time> as_of = {});
  // On a copy of the store, a new farm restores the backup whole, if it lists it. It must list one
  // that was acknowledged.
  void rehearse(const std::string& name);

  Bucket bucket;
  std::set<std::string> deletions;
  std::map<std::string, Backup> backups;

 private:
  Bucket after_all_deletions() const;
  void check_bytes(const Bucket& store, const Holdings& holdings, Time time) const;
  void check_image(Site& site, const pb::JobInfo& job);

  Timeline& timeline_;
  RandomStream random_ = timeline_.story_stream("orders");
  const bool verbose_;
  const bool has_light_caches_;
  std::deque<ToyScene> scenes_;
  std::map<std::string, Order> orders_;
};

}  // namespace ferry::simulator
