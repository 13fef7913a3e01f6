#pragma once

#include "simulator/client.h"
#include "simulator/remote_bake.h"

namespace ferry::simulator {

// Sees one order through: pushes its scene, submits it, watches and previews it, and fetches its
// image or cancels it. A fickle artist's program dies now and then, and is run again with the same
// request key. No artist gives up, and none pushes again what the farm could repair by itself.
class Artist {
 public:
  Artist(Timeline& timeline, Farm& farm, Order& order, bool fickle, Client::Listener witness);

  void begin();
  void never_cancel() { cancels_ = false; }
  void settle_down() { fickle_ = false; }

  bool is_satisfied() const { return phase_ == Phase::kSatisfied; }
  bool is_acknowledged() const { return order_.job != 0; }
  // What it is waiting for, and what it was last told.
  std::string describe() const;

 private:
  enum class Phase { kPush, kSubmit, kWatch, kPreview, kCancel, kFetch, kSatisfied };

  void step();
  void look_on();
  void look_at_pilot(uint32_t number);
  pb::ApiRequest next_request();
  pb::ApiRequest web_page_request();
  pb::TilesRequest tiles_from(uint32_t first) const;
  pb::UploadRequest upload(const pb::WantedBlob& wanted) const;
  pb::SubmitRequest submission() const;
  void hear(const Exchange& exchange);
  void advance_upload();
  void advance(const pb::ApiResponse& response);
  void consider(const pb::JobInfo& job);
  bool has_lost_blobs() const;

  Timeline& timeline_;
  const Farm& farm_;
  Order& order_;
  RandomStream random_ = timeline_.story_stream("artist " + order_.key);
  RandomStream looks_ = timeline_.story_stream("onlooker " + order_.key);
  Client client_;
  Client onlooker_;
  bool fickle_;
  bool cancels_;
  const int32_t priority_;
  const Duration patience_;  // With a job that is paused.

  Phase phase_ = Phase::kPush;
  RemoteBake bake_{timeline_.timing_stream("bake " + order_.key), order_.scene.tasks};
  std::vector<pb::WantedBlob> wanted_;
  uint64_t uploaded_ = 0;  // Of the last of those.
  uint32_t etag_ = 0;      // The last that the onlooker saw.
  uint32_t fetched_ = 0;   // Tiles.
  std::optional<Time> paused_since_;
  std::string last_heard_;
  std::optional<Order> pilot_;  // Once the farm has described it.
};

}  // namespace ferry::simulator
