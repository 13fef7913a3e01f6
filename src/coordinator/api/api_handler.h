#pragma once

#include "coordinator/api/awaited_uploads.h"
#include "coordinator/api/bake_api.h"
#include "coordinator/api/job_watcher.h"
#include "coordinator/api/region_heat_map.h"
#include "coordinator/drain/drainer.h"
#include "coordinator/scenes/scene_library.h"
#include "coordinator/sequences/sequence_board.h"

namespace ferry {

// Answers clients' API requests at the leader. Every answer about a job waits for a linearizable
// read of etcd. So a leader that has been deposed without knowing it can never show a stale count.
class ApiHandler {
 public:
  ApiHandler(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
             SceneLibrary& library, JobBoard& board, SequenceBoard& sequences, Drainer& drainer);

  void handle(pb::ApiRequest request, const Reply& reply);
  pb::FarmInfo describe_farm() const;
  BakeApi& bakes() { return bakes_; }

 private:
  struct Submission {
    pb::JobRecord record;
    std::shared_ptr<const Bytes> shot;
    RecordedShots::Packed packed;  // Null if etcd is not to have the shot.
    // If it is set, it is called once the blobs are safe, and no job is made.
    std::function<void(const Reply&)> accept;
    bool repeats_a_reel = false;
  };
  struct SequenceRequest;

  std::string scene_meant(const pb::ApiRequest& request, const std::string& scene) const;
  void dispatch(const pb::ApiRequest& request, const Reply& reply);
  void dispatch_confirmed(pb::ApiRequest request, const Reply& reply);
  void submit(pb::SubmitRequest request, const Reply& reply);
  void complete_shot(pb::SubmitRequest request, const Reply& reply);  // api_handler_shots.cpp
  void submit_frame(const pb::SubmitRequest& request, const Reply& reply);
  // These seven are in api_handler_sequences.cpp.
  void submit_sequence(pb::SubmitRequest request, const Reply& reply);
  void refine_sequence(const pb::SubmitRequest& request, const Sequence& finished,
                       const Reply& reply);
  void take_frames(const std::shared_ptr<const SequenceRequest>& asked, uint32_t place,
                   const Reply& reply);
  uint32_t pass_repeated_frames(const SequenceRequest& asked, const Sequence& twin, uint32_t place);
  uint32_t accept_reel(const SequenceRequest& asked, const NewReel& reel);
  void inspect_outputs(const std::shared_ptr<const SequenceRequest>& asked,
                       const std::shared_ptr<const NewReel>& reel, const Reply& reply);
  void secure_reel(const std::shared_ptr<const SequenceRequest>& asked,
                   const std::shared_ptr<const NewReel>& reel, const Reply& reply);
  void refine(const pb::SubmitRequest& request, const Reply& reply);
  void require_saved_blobs(const pb::JobRecord& record, uint32_t draft);
  void check_names(const Submission& submission, const std::shared_ptr<const Shot>& shot,
                   const pb::BlobRef& index, const Reply& reply);
  bool is_a_repeat(const Submission& submission) const;
  void secure_blobs(const Submission& submission, const Reply& reply);
  void settle_size(const pb::BlobRef& image, const Reply& reply);
  void require_workers_for(const Submission& submission) const;
  void await_storing(const Submission& submission, std::vector<BlobId> images, Instant until,
                     const Reply& reply);
  void store_shot(const Submission& submission, const Reply& reply);
  Reply holding_blobs(const pb::JobRecord& record, const Reply& reply);
  // These three are in api_handler_removals.cpp.
  void remove(const pb::ApiRequest& request, const Reply& reply);
  uint64_t file_meant_by(const std::string& name, const HeldScene& scene) const;
  void remove(HeldScene& scene, const pb::RemoveRequest& removal, const std::string& artist);
  std::string artist_of_job(uint32_t number);
  Job& job_to_change(uint32_t number);
  uint32_t etag_of(uint32_t number);
  bool is_only_a_pointer(uint32_t number) const;
  pb::ApiResponse describe_job(uint32_t number);
  void show_job(uint32_t number, const Reply& reply);
  pb::FarmInfo describe_workers() const;
  void show_workers(const Reply& reply) const;
  void show_farm(const pb::Caller& caller, const Reply& reply);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  SceneLibrary& library_;
  JobBoard& board_;
  SequenceBoard& sequences_;
  Drainer& drainer_;
  BakeApi bakes_;
  RegionHeatMap heat_maps_;
  JobWatcher watcher_{context_, [this](uint32_t job) { return etag_of(job); },
                      [this](uint32_t job) { return describe_job(job); }};
  AwaitedUploads uploads_;
  Lifetime lifetime_;
};

}  // namespace ferry
