#pragma once

#include <gmock/gmock.h>

#include "protocol/stored/store_keys.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {

// A calm farm with a store, which has one scene and one finished job.
class StoredFarm : public CalmFarm {
 protected:
  StoredFarm() : CalmFarm(chosen()) { EXPECT_TRUE(finishes(order(), 30s)); }

  static Scenario chosen() {
    Scenario stored = scenario();
    stored.has_store = stored.has_janitor = true;  // The second only shortens `keep-unused`.
    return stored;
  }

  std::vector<std::string> keys_in(const std::string& folder) const {
    std::vector<std::string> keys;
    for (const auto& [key, bytes] : bucket_.objects()) {
      if (key.find(folder + "/") != std::string::npos) keys.push_back(key);
    }
    return keys;
  }
  void scale_to(int workers) {
    std::ranges::for_each(farm_.remaining(Machine::Role::kWorker),
                          [&](Machine* old) { farm_.lose(*old); });
    while (workers-- > 0) farm_.start(farm_.add(Machine::Role::kWorker));
    run_for(10s);
  }
  void let_another_version_lead(const std::function<void()>& meanwhile) {
    restart_coordinators([&] {
      std::map<std::string, std::string> records = farm_.etcd.entries();
      pb::FarmRecord farm;
      ASSERT_TRUE(farm.ParseFromString(records.at("/ferry/data/farm")));
      farm.set_protocol(farm.protocol() - 1);
      records["/ferry/data/farm"] = farm.SerializeAsString();
      farm_.etcd.go_back_to(records);
      meanwhile();
    });
  }
  void finish_one_with_a_sky() {
    while (orders_.back().files.all().size() == 1) ASSERT_TRUE(finishes(order(), 30s));
  }

  // As a command does, it asks until there is an answer or its patience has run out.
  pb::ApiResponse call(const pb::ApiRequest& request, Duration patience = 30s) {
    for (const Time end = timeline_.now() + patience;; run_for(50ms)) {
      std::optional<pb::ApiResponse> answer;
      operator_.ask(nullptr, request, [&](const Exchange& seen) { answer = seen.response; });
      while (!answer) timeline_.step();
      if (answer->status() != pb::ApiResponse::UNAVAILABLE || timeline_.now() >= end)
        return *answer;
    }
  }
  // Pushes the scene until it is held or blobs are wanted, and uploads none.
  pb::ApiResponse push_again() {
    pb::ApiRequest request;
    *request.mutable_push()->mutable_index() =
        blob_ref(scene_.index->id(), scene_.index->blob().size());
    request.mutable_push()->set_name(scene_.name);
    for (const Time end = timeline_.now() + 40s;; run_for(50ms)) {
      pb::ApiResponse answer = call(request);
      if (answer.scene().held() || !answer.wanted().empty() || timeline_.now() >= end)
        return answer;
    }
  }
  pb::JobInfo info(uint32_t job) {
    pb::ApiRequest request;
    request.mutable_job()->set_job(job);
    return ask(request).job();
  }
  bool is_drained(const Machine& machine) {
    const pb::FarmInfo farm = ask_about_the_farm();
    return std::ranges::find(farm.workers(), machine.name, &pb::WorkerInfo::name)->drained();
  }
  // Unlike `info`, it leaves the job closed.
  bool is_listed_as_stored() { return ask_about_the_farm().jobs(0).stored(); }

  static bool has_image(const Bucket& bucket, const Order& order) {
    for (uint32_t tile = 0; tile < film_tiles(order.shot.window()).count(); ++tile) {
      if (!bucket.has(Ledger::tile_state(order.job, tile, order.shot.samples))) return false;
    }
    return true;
  }
  static bool has_all(const Bucket& bucket, const BlobShelf& blobs) {
    return std::ranges::all_of(
        blobs.all(), [&](const auto& blob) { return bucket.has(Ledger::blob(blob.first)); });
  }

  Bucket& bucket_ = farm_.bucket;
  const ToyScene& scene_ = toy_scenes().front();
};

}  // namespace ferry::simulator
