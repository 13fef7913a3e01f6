#pragma once

#include "simulator/client.h"

namespace ferry::simulator {

// Removes scenes from under the artists, with the images that they have fetched, and has the same
// frames ordered again at about the time that their blobs are collected.
class Janitor {
 public:
  static constexpr Duration kKeepUnused = 40s;
  // Places a copy of the order, to begin after a delay.
  using Reorder = std::function<void(const Order&, Duration)>;

  // `status` is kept up to date by someone else.
  Janitor(Timeline& timeline, Farm& farm, std::deque<Order>& orders, const pb::FarmInfo& status,
          Reorder reorder);

  void begin();
  void rest() { ++shift_; }
  // Removes everything, over and over.
  void clear_out();
  // A blob that is still on a disk, or nothing.
  std::string leftover() const;

 private:
  void every(Duration least, Duration most, const std::function<void()>& chore);
  void remove_something();
  void remove(const pb::SceneInfo& scene, const std::vector<uint32_t>& jobs);
  void tidy();
  void send(const pb::ApiRequest& request);

  Timeline& timeline_;
  RandomStream random_ = timeline_.story_stream("janitor");
  Farm& farm_;
  std::deque<Order>& orders_;
  const pb::FarmInfo& status_;
  const Reorder reorder_;
  Client client_;
  uint32_t shift_ = 0;
  uint32_t reorders_ = 0;
};

}  // namespace ferry::simulator
