#include <gmock/gmock.h>

#include "worker/trace/bundle_tracer.h"
#include "worker/trace/ray_plane.h"
#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

constexpr float kNaN = std::numeric_limits<float>::quiet_NaN();

// A worker that serves a whole toy scene, and has none of its texture pages yet.
struct ColdWorker {
  static Shot shot_of(const simulator::ToyScene& scene) {
    Random random(1);
    simulator::BlobShelf images;
    Shot shot = row_of_tiles(1, 1);
    shot.camera = simulator::draw_shot(scene, 1, kTileSide, random, images).camera;
    shot.lights = {{.source = EnvironmentLight{}}};
    return shot;
  }

  ColdWorker() { parts.trace(shot_of(parts.scene), {0}); }

  TraceOutput trace(const Bundle& rays, uint64_t room = UINT64_MAX) const {
    const size_t regions = parts.scene.index->regions().size();
    const Routes here{std::vector<WorkerNumber>(regions), decltype(Routes::replicas)(regions)};
    LoadedJob job = parts.job();
    job.casts = nullptr;
    BundleTracer tracer(job, 0);
    tracer.set_room_to_park(room);
    return tracer.trace({&rays, 1}, here, nullptr);
  }

  std::string complaint_about(const auto&... ray) const {
    Bytes record;
    RayRecord::write(record, ray..., Cursor{});
    Bundle bundle;
    bundle.add({}, record, 1);
    const TraceOutput output = trace(bundle);
    EXPECT_FALSE(output.error_is_final);
    return output.error;
  }

  std::vector<Sum> trace_the_tile(uint64_t room) {
    TileSums tile(parts.shot.window(), parts.job().frame->film);
    Bundle rays({}, {.tile = tile.rect(), .samples = 1, .paths = kTileSide * kTileSide});
    while (rays.ray_count() > 0) {
      const TraceOutput output = trace(std::exchange(rays, {}), room);
      EXPECT_EQ(output.error, "");
      output.runs.for_each_run([&](WorkerNumber, const Run& run) {
        if (run.kind == RunKind::kRays) return rays.add(run.ticket, run.records, 1);
        credit += add_results(run.records, 0, tile);
      });
      size_t parked = 0;
      for (const ParkedHit& hit : output.parked) {
        parked += hit.memory();
        for (const TexelRead& read : hit.reads) fetch_page(read);
        rays.add(hit.ticket, hit.path, hit.hit, hit.instance ? &*hit.instance : nullptr);
      }
      most_parked = max(most_parked, parked);
    }
    return {tile.sums().begin(), tile.sums().end()};
  }

  void fetch_page(const TexelRead& read) {
    const BlobId& texture = parts.scene.index->assets()[read.asset].asset.blob;
    const PageExtent page = read.quad.page;
    parts.memory.pages().insert(texture, page.offset,
                                parts.blobs.read_range(texture, page.offset, page.bytes));
  }

  World world;
  WorkerParts parts{world, 0};
  size_t most_parked = 0;  // By one turn.
  uint64_t credit = 0;
};

TEST(ATurn, ParksNoMoreThanItHasRoomForAndLosesNoLight) {
  constexpr uint64_t kRoom = 16 * kKilobyte;
  ColdWorker roomy;
  ColdWorker cramped;
  EXPECT_TRUE(roomy.trace_the_tile(UINT64_MAX) == cramped.trace_the_tile(kRoom));
  EXPECT_EQ(roomy.credit, cramped.credit);
  EXPECT_GT(roomy.most_parked, 4 * kRoom);
  EXPECT_LT(cramped.most_parked, kRoom + 2 * kKilobyte) << "it may pass its room by one hit";
}

TEST(ATurn, GivesBackLongPathsOnceItsOutboxIsFull) {
  ColdWorker worker;
  Shot shot = row_of_tiles(1, 1);
  shot.camera = {.position = {0, 1000, 0}, .look_at = {1, 2000, 0}};
  shot.lights = {{.source = PointLight{.position = {1, 1000, 0}, .intensity = Rgb::gray(1)}}};
  shot.fog.density = 1;
  shot.fog.height = 2000;
  shot.bounces = kMaxBounces;
  worker.parts.loader.forget_job(WorkerParts::kJob);
  worker.parts.trace(shot, {0});
  const TraceOutput output =
      worker.trace({{}, {.tile = shot.window(), .samples = 32, .paths = 32768}});
  bool has_rays = false;
  output.runs.for_each_run(
      [&](WorkerNumber, const ferry::Run& run) { has_rays |= run.kind == RunKind::kRays; });
  EXPECT_TRUE(has_rays);
}

