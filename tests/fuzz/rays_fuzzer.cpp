// Any rays are traced as a worker would trace them, and every one is accounted for. They go round
// between two workers that each hold some of the regions, so what one writes the other must read.
// An input's first byte chooses the scene, since only a cut prototype gives rays their trailers.

#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"
#include "protocol/wire/ray_record.h"
#include "worker/scene/scene_memory.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry::fuzz {
namespace {

constexpr uint8_t kScenes = 2;
constexpr int kMostTurns = 8;
constexpr size_t kSeedRays = 4;

LoadedJob load_job(const Specimen& specimen, SceneMemory& memory) {
  const auto index = std::make_shared<SceneIndex>(specimen.blobs.read(specimen.index), "index");
  const auto load = [&](const BlobId& id) { return specimen.blobs.read(id); };
  return {.scene = memory.load(index),
          .frame = std::make_shared<Frame>(index, specimen.shot, load)};
}

SceneMemory& memory_of(uint8_t choice) {
  static SceneMemory whole_memory(sound_specimen().blobs, {64 * kMegabyte, 1});
  static SceneMemory cut_memory(cut_specimen().blobs, {64 * kMegabyte, 1});
  return choice == 0 ? whole_memory : cut_memory;
}

const LoadedJob& loaded_job(uint8_t choice) {
  static const std::array<LoadedJob, kScenes> jobs{load_job(sound_specimen(), memory_of(0)),
                                                   load_job(cut_specimen(), memory_of(1))};
  return jobs[choice % kScenes];
}

// Both scenes have the same textures.
void fetch_pages(const LoadedJob& job, const ParkedHit& parked) {
  for (const TexelRead& read : parked.reads) {
    const BlobId& texture = job.scene->index->assets()[read.asset].asset.blob;
    Bytes page(read.quad.page.bytes);
    sound_specimen().blobs.read_part(texture, read.quad.page.offset, page);
    for (uint8_t choice = 0; choice < kScenes; ++choice)
      memory_of(choice).pages().insert(texture, read.quad.page.offset, page);
  }
}

// Returns the rays for the other worker.
Bytes take_turn(const LoadedJob& job, WorkerNumber worker, const Bundle& bundle) {
  Routes routes;
  for (size_t region = 0; region < job.scene->index->regions().size(); ++region) {
    routes.workers.push_back(region % 2);
    routes.replicas.emplace_back();
  }
  const TraceOutput output = BundleTracer(job, worker).trace({&bundle, 1}, routes, nullptr);
  FERRY_ASSERT(!output.error_is_final);  // A wrong ray must not fail the job.
  FERRY_ASSERT(!output.error.starts_with(kInternalError));
  Bytes onward;
  for (const ParkedHit& parked : output.parked) {
    fetch_pages(job, parked);
    RayRecord::write(onward, parked.path, parked.hit, {},
                     {.hit = parked.instance ? &*parked.instance : nullptr});
  }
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

void attempt(ByteView input) {
  ByteReader reader(input);
  const LoadedJob& job = loaded_job(reader.get<uint8_t>());
  Bytes rays = copy_of(reader.rest());
  for (int turn = 0; turn < kMostTurns && !rays.empty(); ++turn)
    rays = take_turn(job, turn % 2, bundle_of(rays));
}

// What worker 1 really sends to worker 0, at first and in answer to that worker's rays.
Bytes sound_rays(const LoadedJob& job) {
  const PixelRect tile = job.frame->shot.window();
  Bytes sent = take_turn(job, 1, {{}, {tile, 0, 1, 0, static_cast<uint32_t>(tile.area())}});
  append(sent, take_turn(job, 1, bundle_of(take_turn(job, 0, bundle_of(sent)))));
  return sent;
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (uint8_t choice = 0; choice < kScenes; ++choice) {
    const Bytes sent = sound_rays(loaded_job(choice));
    for (ByteReader reader(sent); !reader.empty();) {
      const size_t bytes = RayRecord::measure(reader.rest(), kSeedRays * kTypicalRayBytes).bytes;
      append(all.emplace_back(1, choice), reader.take(bytes));
    }
  }
  return all;
}

// Records are not aligned.
void damage(std::span<uint8_t> bytes, Random& random) {
  const uint32_t word = awkward_word(random);
  const size_t size = min(size_t{1} << random.below(3), bytes.size());
  std::memcpy(&bytes[random.below(bytes.size() - size + 1)], &word, size);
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
               ray.step, ray.cut_threads, cursor.site, cursor.clear, cursor.own_instance);
    RayRecord::write(changed, ray, cursor, {nullptr, carried.errands_of(cursor)});
  } else {
    PathRay ray;
    Hit hit;
    Cursor cursor = RayRecord::read(reader, ray, hit, carried);
    const CarriedInstance* instance =
        carried.instance_of(hit, loaded_job(changed[0]).scene->index->map());
    CountedLights& counted = ray.counted_lights;
    damage_one(random, ray.ray, ray.bounce, ray.panes, ray.charged_panes, ray.role, ray.lobe,
               ray.unlinked, ray.states, ray.solids, counted.glass_count, counted.first_glass,
               counted.more_glass, ray.behind, ray.retrace.distance, ray.retrace.label.group,
               ray.retrace.label.blockers, ray.specular_share, ray.walks, ray.fibres,
               ray.collisions, ray.crossings, ray.walk, ray.walk.step, hit.kind, hit.primitive_kind,
               hit.primitive, hit.distance, hit.placement, cursor.site, cursor.clear,
               cursor.own_instance);
    if (random.below(8) == 0) cursor.site = kNoSite;
    RayRecord::write(changed, ray, hit, cursor, {instance, carried.errands_of(cursor)});
  }
  append(changed, reader.rest());
  input = std::move(changed);
}

void mutate(Bytes& input, Random& random) {
  if (input.empty()) return;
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
