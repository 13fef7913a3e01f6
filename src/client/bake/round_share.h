#pragma once

#include "client/bake/bake_round.h"
#include "client/bake/reader_group.h"

namespace ferry {

// What one reader does in a round, for the shares of the files that are its own or that it has
// taken over. Each of the two steps returns whether it has now been done for all shares, and may be
// called again until it has.
class RoundShare {
 public:
  // Returns nothing if the cache has lost the orders. Throws BadInput if they are not for this
  // plan.
  static std::optional<RoundOrders> look_up(ReaderGroup& readers, uint64_t round,
                                            const TaskPlan& plan);

  RoundShare(ReaderGroup& readers, TaskPlan& plan, RoundOrders orders, BakeRound::Context context);

  uint64_t round() const { return orders_.round; }
  // Tells the other readers of the round. The cache may lose its orders, so the driver must call
  // this again and again while it waits for them.
  void announce();
  // It leaves the chunks with the workers, for the driver to order their tasks.
  bool send_geometry();
  // Returns what all shares sent, once `send_geometry` is done for all. Returns nothing if the
  // cache has lost a list.
  std::optional<Delivered> delivered();
  // A reader that is alone calls this in place of those two. It orders each task as soon as that
  // has been sent, so the workers bake while it sends the rest.
  void feed_alone(BakeRound& round);
  bool bake_images();

 private:
  BlobId key_of_list(uint32_t share) const { return {share + 1, orders_.round}; }
  void bake_images_of(uint32_t share);

  ReaderGroup& readers_;
  TaskPlan& plan_;
  const RoundOrders orders_;
  const BakeRound::Context context_;
  std::map<uint32_t, Bytes> own_lists_;
  FarmClient::Clock::time_point next_announcement_;
};

}  // namespace ferry
