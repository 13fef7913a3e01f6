#pragma once

#include "simulator/order.h"

namespace ferry::simulator {

// An artist's side of baking a toy scene on the farm, one request at a time. After any trouble it
// starts a new round, and asks again what has been baked. Every part that it is given, new or from
// a receipt, must be the right one.
class RemoteBake {
 public:
  RemoteBake(RandomStream random, std::span<const ToyTask> tasks);

  bool is_done() const { return has_asked_ && wanted_.empty(); }
  void restart();

  pb::ApiRequest next_request() const;
  // Of the last request. False if the next should wait a little.
  bool hear(const pb::ApiResponse& response);

 private:
  void check(const pb::BakeOutcome& outcome) const;
  void begin_task();

  RandomStream random_;
  std::span<const ToyTask> tasks_;
  uint64_t number_ = 0;
  uint64_t round_ = 0;
  bool has_asked_ = false;
  std::vector<uint32_t> bakers_;
  std::vector<uint32_t> wanted_;
  // Of the last of those.
  uint32_t worker_ = 0;
  size_t chunks_sent_ = 0;
};

}  // namespace ferry::simulator
