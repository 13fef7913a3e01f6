// Any rays are traced as a worker would trace them, and every one is accounted for. They go round
// between two workers that each hold some of the regions, so what one writes the other must read.
// An input's first byte chooses the specimen. A second job then has the same rays, and is answered
// from what the first has kept.

#include <deque>

#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"
#include "protocol/wire/ray_record.h"
#include "support/served_scene.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry::fuzz {
namespace {

constexpr uint64_t kKeptBytes = kMegabyte;
constexpr size_t kMostTurns = 8;
constexpr size_t kSeedRays = 8;
constexpr size_t kSeedsOfASpecimen = 24;

struct Stage {
  explicit Stage(const Specimen& specimen)
      : scene(specimen.blobs,
              std::make_shared<SceneIndex>(specimen.blobs.read(specimen.index), "index")),
        job(scene.job_of(specimen.shot)) {}

  testing::ServedScene scene;
  LoadedJob job;
};

Stage& stage_of(uint8_t choice) {
  static std::map<size_t, Stage> stages;
  const size_t number = choice % probe_specimens().size();
  return stages.try_emplace(number, probe_specimens()[number]).first->second;
}

// Returns the rays for the other worker.
Bytes take_turn(Stage& stage, BundleTracer& tracer, const Bundle& bundle) {
  Routes routes;
  for (size_t region = 0; region < stage.job.scene->index->regions().size(); ++region) {
    routes.workers.push_back(region % 2);
    routes.replicas.emplace_back();
  }
  const TraceOutput output = tracer.trace({&bundle, 1}, routes, nullptr);
  FERRY_ASSERT(!output.error_is_final);  // A wrong ray must not fail the job.
  FERRY_ASSERT(!output.error.starts_with(kInternalError));
  Bytes onward;
  for (const ParkedHit& parked : output.parked) append(onward, stage.scene.unpark(parked));
  output.runs.for_each_run([&](WorkerNumber, const Run& run) {
    if (run.kind == RunKind::kRays) append(onward, run.records);
  });
  return onward;
}

Bundle bundle_of(ByteView records) {
  Bundle bundle;
  bundle.add({}, records, RayRecord::measure(records, records.size()).rays);
  return bundle;
}

using Tables = std::array<std::shared_ptr<CastTable>, 2>;

// Returns what each worker was sent.
std::array<Bytes, 2> go_round(Stage& stage, uint32_t number, const Tables& kept, Bundle bundle,
                              WorkerNumber first = 0) {
  std::deque<BundleTracer> tracers;
  for (const auto& table : kept) {
    LoadedJob job = stage.job;
    job.id = JobId{number} << 32;
    job.casts = table;
    tracers.emplace_back(job, tracers.size());
  }
  std::array<Bytes, 2> sent;
  for (size_t turn = first; turn < kMostTurns; ++turn) {
    const Bytes rays = take_turn(stage, tracers[turn % 2], bundle);
    if (rays.empty()) break;
    append(sent[1 - turn % 2], rays);
    bundle = bundle_of(rays);
  }
  return sent;
}

void attempt(ByteView input) {
  ByteReader reader(input);
  Stage& stage = stage_of(reader.get<uint8_t>());
  Tables kept;
  for (auto& table : kept) {
    table = std::make_shared<CastTable>(kKeptBytes);
    table->set_limit(kKeptBytes, kKeptBytes / 2);
  }
  for (const uint32_t job : {1, 2}) go_round(stage, job, kept, bundle_of(reader.rest()));
}

// Some of what worker 1 really sends to worker 0, at every depth.
std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (size_t choice = 0; choice < probe_specimens().size(); ++choice) {
    Stage& stage = stage_of(choice);
    const PixelRect tile = stage.job.frame->shot.window();
    const Bytes sent =
        go_round(stage, 0, {}, {{}, {tile, 0, 1, 0, static_cast<uint32_t>(tile.area())}}, 1)[0];
    for (ByteReader reader(sent); !reader.empty();) {
      const ByteView share =
          reader.take(RayRecord::measure(reader.rest(), 1 + sent.size() / kSeedsOfASpecimen).bytes);
      append(all.emplace_back(1, choice),
             share.first(RayRecord::measure(share, kSeedRays * kTypicalRayBytes).bytes));
    }
  }
  return all;
}

// Records are not aligned.
void overwrite(std::span<uint8_t> bytes, size_t most, Random& random) {
  const uint32_t word = awkward_word(random);
  const size_t size = min(min(most, sizeof word), bytes.size());
  std::memcpy(&bytes[random.below(bytes.size() - size + 1)], &word, size);
}

void damage(std::span<uint8_t> bytes, Random& random) {
  overwrite(bytes, size_t{1} << random.below(3), random);
}

// Damages one of these, none of which may have a `bool`.
void damage_one(Random& random, auto&... fields) {
  const std::array all{std::span(reinterpret_cast<uint8_t*>(&fields), sizeof fields)...};
  damage(all[random.below(all.size())], random);
}

// A record leaves out the fields that are zero, so no change to its bytes alone would set them.
void mutate_first_ray(Bytes& input, Random& random) {
  ByteReader reader(input);
  Bytes changed{reader.get<uint8_t>()};
  CarriedInstances carried;
  if (RayRecord::is_shadow(reader)) {
    ShadowRay ray;
    Cursor cursor = RayRecord::read(reader, ray, carried);
    damage_one(random, ray.ray, ray.states, ray.distance, ray.label.group, ray.label.blockers,
               ray.label.within, ray.step, ray.cut_threads, cursor.site, cursor.clear,
               cursor.own_instance);
    RayRecord::write(changed, ray, cursor, {nullptr, carried.errands_of(cursor)});
  } else {
    PathRay ray;
    Hit hit;
    Cursor cursor = RayRecord::read(reader, ray, hit, carried);
    const CarriedInstance* instance =
        carried.instance_of(hit, stage_of(changed[0]).job.scene->index->map());
    CountedLights& counted = ray.counted_lights;
    damage_one(random, ray.key, ray.throughput, ray.pdf, ray.cone_width, ray.cone_spread,
               ray.receiver_normal, ray.ray, ray.bounce, ray.panes, ray.charged_panes, ray.role,
               ray.lobe, ray.unlinked, ray.states, ray.solids, counted.glass_count,
               counted.first_glass, counted.more_glass, ray.behind, ray.retrace.distance,
               ray.retrace.label.group, ray.retrace.label.blockers, ray.retrace.label.within,
               ray.specular_share, ray.walks, ray.fibres, ray.collisions, ray.crossings, ray.walk,
               ray.walk.step, hit.kind, hit.primitive_kind, hit.primitive, hit.distance,
               hit.placement, cursor.site, cursor.clear, cursor.own_instance);
    if (random.below(8) == 0) cursor.site = kNoSite;
    RayRecord::write(changed, ray, hit, cursor, {instance, carried.errands_of(cursor)});
  }
  append(changed, reader.rest());
  input = std::move(changed);
}

void mutate(Bytes& input, Random& random) {
  if (input.empty()) return;
  if (random.below(2) == 0) return overwrite(input, sizeof(uint32_t), random);
  if (random.below(3) == 0) return damage(input, random);
  try {
    mutate_first_ray(input, random);
  } catch (const Error&) {
    damage(input, random);
  }
}

}  // namespace

const Target kTarget{attempt, seeds, mutate};

}  // namespace ferry::fuzz
