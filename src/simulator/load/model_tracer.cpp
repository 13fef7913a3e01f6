#include "simulator/load/model_tracer.h"

#include "render/cache/cell.h"
#include "simulator/load/model_textures.h"
#include "worker/reuse/cast_table.h"

namespace ferry::simulator {
namespace {

// A ray that leaves is packed, queued and unpacked, starts its cast again, and has results to send.
constexpr double kHopMicroseconds = 1.7;

// A path ends in a light cache at its second surface.
constexpr uint32_t kStepsToACut = 2;

// As in the harbor's market, few of a worker's paths share a cell, and 4 million of them meet some
// 400,000 cells, of which a few are far busier than the rest.
CacheCell model_cell(Pixel pixel) {
  constexpr double kBlocks = 12'000;
  const uint64_t dice = hash_of(pixel.x, pixel.y);
  const double share = static_cast<double>(dice >> 32) * 0x1p-32;
  const auto block = static_cast<int64_t>(kBlocks * share * share * share);
  const auto cube = [&](int shift) { return static_cast<int64_t>((dice >> shift & 0xff) % 6); };
  return {0, {8 * block + cube(0), 0, cube(8)}, CacheCell::Kind::kMatte, {0, 1, 0}, 0};
}

Pixel row_of(Pixel pixel) {
  return {static_cast<uint16_t>(pixel.x - pixel.x % TrafficModel::kCellSide), pixel.y};
}

}  // namespace

ModelTracer::ModelTracer(const LoadedJob& job, WorkerNumber self, Process& process,
                         TracedWork& work)
    : job_(job_number(job.id)),
      frame_(job.frame),
      scene_(job.scene),
      kept_(job.casts),
      model_(TrafficModel::of(frame_->shot)),
      steps_in_a_path_(frame_->light_cache ? kStepsToACut : TrafficModel::kSteps),
      self_(self),
      process_(process),
      work_(work),
      visits_(job.scene->index->regions().size()),
      retries_(job.scene->index->regions().size()),
      outbox_(frame_->shot) {}

TraceOutput ModelTracer::trace(std::span<const Bundle> bundles, const Routes& routes,
                               const HeldTexels* /*held*/) {
  if (work_.meets_impossible_rays)
    return lose_turn(bundles, ImpossibleRay("the model has damaged a ray"));
  work_.note_turn(process_.unix_seconds());
  routes_ = &routes;
  steps_ = relit_steps_ = 0;
  spared_steps_ = 0;
  last_row_.reset();
  for (const Bundle& bundle : bundles) {
    bundle.for_each_share([&](const Ticket& ticket, ByteView records) {
      if (records.empty()) {
        start_paths(outbox_.enter(ticket), bundle.starts());
      } else {
        resume_paths(outbox_.enter(ticket), records);
      }
    });
  }
  const size_t hops = outbox_.forwarded();
  process_.spend(Duration(static_cast<int64_t>(kTurnMicroseconds +
                                               (static_cast<double>(steps_) - spared_steps_) *
                                                   model_.step_microseconds() +
                                               static_cast<double>(hops) * kHopMicroseconds)));
  return {.runs = outbox_.take(),
          .parked = std::exchange(parked_, {}),
          .visits = visits_.take(),
          .retries = retries_.take(),
          .rays = steps_,
          .reused_paths = relit_steps_};
}

void ModelTracer::start_paths(Attempt attempt, const PathRange& range) {
  work_.started_paths += range.paths;
  const uint32_t end = range.first_path + range.paths;
  const uint32_t whole_credit = path_credit(0, frame_->shot);
  for (uint32_t path = range.first_path; path < end;) {
    const uint32_t place = path / range.samples;
    const Pixel pixel{static_cast<uint16_t>(range.tile.x0 + place % range.tile.width()),
                      static_cast<uint16_t>(range.tile.y0 + place / range.tile.width())};
    if (const std::tuple row(row_of(pixel), range.first_sample); last_row_ != row) {
      last_row_ = row;
      last_routes_.clear();
      is_relit_ = was_traced_here(row_of(pixel), range.first_sample);
      const double saving = is_relit_ ? model_.relight_saving(frame_->shot, pixel) : 0;
      row_saving_ = 1 - model_.relative_cost(frame_->shot, pixel) * (1 - saving);
      const Stretch start{0, model_.first_region(frame_->shot, pixel)};
      for (uint32_t i = 0; i < range.samples; ++i)
        last_routes_.push_back(begin(pixel, static_cast<uint16_t>(range.first_sample + i), start));
    }
    uint32_t credit = 0;
    uint32_t steps = 0;
    for (; path < min(end, (place + 1) * range.samples); ++path) {
      const uint32_t i = path - place * range.samples;
      steps += last_routes_[i].steps;
      credit +=
          whole_credit -
          forward(attempt, pixel, static_cast<uint16_t>(range.first_sample + i), last_routes_[i]);
    }
    if (credit > 0) outbox_.add_credit(attempt, pixel, credit * kWholeCredit);
    steps_ += steps;
    if (is_relit_) relit_steps_ += steps;
    spared_steps_ += steps * row_saving_;
  }
}

// One ray in the view's real table stands for a row of a cell.
bool ModelTracer::was_traced_here(Pixel pixel, uint32_t first_sample) const {
  if (!kept_) return false;
  const CastName name = CastName::of(PathRay{.key = {pixel, static_cast<uint16_t>(first_sample)}});
  CastTable::Access table(*kept_, job_);
  CarriedInstances none;
  Hit hit;
  if (kept_->is_shared_by(job_) && table.recall(name, hit, none)) return true;
  table.keep(name, hit, nullptr);
  return false;
}

ModelTracer::Stretch ModelTracer::begin(Pixel pixel, uint16_t sample, const Stretch& start) {
  if (const auto textures = frame_->scene->assets(); !textures.empty() && !is_relit_) {
    const TexelRead read = model_texel_read(row_of(pixel), sample);
    if (!scene_->pages.contains(textures[read.asset].asset.blob, read.quad.page.offset))
      return {.region = start.region, .lacks_page = true};
  }
  return follow(pixel, sample, start, TrafficModel::kCellSide, true);
}

void ModelTracer::resume_paths(Attempt attempt, ByteView records) {
  PathRay path;
  Hit hit;
  CarriedInstances carried;
  for (ByteReader reader(records); !reader.empty(); ++work_.guest_rays) {
    const Cursor cursor = RayRecord::read(reader, path, hit, carried);
    const bool was_parked = cursor.site == kNoSite;
    const Stretch end = follow(path.key.pixel, path.key.sample,
                               {path.bounce, was_parked ? hit.site : cursor.site}, 1, was_parked);
    steps_ += end.steps - path.bounce;
    const uint32_t credit = path_credit(path.bounce, frame_->shot) -
                            forward(attempt, path.key.pixel, path.key.sample, end);
    if (credit > 0) outbox_.add_credit(attempt, path.key.pixel, credit * kWholeCredit);
  }
}

ModelTracer::Stretch ModelTracer::follow(Pixel pixel, uint16_t sample, Stretch start,
                                         uint32_t paths, bool is_new) {
  if (!model_.has_hops()) return {steps_in_a_path_};
  const uint64_t dice = scramble(uint64_t{frame_->shot.seed} << 48 | uint64_t{sample} << 32 |
                                 uint32_t{pixel.y} << 16 | row_of(pixel).x);
  for (Stretch end = start;; ++end.steps) {
    if (end.steps == steps_in_a_path_) return end;
    if (end.steps > start.steps)
      end.region =
          model_.next_region(end.region, static_cast<uint16_t>(dice >> 16 * (end.steps - 1)));
    const bool is_here = routes_->workers[end.region] == self_;
    const bool is_retry = !is_new && !is_here && end.steps == start.steps;
    (is_retry ? retries_ : visits_).count(end.region, paths);
    if (!is_here) return end;
  }
}

uint32_t ModelTracer::forward(Attempt attempt, Pixel pixel, uint16_t sample, Stretch end) {
  if (end.steps == steps_in_a_path_) {
    if (!frame_->shot.is_training) return 0;
    const float shade = 0.1f + static_cast<float>(scramble(pixel.x + pixel.y) % 997) / 1200;
    outbox_.add_first_hit(attempt, pixel,
                          {.albedo = Rgb::gray(shade), .cell = model_cell(pixel).key()});
    outbox_.add_light(attempt, pixel, {Rgb::gray(shade * shade)});
    return 0;
  }
  PathRay path{.key = {pixel, sample}};
  path.bounce = end.steps;
  if (end.lacks_page) {
    parked_.push_back({outbox_.ticket(attempt),
                       path,
                       Hit{.site = end.region},
                       {model_texel_read(row_of(pixel), sample)}});
  } else {
    outbox_.forward(attempt, routes_->workers[end.region], path, Hit{},
                    Cursor{end.region, kInfinity});
  }
  return path_credit(end.steps, frame_->shot);
}

}  // namespace ferry::simulator
