#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

using DenoiseRelay = CalmFarm;

// A client asks twice for each of a thousand blocks, a few dozen at a time.
TEST_F(DenoiseRelay, ABlockOfFinalTilesDoesNotWaitForEtcd) {
  farm_.configure_worker = [](WorkerOptions& options) {
    options.denoise = [](const pb::DenoiseInput&) { return std::future<pb::Response>(); };
  };
  Machine& denoiser = farm_.add(Machine::Role::kWorker);
  denoiser.memory = 512 * kMegabyte;
  farm_.start(denoiser);
  ASSERT_TRUE(finishes(order(), 5min));

  pb::ApiRequest request;
  pb::DenoiseRequest& denoise = *request.mutable_denoise();
  denoise.set_job(job_.job());
  denoise.set_worker(denoiser.name);
  denoise.set_only_begin(true);
  denoise.mutable_block()->set_side(1);
  denoise.mutable_block()->mutable_denoising();
  farm_.etcd.latency = 1s;
  const Time asked = timeline_.now();
  ask(request);
  EXPECT_LT(timeline_.now() - asked, farm_.etcd.latency / 4);
}

}  // namespace
}  // namespace ferry::simulator
