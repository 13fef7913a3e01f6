// Jobs on scenes that differ only in their shots, when the scene that they are traced on fails.

#include "scene/body_id.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

// The same scene, with another name for its shot.
ToyScene twin_of(const ToyScene& scene) {
  ToyScene twin{"twin"};
  for (const auto& [id, blob] : scene.blobs.all()) {
    if (id != scene.index->id()) twin.blobs.put(blob);
  }
  std::string index(text_of(scene.index->blob()));
  index.replace(index.rfind("default"), 7, "evening");
  twin.blobs.put(bytes_of(index));
  twin.index = std::make_shared<SceneIndex>(Bytes(index.begin(), index.end()), twin.name);
  return twin;
}

class HostedJobs : public CalmFarm {
 protected:
  // Returns in mid-frame of a job on the twin.
  Artist& begin_on_the_twin() {
    EXPECT_TRUE(finishes(order(first_), 60s));
    Artist& artist = order(twin_);
    const auto is_under_way = [&] {
      return job_.scene() == twin_.index->id().hex() && job_.state() == pb::JobInfo::RUNNING;
    };
    EXPECT_TRUE(run_until(is_under_way, 60s));
    return artist;
  }

  const ToyScene& first_ = toy_scenes()[2];
  const ToyScene twin_ = twin_of(first_);
};

TEST_F(HostedJobs, OnlyShotsAreNoPartOfABody) {
  EXPECT_NE(twin_.index->id(), first_.index->id());
  EXPECT_EQ(body_id(*twin_.index), body_id(*first_.index));
  EXPECT_NE(body_id(*toy_scenes()[0].index), body_id(*first_.index));
}

TEST_F(HostedJobs, GoOnUnderANewLeader) {
  const Artist& artist = begin_on_the_twin();
  restart_coordinators([] {});
  EXPECT_TRUE(finishes(artist, 60s));
}

TEST_F(HostedJobs, GoOnIfTheirHostIsRemovedAndAWorkerLost) {
  const Artist& artist = begin_on_the_twin();
  pb::ApiRequest request;
  request.mutable_remove()->set_scene(first_.index->id().hex());
  request.mutable_remove()->add_jobs(orders_.front().job);
  ask(request);
  farm_.lose(worker(1));
  restart_coordinators([] {});
  EXPECT_TRUE(finishes(artist, 120s));
  EXPECT_TRUE(run_until([&] { return ask_about_the_farm().scenes_size() == 1; }, 120s));
}

// Only the twin is pushed again, so the first scene's index stays lost.
TEST_F(HostedJobs, MoveToTheirOwnSceneIfTheirHostIsLost) {
  const Artist& artist = begin_on_the_twin();
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) farm_.lose(*machine);
  for (int added = 0; added < 4; ++added) farm_.start(farm_.add(Machine::Role::kWorker));
  run_for(30s);
  place(orders_.emplace_back("ann/again", orders_.back()));
  EXPECT_TRUE(run_until([&] { return artist.is_satisfied(); }, 300s));
  // The job that was last seen may be the other artist's.
  pb::ApiRequest request;
  request.mutable_job()->set_job(orders_[1].job);
  EXPECT_EQ(ask(request).job().state(), pb::JobInfo::DONE);
}

}  // namespace
}  // namespace ferry::simulator
