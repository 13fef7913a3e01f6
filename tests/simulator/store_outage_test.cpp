#include "simulator/restores/site.h"
#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

class StoreOutage : public StoredFarm {
 protected:
  pb::ApiRequest another_of(const Order& order) {
    pb::ApiRequest request;
    pb::SubmitRequest& submit = *request.mutable_submit();
    submit.set_request_key(std::to_string(++keys_));
    submit.set_artist(order.artist());
    submit.set_scene(order.scene.name);
    submit.set_shot(order.json);
    for (const BlobId& image : shot_blobs(order.shot))
      *submit.add_images() = blob_ref(image, order.files.all().at(image).size());
    return request;
  }
  pb::ApiRequest refinement_of(uint32_t job) {
    pb::ApiRequest request;
    request.mutable_submit()->set_request_key(std::to_string(++keys_));
    request.mutable_submit()->set_refines(job);
    request.mutable_submit()->set_samples(info(job).samples() + 1);
    return request;
  }
  // Returns the job, once it waits only for the store.
  uint32_t trace(const pb::ApiRequest& request) {
    const pb::ApiResponse answer = call(request, 10s);
    if (!answer.has_job()) throw Failure("it is refused: {}", answer.message());
    const uint32_t job = answer.job().job();
    EXPECT_TRUE(run_until([&] { return info(job).awaits_store(); }, 60s)) << info(job).reason();
    return job;
  }
  bool ends_well(uint32_t job) {
    return run_until([&] { return info(job).state() == pb::JobInfo::DONE; }, 60s);
  }

 private:
  int keys_ = 0;
};

TEST_F(StoreOutage, TheNextTrySparesAFrameThatHasAllItsSamples) {
  bucket_.is_down = true;
  const uint32_t first = trace(another_of(orders_[0]));
  pb::ApiRequest next = another_of(orders_[0]);
  next.mutable_submit()->set_supersedes(first);
  const uint32_t second = trace(next);
  restart_coordinators([&] { bucket_.is_down = false; });
  EXPECT_TRUE(ends_well(first));
  EXPECT_EQ(info(first).next_try(), second);
}

TEST_F(StoreOutage, AFrameThatOnlyFormerWorkersHadStartsAgainAfterAnUpgrade) {
  bucket_.is_down = true;
  const uint32_t job = trace(another_of(orders_[0]));
  run_for(5s);
  restart_coordinators([&] {
    std::map<std::string, std::string> records = farm_.etcd.entries();
    for (auto& [key, value] : records) {
      pb::JobRecord record;
      if (!key.starts_with("/ferry/data/jobs/") || !record.ParseFromString(value)) continue;
      record.set_kernel(record.kernel() + 1);
      value = record.SerializeAsString();
    }
    farm_.etcd.go_back_to(records);
  });
  ASSERT_EQ(info(job).restarted_as(), 0);
  scale_to(2);
  bucket_.is_down = false;
  run_for(kRecoveryTime + 30s);
  ASSERT_NE(info(job).restarted_as(), 0) << info(job).reason();
  EXPECT_TRUE(ends_well(info(job).restarted_as()));
}

TEST_F(StoreOutage, ANewLeaderTakesASkyThatAKeptJobHasAndRefinesItsFrames) {
  finish_one_with_a_sky();
  restart_coordinators([&] { bucket_.is_down = true; });
  trace(refinement_of(orders_.back().job));
  const uint32_t draft = trace(another_of(orders_.back()));
  const uint32_t finer = trace(refinement_of(draft));
  bucket_.is_down = false;
  EXPECT_TRUE(ends_well(draft));
  EXPECT_TRUE(ends_well(finer));
}

TEST_F(StoreOutage, OneThatHangsStopsNoRefinementEither) {
  finish_one_with_a_sky();
  restart_coordinators([&] { bucket_.hangs = true; });
  trace(refinement_of(trace(another_of(orders_.back()))));
}

TEST_F(StoreOutage, TheWorkersOfAPushRenderAnyViewThoughOneIsLostAndAllRestart) {
  restart_coordinators([&] {
    bucket_.is_down = true;
    farm_.lose(worker(0));
    for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) restart(*machine);
  });
  // The odd frames have new skies, which the workers lack.
  for (const uint64_t frame : {2, 4, 6}) trace(another_of(Order("ann/view", scene_, frame)));
}

TEST_F(StoreOutage, OfHalfASecondFailsNoRequest) {
  pb::ApiRequest request;
  request.mutable_backups();
  ask(request);
  bucket_.is_down = true;
  timeline_.after(500ms, [&] { bucket_.is_down = false; });
  const pb::ApiResponse answer = call(request, 0s);
  EXPECT_EQ(answer.status(), pb::ApiResponse::OK) << answer.message();
}

TEST(StrayObjects, OneThatCannotBeDeletedHoldsUpNoCollection) {
  Timeline timeline(1, false);
  Bucket bucket(timeline);
  Site site(timeline, bucket);
  site.gate = [](const Machine&, std::string_view, const std::string& key) {
    return key.ends_with("#notes") ? Site::Fate::kFails : Site::Fate::kPasses;
  };
  for (int job = 0; job < 2; ++job) ASSERT_TRUE(site.renders(toy_scenes().front()));
  const auto is_a_pack = [](const auto& object) {
    return StoreKeys::pack_at(object.first).has_value();
  };
  for (const auto& object : bucket.objects()) {
    const std::string& key = object.first;
    if (is_a_pack(object)) bucket.put(key.substr(0, key.rfind('/')) + "/#notes", {1});
  }
  ASSERT_EQ(site.remove(toy_scenes().front()), "");
  site.run_for(2min);
  EXPECT_TRUE(std::ranges::none_of(bucket.objects(), is_a_pack));
}

}  // namespace
}  // namespace ferry::simulator
