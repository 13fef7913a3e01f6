// relit_keys.h says by hand what an edit of the lights may change, and KeptSurfaces what lighting
// reads. Here they meet every key of a shot, in a scene that shows each.

#include <gtest/gtest.h>

#include "protocol/probe/kernel_probe.h"
#include "protocol/probe/probe_scene.h"
#include "scene/image_blob.h"
#include "shading/shot/shot_json.h"
#include "simulator/toy_scene.h"
#include "support/served_scene.h"
#include "support/shot_keys.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry::testing {
namespace {

using Names = std::set<std::string>;

// Nothing if that is no shot.
std::optional<Shot> without(Shot shot, const Names& names) {
  for_each_key(shot, "", [&](const ShotKey& key) {
    if (!key.is_required && names.contains(key.name)) key.leave_out();
  });
  try {
    check_shot(shot, "an edit");
    return shot;
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

// Its parameter is the number of one of the probe's shots.
class EveryEdit : public ::testing::TestWithParam<size_t> {
 protected:
  EveryEdit() {
    blobs_.put(encode_image_blob(probe_.sky));
    blobs_.put(encode_image_blob(probe_.ies_profile));
  }

  // Each must have its own sums, though it is traced with what the other has kept.
  void expect_exact(const Shot& one, const Shot& other, const std::string& edit) {
    for (const auto& [before, after] : {std::tie(one, other), std::tie(other, one)}) {
      const std::vector<Sum> cold = trace(after, nullptr);
      const auto kept = std::make_shared<CastTable>(kMemory);
      kept->set_limit(kMemory, kMemory / 2);
      trace(before, kept);
      EXPECT_TRUE(trace(after, kept) == cold) << edit;
    }
  }

  const ProbeScene probe_;
  uint64_t reused_paths_ = 0;

 private:
  static constexpr uint64_t kMemory = 64 * kMegabyte;

  std::vector<Sum> trace(const Shot& shot, std::shared_ptr<CastTable> kept) {
    LoadedJob job = scene_.job_of(shot);
    job.id = ++jobs_ << 32;
    job.casts = std::move(kept);
    const size_t regions = job.scene->index->regions().size();
    const Routes here{std::vector<WorkerNumber>(regions), decltype(Routes::replicas)(regions)};
    BundleTracer tracer(job, 0);
    TileSums tile(shot.window(), job.frame->film);
    Bundle inbox({}, {tile.rect(), 0, 1, 0, static_cast<uint32_t>(tile.rect().area())});
    while (inbox.ray_count() > 0) {
      const TraceOutput output = tracer.trace({&inbox, 1}, here, nullptr);
      EXPECT_EQ(output.error, "");
      reused_paths_ += output.reused_paths;
      inbox = {};
      output.runs.for_each_run([&](WorkerNumber, const ferry::Run& run) {
        if (run.kind == RunKind::kResults) add_results(run.records, 0, tile);
        if (run.kind == RunKind::kRays)
          inbox.add({}, run.records, RayRecord::measure(run.records, run.records.size()).rays);
      });
      for (const ParkedHit& parked : output.parked) inbox.add({}, scene_.unpark(parked), 1);
    }
    return {tile.sums().begin(), tile.sums().end()};
  }

  simulator::BlobShelf blobs_;
  ServedScene scene_{blobs_, bake_probe(probe_, false, blobs_)};
  JobId jobs_ = 0;
};

TEST_P(EveryEdit, ThatKeepsTheViewGivesTheSumsOfAFreshFrame) {
  Shot full = probe_.shots[GetParam()];
  full.clamp = Shot{}.clamp;  // Only a keeper adds such samples up.
  if (!full.crop) full.height = min(full.height, 12U);
  const auto has_the_view = [view = view_key("", {}, full)](const std::optional<Shot>& shot) {
    return shot && view_key("", {}, *shot) == view;
  };
  Names names;
  for_each_key(full, "", [&](const ShotKey& key) { names.insert(key.name); });
  names.erase("lights");
  std::erase_if(names, [&](const std::string& name) {
    const std::optional<Shot> edited = without(full, {name});
    return !has_the_view(edited) || shot_to_json(*edited) == shot_to_json(full);
  });
  const Shot plain = without(full, names).value();
  expect_exact(plain, full, "all keys");
  for (const std::string& name : names) {
    Names others = names;
    // A list keeps its records' keys, and so those need no turn of their own.
    std::erase_if(others,
                  [&](const std::string& key) { return (key + ".").starts_with(name + "."); });
    if (names.contains(name.substr(0, name.rfind('.'))) && name.find('.') != std::string::npos)
      continue;
    if (const std::optional<Shot> lone = without(full, others)) expect_exact(plain, *lone, name);
  }
  EXPECT_GT(reused_paths_, 0);
}

INSTANTIATE_TEST_SUITE_P(ProbeShots, EveryEdit,
                         ::testing::Range<size_t>(0, ProbeScene().shots.size()));

}  // namespace
}  // namespace ferry::testing
