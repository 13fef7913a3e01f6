#pragma once

#include <list>

#include "coordinator/candidate.h"
#include "coordinator/jobs/job_requests.h"
#include "coordinator/schedule/scheduler.h"
#include "shading/shot/shot_json.h"

namespace ferry::testing {

// The parts of a leader that look after scenes and jobs. Its three workers, each in a failure
// domain of its own, only send heartbeats: a test makes their reports. It starts with one scene,
// "yard", whose region r is on workers r and r + 1.
struct LeaderParts {
  static constexpr uint32_t kRegions = 3;

  static std::string scene_id() { return BlobId::of(bytes_of(std::string("index"))).hex(); }

  static std::string name_record() {
    pb::NameRecord record;
    record.set_scene(scene_id());
    return record.SerializeAsString();
  }

  static Election::Entries entries() {
    pb::SceneRecord record;
    record.set_format(kRecordFormat);
    *record.mutable_index() = blob_ref(blob_id(scene_id()), 1000);
    record.set_name("yard");
    record.set_regions(kRegions);
    record.set_geometry_bytes(kMegabyte);
    record.set_fullness(0.01);
    record.set_state(pb::SceneRecord::HELD);
    record.set_was_held(true);
    encode_placement({{0, 1}, {1, 2}, {2, 0}}, record);
    return {{HeldScene::kPrefix + scene_id(), record.SerializeAsString()},
            {"names/yard", name_record()}};
  }

  LeaderParts() {
    report_regions(0, {0, 2});
    report_regions(1, {0, 1});
    report_regions(2, {1, 2});
  }

  HeldScene& scene() { return library.scenes().at(scene_id()); }

  void report_regions(WorkerNumber worker, const std::vector<uint32_t>& regions) {
    pb::SceneReport report;
    report.set_has_common_blobs(true);
    report.mutable_whole_regions()->Add(regions.begin(), regions.end());
    scene().hear(worker, report);
    library.review();
  }

  // A job of one tile, which etcd is taken to have already.
  Job& add_job(const std::string& artist, uint32_t samples = 16) {
    return add_job(artist, Shot{.width = kTileSide, .height = kTileSide, .samples = samples});
  }
  Job& add_job(const std::string& artist, const Shot& shot) {
    pb::SubmitRequest request;
    request.set_artist(artist);
    request.set_shot(shot_to_json(shot));
    pb::JobRecord record = new_job_record(request, scene().record());
    record.set_number(static_cast<uint32_t>(jobs.size() + 1));
    record.set_id(new_job_id(record, context.farm.id()));
    Job& job = owned_jobs.emplace_back(context, membership, directory, scene(), record,
                                       pb::CountsRecord());
    jobs[record.number()] = &job;
    return job;
  }

  // Reviews everything, in the leader's order.
  void run_for(Duration duration) {
    for (; duration > 0ms; duration -= 200ms) {
      library.review();
      scheduler.review(jobs);
      for (Job& job : owned_jobs) job.review(nullptr);
      workers.run_for(200ms);
      for (const Job& job : owned_jobs) EXPECT_EQ(broken_invariant(job), "");
      EXPECT_EQ(broken_invariant(library), "");
    }
  }

  TestMembership workers{{"a", "b", "c"}};
  LeaderContext& context = workers.context();
  const Membership& membership = workers.get();
  BlobDirectory directory{context, membership};
  SceneLibrary library{context, membership, directory, entries()};
  Scheduler scheduler{context, membership, library};
  std::list<Job> owned_jobs;
  std::map<uint32_t, Job*> jobs;
};

}  // namespace ferry::testing
