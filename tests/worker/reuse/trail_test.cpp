#include <gtest/gtest.h>

#include "shading/shot/shot_json.h"
#include "support/hostile_scene.h"
#include "worker/reuse/kept_views.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry::testing {
namespace {

constexpr std::string_view kSun =
    R"("type": "distant", "direction": [-1, -3, -2], "irradiance": 2)";
constexpr std::string_view kBall = R"("type": "sphere", "radius": 2, "radiance": 3, "center": )";

class TrailTest : public ::testing::Test {
 protected:
  struct Traced {
    std::vector<Sum> sums;
    uint64_t rays = 0;
    uint64_t visits = 0;
  };

  TrailTest() { table_->set_limit(kGigabyte, kGigabyte / 2); }

  // Returns its visits to regions, as a share of those that a tracer makes which keeps nothing.
  double render(const std::string& light, const std::string& more = "") {
    const Shot shot = parse_shot(
        R"({"camera": {"position": [3, 6, 14], "look_at": [0, 0, 0], "fov": 70},
            "resolution": [32, 32], "aovs": ["albedo", "normal", "depth", "diffuse"], )" +
            more + R"("lights": [{)" + light + "}]}",
        "the shot");
    const auto frame = std::make_shared<Frame>(baked_.index(), shot, nullptr);
    const Traced plain = trace({.scene = scene_, .frame = frame});
    const Traced kept =
        trace({.id = ++jobs_ << 32, .scene = scene_, .frame = frame, .casts = table_});
    EXPECT_TRUE(kept.sums == plain.sums) << light;
    EXPECT_EQ(kept.rays, plain.rays) << light;
    return static_cast<double>(kept.visits) / static_cast<double>(plain.visits);
  }
  double render_unshaded(const std::string& more = "") {
    return render(fmt::format(R"({}, "casts_shadows": false, "exposure": {})", kSun, jobs_), more);
  }

  Traced trace(const LoadedJob& job) const {
    const size_t regions = baked_.index()->regions().size();
    const Routes here{std::vector<WorkerNumber>(regions), decltype(Routes::replicas)(regions)};
    const Bundle paths({}, {.tile = job.frame->shot.window(), .samples = 4, .paths = 4096});
    const TraceOutput output = BundleTracer(job, 0).trace({&paths, 1}, here, nullptr);
    TileSums tile(job.frame->shot.window(), job.frame->film);
    output.runs.for_each_run([&](WorkerNumber, const ferry::Run& run) {
      ASSERT_EQ(run.kind, RunKind::kResults) << output.error;
      add_results(run.records, 0, tile);
    });
    Traced traced{{tile.sums().begin(), tile.sums().end()}, output.rays};
    for (const RegionVisits& visits : output.visits) traced.visits += visits.count;
    return traced;
  }

  const BakedScene baked_{hostile_scene({}), {2 * kKilobyte, true}};
  PageCache pages_{kMegabyte};
  const std::shared_ptr<LoadedScene> scene_ = std::make_shared<LoadedScene>(
      baked_.index(), baked_, std::make_shared<RegionPool>(kGigabyte), pages_);
  std::shared_ptr<CastTable> table_ = std::make_shared<CastTable>();
  JobId jobs_ = 0;
};

TEST_F(TrailTest, NewLightsNeedNoGeometryButForShadows) {
  EXPECT_GT(render_unshaded(), 0.5);
  EXPECT_EQ(render_unshaded(), 0);
}

TEST_F(TrailTest, TheFirstChangeOfBrightnessCastsFewShadowsAgain) {
  render(std::string(kSun));
  EXPECT_LT(render(fmt::format(R"({}, "exposure": 1)", kSun)), 0.03);
  EXPECT_GT(render(fmt::format(R"({}, "angle": 9)", kSun)), 0.1);
}

TEST_F(TrailTest, FogIsLitAlongATrail) {
  const std::string fog = R"("fog": {"density": 0.05}, )";
  render_unshaded(fog);
  EXPECT_EQ(render_unshaded(fog), 0);
}

TEST_F(TrailTest, ALightMayComeIntoAPathsWayAndLeaveIt) {
  for (const char* place :
       {"[0, 90, 0]", "[2, 4, 9]", R"([2, 4, 9], "opaque": false)", "[0, 1, 0]", "[0, 90, 0]"})
    render(std::string(kBall) + place);
}

TEST_F(TrailTest, LightsThatChangeWhatEveryPathCarriesGetTrailsOfTheirOwn) {
  for (const char* control : {R"("diffuse": 1)", R"("specular": 3)", R"("illuminates": [])",
                              R"("casts_shadows": false)", R"("diffuse": 1)"})
    render(fmt::format("{}[2, 4, 9], {}", kBall, control));
  render_unshaded();
  EXPECT_EQ(render_unshaded(), 0);
}

TEST_F(TrailTest, ATableThatMustShrinkKeepsItsFirstTrails) {
  render_unshaded();
  const uint64_t limit = table_->bytes() - 1;
  table_->set_limit(limit);
  const double visits = render_unshaded();
  EXPECT_GT(visits, 0);
  EXPECT_LT(visits, 0.9);
  EXPECT_LE(table_->bytes(), limit);
}

TEST_F(TrailTest, TrailsThatFillAShrunkenShareGiveWayToHits) {
  render_unshaded();
  table_->set_limit(table_->bytes() - 1);
  table_->set_limit(table_->bytes());
  CastTable::Access access(*table_, 9);
  const CastName name = CastName::of(PathRay{.key = {{99, 99}, 0}});
  access.keep(name, Hit{}, nullptr);
  EXPECT_TRUE(table_->covers(1000));
}

TEST_F(TrailTest, AViewWithRoomOnlyForHitsKeepsThose) {
  KeptViews views;
  table_ = views.open("ann", {}, {"camera", kGigabyte / 100});
  views.divide(kGigabyte);
  EXPECT_FALSE(table_->keeps_trails());
  render_unshaded();
  const double visits = render_unshaded();
  EXPECT_GT(visits, 0);
  EXPECT_LT(visits, 0.9);
}

TEST_F(TrailTest, AnEditOfAViewReplacesItsTrailsAndNoOthers) {
  KeptViews views;
  const auto render_view = [&](const char* artist, uint64_t key, const char* camera) {
    table_.reset();
    table_ = views.open(artist, {key, 0}, {camera, 4096});
    views.divide(kGigabyte);
    return render_unshaded();
  };
  render_view("ann", 1, "near");
  render_view("bob", 2, "near");
  render_view("ann", 3, "far");
  EXPECT_EQ(render_view("ann", 1, "near"), 0);
  render_view("ann", 4, "near");
  EXPECT_GT(render_view("ann", 1, "near"), 0);
  EXPECT_EQ(render_view("ann", 4, "near"), 0);
  EXPECT_EQ(render_view("ann", 1, "near"), 0);
}

}  // namespace
}  // namespace ferry::testing