TEST(AJobWhosePagesDoNotCome, StopsNoJobThatNeedsNone) {
  for (const uint64_t cap : {64 * kMegabyte, 512 * kMegabyte}) {
    World world;
    WorkerParts parts(world, 0, cap);
    parts.serve_pages = [](const pb::ReadPages&) { return pb::Response(); };
    parts.time_for_pages = 1h;
    BatchRouter router(parts.process, parts.endpoint, parts.context.cluster, {.memory = kMegabyte},
                       [](const ferry::Run&) {});
    RayPlane plane(parts.context, parts.stats, parts.loader, parts.memory.pages(), router,
                   parts.inbox, parts.home, parts.replicators);
    const auto work = [&] {
      for (int step = 0; step < 300; ++step) {
        plane.wake();
        world.run_for(10ms);
      }
    };
    Shot shot = ColdWorker::shot_of(parts.scene);
    shot.width = shot.height = 16 * kTileSide;
    std::vector<uint32_t> tiles(256);
    std::iota(tiles.begin(), tiles.end(), 0);
    parts.trace(shot, tiles);
    work();
    // It now has all the units and pieces. Other homes' hits fill the pool.
    while (plane.pages().waiting_memory() <= parts.context.budget.parked_rays())
      plane.pages().park({parts.parked_hit(0)});

    Shot sky = row_of_tiles(3, 4);
    sky.camera = {.position = {0, 1000, 0}, .look_at = {1, 2000, 0}};
    parts.trace(sky, {0, 1, 2}, {}, 2 * WorkerParts::kJob);
    work();
    for (const uint32_t tile : {0, 1, 2})
      EXPECT_EQ(parts.keeper.progress(2 * WorkerParts::kJob, tile), 4) << cap;
  }
}

TEST(APeersRay, ThatHitsALightWhichTheShotLacksIsRefused) {
  const ColdWorker worker;
  for (const Hit::Kind kind : {Hit::Kind::kShotLight, Hit::Kind::kClearLight}) {
    for (const uint32_t light : {0U, 0x7fff0000U}) {
      EXPECT_EQ(
          worker.complaint_about(PathRay{}, Hit{.distance = 1, .primitive = light, .kind = kind}),
          "a ray has hit a light that the shot lacks");
    }
  }
}

TEST(APeersRay, ThatIsNowhereIsRefused) {
  const ColdWorker worker;
  const Vec3f up{0, 1, 0};
  EXPECT_EQ(worker.complaint_about(PathRay{.ray = {up, up}, .bounce = 1}, Hit{}), "");
  EXPECT_EQ(worker.complaint_about(ShadowRay{.ray = {up, up}, .distance = kNaN}),
            "a ray ends at no distance");
  for (const Vec3f bad : {Vec3f{kNaN, 0, 0}, Vec3f{0, 0, -kInfinity}}) {
    for (const Ray& ray : {Ray{bad, up}, Ray{up, bad}, Ray{up, up, bad}}) {
      EXPECT_EQ(worker.complaint_about(PathRay{.ray = ray, .bounce = 1}, Hit{}),
                "a ray is nowhere");
      EXPECT_EQ(worker.complaint_about(ShadowRay{.ray = ray}), "a ray is nowhere");
    }
  }
}

TEST(APeersRay, OnALegThatNoWalkHasIsRefused) {
  PathRay path{.ray = {{}, {0, 1, 0}}, .bounce = 1, .role = PathRay::Role::kWalk};
  path.walk = {.step = 1, .leg = WalkState::Leg{3}};
  EXPECT_EQ(ColdWorker().complaint_about(path, Hit{}), "a ray is on a step that no walk takes");
}

TEST(ATurn, ThatThrowsWhatFerryDidNotMeanBlamesItsRays) {
  const Bundle rays({}, {.paths = 1});
  const auto kind_after = [&](const std::exception& caught) {
    const TraceOutput output = lose_turn({&rays, 1}, caught);
    EXPECT_FALSE(output.error_is_final);
    RunKind kind = RunKind::kRays;
    output.runs.for_each_run([&](WorkerNumber, const ferry::Run& run) { kind = run.kind; });
    return kind;
  };
  EXPECT_EQ(kind_after(std::out_of_range("at")), RunKind::kImpossible);
  EXPECT_EQ(kind_after(std::bad_alloc()), RunKind::kLost);
}

}  // namespace
}  // namespace ferry::testing
