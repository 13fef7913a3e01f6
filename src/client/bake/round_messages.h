#pragma once

#include <set>

#include "client/bake/dealing.h"

// What the readers of one push tell each other of a round, through the summary cache.
namespace ferry {

// From the driver: the tasks that are wanted, and who is to run each.
struct RoundOrders {
  static RoundOrders decode(ByteView bytes);
  Bytes encode() const;

  uint64_t round = 0;
  uint64_t plan = 0;  // See hash_of_plan.
  Dealt geometry;
  Dealt images;
  // The images that the driver had no key for, and so could not look for on the farm.
  std::set<size_t> unread;
};

// To the driver: what one share of the files had for the round's geometry.
struct Delivered {
  static Delivered decode(ByteView bytes);
  Bytes encode() const;

  std::map<size_t, std::vector<BlobId>> chunks;  // By task.
  std::set<uint32_t> failed_workers;             // They may lack some of their chunks.
};

// Two readers get the same hash if they have divided the same geometry into the same tasks.
uint64_t hash_of_plan(const TaskPlan& plan);

}  // namespace ferry
