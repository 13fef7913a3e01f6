#pragma once

#include "simulator/client.h"
#include "simulator/outputs.h"

namespace ferry::simulator {

// Sends one sequence, as `ferry submit --write` does, and watches it to its end. It throws
// Violation if a file that appears is not the reference's, if the count of written frames falls or
// passes the files that there are, or if the sequence is forgotten, fails, or ends without a file.
class Lighter {
 public:
  struct Plan {
    std::string key;  // It begins with the artist's name and a slash.
    uint32_t frames = 1;
    // Frames that share a pose share a scene.
    std::function<uint32_t(uint32_t frame)> pose = [](uint32_t frame) { return frame; };
    std::function<Shot(uint32_t frame, BlobShelf& images)> shot;
    std::string pattern = "shot/#.exr";
    bool is_fickle = false;  // It dies now and then, and is run again with the same key.
  };

  Lighter(Timeline& timeline, Farm& farm, Plan plan);

  void begin() { step(); }
  void settle_down() { plan_.is_fickle = false; }
  // Checks a file, if it is one of this sequence's.
  void check(const std::string& path, const OutputFolder::File& file) const;

  bool is_acknowledged() const { return seen_.sequence().sent() == plan_.frames; }
  bool is_satisfied() const { return seen_.state() == pb::JobInfo::DONE; }
  const pb::JobInfo& seen() const { return seen_; }
  std::string describe() const;

 private:
  void step();
  void step_after(Duration pause);
  void hold_pose_of(uint32_t frame);
  pb::ApiRequest next_request();
  pb::SubmitRequest submission();
  void hear(const Exchange& exchange);
  void consider(const pb::JobInfo& job);
  std::optional<uint32_t> frame_with_lost_blobs() const;
  bool has_lost_any_of(const BlobShelf& blobs) const;

  Timeline& timeline_;
  Farm& farm_;
  Plan plan_;
  RandomStream random_ = timeline_.story_stream("lighter " + plan_.key);
  Client client_;
  pb::SequenceOrder order_;
  std::map<std::string, uint32_t> frames_by_path_;

  uint32_t next_ = 0;  // The frame that it sends next.
  std::optional<uint32_t> pose_;
  ToyScene scene_;  // Of that pose.
  bool must_push_ = true;
  BlobShelf images_;
  std::vector<pb::WantedBlob> wanted_;
  pb::JobInfo seen_;
  std::string last_refusal_;
};

}  // namespace ferry::simulator
