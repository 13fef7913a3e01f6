// A push goes on while some workers cannot reach the store, as long as another can.

#include "protocol/stored/store_trial.h"
#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

class WorkersCutOffFromTheStore : public StoredFarm {
 protected:
  // The workers are idle for so long that each must read the store's marker before its next put.
  WorkersCutOffFromTheStore() { run_for(15s); }

  // Pushes a new scene, and notes each time that its client is told that the store takes nothing.
  Artist& push(Duration limit) {
    Artist& artist = order(toy_scenes()[1]);
    pb::ApiRequest request;
    *request.mutable_push()->mutable_index() =
        blob_ref(pushed_.index->id(), pushed_.index->blob().size());
    request.mutable_push()->set_name(pushed_.name);
    for (const Time end = timeline_.now() + limit; timeline_.now() < end; run_for(100ms)) {
      const pb::ApiResponse answer = call(request, {});
      if (answer.message().find("takes nothing") != std::string::npos) ++complaints_;
      if (answer.scene().held()) break;
    }
    return artist;
  }

  const ToyScene& pushed_ = toy_scenes()[1];
  int complaints_ = 0;
};

// A node's trials decide whether it is spared. They begin once one of its puts has failed.
TEST_F(WorkersCutOffFromTheStore, FindThatOutAsSoonIfTheirPutFailsAtTheMarker) {
  Process& process = worker(0).running->process;
  const OpenStore open = [&](const std::string&) {
    return std::make_unique<SimulatedObjectStore>(timeline_, bucket_, process, "node");
  };
  const uint64_t farm = std::stoull(keys_in("blobs").front(), nullptr, 16);
  StoreTrial busy(process, open, StoreTrial::Role::kWorker);
  StoreTrial idle(process, open, StoreTrial::Role::kWorker);
  const auto put = [&](StoreTrial& node) {
    node.watched_link().put_once(StoreKeys(farm).witness(), std::make_shared<const Bytes>(),
                                 [](auto) {});
  };
  for (StoreTrial* node : {&busy, &idle}) {
    node->watched_link().open("s3://bucket");
    node->open("s3://bucket", farm);
  }
  run_for(5500ms);
  put(busy);
  run_for(1s);

  bucket_.cut_off = {"node"};
  put(busy);
  put(idle);
  ASSERT_TRUE(run_until([&] { return !busy.trouble().empty(); }, 20s));
  EXPECT_TRUE(run_until([&] { return !idle.trouble().empty(); }, 1s));
}

TEST_F(WorkersCutOffFromTheStore, DoNotMakeTheLeaderSayThatItTakesNothing) {
  bucket_.cut_off = {worker(0).name, worker(1).name, worker(2).name};
  EXPECT_TRUE(finishes(push(30s), 30s));
  EXPECT_EQ(complaints_, 0);
}

TEST_F(WorkersCutOffFromTheStore, MakeTheLeaderSaySoIfTheyAreAllTheWorkers) {
  bucket_.cut_off = {worker(0).name, worker(1).name, worker(2).name, worker(3).name};
  push(25s);
  EXPECT_GT(complaints_, 0);
}

}  // namespace
}  // namespace ferry::simulator
