#pragma once

#include "simulator/client.h"

namespace ferry::simulator {

// Submits tiny frames with large shots, each as another artist, to workers whose disks are small.
// The farm must refuse them before any disk is full. When something else then fills the disks, the
// farm must make room by itself.
class Hoarder {
 public:
  static constexpr Duration kKeepImages = 60s;

  Hoarder(Timeline& timeline, Farm& farm)
      : timeline_(timeline),
        farm_(farm),
        client_(timeline, farm, "hoarder", [](const Exchange&) {}) {}

  // Shrinks the disks, and submits frames of that order's scene until one is refused for want of
  // room.
  void begin(const Order& model);
  // Throws Violation if the shots have filled a disk. Says what is still to happen, or nothing.
  std::string unfilled() const;

  // Leaves each disk too little room to be written, unless the shots on it are deleted.
  void add_ballast();
  std::string unexpired(const pb::FarmInfo& status) const;
  // Submits again, until a job is accepted.
  void resume();
  std::string unemptied() const;

 private:
  void submit();
  bool has_outgrown_the_disks() const;

  Timeline& timeline_;
  Farm& farm_;
  Client client_;
  pb::ApiRequest request_;
  std::string shot_;
  std::map<const Machine*, uint64_t> used_before_;
  uint32_t accepted_ = 0;
  bool is_resumed_ = false;
  bool is_submitting_ = false;
  std::string last_heard_;
};

}  // namespace ferry::simulator
